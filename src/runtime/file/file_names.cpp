#include "runtime/file/file_names.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <sstream>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/posix.h"

namespace fencevol {
namespace {

// Device numbers change at a reboot. Each driver has at most a few of these attributes.
std::string describe_block_device(uint32_t major_number, uint32_t minor_number) {
  const std::string directory = fmt::format("/sys/dev/block/{}:{}/", major_number, minor_number);
  const Result<std::string> partition_start = read_text_file(directory + "start");
  const std::string disk_directory = directory + (partition_start ? "../" : "");
  std::string description;
  for (const char* name :
       {"wwid", "device/wwid", "serial", "dm/uuid", "md/uuid", "loop/backing_file"}) {
    description += read_text_file(disk_directory + name).value_or("");
  }
  return description.empty() ? "" : description + partition_start.value_or("");
}

// The seventh field of Documentation/block/stat.rst.
uint64_t read_written_sector_count(uint32_t major_number, uint32_t minor_number) {
  const std::string path = fmt::format("/sys/dev/block/{}:{}/stat", major_number, minor_number);
  std::istringstream fields(read_text_file(path).value_or(""));
  uint64_t count = 0;
  for (int index = 0; index < 7; ++index) {
    fields >> count;
  }
  return count;
}

// Skips the entries that this process may not read, or that vanish.
std::vector<std::filesystem::path> list_directory(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

// The permissions of a descriptor's link are its access mode. A stat() of the link's target could
// block on an unrelated file system.
bool has_writing_descriptor(const std::string& real_path) {
  using std::filesystem::perms;
  for (const std::filesystem::path& process : list_directory("/proc")) {
    for (const std::filesystem::path& link : list_directory(process / "fd")) {
      std::error_code error;
      if (std::filesystem::read_symlink(link, error) == real_path &&
          (std::filesystem::symlink_status(link, error).permissions() & perms::owner_write) !=
              perms::none) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

Result<FileAttributes> read_file_attributes(const std::string& path) {
  struct statx file {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &file) != 0) {
    return make_system_error("cannot inspect", path);
  }
  std::error_code error;
  const std::string real_path = std::filesystem::canonical(path, error);
  if (error) {
    return make_system_error("cannot resolve", path, error.value());
  }
  const bool is_device = S_ISBLK(file.stx_mode);
  const std::string description =
      is_device
          ? describe_block_device(file.stx_rdev_major, file.stx_rdev_minor)
          : fmt::format("{} {} {}", file.stx_ino, file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
  return FileAttributes{
      .real_path = real_path,
      .is_device = is_device,
      .is_empty = !is_device && file.stx_size == 0,
      .link_count = file.stx_nlink,
      .device_id = description.empty() ? 0 : compute_crc64(encode(description)),
      .written_sector_count =
          is_device ? read_written_sector_count(file.stx_rdev_major, file.stx_rdev_minor) : 0};
}

// The kernel refuses a read lease while any process has the file open for writing. A device has no
// leases.
bool has_writing_process(const std::string& path) {
  if (const Result<FileAttributes> file = read_file_attributes(path); file && file->is_device) {
    return has_writing_descriptor(file->real_path);
  }
  const Result<FileDescriptor> file = open_descriptor(path, O_RDONLY | O_NONBLOCK);
  // An open during the lease sends a signal, and SIGURG is ignored by default.
  return file && ::fcntl(file->get(), F_SETSIG, SIGURG) == 0 &&
         ::fcntl(file->get(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
}

Status link_file_durably(const std::string& path, const std::string& new_path) {
  if (::link(path.c_str(), new_path.c_str()) != 0) {
    return make_system_error("cannot create the hard link", new_path);
  }
  return sync_directory(get_parent_directory(new_path));
}

Status rename_file_durably(const std::string& path, const std::string& new_path) {
  if (std::rename(path.c_str(), new_path.c_str()) != 0) {
    return make_system_error("cannot rename", path);
  }
  return sync_directory(get_parent_directory(new_path));
}

}  // namespace fencevol
