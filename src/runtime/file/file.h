// Files and block devices, accessed with direct I/O.
#pragma once

#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/callback.h"
#include "base/error.h"

namespace fencevol {

// Offsets, lengths and buffer addresses of all file I/O are multiples of this.
inline constexpr size_t file_alignment = 4096;

// An uninitialized buffer that is suitable for file I/O. `size` is a multiple of file_alignment.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size) : AlignedBuffer(size, file_alignment) {}

  // For long-lived buffers; zero-filled. Asks for huge pages, which a device transfers with few
  // descriptors, and touches them, which can take milliseconds.
  static AlignedBuffer make_contiguous(size_t size);

  MutableByteView get_bytes() const { return {data_.get(), data_ ? size_ : 0}; }

 private:
  struct Deleter {
    void operator()(uint8_t* data) const { ::operator delete[](data, alignment); }
    std::align_val_t alignment;
  };

  AlignedBuffer(size_t size, size_t alignment)
      : data_(new (std::align_val_t{alignment}) uint8_t[size], {std::align_val_t{alignment}}),
        size_(size) {}

  std::unique_ptr<uint8_t[], Deleter> data_;
  size_t size_ = 0;
};

enum class WriteMode : uint8_t {
  // After a power loss, any subset of the write's 512-byte sectors may be missing, until a sync()
  // that started after its completion has completed.
  unsynced,
  // Durable on completion (O_DSYNC). Says nothing about other writes.
  durable,
};

// The mark of a file system, a partition table, LUKS, swap, LVM or RAID.
struct DeviceSignature {
  std::string type;
  uint64_t offset = 0;
};

struct FileAttributes {
  std::string real_path;  // Without symbolic links.
  bool is_device = false;
  bool is_empty = false;
  uint32_t link_count = 0;
  // Identifies the file or block device, whatever it holds, also after a reboot. Zero if unknown.
  uint64_t device_id = 0;
  uint64_t written_sector_count = 0;  // Of a block device, by all programs since it was attached.
};

// Operations run concurrently and complete in any order, always from the event loop, and transfer
// all bytes or fail. A buffer stays valid until its completion. Destruction waits for operations
// in flight and drops their callbacks without calling them, so a callback may own its buffer.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t get_size() const = 0;
  // Returns the first offset from `start` on that is known never to have been written, or else the
  // size. The first write there is slower, because the file system must record it.
  virtual uint64_t find_unwritten_offset(uint64_t /*start*/) const { return get_size(); }
  // Returns the first offset from `start` on that is not known to read as zeros, or else the size.
  virtual uint64_t find_data_offset(uint64_t start) const { return start; }
  virtual void read(uint64_t offset, MutableByteView buffer, Callback<Status> done) = 0;
  virtual void write(uint64_t offset, ByteView data, WriteMode mode, Callback<Status> done) = 0;
  virtual void sync(Callback<Status> done) = 0;

  // The following functions block.

  // Fails unless opening the path again would yield this file in its full size: with
  // ErrorCode::not_found if the file has no name left, so that closing it destroys its data, and
  // with ErrorCode::corruption if it has shrunk.
  virtual Status check_identity() const = 0;
  // Fails with ErrorCode::invalid_argument if blocks of file_alignment bytes can share a physical
  // sector of the device, so that a torn write of one can damage the other.
  virtual Status check_alignment() const { return {}; }
  virtual std::string get_mount_point() const { return "/"; }
  virtual Result<std::vector<DeviceSignature>> find_signatures() const { return {}; }
  // Extends a regular file to at least `min_size` bytes, and makes sure that no overwrite needs
  // further space. Fails with ErrorCode::invalid_argument if its file system cannot promise that.
  virtual Status reserve_space(uint64_t /*min_size*/) { return {}; }
};

// Shared memory, backed by a file in a runtime directory. A store into it survives the death of
// the process at any instruction. After a reboot the region is all zeros. Usable from any thread.
class VolatileRegion {
 public:
  virtual ~VolatileRegion() = default;

  virtual MutableByteView get_bytes() = 0;
};

inline constexpr size_t kernel_region_size = 64;  // See Runtime::map_kernel_region().

}  // namespace fencevol
