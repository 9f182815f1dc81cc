// Keeps a joiner's data consistent with its stamps at every instant of a resync (I23).
//
// The source sends the stamp blocks before the data. Before the joiner stores one, it drops the
// extents whose stamps change. The source names the extents that it will send in full, so the copy
// ends with equal blocks whatever the stamps are. That holds for one session; see resync_source.h.
//
// If the old or the new stamp of such an extent cannot be read, the joiner keeps the blocks that
// have the source's checksum, which are valid under the source's stamp. It stores the others as
// lost until they are copied.
#pragma once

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
  std::vector<ExtentIndex> unknown_extents;    // Those whose stamps cannot be compared.
};

// On the joiner. `old_stamps` covers add_stamp_mirrors(copy.blocks.mask).
StampComparison compare_stamps(const CopyBlocks& copy, const StoreReadResult& old_stamps);

// On the source. Fails until its conversion has tried every block, because the joiner cannot tell a
// checksum of an earlier kind from that of other data.
Result<PeerReply> list_unchanged_checksums(const ShardStore& store, const FetchChecksums& request);

// On a joiner whose checksums can be of an earlier kind. Returns the blocks of `copies` that match
// them. A CRC32C proves no equality, so the copy replaces such a block.
BlockMask adopt_matching_blocks(ShardStore& store, ExtentIndex extent, const FetchedBlocks& copies);

// On the joiner. Returns the blocks of `own` that `source` lacks, or has with another checksum.
BlockMask find_outdated_blocks(const BlockChecksums& own, const BlockChecksums& source);

}  // namespace fencevol
