// The general form of each request to one layer. A request is split by extent, and each part holds
// one map pin and waits for no other part (I11). The disk and the buffers outlive the tasks.
#pragma once

#include "host/disk/allocation/extent_map.h"
#include "host/disk/catalog/catalog.h"
#include "protocol/byte_range.h"

namespace fencevol {

class DiskIo {
 public:
  DiskIo(MetadataStore& store, Catalog& catalog, ExtentMap& map)
      : store_(store), volume_(store.get_volume()), catalog_(catalog), map_(map) {}

  MetadataStore& get_store() const { return store_; }
  ExtentMap& get_map() const { return map_; }
  DiskWriteState create_write_state(uint64_t disk_id) {
    return {disk_id, volume_.create_write_group(nullptr)};
  }

  // These behave as the functions of DiskHandle, except that they do not check the lease.
  // After `cancellation` they wait for no lock, and zero() starts no further extent or map block.
  Task<Status> read(uint64_t disk_id, uint64_t offset, MutableByteView output);
  Task<Status> verify_stored_range(uint64_t disk_id, uint64_t offset, uint64_t length);
  Task<Status> write(DiskWriteState& disk, uint64_t offset, ByteView data,
                     const Cancellation& cancellation = no_cancellation);
  Task<Status> zero(DiskWriteState& disk, uint64_t offset, uint64_t length, bool deallocate,
                    const Cancellation& cancellation = no_cancellation);
  Task<Result<uint64_t>> execute_atomic(DiskWriteState& disk, uint64_t offset,
                                        AtomicOperation operation);
  // Commits the mappings that ExtentMap::record_dependency() has added to `disk`, and its data.
  void flush(DiskWriteState& disk, Callback<> done);

  // Whether the range covers the disk's last block, and that is shorter than block_size.
  static bool covers_partial_last_block(const DiskInfo& info, uint64_t offset, uint64_t length) {
    return offset + length == info.size && info.size % block_size != 0 &&
           length >= info.size % block_size;
  }
  // As write() and zero(). For such a range, they also replace a last block that is unreadable.
  Task<Status> write(DiskWriteState& disk, const DiskInfo& info, uint64_t offset, ByteView data,
                     const Cancellation& cancellation = no_cancellation);
  Task<Status> zero(DiskWriteState& disk, const DiskInfo& info, uint64_t offset, uint64_t length,
                    bool deallocate, const Cancellation& cancellation);

 private:
  friend class LayerWriter;

  Task<Status> write_to_end(DiskWriteState& disk, const DiskInfo& info, ByteView data);
  Task<Status> zero_to_end(DiskWriteState& disk, const DiskInfo& info, uint64_t length,
                           bool deallocate, const Cancellation& cancellation);
  // Runs `partial`, which modifies the last block up to `info.size`. If that cannot read the block,
  // runs `whole`, which also zeroes the rest.
  Task<Status> modify_last_block(const DiskInfo& info, Task<Status> partial, Task<Status> whole);
  Task<Status> zero_range(DiskWriteState& disk, uint64_t offset, uint64_t length, bool deallocate,
                          const Cancellation& cancellation);

  // These take a range within one extent.
  Task<Status> read_part(uint64_t disk_id, uint64_t offset, MutableByteView output);
  Task<Status> verify_stored_part(uint64_t disk_id, uint64_t offset, uint32_t length);
  Task<Status> write_part(DiskWriteState& disk, uint64_t offset, ByteView data,
                          const Cancellation& cancellation = no_cancellation);
  Task<Status> zero_part(DiskWriteState& disk, uint64_t offset, uint32_t length, bool allocate,
                         const Cancellation& cancellation = no_cancellation);

  // These two require PinnedExtent::has_lost_blocks. The first fails if one of `blocks` is lost.
  Task<Status> check_not_lost(const PinnedExtent& extent, uint64_t disk_id, uint64_t offset,
                              BlockMask blocks);
  // Runs `modification`, which overwrites the range, commits it, and unpins `extent`.
  Task<Status> overwrite_lost_range(DiskWriteState& disk, PinnedExtent& extent, uint64_t offset,
                                    uint32_t length, Task<Status> modification);
  Task<Status> write_bytes(DiskWriteState& disk, ExtentAddress extent, uint32_t offset,
                           ByteView data, const Cancellation& cancellation = no_cancellation);
  Task<Status> zero_bytes(DiskWriteState& disk, std::optional<ExtentAddress> extent, uint32_t begin,
                          uint32_t end, bool allocate,
                          const Cancellation& cancellation = no_cancellation);
  // Zeroes `range`, which consists of whole blocks, and sets store space aside for it (I18).
  Task<Status> reserve_blocks(ExtentAddress extent, ByteRange range);

  Task<Status> zero_parts(DiskWriteState& disk, uint64_t begin, uint64_t end, bool allocate,
                          const Cancellation& cancellation);
  // Takes a range within one block, which may be empty.
  Task<Status> write_zeros(DiskWriteState& disk, ExtentAddress extent, uint32_t begin, uint32_t end,
                           bool allocate);

  MetadataStore& store_;
  Volume& volume_;
  Catalog& catalog_;
  ExtentMap& map_;
};

}  // namespace fencevol
