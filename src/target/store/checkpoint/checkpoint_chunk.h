// Applies the chunks of a checkpoint stream during recovery.
#pragma once

#include "target/store/index/shard_contents.h"

namespace fencevol {

// Applies `chunk`, which includes page `position` of the stream of `root`, except for operations
// that a later part of the stream supersedes. Returns false if the chunk is malformed.
bool apply_chunk(ByteView chunk, StreamPosition position, const CheckpointRoot& root,
                 const StoreLayout& layout, GroupContents& contents);

}  // namespace fencevol
