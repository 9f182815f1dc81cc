// Replays a group's log after a restart.
#pragma once

#include <map>

#include "store/group_context.h"
#include "store/shard_contents.h"

namespace fencevol {

// The segments that a batch of one group starts, by the batch's sequence number. Includes stale
// segments, whose sequence numbers precede the checkpoint's.
using LogSegments = std::map<uint64_t, SegmentIndex>;

// Reads the start of every segment, and returns the log segments of each group.
Task<Result<std::vector<LogSegments>>> find_log_segments(StoreFile& file,
                                                         const Superblock& superblock);

// Applies the batches from `cursor` on to `contents`, closes their segments, and returns the
// sequence number after the last one. An incomplete last batch is torn, and ignored, unless
// `query_positions` shows that it was durable. Fails with ErrorCode::corruption if a batch is
// missing although a later one exists (I17).
Task<Result<uint64_t>> replay_log(GroupContext& context, GroupContents& contents, LogCursor cursor,
                                  LogSegments log_segments, DurablePositionQuery query_positions);

}  // namespace fencevol
