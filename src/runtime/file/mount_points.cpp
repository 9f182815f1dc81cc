#include "runtime/file/mount_points.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

namespace fencevol {
namespace {

std::filesystem::path resolve_links(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(path, error);
  return error ? std::filesystem::path(path) : resolved;
}

bool is_mount_point(const std::filesystem::path& path) {
  struct statx attributes {};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &attributes) == 0 &&
         (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

std::string find_mount_point(const std::string& path) {
  std::filesystem::path ancestor = resolve_links(path);
  while (ancestor.has_relative_path() && !is_mount_point(ancestor)) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

Status check_location_is_attached(const std::string& path, const std::string& mount_point) {
  std::error_code error;
  if (const auto destination = std::filesystem::read_symlink(path, error); !error) {
    return make_error(ErrorCode::unavailable, "{} is a link to {}, which does not exist", path,
                      destination.string());
  }
  const std::string current_mount_point = find_mount_point(path);
  if (current_mount_point == "/dev") {
    return make_error(ErrorCode::unavailable, "the device {} does not exist", path);
  }
  if (current_mount_point.size() < mount_point.size() &&
      (resolve_links(path).string() + "/").starts_with(mount_point + "/")) {
    return make_error(ErrorCode::unavailable, "{} does not exist, because {} is not mounted", path,
                      mount_point);
  }
  return {};
}

}  // namespace fencevol
