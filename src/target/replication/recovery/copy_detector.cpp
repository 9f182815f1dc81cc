#include "target/replication/recovery/copy_detector.h"

namespace fencevol {

void CopyDetector::record_attempt(bool is_blank) {
  const Result<FileAttributes> file = context_.runtime.inspect_file(context_.node.store_path);
  if (!file || !is_previous_file(*file)) {
    first_file_ = file ? std::optional(*file) : std::nullopt;
    was_blank_ = false;
  }
  was_blank_ |= is_blank;
}

bool CopyDetector::is_previous_file(const FileAttributes& file) const {
  return first_file_ && first_file_->real_path == file.real_path &&
         first_file_->device_id == file.device_id;
}

// Nothing shows the end of a copy to a device, or of one by several programs in turn.
Status CopyDetector::check_is_unwritten() const {
  const std::string& path = context_.node.store_path;
  const Result<FileAttributes> file = context_.runtime.inspect_file(path);
  if (file && is_previous_file(*file) &&
      (file->is_device ? file->written_sector_count > first_file_->written_sector_count
                       : was_blank_)) {
    return make_error(ErrorCode::outdated,
                      "another program has written {} since the target started, so it may be an "
                      "incomplete copy; restart the target once it is complete",
                      path);
  }
  return {};
}

Status CopyDetector::check_copy_is_complete() const {
  const std::string& path = context_.node.store_path;
  Status status = check_is_unwritten();
  if (status && context_.runtime.is_open_for_writing(path)) {
    return make_error(ErrorCode::outdated,
                      "another program has {} open for writing, so it may be an incomplete copy",
                      path);
  }
  return status;
}

}  // namespace fencevol
