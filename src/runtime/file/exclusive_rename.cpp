#include "runtime/file/exclusive_rename.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/posix.h"

namespace fencevol {

Status rename_exclusively(const std::string& source, const std::string& destination) {
  if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0) {
    return {};
  }
  if (errno != EINVAL) {
    return make_system_error("cannot create", destination);
  }
  // NFS has no RENAME_NOREPLACE, but link() also refuses an existing name.
  if (::link(source.c_str(), destination.c_str()) == 0) {
    ::unlink(source.c_str());
    return {};
  }
  // Many FUSE file systems have neither, so an empty file reserves the name.
  Status status = open_descriptor(destination, O_WRONLY | O_CREAT | O_EXCL).map([](auto&&) {});
  if (status && ::rename(source.c_str(), destination.c_str()) != 0) {
    status = make_system_error("cannot create", destination);
    ::unlink(destination.c_str());
  }
  return status;
}

}  // namespace fencevol
