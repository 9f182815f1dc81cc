#include "runtime/file/write_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include "runtime/mapping_mutex.h"

namespace fencevol {

Result<std::unique_ptr<WriteMapping>> WriteMapping::map_file(const FileDescriptor& file,
                                                             uint64_t size,
                                                             const std::string& path) {
  // A mapping of `file` itself would keep its flock until the memory of a dead process is freed.
  const Result<FileDescriptor> reopened =
      add_error_context(path, open_descriptor(fmt::format("/proc/self/fd/{}", file.get()), O_RDWR));
  if (!reopened) {
    return forward_error(reopened);
  }
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, reopened->get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("cannot map", path);
  }
  return std::unique_ptr<WriteMapping>(new WriteMapping({static_cast<uint8_t*>(address), size}));
}

WriteMapping::~WriteMapping() {
  const std::lock_guard lock(mapping_mutex);
  ::munmap(bytes_.data(), bytes_.size());
}

// Unlike memcpy(), the kernel raises no SIGBUS, and a SIGKILL does not tear a sector.
size_t WriteMapping::write_prefix(uint64_t offset, ByteView data) const {
  if (offset + data.size() > bytes_.size()) {
    return 0;
  }
  const iovec source{const_cast<uint8_t*>(data.data()), data.size()};
  const iovec destination{&bytes_[offset], data.size()};
  return std::max<ssize_t>(::process_vm_writev(::getpid(), &source, 1, &destination, 1, 0), 0);
}

}  // namespace fencevol
