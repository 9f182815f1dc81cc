#include "runtime/file/system_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "runtime/file/exclusive_rename.h"
#include "runtime/file/file_space.h"
#include "runtime/file/mount_points.h"

namespace fencevol {

namespace {

constexpr Duration lock_timeout = 3s;

Result<FileDescriptor> open_for_direct_io(const std::string& path, int flags) {
  Result<FileDescriptor> file = open_descriptor(path, flags);
  if (file) {
    // A file system without direct I/O, such as tmpfs before Linux 6.6, uses the page cache.
    ::fcntl(file->get(), F_SETFL, O_DIRECT);
  }
  return file;
}

// io_uring submits direct I/O to a disk from the calling thread, but passes all I/O of tmpfs to a
// worker thread, whose wake-up takes longer than the copy (journal/target-data-path.md). O_NONBLOCK
// prevents that. Returns whether it was set.
bool enable_inline_transfers(const FileDescriptor& file) {
  struct statfs file_system {};
  return ::fstatfs(file.get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC &&
         ::fcntl(file.get(), F_SETFL, O_DIRECT | O_NONBLOCK) == 0;
}

// Repeats `try_lock`, which fails with ErrorCode::busy while another process has the lock.
Status wait_for_lock(const std::string& path, Function<Status()> try_lock) {
  for (const TimePoint deadline = read_boot_clock() + lock_timeout;;) {
    Status status = try_lock();
    if (status || status.error().code != ErrorCode::busy) {
      return status;
    }
    if (read_boot_clock() >= deadline) {
      return make_error(ErrorCode::busy, "{} is in use by another process", path);
    }
    std::this_thread::sleep_for(2ms);
  }
}

// An flock covers only one device node. O_EXCL covers the device and its partitions, and also
// conflicts with a mounted file system, LVM and MD.
Result<FileDescriptor> claim_block_device(const std::string& path) {
  FileDescriptor claim;
  const Status status = wait_for_lock(path, [&] {
    return open_descriptor(path, O_RDWR | O_EXCL).map([&](FileDescriptor device) {
      claim = std::move(device);
    });
  });
  return status.map([&] { return std::move(claim); });
}

// Direct I/O of one block would fail with EINVAL.
Status check_sector_size(const FileDescriptor& file, const std::string& path) {
  struct statx attributes {};
  if (::statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) != 0) {
    return make_system_error("cannot inspect", path);
  }
  if (attributes.stx_dio_offset_align > file_alignment) {
    return make_error(ErrorCode::invalid_argument,
                      "the device of {} has logical sectors of {} bytes; at most {} are supported",
                      path, attributes.stx_dio_offset_align, file_alignment);
  }
  return {};
}

// Allocates [begin, size); XFS needs free space even for a range that is allocated already. A file
// system that cannot preallocate gets a sparse file.
Status allocate_file(const FileDescriptor& file, const std::string& path, uint64_t begin,
                     uint64_t size) {
  const auto offset = static_cast<off_t>(begin);
  const auto end = static_cast<off_t>(size);
  if (offset < end && TEMP_FAILURE_RETRY(::fallocate(file.get(), 0, offset, end - offset)) != 0 &&
      (errno != EOPNOTSUPP || ::ftruncate(file.get(), end) != 0)) {
    const int error_number = errno;
    return make_system_error(fmt::format("cannot allocate {} bytes for", size - begin), path,
                             error_number);
  }
  if (::fsync(file.get()) != 0) {
    return make_system_error("cannot sync", path);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<File>> FileTable::open_file(Reactor& reactor, const std::string& path) {
  Result<FileDescriptor> file = open_for_direct_io(path, O_RDWR);
  if (!file) {
    return forward_error(file);
  }
  struct stat attributes {};
  const off_t size = ::lseek(file->get(), 0, SEEK_END);
  if (size < 0 || ::fstat(file->get(), &attributes) != 0) {
    return make_system_error("cannot get the size of", path);
  }
  const bool is_device = S_ISBLK(attributes.st_mode);
  if (is_device && size == 0) {
    return make_system_error("cannot open", path, ENOMEDIUM);
  }
  if (!is_device && !S_ISREG(attributes.st_mode)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is neither a regular file nor a block device", path);
  }
  if (const Status status = check_sector_size(*file, path); !status) {
    return forward_error(status);
  }
  const FileKey key = make_file_key(attributes);
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<LockedFile> locked_file = files_[key].lock();
  if (!locked_file) {
    Result<FileDescriptor> claim = lock_exclusively(*file, path).and_then([&] {
      return is_device ? claim_block_device(path) : FileDescriptor();
    });
    if (!claim) {
      return forward_error(claim);
    }
    const bool is_inline = !is_device && enable_inline_transfers(*file);
    files_[key] = locked_file = std::make_shared<LockedFile>(
        std::move(*file), std::move(*claim), !is_device && !keeps_files_sparse_, is_inline);
  }
  return create_ring_file(reactor, std::move(locked_file), path, size);
}

Status lock_exclusively(const FileDescriptor& file, const std::string& path) {
  return wait_for_lock(path, [&]() -> Status {
    if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
      return make_system_error("cannot lock", path, errno == EWOULDBLOCK ? EBUSY : errno);
    }
    return {};
  });
}

Status create_zeroed_file(const std::string& path, uint64_t size) {
  FENCEVOL_CHECK(size % file_alignment == 0, "size={}", size);
  if (::access(path.c_str(), F_OK) == 0) {
    return make_system_error("cannot create", path, EEXIST);
  }
  const std::string directory = get_parent_directory(path);
  const std::string partial_path = path + ".partial";
  ::unlink(partial_path.c_str());
  Status status = check_location_is_attached(path, "/")
                      .and_then([&] { return create_directories(directory); })
                      .and_then([&] { return check_free_space(directory, size); })
                      .and_then([&] { return create_fresh_file(partial_path); })
                      .and_then([&](const FileDescriptor& file) {
                        return disable_copy_on_write(file, path).and_then([&] {
                          return allocate_file(file, path, 0, size);
                        });
                      })
                      .and_then([&] { return rename_exclusively(partial_path, path); });
  ::unlink(partial_path.c_str());
  return status ? sync_directory(directory) : status;
}

Status remove_file_durably(const std::string& path) {
  if (::unlink(path.c_str()) != 0) {
    return errno == ENOENT ? Status() : make_system_error("cannot remove", path);
  }
  return sync_directory(get_parent_directory(path));
}

Status extend_file(const std::string& path, uint64_t size) {
  return get_file_size(path).and_then([&](uint64_t old_size) {
    return check_free_space(path, size - std::min(size, old_size))
        .and_then([&] { return open_descriptor(path, O_WRONLY); })
        .and_then(
            [&](const FileDescriptor& file) { return allocate_file(file, path, old_size, size); });
  });
}

Result<uint64_t> get_file_size(const std::string& path) {
  return open_descriptor(path, O_RDONLY)
      .and_then([&](const FileDescriptor& file) -> Result<uint64_t> {
        const off_t size = ::lseek(file.get(), 0, SEEK_END);
        if (size < 0) {
          return make_system_error("cannot determine the size of", path);
        }
        return size;
      });
}

}  // namespace fencevol
