// Reads data and allocation through a chain of layers. The chain and the buffers outlive the tasks.
#pragma once

#include "host/disk/allocation/extent_map.h"
#include "host/disk/layers/layer_lookup.h"
#include "protocol/byte_range.h"

namespace fencevol {

// Calls `visit(range)` for the bytes of `range` in each run of consecutive `blocks`.
template <class Visitor>
void for_each_block_run(const BlockMask& blocks, ByteRange range, Visitor visit) {
  uint32_t first = 0;
  blocks.for_each_block([&](uint32_t offset) {
    first = offset != 0 && blocks.test(offset - 1) ? first : offset;
    if (offset + 1 == blocks_per_extent || !blocks.test(offset + 1)) {
      const uint32_t begin = std::max(first * block_size, range.offset);
      const uint32_t end = std::min((offset + 1) * block_size, range.offset + range.length);
      visit(ByteRange{begin, end - begin});
    }
  });
}

// Extends the last of `runs` if it has the status of `run`.
void append_allocation_run(std::vector<AllocationRun>& runs, const AllocationRun& run);

// Its tasks behave as the functions of DiskHandle, except that they do not check the lease.
class LayerReader {
 public:
  // With a passive `store`, no wait for a lock gets another host fenced.
  LayerReader(MetadataStore& store, LayerIds layer_ids)
      : store_(store), volume_(store.get_volume()), layer_ids_(layer_ids) {}

  // As ExtentMap::try_pin_extent(), if the cache shows that one layer provides all of `blocks`.
  PinnedExtent try_pin_provider(uint64_t disk_extent, const BlockMask& blocks) const;

  Task<Status> read(uint64_t offset, MutableByteView output);
  Task<Status> verify_stored_range(uint64_t offset, uint64_t length);
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length);

 private:
  // These two take a range within one extent.
  Task<Status> read_part(uint64_t offset, MutableByteView output);
  Task<Status> verify_stored_part(uint64_t offset, uint32_t length);
  Task<Status> read_bytes(ExtentAddress extent, uint32_t offset, MutableByteView output);
  // Whether every read of the extent fails, given its first occupied layer.
  Task<bool> is_extent_lost(const ChainEntries& entries, size_t layer_index, uint64_t disk_extent);

  MetadataStore& store_;
  Volume& volume_;
  LayerIds layer_ids_;
  const VolumeGeometry geometry_ = store_.get_geometry();  // For addresses only.
};

}  // namespace fencevol
