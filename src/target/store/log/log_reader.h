// Replays a group's log after a restart.
#pragma once

#include "target/store/group_context.h"
#include "target/store/index/shard_contents.h"
#include "target/store/log/log_segments.h"

namespace fencevol {

// Applies the batches from `cursor` on to `contents`, closes their segments, and returns the
// sequence number after the last one. An incomplete last batch is torn, and ignored, unless it is
// known to have been durable. Fails if a batch cannot be restored although a later one exists, or
// if unreadable or damaged blocks can hide a record that has been acknowledged (I17).
Task<Result<uint64_t>> replay_log(GroupContext& context, GroupContents& contents, LogCursor cursor,
                                  LogSegments log_segments, StoreRecoveryOptions options);

}  // namespace fencevol
