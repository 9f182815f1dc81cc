#include "runtime/file/file_space.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/log.h"
#include "base/units.h"

namespace fencevol {
namespace {

struct FileRange {
  uint64_t offset = 0;
  uint64_t end = 0;
};

struct FileAllocation {
  uint64_t allocated_size = 0;  // Includes the shared ranges.
  uint64_t shared_size = 0;
  std::vector<FileRange> shared_ranges;
  // Ascending. With the range from `allocated_end` on, they cover every hole.
  std::vector<FileRange> holes;
  uint64_t allocated_end = 0;
};

Status check_overwrites_in_place(const FileDescriptor& file, const std::string& path,
                                 uint32_t file_system_type) {
  static const std::map<uint32_t, std::string_view> copying_file_systems{
      {0x2fc12fc1, "ZFS"}, {0xca451a4e, "bcachefs"}, {NILFS_SUPER_MAGIC, "NILFS"}};
  if (const auto found = copying_file_systems.find(file_system_type);
      found != copying_file_systems.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is on {}, a copy-on-write file system that cannot reserve its space; use "
                      "a block device, ext4 or XFS",
                      path, found->second);
  }
  int flags = 0;
  if (file_system_type == BTRFS_SUPER_MAGIC &&
      (::ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_NOCOW_FL) == 0)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is a copy-on-write file, whose space btrfs cannot reserve; run `chattr "
                      "+C` on its directory, and replace it with a copy by `cp --reflink=never`",
                      path);
  }
  return {};
}

// A file system without FIEMAP, such as tmpfs, shares no extents.
Result<FileAllocation> read_allocation(const FileDescriptor& file, const std::string& path,
                                       const struct stat& attributes) {
  constexpr uint32_t extents_per_call = 1024;
  const uint64_t size = attributes.st_size;
  std::vector<uint64_t> buffer((sizeof(fiemap) + extents_per_call * sizeof(fiemap_extent)) /
                               sizeof(uint64_t));
  auto* const request = reinterpret_cast<fiemap*>(buffer.data());
  FileAllocation allocation;
  for (uint64_t offset = 0; offset < size;) {
    request->fm_start = offset;
    request->fm_length = size - offset;
    request->fm_flags = FIEMAP_FLAG_SYNC;
    request->fm_extent_count = extents_per_call;
    if (::ioctl(file.get(), FS_IOC_FIEMAP, request) != 0) {
      if (errno != EOPNOTSUPP && errno != ENOTTY) {
        return make_system_error("cannot list the extents of", path);
      }
      return FileAllocation{std::min<uint64_t>(size, attributes.st_blocks * S_BLKSIZE)};
    }
    if (request->fm_mapped_extents == 0) {
      break;
    }
    for (const fiemap_extent& extent :
         std::span(&request->fm_extents[0], request->fm_mapped_extents)) {
      const FileRange range{std::max<uint64_t>(offset, extent.fe_logical),
                            std::min<uint64_t>(size, extent.fe_logical + extent.fe_length)};
      allocation.allocated_size += range.end - range.offset;
      if ((extent.fe_flags & FIEMAP_EXTENT_SHARED) != 0) {
        allocation.shared_size += range.end - range.offset;
        allocation.shared_ranges.push_back(range);
      }
      if (range.offset > offset) {
        allocation.holes.push_back({offset, range.offset});
      }
      allocation.allocated_end = offset = range.end;
    }
  }
  return allocation;
}

// Rewriting a range with its own content unshares it, and is safe to interrupt. Unlike
// FALLOC_FL_UNSHARE_RANGE it works on btrfs too. An unreadable page stays shared.
Status rewrite_range(const FileDescriptor& file, const std::string& path, FileRange range) {
  Bytes buffer(std::min(mebibyte, range.end - range.offset));
  while (range.offset < range.end) {
    const auto offset = static_cast<off_t>(range.offset);
    ssize_t size = ::pread(file.get(), buffer.data(),
                           std::min(buffer.size(), range.end - range.offset), offset);
    size = size > 0 ? ::pwrite(file.get(), buffer.data(), size, offset) : ::getpagesize();
    if (size < 0) {
      return make_system_error("cannot unshare the extents of", path);
    }
    range.offset += size;
  }
  return {};
}

// It names only the holes, because XFS needs free space even for a range that is allocated already.
Status allocate_space(const FileDescriptor& file, const std::string& path, uint64_t size,
                      FileAllocation allocation) {
  if (allocation.allocated_end < size && allocation.allocated_size < size) {
    allocation.holes.push_back({allocation.allocated_end, size});
  }
  for (const FileRange& hole : allocation.holes) {
    const uint64_t length = hole.end - hole.offset;
    if (TEMP_FAILURE_RETRY(::fallocate(file.get(), 0, static_cast<off_t>(hole.offset),
                                       static_cast<off_t>(length))) == 0) {
      continue;
    }
    if (const int error_number =
            errno == EOPNOTSUPP ? allocate_file_space(file, hole.end) : errno) {
      return make_system_error(fmt::format("cannot allocate {} bytes for", length), path,
                               error_number);
    }
  }
  if (allocation.shared_size != 0) {
    log_info("copying {} that {} shares with a reflink copy or a snapshot",
             format_rounded_size(allocation.shared_size), path);
  }
  for (const FileRange& range : allocation.shared_ranges) {
    if (Status status = rewrite_range(file, path, range); !status) {
      return status;
    }
  }
  return ::fsync(file.get()) == 0 ? Status() : make_system_error("cannot sync", path);
}

}  // namespace

Status disable_copy_on_write(const FileDescriptor& file, const std::string& path) {
  struct statfs file_system {};
  int flags = FS_NOCOW_FL;
  if (::fstatfs(file.get(), &file_system) != 0 ||
      (file_system.f_type == BTRFS_SUPER_MAGIC &&
       ::ioctl(file.get(), FS_IOC_SETFLAGS, &flags) != 0)) {
    return make_system_error("cannot disable copy-on-write for", path);
  }
  return {};
}

Status reserve_file_space(const FileDescriptor& file, const std::string& path, uint64_t min_size) {
  struct stat attributes {};
  struct statfs file_system {};
  if (::fstat(file.get(), &attributes) != 0 || ::fstatfs(file.get(), &file_system) != 0) {
    return make_system_error("cannot inspect", path);
  }
  const Result<FileAllocation> allocation =
      check_overwrites_in_place(file, path, file_system.f_type).and_then([&] {
        return read_allocation(file, path, attributes);
      });
  if (!allocation) {
    return forward_error(allocation);
  }
  const uint64_t size = std::max<uint64_t>(min_size, attributes.st_size);
  const uint64_t needed_size = size - allocation->allocated_size + allocation->shared_size;
  if (needed_size == 0) {
    return {};
  }
  return check_free_space(path, needed_size).and_then([&] {
    return allocate_space(file, path, size, *allocation);
  });
}

}  // namespace fencevol
