// Finds the segments of each group's log by their headers.
#pragma once

#include <map>

#include "target/store/group_context.h"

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

}  // namespace fencevol
