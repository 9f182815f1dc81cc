#include "runtime/file/mapped_region.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

#include "base/posix.h"
#include "runtime/mapping_mutex.h"
#include "runtime/process.h"

namespace fencevol {
namespace {

// The file's first page holds the boot id, and the region follows it.
class MappedRegion final : public VolatileRegion {
 public:
  static constexpr size_t header_size = 4096;

  explicit MappedRegion(MutableByteView mapping) : mapping_(mapping) {}
  ~MappedRegion() override {
    const std::lock_guard lock(mapping_mutex);
    ::munmap(mapping_.data(), mapping_.size());
  }

  MutableByteView get_bytes() override { return mapping_.subspan(header_size); }

 private:
  MutableByteView mapping_;
};

// Empties a region that an earlier boot left in a directory that is not memory-backed.
Status reset_after_reboot(const FileDescriptor& file, const std::string& path) {
  const Result<std::string> boot_id = read_boot_id();
  if (!boot_id) {
    return forward_error(boot_id);
  }
  std::string stored_id(boot_id->size(), '\0');
  if (::pread(file.get(), stored_id.data(), stored_id.size(), 0) < 0) {
    return make_system_error("cannot read", path);
  }
  if (stored_id != *boot_id && (::ftruncate(file.get(), 0) != 0 ||
                                ::pwrite(file.get(), boot_id->data(), boot_id->size(), 0) < 0)) {
    return make_system_error("cannot write", path);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<VolatileRegion>> map_region_file(const std::string& path, size_t size) {
  const Result<FileDescriptor> file = create_directories(get_parent_directory(path)).and_then([&] {
    return open_descriptor(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  });
  if (!file) {
    return forward_error(file);
  }
  if (const Status status = reset_after_reboot(*file, path); !status) {
    return forward_error(status);
  }
  // Without the allocation, a store into the mapping raises SIGBUS if the file system is full.
  const size_t file_size = MappedRegion::header_size + size;
  if (const int result = allocate_file_space(*file, file_size)) {
    return make_system_error("cannot allocate", path, result);
  }
  void* address = ::mmap(nullptr, file_size, PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map", path);
  }
  return std::make_unique<MappedRegion>(MutableByteView(static_cast<uint8_t*>(address), file_size));
}

std::vector<std::string> list_directory_names(const std::string& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

Result<Bytes> read_region_file(const std::string& path) {
  return read_text_file(path).and_then([](const std::string& content) {
    return read_boot_id().map([&content](const std::string& boot_id) {
      return content.starts_with(boot_id) && content.size() > MappedRegion::header_size
                 ? Bytes(content.begin() + MappedRegion::header_size, content.end())
                 : Bytes{};
    });
  });
}

}  // namespace fencevol
