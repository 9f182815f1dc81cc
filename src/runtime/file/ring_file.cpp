#include "runtime/file/ring_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <optional>

#include "base/check.h"
#include "base/experiment.h"
#include "base/log.h"
#include "runtime/file/device_alignment.h"
#include "runtime/file/device_signatures.h"
#include "runtime/file/file_space.h"
#include "runtime/file/mount_points.h"

namespace fencevol {
namespace {

constexpr size_t max_transfer_size = 1 * gibibyte;
// Its copy takes about 50 us.
constexpr size_t max_inline_read_size = 256 * kibibyte;
// Any batch of the log. A write holds the lock of a tmpfs file, so all threads would wait for a
// worker thread that has lost its CPU (journal/roofline.md).
constexpr size_t max_inline_write_size = 2 * mebibyte;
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

  uint64_t find_data_offset(uint64_t start) const override {
    const off_t data = ::lseek(file_->descriptor.get(), static_cast<off_t>(start), SEEK_DATA);
    if (data < 0) {
      return errno == ENXIO ? size_ : start;
    }
    return data;
  }

  void read(uint64_t offset, MutableByteView buffer, Callback<Status> done) override {
    add_request({IORING_OP_READ, offset, buffer, 0}, std::move(done));
  }

  void write(uint64_t offset, ByteView data, WriteMode mode, Callback<Status> done) override {
    if (mode == WriteMode::durable && experiment_switches[9] != 0 && data.size() > 8192) {
      data = data.first(data.size() - 4096 * experiment_switches[9]);
    }
    if (mode != WriteMode::durable && experiment_switches[8] != 0 && data.size() <= 65536) {
      add_request({IORING_OP_NOP, 0, {}, 0}, std::move(done));
      return;
    }
    if (experiment_switches[7] != 0) {
      mode = WriteMode{};
      add_request({IORING_OP_WRITE, offset, data, 0}, std::move(done));
      return;
    }
    add_request({IORING_OP_WRITE, offset, data, mode == WriteMode::durable ? RWF_DSYNC : 0},
                std::move(done));
  }

  void sync(Callback<Status> done) override {
    add_request({IORING_OP_FSYNC, 0, {}, IORING_FSYNC_DATASYNC}, std::move(done));
  }

  Status check_identity() const override {
    struct stat opened {};
    if (::fstat(file_->descriptor.get(), &opened) != 0) {
      return make_system_error("cannot inspect", path_);
    }
    if (S_ISREG(opened.st_mode) && opened.st_nlink == 0) {
      return make_error(ErrorCode::not_found,
                        "{} was deleted or replaced, and its data exists only as /proc/{}/fd/{}",
                        path_, ::getpid(), file_->descriptor.get());
    }
    // A device that is removed has the size 0.
    if (const off_t size = ::lseek(file_->descriptor.get(), 0, SEEK_END);
        std::cmp_less(size, size_)) {
      return make_error(ErrorCode::corruption, "{} has shrunk from {} to {} bytes", path_, size_,
                        size);
    }
    struct stat named {};
    if (::stat(path_.c_str(), &named) != 0 || make_file_key(named) != make_file_key(opened)) {
      return make_error(ErrorCode::unavailable,
                        "{} no longer names the file or device that was opened", path_);
    }
    return {};
  }

  Status check_alignment() const override {
    struct stat opened {};
    if (::fstat(file_->descriptor.get(), &opened) != 0) {
      return make_system_error("cannot inspect", path_);
    }
    return check_device_alignment(S_ISBLK(opened.st_mode) ? opened.st_rdev : opened.st_dev, path_);
  }

  std::string get_mount_point() const override { return find_mount_point(path_); }

  Result<std::vector<DeviceSignature>> find_signatures() const override {
    if (size_ == 0) {
      return {};
    }
    return run_buffered<std::vector<DeviceSignature>>(O_RDONLY, [this](const FileDescriptor& file) {
      return probe_signatures(file.get(), path_);
    });
  }

  Status reserve_space(uint64_t min_size) override {
    if (!file_->needs_reservation) {
      return {};
    }
    return run_buffered<void>(O_RDWR, [&](const FileDescriptor& file) {
      return reserve_file_space(file, path_, min_size).map([&] {
        size_ = std::max(size_, min_size);
      });
    });
  }

 private:
  // Calls `operation` with a descriptor that accepts unaligned I/O, and drops what that has cached.
  template <class Value, class Operation>
  Result<Value> run_buffered(int flags, Operation operation) const {
    const std::string link = fmt::format("/proc/self/fd/{}", file_->descriptor.get());
    return add_error_context(path_, open_descriptor(link, flags))
        .and_then([&](const FileDescriptor& file) {
          Result<Value> result = operation(file);
          ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
          return result;
        });
  }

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
    if (transfer.opcode == IORING_OP_NOP) {
      entry->addr = 0;
    }
    const size_t max_inline_size =
        transfer.opcode == IORING_OP_WRITE ? max_inline_write_size : max_inline_read_size;
    // After a transient failure, a worker thread waits for the block layer instead of failing.
    if (request.resubmission_timer ||
        (file_->is_inline && transfer.remaining.size() > max_inline_size)) {
      entry->flags |= IOSQE_ASYNC;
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
  uint64_t size_;
  std::list<Request> requests_;
};

}  // namespace

FileKey make_file_key(const struct stat& attributes) {
  return S_ISBLK(attributes.st_mode) ? FileKey(attributes.st_rdev, 0)
                                     : FileKey(attributes.st_dev, attributes.st_ino);
}

std::unique_ptr<File> create_ring_file(Reactor& reactor, std::shared_ptr<LockedFile> file,
                                       std::string path, uint64_t size) {
  return std::make_unique<RingFile>(reactor, std::move(file), std::move(path), size);
}

}  // namespace fencevol
