// Precedes the order that makes a joiner drop its copy of a shard.
#pragma once

#include "target/replication/block_repairer.h"

namespace fencevol {

// Reads from the disk every block that has not changed after `common_lsn`, and repairs it from the
// peer if necessary. Returns once each is intact, or is known to have no intact copy on the peer.
Task<> verify_common_blocks(ReplicaCore& core, BlockRepairer& repairer, Lsn common_lsn);

}  // namespace fencevol
