// Keeps a joiner's data consistent with its stamps at every instant of a resync (I23).
//
// The source sends the stamp blocks before the data. Before the joiner stores one, it drops the
// extents whose stamps change. The source names the extents that it will send in full, so the copy
// ends with equal blocks whatever the stamps are. That holds for one session; see resync_source.h.
#pragma once

#include "target/replication/messages.h"
#include "target/store/shard_store.h"

namespace fencevol {

// On the source. Returns the extents that `stamp_blocks` describe and that have data, all of
// which this process's change tracking counts as newer than `get_base_lsn(extent)`.
std::vector<ExtentIndex> list_rewritten_extents(const ShardStore& store,
                                                const BlockSet& stamp_blocks,
                                                Function<Lsn(ExtentIndex)> get_base_lsn);

// On the joiner. Returns those of `copy.rewritten_extents` whose stamp in `copy` is not known to
// equal that in `old_stamps`.
std::vector<ExtentIndex> list_restamped_extents(const CopyBlocks& copy,
                                                const StoreReadResult& old_stamps);

}  // namespace fencevol
