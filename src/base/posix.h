// Blocking helpers around system calls, for the production runtime and the command line.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"

namespace fencevol {

// Owns a file descriptor. A negative value is empty.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return value_; }
  int release() { return std::exchange(value_, -1); }
  explicit operator bool() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

// Returns the error "<action> <subject>: <text of error_number>".
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view action,
                                                      std::string_view subject,
                                                      int error_number = errno);

// Adds O_CLOEXEC to `flags`. A new file gets mode 0600.
Result<FileDescriptor> open_descriptor(const std::string& path, int flags);

// Creates a file with mode 0600 for writing. It unlinks an existing `path` instead of opening it,
// because another user may have put a symbolic link or a file of their own there.
Result<FileDescriptor> create_fresh_file(const std::string& path);

// Fails if the file is larger than 16 MiB.
Result<std::string> read_text_file(const std::string& path);

// Atomically and durably creates or replaces the file at `path`.
Status write_text_file(const std::string& path, std::string_view text, mode_t mode = 0644);

// Durably creates the directory and its ancestors, if they are missing, with mode 0750.
Status create_directories(const std::string& path);

// As posix_fallocate() from offset 0, but continues after a signal. Returns the error number, or 0.
int allocate_file_space(const FileDescriptor& file, uint64_t size);

// Fails unless `path` belongs to the effective user or to root. It follows no symbolic link.
Status check_directory_owner(const std::string& path);

// Fails unless the file system of `directory` has `size` bytes available. An allocation that is too
// large takes all free space before it fails, which harms other programs.
Status check_free_space(const std::string& directory, uint64_t size);

std::string get_parent_directory(const std::string& path);
Status sync_directory(const std::string& path);

}  // namespace fencevol
