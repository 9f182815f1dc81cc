// The production File: its requests go through the io_uring of one loop.
#pragma once

#include <sys/file.h>
#include <sys/stat.h>

#include "runtime/loop/reactor.h"

namespace fencevol {

// The file system and the inode, or a block device's number and 0.
using FileKey = std::pair<dev_t, ino_t>;
FileKey make_file_key(const struct stat& attributes);

// An open file that holds an exclusive flock, shared by the Files of all loops.
struct LockedFile {
  // The kernel can keep a completed request's reference to the file until the next system call on
  // its ring, so closing `descriptor` would not reliably release the lock.
  ~LockedFile() { ::flock(descriptor.get(), LOCK_UN); }

  FileDescriptor descriptor;
  FileDescriptor device_claim;     // Opened with O_EXCL; empty for a regular file. No ring uses it.
  bool needs_reservation = false;  // See File::reserve_space().
  bool is_inline = false;          // io_uring copies the data during the submission.
};

// `path` is for error messages.
std::unique_ptr<File> create_ring_file(Reactor& reactor, std::shared_ptr<LockedFile> file,
                                       std::string path, uint64_t size);

}  // namespace fencevol
