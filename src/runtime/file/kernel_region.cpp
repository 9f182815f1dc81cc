// A segment has no key, because any user could take a key first. It names its directory instead.
#include "runtime/file/kernel_region.h"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <filesystem>

#include "base/posix.h"
#include "runtime/mapping_mutex.h"

namespace fencevol {
namespace {

constexpr uint64_t segment_magic = 0x31304e52454b5646;  // "FVKERN01"
constexpr int segment_mode = 0600;

struct Segment {
  std::array<uint8_t, kernel_region_size> bytes;
  uint64_t magic;
  dev_t device;
  ino_t inode;
  std::array<char, PATH_MAX + 1> directory;
};

class SegmentMapping final : public VolatileRegion {
 public:
  static Result<std::unique_ptr<SegmentMapping>> attach_segment(int segment_id) {
    void* address = ::shmat(segment_id, nullptr, 0);
    if (address == MAP_FAILED) {
      return make_system_error("cannot attach shared memory segment", std::to_string(segment_id));
    }
    return std::make_unique<SegmentMapping>(*static_cast<Segment*>(address));
  }

  explicit SegmentMapping(Segment& segment) : segment_(segment) {}
  ~SegmentMapping() override {
    const std::lock_guard lock(mapping_mutex);
    ::shmdt(&segment_);
  }

  MutableByteView get_bytes() override { return segment_.bytes; }
  Segment& get_segment() const { return segment_; }

 private:
  Segment& segment_;
};

// False if this process sees another file system at that path, as in another mount namespace.
bool is_directory_deleted(const Segment& segment) {
  struct stat attributes {};
  for (std::filesystem::path path = segment.directory.data();
       ::stat(path.c_str(), &attributes) != 0; path = path.parent_path()) {
    if (errno != ENOENT || !path.has_relative_path()) {
      return false;
    }
  }
  return attributes.st_dev == segment.device && attributes.st_ino != segment.inode;
}

// Calls `visit` with the id, the status and a mapping of each segment of this user.
void visit_segments(Callback<int, const shmid_ds&, std::unique_ptr<SegmentMapping>> visit) {
  shmid_ds status{};
  const int last_index = ::shmctl(0, IPC_INFO, &status);
  for (int index = 0; index <= last_index; ++index) {
    const int segment_id = ::shmctl(index, SHM_STAT, &status);
    if (segment_id < 0 || status.shm_perm.cuid != ::geteuid() ||
        status.shm_perm.mode != segment_mode || status.shm_segsz != sizeof(Segment)) {
      continue;
    }
    auto mapping = SegmentMapping::attach_segment(segment_id);
    if (mapping && (*mapping)->get_segment().magic == segment_magic) {
      visit(segment_id, status, std::move(*mapping));
    }
  }
}

// Returns null if `directory` has no segment.
std::unique_ptr<SegmentMapping> scan_segments(const std::string& directory,
                                              const struct stat& attributes) {
  std::unique_ptr<SegmentMapping> found;
  visit_segments(
      [&](int segment_id, const shmid_ds& status, std::unique_ptr<SegmentMapping> mapping) {
        const Segment& segment = mapping->get_segment();
        if (segment.device == attributes.st_dev && segment.inode == attributes.st_ino &&
            segment.directory.data() == directory) {
          found = std::move(mapping);
        } else if (status.shm_nattch == 0 && is_directory_deleted(segment)) {
          ::shmctl(segment_id, IPC_RMID, nullptr);
        }
      });
  return found;
}

}  // namespace

void visit_directory_segments(Callback<std::string_view, MutableByteView> visit) {
  visit_segments([&](int, const shmid_ds&, std::unique_ptr<SegmentMapping> mapping) {
    visit(mapping->get_segment().directory.data(), mapping->get_bytes());
  });
}

Result<std::unique_ptr<VolatileRegion>> map_directory_segment(const std::string& directory) {
  struct stat attributes {};
  if (::stat(directory.c_str(), &attributes) != 0) {
    return make_system_error("cannot inspect", directory);
  }
  if (std::unique_ptr<SegmentMapping> mapping = scan_segments(directory, attributes)) {
    return mapping;
  }
  const int segment_id = ::shmget(IPC_PRIVATE, sizeof(Segment), segment_mode);
  if (segment_id < 0) {
    return make_system_error("cannot create System V shared memory for", directory);
  }
  return SegmentMapping::attach_segment(segment_id)
      .map([&](std::unique_ptr<SegmentMapping> mapping) -> std::unique_ptr<VolatileRegion> {
        Segment& segment = mapping->get_segment();
        segment.device = attributes.st_dev;
        segment.inode = attributes.st_ino;
        directory.copy(segment.directory.data(), PATH_MAX);
        std::atomic_ref(segment.magic).store(segment_magic);
        return mapping;
      });
}

}  // namespace fencevol
