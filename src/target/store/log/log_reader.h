// Replays a group's log after a restart.
#pragma once

#include <map>

#include "target/store/group_context.h"
#include "target/store/index/shard_contents.h"

namespace fencevol {

struct LogSegments {
  // The segments that a batch of one group starts, by the batch's sequence number. Includes stale
  // segments, whose sequence numbers precede the checkpoint's.
  std::map<uint64_t, SegmentIndex> by_sequence;
  // The segments whose two headers are both unreadable or damaged, so they may be missing above.
  std::vector<SegmentIndex> unreadable_segments;
  Status read_status;  // An error if there is such a segment.
};

// Reads the start of every segment, and returns the log segments of each group.
Task<std::vector<LogSegments>> find_log_segments(StoreFile& file, const Superblock& superblock);

// Applies the batches from `cursor` on to `contents`, closes their segments, and returns the
// sequence number after the last one. An incomplete last batch is torn, and ignored, unless it is
// known to have been durable. Fails if a batch cannot be restored although a later one exists, or
// if unreadable or damaged blocks can hide a record that has been acknowledged (I17).
Task<Result<uint64_t>> replay_log(GroupContext& context, GroupContents& contents, LogCursor cursor,
                                  LogSegments log_segments, StoreRecoveryOptions options);

}  // namespace fencevol
