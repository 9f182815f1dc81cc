// Loads a group's last checkpoint after a restart.
#pragma once

#include "target/store/group_context.h"
#include "target/store/index/shard_contents.h"

namespace fencevol {

// Applies the checkpoint stream to `contents` and returns its root, of which both copies are then
// durable. Fails with ErrorCode::corruption if both copies, or a page of the stream, are damaged.
Task<Result<CheckpointRoot>> load_checkpoint(GroupContext& context, GroupContents& contents);

}  // namespace fencevol
