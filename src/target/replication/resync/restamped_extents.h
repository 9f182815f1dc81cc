// Keeps a joiner's data consistent with its stamps at every instant of a resync (I23).
//
// The source sends the stamp blocks before the data. Before the joiner stores one, it drops the
// extents whose stamps change. The source names the extents that it will send in full, so the copy
// ends with equal blocks whatever the stamps are. That holds for one session; see resync_source.h.
#pragma once

#include <map>

#include "target/replication/messages.h"
#include "target/store/shard_store.h"

namespace fencevol {

// On the source. Returns the extents that `stamp_blocks` describe and that have data, all of
// which this process's change tracking counts as newer than `get_base_lsn(extent)`.
std::vector<ExtentIndex> list_rewritten_extents(const ShardStore& store,
                                                const BlockSet& stamp_blocks,
                                                Function<Lsn(ExtentIndex)> get_base_lsn);

// Returns `mask` with the mirror of each block, and the block of each mirror.
BlockMask add_stamp_mirrors(const BlockMask& mask);

struct StampComparison {
  std::vector<ExtentIndex> restamped_extents;  // Those of `rewritten_extents` whose stamp changes.
  BlockMask unknown_blocks;  // The blocks, with their mirrors, that cannot be compared.
};

// On the joiner. `old_stamps` covers add_stamp_mirrors(copy.blocks.mask).
StampComparison compare_stamps(const CopyBlocks& copy, const StoreReadResult& old_stamps);

// On the joiner. Stamp blocks that cannot be compared are stored as lost until all data has been
// copied, so their extents are neither dropped nor given another reservation's stamp.
class DeferredStamps {
 public:
  bool is_empty() const { return masks_.empty(); }
  void defer_blocks(const BlockSet& blocks);
  // Installs `copy`, but keeps the contents of the deferred blocks in memory.
  void install_copy(ShardStore& store, const CopyBlocks& copy);
  void install_deferred_blocks(ShardStore& store);

 private:
  struct DeferredBlock {
    Bytes data;
    Lsn source_lsn = 0;
  };

  std::map<ExtentIndex, BlockMask> masks_;
  std::map<std::pair<ExtentIndex, uint32_t>, DeferredBlock> blocks_;  // By extent and offset.
};

}  // namespace fencevol
