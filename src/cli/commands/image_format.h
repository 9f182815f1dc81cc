// Recognizes the files whose bytes are not those of the disk that they contain.
#pragma once

#include <optional>

#include "cli/commands/image_file.h"

namespace fencevol {

// Returns the name of the image, archive or compression format of `image`; nothing if it is raw.
Result<std::optional<std::string>> detect_container_format(const SourceImage& image);

}  // namespace fencevol
