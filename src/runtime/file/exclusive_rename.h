// Publishes a finished file under its final name.
#pragma once

#include <string>

#include "base/error.h"

namespace fencevol {

// Renames `source`, unless `destination` exists. Does not sync the directory. On a file system with
// neither RENAME_NOREPLACE nor hard links, a crash can leave an empty `destination`.
Status rename_exclusively(const std::string& source, const std::string& destination);

}  // namespace fencevol
