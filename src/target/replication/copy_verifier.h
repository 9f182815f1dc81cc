// Precedes a full copy, after which no log position proves the version of a joiner's block.
#pragma once

#include "target/replication/block_repairer.h"

namespace fencevol {

// Reads from the disk every block that has not changed after `common_lsn`, and repairs it from the
// peer if necessary. Returns once each is intact, or is known to have no intact copy on the peer.
Task<> verify_common_blocks(ReplicaCore& core, BlockRepairer& repairer, Lsn common_lsn);

}  // namespace fencevol
