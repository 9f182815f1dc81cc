// Raw disk images in files and block devices. All calls block.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/posix.h"
#include "cli/commands/write_detector.h"

namespace fencevol {

struct ImageRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Returns the runs of 4 KiB blocks of `data` that contain a nonzero byte.
std::vector<ImageRange> find_nonzero_runs(ByteView data);

class SourceImage {
 public:
  static Result<SourceImage> open_image(const std::string& path);

  const std::string& get_path() const { return path_; }
  uint64_t get_size() const { return size_; }
  // Returns the first offset from `offset` on that is not in a hole, or the size.
  uint64_t skip_hole(uint64_t offset) const;
  Result<Bytes> read_range(ImageRange range) const;
  Status read_bytes(uint64_t offset, MutableByteView output) const;
  // Makes later reads of a device reach its storage, which another machine may have written.
  Status drop_device_cache() const;
  // Fails if a WriteDetector has seen a write since open_image().
  Status check_unchanged() const;
  bool detects_all_writes() const { return write_detector_.detects_all_writes(file_); }

 private:
  std::string path_;
  FileDescriptor file_;
  uint64_t size_ = 0;
  bool is_device_ = false;
  WriteDetector write_detector_;
};

// A file is written under a temporary name, which commit() renames and destruction removes.
class DestinationImage {
 public:
  DestinationImage() = default;
  DestinationImage(const DestinationImage&) = delete;
  DestinationImage& operator=(const DestinationImage&) = delete;
  ~DestinationImage();

  // Fails if `path` exists, unless `may_overwrite` is set.
  Status create_image(const std::string& path, uint64_t size, bool may_overwrite);
  // If it returns true, a range that is never written reads as zeros.
  bool is_sparse() const { return !temporary_path_.empty(); }
  Status write_range(uint64_t offset, ByteView data) const;
  Status commit_image();

 private:
  Status open_device(uint64_t size);
  Status create_temporary_file(uint64_t size);
  Status write_bytes(uint64_t offset, ByteView data) const;

  std::string path_;
  std::string temporary_path_;
  bool may_overwrite_ = false;
  FileDescriptor file_;
};

}  // namespace fencevol
