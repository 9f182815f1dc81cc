#include "cli/local_cluster/runtime_directories.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/config_loader.h"
#include "base/posix.h"

namespace fencevol {
namespace {

namespace filesystem = std::filesystem;

constexpr const char* owner_file_name = ".config_path";

std::string get_runtime_root(ClusterId cluster_id) {
  return std::string(runtime_root_prefix) + format_cluster_id(cluster_id);
}

// Other processes change these directories concurrently, so errors end the listing.
std::vector<filesystem::path> list_directory(const filesystem::path& directory) {
  std::vector<filesystem::path> paths;
  std::error_code error;
  for (filesystem::directory_iterator entry(directory, error), end; entry != end && !error;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Returns an empty descriptor if a node holds the lock.
FileDescriptor try_lock_directory(const std::string& path) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory && ::flock(directory.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(directory)
                                                                       : FileDescriptor();
}

bool is_orphaned(const filesystem::path& root) {
  struct stat attributes {};
  if (!root.string().starts_with(runtime_root_prefix) || ::lstat(root.c_str(), &attributes) != 0 ||
      !S_ISDIR(attributes.st_mode) || attributes.st_uid != ::geteuid()) {
    return false;
  }
  const Result<std::string> config_path = read_text_file(root / owner_file_name);
  if (!config_path) {
    return false;
  }
  const Result<ClusterConfig> cluster = load_config(*config_path);
  // A new cluster registers its final file, and only then removes its pending one.
  if (read_text_file(root / owner_file_name).value_or("") != *config_path) {
    return false;
  }
  return cluster ? get_runtime_root(cluster->cluster_id) != root
                 : cluster.error().code == ErrorCode::not_found;
}

void remove_root_unless_in_use(const filesystem::path& root) {
  std::vector<FileDescriptor> locks;
  for (const filesystem::path& path : list_directory(root)) {
    if (path.filename() != owner_file_name && !locks.emplace_back(try_lock_directory(path))) {
      return;
    }
  }
  std::error_code error;
  filesystem::remove_all(root, error);
}

}  // namespace

Status register_runtime_directories(const ClusterConfig& cluster, const std::string& config_path) {
  const std::string root = get_runtime_root(cluster.cluster_id);
  return create_directories(root)
      .and_then([&] { return check_directory_owner(root); })
      .and_then([&] {
        return write_text_file(root + "/" + owner_file_name,
                               filesystem::weakly_canonical(config_path).string());
      });
}

void remove_runtime_directories(const ClusterConfig& cluster) {
  remove_root_unless_in_use(get_runtime_root(cluster.cluster_id));
}

void remove_orphaned_runtime_directories() {
  for (const filesystem::path& root :
       list_directory(get_parent_directory(std::string(runtime_root_prefix)))) {
    if (is_orphaned(root)) {
      remove_root_unless_in_use(root);
    }
  }
}

}  // namespace fencevol
