#include "base/posix.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <system_error>

#include "base/bytes.h"
#include "base/units.h"

namespace fencevol {
namespace {

constexpr size_t max_text_file_size = 16 * mebibyte;

ErrorCode get_error_code(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::not_found;
    case EEXIST:
      return ErrorCode::already_exists;
    case EADDRINUSE:
    case EBUSY:
      return ErrorCode::busy;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::no_space;
    case ECONNREFUSED:
      return ErrorCode::connection_refused;
    case ECONNRESET:
    case EPIPE:
      return ErrorCode::connection_closed;
    case ETIMEDOUT:
      return ErrorCode::timeout;
    case EHOSTUNREACH:
    case ENETUNREACH:
      return ErrorCode::unavailable;
    default:
      return ErrorCode::io_error;
  }
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (value_ >= 0) {
    ::close(value_);
  }
}

tl::unexpected<Error> make_system_error(std::string_view action, std::string_view subject,
                                        int error_number) {
  return make_error(get_error_code(error_number), "{} {}: {}", action, subject,
                    std::generic_category().message(error_number));
}

Result<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!file) {
    return make_system_error("cannot open", path);
  }
  return file;
}

Result<FileDescriptor> create_fresh_file(const std::string& path) {
  ::unlink(path.c_str());
  return open_descriptor(path, O_WRONLY | O_CREAT | O_EXCL);
}

Result<std::string> read_text_file(const std::string& path) {
  const Result<FileDescriptor> file = open_descriptor(path, O_RDONLY);
  if (!file) {
    return forward_error(file);
  }
  std::string text;
  std::array<char, 16 * kibibyte> buffer;
  while (text.size() <= max_text_file_size) {
    const ssize_t size = ::read(file->get(), buffer.data(), buffer.size());
    if (size < 0) {
      return make_system_error("cannot read", path);
    }
    if (size == 0) {
      return text;
    }
    text.append(buffer.data(), size);
  }
  return make_error(ErrorCode::invalid_argument, "{} is larger than {} bytes", path,
                    max_text_file_size);
}

Status write_text_file(const std::string& path, std::string_view text, mode_t mode) {
  const std::string partial_path = path + ".partial";
  const Result<FileDescriptor> file = create_fresh_file(partial_path);
  if (!file) {
    return forward_error(file);
  }
  while (!text.empty()) {
    const ssize_t size = ::write(file->get(), text.data(), text.size());
    if (size < 0) {
      return make_system_error("cannot write", partial_path);
    }
    text.remove_prefix(size);
  }
  if (::fchmod(file->get(), mode) != 0 || ::fsync(file->get()) != 0 ||
      ::rename(partial_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot write", path);
  }
  return sync_directory(get_parent_directory(path));
}

Status create_directories(const std::string& path) {
  if (::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  const std::string parent = get_parent_directory(path);
  if (parent != path) {
    if (Status status = create_directories(parent); !status) {
      return status;
    }
  }
  if (::mkdir(path.c_str(), 0750) != 0 && errno != EEXIST) {
    return make_system_error("cannot create directory", path);
  }
  return sync_directory(parent);
}

// On Linux 6.1, tmpfs returns EINTR for any pending signal, also for SIGSTOP.
int allocate_file_space(const FileDescriptor& file, uint64_t size) {
  int error_number = EINTR;
  while (error_number == EINTR) {
    error_number = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  }
  return error_number;
}

Status check_directory_owner(const std::string& path) {
  struct stat attributes {};
  if (::lstat(path.c_str(), &attributes) != 0) {
    return make_system_error("cannot inspect", path);
  }
  if (attributes.st_uid != ::geteuid() && attributes.st_uid != 0) {
    return make_error(ErrorCode::invalid_argument, "{} belongs to user {}", path,
                      attributes.st_uid);
  }
  return {};
}

Status check_free_space(const std::string& directory, uint64_t size) {
  std::error_code error;
  const uint64_t available_size = std::filesystem::space(directory, error).available;
  if (!error && available_size < size) {
    return make_error(ErrorCode::no_space,
                      "not enough space in {}: {} is needed and {} is available", directory,
                      format_rounded_size(size), format_rounded_size(available_size));
  }
  return {};
}

std::string get_parent_directory(const std::string& path) {
  const std::filesystem::path parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent.string();
}

Status sync_directory(const std::string& path) {
  const Result<FileDescriptor> directory = open_descriptor(path, O_RDONLY | O_DIRECTORY);
  if (!directory) {
    return forward_error(directory);
  }
  if (::fsync(directory->get()) != 0) {
    return make_system_error("cannot sync directory", path);
  }
  return {};
}

}  // namespace fencevol
