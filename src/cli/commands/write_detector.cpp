#include "cli/commands/write_detector.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <linux/loop.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <optional>
#include <span>
#include <thread>

#include "base/time.h"

namespace fencevol {
namespace {

// Exceeds the resolution of the kernel's file times.
constexpr Duration timestamp_delay = 20ms;

// Among the fields of /sys/dev/block/MAJOR:MINOR/stat.
constexpr size_t written_sectors_index = 6;
constexpr size_t discarded_sectors_index = 13;

std::string get_device_directory(const struct stat& attributes) {
  return fmt::format("/sys/dev/block/{}:{}", major(attributes.st_rdev), minor(attributes.st_rdev));
}

// ZFS and ntfs3 have no constant in <linux/magic.h>.
constexpr uint32_t zfs_magic = 0x2fc12fc1;
constexpr uint32_t ntfs3_magic = 0x7366746e;
constexpr auto memory_file_systems =
    std::to_array<uint32_t>({TMPFS_MAGIC, RAMFS_MAGIC, HUGETLBFS_MAGIC});
// Only this kernel writes their files, and it updates the change time at each write.
constexpr auto local_file_systems = std::to_array<uint32_t>(
    {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC, zfs_magic, ntfs3_magic,
     MSDOS_SUPER_MAGIC, EXFAT_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, SQUASHFS_MAGIC, ISOFS_SUPER_MAGIC,
     UDF_SUPER_MAGIC, EROFS_SUPER_MAGIC_V1});

bool is_regular_file_on(const FileDescriptor& file, std::span<const uint32_t> file_system_types) {
  struct stat attributes {};
  struct statfs file_system {};
  return ::fstat(file.get(), &attributes) == 0 && S_ISREG(attributes.st_mode) &&
         ::fstatfs(file.get(), &file_system) == 0 &&
         std::ranges::count(file_system_types, static_cast<uint32_t>(file_system.f_type)) != 0;
}

// The kernel refuses a read lease while the file is open for writing. It tells only the file's
// owner and root, so the result is empty for other users. The signal for a broken lease is one that
// is ignored by default.
std::optional<bool> has_writer(const FileDescriptor& file) {
  if (::fcntl(file.get(), F_SETSIG, SIGURG) != 0 || ::fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) {
    return errno == EAGAIN ? std::optional(true) : std::nullopt;
  }
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

// Read-only file systems have no fdatasync().
Status write_dirty_pages(const FileDescriptor& file, const std::string& path) {
  if (::fdatasync(file.get()) != 0 && errno != EINVAL && errno != EROFS) {
    return make_system_error("cannot write the dirty pages of", path);
  }
  return {};
}

// Empty unless `file` is a loop device or a partition of one. The times of the backing file do not
// show which range was written, so a write outside the device's range also counts as a change.
std::string find_backing_path(const FileDescriptor& file) {
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0 || !S_ISBLK(attributes.st_mode)) {
    return {};
  }
  const std::string directory = get_device_directory(attributes);
  const bool is_partition = ::access((directory + "/partition").c_str(), F_OK) == 0;
  const Result<std::string> text =
      read_text_file(directory + (is_partition ? "/.." : "") + "/loop/backing_file");
  return std::string(absl::StripSuffix(text.value_or(""), "\n"));
}

// The path of a backing file can name another file after a mount, or in another mount namespace.
bool is_backing_file(const FileDescriptor& file, const FileDescriptor& loop_device) {
  struct stat attributes {};
  loop_info64 loop{};
  return ::fstat(file.get(), &attributes) == 0 &&
         ::ioctl(loop_device.get(), LOOP_GET_STATUS64, &loop) == 0 &&
         loop.lo_device == attributes.st_dev && loop.lo_inode == attributes.st_ino;
}

}  // namespace

// A store to a mapping changes the file's times only if the page is clean.
Result<WriteDetector> WriteDetector::start_detector(const FileDescriptor& file,
                                                    const std::string& path) {
  WriteDetector detector;
  if (is_regular_file_on(file, memory_file_systems)) {
    detector.close_events_ = FileDescriptor(::inotify_init1(IN_CLOEXEC));
    if (!detector.close_events_ ||
        ::inotify_add_watch(detector.close_events_.get(), path.c_str(), IN_CLOSE_WRITE) < 0) {
      return make_system_error("cannot watch", path);
    }
  }
  // The file may be deleted, inaccessible, or in another mount namespace.
  detector.backing_path_ = find_backing_path(file);
  if (auto backing_file = open_descriptor(detector.backing_path_, O_RDONLY | O_NONBLOCK);
      backing_file && is_backing_file(*backing_file, file)) {
    detector.backing_file_ = std::move(*backing_file);
  }
  return detector.read_all_counters(file, path)
      .and_then([&](const std::array<Counters, 2>& counters) {
        detector.counters_ = counters;
        std::this_thread::sleep_for(timestamp_delay);
        return detector.backing_file_
                   ? write_dirty_pages(detector.backing_file_, detector.backing_path_)
                   : write_dirty_pages(file, path);
      })
      .map([&] { return std::move(detector); });
}

bool WriteDetector::detects_all_writes(const FileDescriptor& file) const {
  return close_events_
             ? has_writer(file).has_value()
             : is_regular_file_on(backing_file_ ? backing_file_ : file, local_file_systems);
}

Status WriteDetector::check_unchanged(const FileDescriptor& file, const std::string& path) const {
  const auto counters = read_all_counters(file, path);
  if (!counters) {
    return forward_error(counters);
  }
  if (*counters != counters_) {
    return make_error(ErrorCode::busy, "the file changed during the import; stop its writer first");
  }
  pollfd events{close_events_.get(), POLLIN};
  if (close_events_ && (has_writer(file) == true || ::poll(&events, 1, 0) != 0)) {
    return make_error(ErrorCode::busy,
                      "the file is in memory and was open for writing, so it may have changed "
                      "during the import; stop its writer first");
  }
  return {};
}

// The device comes first, because its dirty pages change its file.
Result<std::array<WriteDetector::Counters, 2>> WriteDetector::read_all_counters(
    const FileDescriptor& file, const std::string& path) const {
  return read_counters(file, path).and_then([this](const Counters& first) {
    return (backing_file_ ? read_counters(backing_file_, backing_path_) : Counters{})
        .map([&first](const Counters& second) {
          return std::array{first, second};
        });
  });
}

// Unlike the modification time, the time of the last change cannot be set back. That of a device's
// node is changed by udev.
Result<WriteDetector::Counters> WriteDetector::read_counters(const FileDescriptor& file,
                                                             const std::string& path) {
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0) {
    return make_system_error("cannot read the attributes of", path);
  }
  // A FUSE server may report any time. QEMU reports the current one.
  if (is_regular_file_on(file, std::to_array<uint32_t>({FUSE_SUPER_MAGIC}))) {
    return Counters{};
  }
  if (!S_ISBLK(attributes.st_mode)) {
    return Counters{attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec};
  }
  if (const Status status = write_dirty_pages(file, path); !status) {
    return forward_error(status);
  }
  Counters counters{attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec};
  const Result<std::string> text = read_text_file(get_device_directory(attributes) + "/stat");
  const std::vector<std::string> fields = absl::StrSplit(text.value_or(""), ' ', absl::SkipEmpty());
  if (fields.size() > discarded_sectors_index &&
      !(absl::SimpleAtoi(fields[written_sectors_index], &counters[2]) &&
        absl::SimpleAtoi(fields[discarded_sectors_index], &counters[3]))) {
    return make_error(ErrorCode::io_error, "the statistics of {} have an unknown format", path);
  }
  return counters;
}

}  // namespace fencevol
