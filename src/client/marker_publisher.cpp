#include "client/marker_publisher.h"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/process_tag.h"
#include "client/failure.h"

namespace fencevol::client {
namespace {

// Adds `difference` to the number of this process's handles with a lock, and returns its tag.
// A forked child takes over the spin lock, which it could not do with a mutex, and counts from 0.
uint64_t update_holder_tag(int difference) {
  static std::atomic<pid_t> locking_pid;
  static pid_t counting_pid;
  static int handle_count;
  static uint32_t period;
  static uint64_t original_limit;
  const pid_t pid = ::getpid();
  while (locking_pid.exchange(pid) == pid) {
    std::this_thread::sleep_for(std::chrono::microseconds(1));
  }
  if (std::exchange(counting_pid, pid) != pid) {
    handle_count = 0;
  }
  if (handle_count == 0) {
    original_limit = set_process_tag(RLIMIT_LOCKS, make_holder_tag(pid, ++period));
  }
  handle_count += difference;
  if (handle_count == 0) {
    set_process_tag(RLIMIT_LOCKS, original_limit);
  }
  const uint64_t tag = make_holder_tag(pid, period);
  locking_pid = 0;
  return tag;
}

}  // namespace

MarkerPublisher::MarkerPublisher(const std::string& socket_path, std::string disk_name,
                                 const MarkerLocation& location)
    : disk_name_(std::move(disk_name)) {
  if (!location.offset) {
    return;
  }
  offset_ = static_cast<off_t>(*location.offset);
  handle_offset_ = compute_handle_marker_offset(offset_, location.connection_id);
  const std::filesystem::path path = std::filesystem::canonical(socket_path, directory_error_);
  if (!directory_error_) {
    directory_descriptor_ = ::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    directory_error_.assign(directory_descriptor_ < 0 ? errno : 0, std::generic_category());
  }
  struct stat status {};
  is_foreign_directory_ = location.directory &&
                          (::fstat(directory_descriptor_, &status) != 0 ||
                           *location.directory != MarkerDirectoryId{status.st_dev, status.st_ino});
}

void MarkerPublisher::check_directory() const {
  if (directory_error_) {
    throw Failure(FENCEVOL_ERROR_SYSTEM,
                  "a lock needs read access to the directory of the host's socket, which could not "
                  "be opened: " +
                      directory_error_.message());
  }
  if (is_foreign_directory_) {
    throw Failure(
        FENCEVOL_ERROR_SYSTEM,
        "a lock needs the directory of the host's socket, but the socket path is in another "
        "one; mount that directory instead of the socket file, and use no hard link or proxy");
  }
}

// A forked child shares the file description. It neither keeps nor removes its parent's marker.
MarkerPublisher::~MarkerPublisher() {
  if (holder_pid_ == ::getpid()) {
    remove_markers();
  }
  if (directory_descriptor_ >= 0) {
    ::close(directory_descriptor_);
  }
}

void MarkerPublisher::add_lock(uint64_t id) {
  if (lock_ids_.empty()) {
    holder_pid_ = ::getpid();
    disk_offset_ = compute_disk_marker_offset(offset_, update_holder_tag(1), disk_name_);
    set_lock_type(F_RDLCK);
  }
  lock_ids_.insert(id);
}

void MarkerPublisher::remove_lock(uint64_t id) {
  if (lock_ids_.erase(id) > 0 && lock_ids_.empty()) {
    remove_markers();
  }
}

void MarkerPublisher::remove_markers() {
  set_lock_type(F_UNLCK);
  if (std::exchange(holder_pid_, 0) == ::getpid()) {
    update_holder_tag(-1);
  }
}

void MarkerPublisher::set_lock_type(int16_t type) const {
  if (directory_descriptor_ >= 0) {
    for (const off_t offset : {offset_, disk_offset_, handle_offset_}) {
      const auto lock = make_marker_lock(type, offset);
      ::fcntl(directory_descriptor_, F_OFD_SETLK, &lock);
    }
  }
}

}  // namespace fencevol::client
