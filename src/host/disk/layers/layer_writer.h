// Modifies the head of a chain of layers. The head must never lack a block that it should hide, so
// a partial write first copies the inherited block, and zeroing hides what the ancestors have.
//
// A dirty bitmap lists the head's stored blocks and its opaque extents. So where a bitmap can cover
// the head, each zeroing but the trim of a hole leaves an opaque entry or blocks of zeros.
//
// The ancestors must not be modified meanwhile, except by a merge.
#pragma once

#include "host/disk/access/disk_io.h"
#include "host/disk/catalog/layer_chain.h"
#include "host/disk/layers/layer_lookup.h"

namespace fencevol {

// DiskHandle::trim(), and DiskHandle::zero() with and without `deallocate`.
enum class ZeroMode : uint8_t { trim, deallocate, allocate };

// Its tasks behave as those of DiskIo with the same names.
class LayerWriter {
 public:
  // `head` belongs to the first layer of `chain`, which outlives the writer.
  LayerWriter(DiskIo& io, DiskWriteState& head, const LayerChain& chain)
      : io_(io),
        store_(io.get_store()),
        head_(head),
        layer_ids_(chain.layer_ids),
        has_dirty_bitmaps_(chain.has_dirty_bitmaps) {}

  Task<Status> write(const DiskInfo& info, uint64_t offset, ByteView data,
                     const Cancellation& cancellation);
  Task<Status> zero(const DiskInfo& info, uint64_t offset, uint64_t length, ZeroMode mode,
                    const Cancellation& cancellation);
  Task<Result<uint64_t>> execute_atomic(uint64_t offset, AtomicOperation operation);

 private:
  struct Content {
    ByteView data;             // Empty for zeros.
    bool deallocates = false;  // The zeros need no space.
  };

  // Modifies the blocks that the range covers in part.
  Task<Status> modify_edges(const DiskInfo& info, uint64_t offset, uint64_t length,
                            Content content);
  Task<Status> modify_partial_block(uint64_t offset, uint32_t length, Content content);
  // Makes the head own the block at `offset`, unless no layer has it. P1: that holds only while the
  // result is pinned, because an interrupted merge leaves the head's blocks in its parent. An entry
  // with lost blocks is not merged, and is returned without a pin.
  Task<Result<PinnedExtent>> copy_up_block(uint64_t offset, bool needs_extent);
  Task<Status> copy_block(ExtentAddress source, ExtentAddress destination, ByteRange range);

  // Takes a range of whole blocks.
  Task<Status> zero_blocks(uint64_t begin, uint64_t end, ZeroMode mode,
                           const Cancellation& cancellation);
  Task<Status> zero_parts(uint64_t begin, uint64_t end, ZeroMode mode,
                          const Cancellation& cancellation);
  // The same within one extent.
  Task<Status> zero_part(uint64_t offset, uint32_t length, ZeroMode mode);
  // These three set `stored` to the blocks that become blocks of zeros.
  Task<Status> zero_head_blocks(uint64_t offset, uint32_t length, ZeroMode mode, BlockMask& stored);
  Task<Status> zero_pinned_part(ExtentAddress extent, ByteRange range, BlockMask inherited,
                                ZeroMode mode, BlockMask& stored);
  // Takes the pinned extent of an opaque entry. It needs no space.
  Task<Status> zero_shadowing_extent(uint64_t disk_extent, ExtentAddress extent, BlockMask& stored);
  // Returns those of `blocks` that both the head's pinned `extent` and an ancestor have.
  Task<BlockMask> find_shadowing_blocks(uint64_t disk_extent, ExtentAddress extent,
                                        BlockMask blocks);
  // Writes zeros to `stored`, and frees or reserves the `rest` of `range`.
  Task<Status> store_zeros(ExtentAddress extent, ByteRange range, BlockMask stored, BlockMask rest,
                           ZeroMode mode);
  // Makes the head's entry opaque if that hides nothing, and needs no wait for a silent host.
  Task<> try_mark_extent(uint64_t disk_extent, ZeroMode mode);
  Task<Status> free_extents(uint64_t begin, uint64_t end, ZeroMode mode,
                            const Cancellation& cancellation);
  // These two take extents of one map block.
  Task<Status> free_block_extents(uint64_t begin, uint64_t end, ZeroMode mode,
                                  const Cancellation& cancellation);
  // Fills both lists of `options`.
  Task<Status> list_inheriting_extents(uint64_t begin, uint64_t end, ZeroMode mode,
                                       TrimOptions& options);
  bool must_record_holes(ZeroMode mode) const {
    return has_dirty_bitmaps_ && mode != ZeroMode::trim;
  }

  DiskIo& io_;
  MetadataStore& store_;
  DiskWriteState& head_;
  LayerIds layer_ids_;
  bool has_dirty_bitmaps_;
};

}  // namespace fencevol
