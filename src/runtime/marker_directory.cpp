#include "runtime/marker_directory.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/posix.h"
#include "base/process_tag.h"
#include "runtime/process.h"

namespace fencevol {
namespace {

class MarkerDirectory final : public HolderMarkers {
 public:
  MarkerDirectory(std::string socket_path, std::filesystem::path path, FileDescriptor directory)
      : socket_path_(std::move(socket_path)),
        path_(std::move(path)),
        directory_(std::move(directory)) {}

  MarkerDirectoryId get_directory_id() const override {
    struct stat status {};  // After a failure it matches no directory, so no lock is requested.
    ::fstat(directory_.get(), &status);
    return {status.st_dev, status.st_ino};
  }

  Status check_permissions() const override {
    mode_t required_mode = S_IROTH;
    for (std::filesystem::path path = path_;; path = path.parent_path()) {
      struct stat status {};
      if (::stat(path.c_str(), &status) != 0) {
        return make_system_error("cannot inspect", path.string());
      }
      if ((status.st_mode & std::exchange(required_mode, S_IXOTH)) == 0) {
        return {};
      }
      if (!path.has_relative_path()) {
        return make_error(ErrorCode::unauthenticated,
                          "all users can read the socket's directory {}, and so could forge the "
                          "markers of lock holders; run chmod o-r on it, or move the socket",
                          path_.string());
      }
    }
  }

  bool has_marker(const ProcessIdentity& process) const override {
    return is_locked(compute_offset(process), 1);
  }

  bool has_handle_marker(const ProcessIdentity& process, uint64_t connection_id) const override {
    return is_locked(compute_handle_marker_offset(compute_offset(process), connection_id), 1);
  }

  Result<std::vector<ProcessIdentity>> list_marked_processes() const override {
    std::vector<ProcessIdentity> processes;
    if (!is_locked(0, 0)) {
      return processes;
    }
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc", error);
         !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      if (uint32_t pid = 0; absl::SimpleAtoi(entry->path().filename().string(), &pid)) {
        const auto is_holder = [this](const ProcessIdentity& found) { return has_marker(found); };
        if (const Status status = add_process_if(pid, is_holder, processes); !status) {
          return forward_error(status);
        }
      }
    }
    if (error) {
      return make_system_error("cannot list", "/proc", error.value());
    }
    return processes;
  }

  Result<std::vector<ProcessIdentity>> list_inherited_holders(
      std::span<const ProcessIdentity> processes, const std::string& disk_name) const override {
    std::vector<ProcessIdentity> holders;
    if (!is_locked(0, 0)) {
      return holders;
    }
    for (const ProcessIdentity& process : processes) {
      const Status status =
          read_process_tag(process.pid, "Max file locks").and_then([&](uint64_t tag) {
            const auto is_holder = [&](const ProcessIdentity& holder) {
              return is_locked(compute_disk_marker_offset(compute_offset(holder), tag, disk_name),
                               1);
            };
            return add_process_if(get_holder_pid(tag), is_holder, holders);
          });
      if (!status) {
        return forward_error(status);
      }
    }
    return holders;
  }

 private:
  // Adds nothing if no process has `pid`.
  template <class Predicate>
  static Status add_process_if(uint32_t pid, Predicate is_selected,
                               std::vector<ProcessIdentity>& processes) {
    const Result<ProcessIdentity> process = read_process_identity(pid);
    if (!process) {
      return process.error().code == ErrorCode::not_found ? Status() : forward_error(process);
    }
    if (is_selected(*process)) {
      processes.push_back(*process);
    }
    return {};
  }

  off_t compute_offset(const ProcessIdentity& process) const {
    return static_cast<off_t>(compute_marker_offset(socket_path_, process));
  }

  // A `length` of 0 covers all offsets from `offset`. Any lock counts, since it may hide a marker.
  bool is_locked(off_t offset, off_t length) const {
    auto lock = make_marker_lock(F_WRLCK, offset);
    lock.l_len = length;
    return ::fcntl(directory_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
  }

  const std::string socket_path_;
  const std::filesystem::path path_;
  const FileDescriptor directory_;
};

}  // namespace

Result<std::unique_ptr<HolderMarkers>> open_holder_markers(const std::string& socket_path) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(socket_path, error).parent_path();
  if (error) {
    return make_system_error("cannot resolve", socket_path, error.value());
  }
  return open_descriptor(path, O_RDONLY | O_DIRECTORY)
      .map([&](FileDescriptor&& directory) -> std::unique_ptr<HolderMarkers> {
        return std::make_unique<MarkerDirectory>(socket_path, std::move(path),
                                                 std::move(directory));
      });
}

}  // namespace fencevol
