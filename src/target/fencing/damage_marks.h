// Finds the metadata blocks that may lack committed changes because a replay met an unreadable
// block.
#pragma once

#include <map>

#include "target/fencing/replay.h"

namespace fencevol {

// Returns those of `stored_blocks`, each in BlockState::incomplete or lost, for the caller to
// write, or in BlockState::unavailable, which it must not write. `summary` is the result of the
// replay for `host`, and `lsn` is the end of the shard's log.
Task<Result<std::map<BlockIndex, Bytes>>> make_damage_marks(MetadataReader& reader,
                                                            std::vector<BlockSet> stored_blocks,
                                                            HostIdentity host,
                                                            const ReplaySummary& summary, Lsn lsn);

}  // namespace fencevol
