// Notices the writes of this machine to a file or block device, also those that are undone later.
#pragma once

#include <array>
#include <string>

#include "base/posix.h"

namespace fencevol {

class WriteDetector {
 public:
  static Result<WriteDetector> start_detector(const FileDescriptor& file, const std::string& path);

  // False if a write to `file`, the argument of start_detector(), can leave no trace in this
  // kernel.
  bool detects_all_writes(const FileDescriptor& file) const;
  // Takes the arguments of start_detector(). Fails with ErrorCode::busy after a write.
  Status check_unchanged(const FileDescriptor& file, const std::string& path) const;

 private:
  // The time of the last change, and a device's counts of written and discarded sectors.
  using Counters = std::array<int64_t, 4>;

  static Result<Counters> read_counters(const FileDescriptor& file, const std::string& path);

  // Returns those of `file` and of backing_file_.
  Result<std::array<Counters, 2>> read_all_counters(const FileDescriptor& file,
                                                    const std::string& path) const;

  std::array<Counters, 2> counters_{};
  FileDescriptor backing_file_;  // Of a loop device, whose own counters miss a write to this file.
  std::string backing_path_;
  // For a file in memory, whose mappings are written without a change of its times. It reports the
  // last close of a writable descriptor or mapping.
  FileDescriptor close_events_;
};

}  // namespace fencevol
