// Reserves the space of a regular file, so that no later overwrite can fail with ENOSPC.
#pragma once

#include "base/posix.h"

namespace fencevol {

// Makes the file system overwrite the new, empty `file` in place, if it has such a mode.
Status disable_copy_on_write(const FileDescriptor& file, const std::string& path);

// Extends `file` to at least `min_size` bytes, allocates its holes, and copies the extents that it
// shares with a reflink copy or a snapshot. Fails with ErrorCode::invalid_argument if the file
// system copies on every write. `file` is readable and writable, and does not use direct I/O.
Status reserve_file_space(const FileDescriptor& file, const std::string& path, uint64_t min_size);

}  // namespace fencevol
