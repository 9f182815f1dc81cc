// Writes to a tmpfs file without its inode lock, which write() holds during the whole copy, so that
// the threads of a target would wait for each other (journal/fleet-variants.md).
#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/posix.h"

namespace fencevol {

class WriteMapping {
 public:
  // Maps the first `size` bytes of `file`, which is not zero.
  static Result<std::unique_ptr<WriteMapping>> map_file(const FileDescriptor& file, uint64_t size,
                                                        const std::string& path);
  WriteMapping(const WriteMapping&) = delete;
  WriteMapping& operator=(const WriteMapping&) = delete;
  ~WriteMapping();

  // Returns how many bytes of `data` it has written. The rest is beyond the mapping or the file, or
  // needs space that the file system lacks.
  size_t write_prefix(uint64_t offset, ByteView data) const;

 private:
  explicit WriteMapping(MutableByteView bytes) : bytes_(bytes) {}

  MutableByteView bytes_;
};

}  // namespace fencevol
