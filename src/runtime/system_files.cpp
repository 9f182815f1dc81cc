#include "runtime/system_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <optional>
#include <thread>

#include "base/check.h"
#include "base/log.h"

namespace fencevol {

// The kernel can keep a completed request's reference to the file until the next system call on its
// ring, so closing `descriptor` would not reliably release a lock.
struct LockedFile {
  ~LockedFile() { ::flock(descriptor.get(), LOCK_UN); }

  FileDescriptor descriptor;
  FileDescriptor device_claim;  // Empty for a regular file. Never passed to a ring.
};

namespace {

constexpr Duration lock_timeout = 3s;
constexpr size_t max_transfer_size = 1 * gibibyte;
constexpr Duration resubmission_delay = 1ms;

// These results do not come from the device. io_uring passes on EAGAIN from a congested block
// layer, and cancels a request for which it cannot start a worker thread.
bool is_transient_failure(int result) {
  return result == -EAGAIN || result == -ECANCELED || result == -EINTR;
}

class RingFile final : public File {
 public:
  RingFile(Reactor& reactor, std::shared_ptr<LockedFile> file, std::string path, uint64_t size)
      : reactor_(reactor), file_(std::move(file)), path_(std::move(path)), size_(size) {}

  // One callback may own the buffer of another request, so all requests end before any is dropped.
  ~RingFile() override {
    for (Request& request : requests_) {
      request.operation.reset();
    }
  }

  uint64_t get_size() const override { return size_; }

  uint64_t find_unwritten_offset(uint64_t start) const override {
    const off_t hole = ::lseek(file_->descriptor.get(), static_cast<off_t>(start), SEEK_HOLE);
    return hole < 0 ? size_ : hole;
  }

  void read(uint64_t offset, MutableByteView buffer, Callback<Status> done) override {
    add_request({IORING_OP_READ, offset, buffer, 0}, std::move(done));
  }

  void write(uint64_t offset, ByteView data, WriteMode mode, Callback<Status> done) override {
    add_request({IORING_OP_WRITE, offset, data, mode == WriteMode::durable ? RWF_DSYNC : 0},
                std::move(done));
  }

  void sync(Callback<Status> done) override {
    add_request({IORING_OP_FSYNC, 0, {}, IORING_FSYNC_DATASYNC}, std::move(done));
  }

 private:
  struct Transfer {
    int opcode = 0;
    uint64_t offset = 0;
    ByteView remaining;
    int flags = 0;  // rw_flags and fsync_flags share their field in the submission entry.
  };

  struct Request {
    Transfer transfer;
    Callback<Status> done;
    std::optional<Operation> operation;
    std::unique_ptr<Timer> resubmission_timer;  // Null until a transient failure.
  };
  using Position = std::list<Request>::iterator;

  void add_request(const Transfer& transfer, Callback<Status> done) {
    const auto address = reinterpret_cast<uintptr_t>(transfer.remaining.data());
    FENCEVOL_CHECK((transfer.offset | transfer.remaining.size() | address) % file_alignment == 0,
                   "offset={} size={} address={:x}", transfer.offset, transfer.remaining.size(),
                   address);
    const auto request = requests_.emplace(requests_.end());
    request->transfer = transfer;
    request->done = std::move(done);
    request->operation.emplace(reactor_.get_ring(), [this, request](int result, ByteView) {
      handle_completion(request, result);
    });
    start_request(*request);
  }

  void start_request(Request& request) {
    const Transfer& transfer = request.transfer;
    io_uring_sqe* entry = request.operation->start();
    io_uring_prep_rw(transfer.opcode, entry, file_->descriptor.get(), transfer.remaining.data(),
                     std::min(transfer.remaining.size(), max_transfer_size), transfer.offset);
    entry->rw_flags = transfer.flags;
    if (request.resubmission_timer) {
      entry->flags |= IOSQE_ASYNC;  // A worker thread waits for the block layer instead of failing.
    }
    reactor_.request_early_submission();
  }

  void handle_completion(Position request, int result) {
    if (is_transient_failure(result)) {
      schedule_resubmission(*request, -result);
      return;
    }
    Transfer& transfer = request->transfer;
    if (result > 0 && static_cast<size_t>(result) < transfer.remaining.size()) {
      transfer.offset += result;
      transfer.remaining = transfer.remaining.subspan(result);
      start_request(*request);
      return;
    }
    Status status;
    if (result < 0 || (result == 0 && !transfer.remaining.empty())) {
      status = make_transfer_error(transfer, result < 0 ? -result : ENODATA);
    }
    Callback<Status> done = std::move(request->done);
    requests_.erase(request);
    done(std::move(status));
  }

  void schedule_resubmission(Request& request, int error_number) {
    if (!request.resubmission_timer) {
      log_warning("{}; retrying",
                  make_transfer_error(request.transfer, error_number).error().message);
      request.resubmission_timer =
          std::make_unique<ReactorTimer>(reactor_, [this, &request] { start_request(request); });
    }
    request.resubmission_timer->start(resubmission_delay);
  }

  Status make_transfer_error(const Transfer& transfer, int error_number) const {
    if (transfer.opcode == IORING_OP_FSYNC) {
      return make_system_error("cannot sync", path_, error_number);
    }
    return make_system_error(transfer.opcode == IORING_OP_READ ? "cannot read" : "cannot write",
                             fmt::format("{} bytes at offset {} of {}", transfer.remaining.size(),
                                         transfer.offset, path_),
                             error_number);
  }

  Reactor& reactor_;
  const std::shared_ptr<LockedFile> file_;
  const std::string path_;
  const uint64_t size_;
  std::list<Request> requests_;
};

// The file's first page holds the boot id, and the region follows it.
class MappedRegion final : public VolatileRegion {
 public:
  static constexpr size_t header_size = 4096;

  explicit MappedRegion(MutableByteView mapping) : mapping_(mapping) {}
  ~MappedRegion() override { ::munmap(mapping_.data(), mapping_.size()); }

  MutableByteView get_bytes() override { return mapping_.subspan(header_size); }

 private:
  MutableByteView mapping_;
};

Result<FileDescriptor> open_for_direct_io(const std::string& path, int flags) {
  Result<FileDescriptor> file = open_descriptor(path, flags);
  if (file) {
    // A file system without direct I/O, such as tmpfs before Linux 6.6, uses the page cache.
    ::fcntl(file->get(), F_SETFL, O_DIRECT);
  }
  return file;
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

// A file system that cannot preallocate gets a sparse file.
Status allocate_file(const FileDescriptor& file, const std::string& path, uint64_t size) {
  const auto length = static_cast<off_t>(size);
  if (size != 0 && ::fallocate(file.get(), 0, 0, length) != 0 &&
      (errno != EOPNOTSUPP || ::ftruncate(file.get(), length) != 0)) {
    const int error_number = errno;
    return make_system_error(fmt::format("cannot allocate {} bytes for", size), path, error_number);
  }
  if (::fsync(file.get()) != 0) {
    return make_system_error("cannot sync", path);
  }
  return {};
}

// Empties a region that an earlier boot left in a directory that is not memory-backed.
Status reset_after_reboot(const FileDescriptor& file, const std::string& path) {
  const Result<std::string> boot_id = read_text_file("/proc/sys/kernel/random/boot_id");
  if (!boot_id) {
    return forward_error(boot_id);
  }
  std::string stored_id(boot_id->size(), '\0');
  if (::pread(file.get(), stored_id.data(), stored_id.size(), 0) < 0) {
    return make_system_error("cannot read", path);
  }
  if (stored_id != *boot_id && (::ftruncate(file.get(), 0) != 0 ||
                                ::pwrite(file.get(), boot_id->data(), boot_id->size(), 0) < 0)) {
    return make_system_error("cannot write", path);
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
  const FileKey key =
      is_device ? FileKey(attributes.st_rdev, 0) : FileKey(attributes.st_dev, attributes.st_ino);
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<LockedFile> locked_file = files_[key].lock();
  if (!locked_file) {
    Result<FileDescriptor> claim = lock_exclusively(*file, path).and_then([&] {
      return is_device ? claim_block_device(path) : FileDescriptor();
    });
    if (!claim) {
      return forward_error(claim);
    }
    files_[key] = locked_file = std::make_shared<LockedFile>(std::move(*file), std::move(*claim));
  }
  return std::make_unique<RingFile>(reactor, std::move(locked_file), path, size);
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
  Status status =
      create_directories(directory)
          .and_then([&] { return check_free_space(directory, size); })
          .and_then([&] { return open_for_direct_io(partial_path, O_WRONLY | O_CREAT | O_TRUNC); })
          .and_then([&](const FileDescriptor& file) { return allocate_file(file, path, size); });
  if (status && ::link(partial_path.c_str(), path.c_str()) != 0) {
    status = make_system_error("cannot create", path);
  }
  ::unlink(partial_path.c_str());
  return status ? sync_directory(directory) : status;
}

Status extend_file(const std::string& path, uint64_t size) {
  return get_file_size(path)
      .and_then([&](uint64_t old_size) {
        return check_free_space(get_parent_directory(path), size - std::min(size, old_size));
      })
      .and_then([&] { return open_descriptor(path, O_WRONLY); })
      .and_then([&](const FileDescriptor& file) { return allocate_file(file, path, size); });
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

Result<std::unique_ptr<VolatileRegion>> map_region_file(const std::string& path, size_t size) {
  const Result<FileDescriptor> file = create_directories(get_parent_directory(path)).and_then([&] {
    return open_descriptor(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  });
  if (!file) {
    return forward_error(file);
  }
  if (const Status status = reset_after_reboot(*file, path); !status) {
    return forward_error(status);
  }
  // Without the allocation, a store into the mapping raises SIGBUS if the file system is full.
  const size_t file_size = MappedRegion::header_size + size;
  if (const int result = ::posix_fallocate(file->get(), 0, static_cast<off_t>(file_size))) {
    return make_system_error("cannot allocate", path, result);
  }
  void* address = ::mmap(nullptr, file_size, PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map", path);
  }
  return std::make_unique<MappedRegion>(MutableByteView(static_cast<uint8_t*>(address), file_size));
}

}  // namespace fencevol
