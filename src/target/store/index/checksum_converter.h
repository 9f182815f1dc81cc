// Gives every block in a shard's index a checksum with the current key, so that the digests of two
// replicas depend only on their data. No block is written.
#pragma once

#include "target/store/checkpoint/checkpoint_writer.h"
#include "target/store/shard_store.h"

namespace fencevol {

// Reads every block of `shard` that may have an old checksum; each read converts what it verifies.
// Continues after a restart from ShardFlags::first_unconverted_extent.
Task<> convert_checksums(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                         CheckpointWriter& checkpoints);

}  // namespace fencevol
