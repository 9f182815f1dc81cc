// Precedes a full copy, after which no log position proves the version of a joiner's block, and the
// format of a joiner's damaged store.
#pragma once

#include "target/replication/repair/block_repairer.h"

namespace fencevol {

using UnverifiedBlocks = std::map<ExtentIndex, BlockMask>;

// Reads from the disk every block that has not changed after `common_lsn`, and repairs it from the
// peer if necessary. Returns once each is intact, or is known to have no intact copy on the peer.
// After one attempt for every extent, `unverified` holds the blocks whose reads are being repeated.
// The caller may clear it to give them up.
Task<> verify_common_blocks(ReplicaCore& core, BlockRepairer& repairer, Lsn common_lsn,
                            UnverifiedBlocks& unverified);

// The same for a peer that cannot open its store. Returns once every block is intact, recorded as
// lost, or given up.
Task<> verify_all_blocks(ReplicaCore& core, UnverifiedBlocks& unverified);

}  // namespace fencevol
