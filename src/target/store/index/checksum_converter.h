// Replaces the CRC32Cs of format versions 1 and 2 in a shard's index by keyed checksums, so that
// the digests of two replicas depend only on their data. No block is written.
#pragma once

#include "target/store/checkpoint/checkpoint_writer.h"
#include "target/store/shard_store.h"

namespace fencevol {

// Reads every block of `shard` that may have a CRC32C; each read converts what it verifies. Starts
// with the group, and continues after a restart from ShardFlags::first_unconverted_extent.
Task<> convert_checksums(EventLoop& loop, ShardStore& shard, ShardContents& contents,
                         CheckpointWriter& checkpoints);

}  // namespace fencevol
