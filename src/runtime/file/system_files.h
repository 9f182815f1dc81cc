// Creates, opens and locks the files and block devices that hold a node's data.
#pragma once

#include <map>
#include <mutex>

#include "runtime/file/ring_file.h"

namespace fencevol {

// Opens the files of one process. Thread-safe.
//
// All Files of one path share one descriptor, which holds an exclusive flock. A request in the
// kernel keeps the descriptor, and so the lock, alive after its process is killed. A restarted node
// therefore cannot read a file while a write of its predecessor is in flight.
class FileTable {
 public:
  // See RuntimeOptions. Called before the first open_file().
  void set_keeps_files_sparse(bool value) { keeps_files_sparse_ = value; }
  Result<std::unique_ptr<File>> open_file(Reactor& reactor, const std::string& path);

 private:
  bool keeps_files_sparse_ = false;
  std::mutex mutex_;
  std::map<FileKey, std::weak_ptr<LockedFile>> files_;
};

// Takes an exclusive flock on `file`, waiting up to 3 s for a process that is exiting.
Status lock_exclusively(const FileDescriptor& file, const std::string& path);

// Implements Runtime::create_file(). The extents are allocated but unwritten.
Status create_zeroed_file(const std::string& path, uint64_t size);

// Implements Runtime::remove_file().
Status remove_file_durably(const std::string& path);

// Appends zeros to a regular file until it has `size` bytes.
Status extend_file(const std::string& path, uint64_t size);
// Returns the size of a regular file or a block device.
Result<uint64_t> get_file_size(const std::string& path);

}  // namespace fencevol
