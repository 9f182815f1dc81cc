// The locations in the old generation that compaction writes next: the dead runs of segments that
// stay in use, or else a free segment.
//
// Filling the dead runs of a segment takes one request for each run, but spares the read and the
// copy of its live blocks.
#pragma once

#include <deque>

#include "target/store/group_context.h"

namespace fencevol {

// Returns the longest runs of the ascending `locations`, in ascending order: those of at least the
// highest length that yields `min_block_count` blocks, or all if no length does.
std::vector<Location> select_longest_runs(std::span<const Location> locations,
                                          uint32_t min_block_count);

class DestinationQueue {
 public:
  struct Allocation {
    SegmentIndex segment = 0;
    TransferPlan plan;
  };

  explicit DestinationQueue(GroupContext& context) : context_(context) {}

  // For checkpoints: the next location if the rest of its segment is unused, or else no_location.
  Location get_resume_location() const;
  void resume_segment(Location location);

  // Opens the closed `segment` again. Nothing refers to its ascending `dead_locations` or reads
  // them.
  void add_dead_runs(SegmentIndex segment, std::vector<Location> dead_locations);
  // Closes the segments in which nothing has been written yet. Returns false if there is none.
  bool cancel_dead_runs();

  // Includes the dead blocks that wait for a checkpoint.
  uint32_t count_queued_blocks() const;
  uint32_t count_writable_blocks() const;
  // The highest `block_count` that reserve_blocks() accepts at present.
  uint32_t count_reservable_blocks() const;
  // Makes `block_count` blocks writable, with a free segment if necessary.
  bool reserve_blocks(uint32_t block_count);

  // Returns the next writable blocks, all of one segment.
  Allocation get_next_blocks(uint32_t max_block_count, uint32_t max_request_count) const;
  // Removes them once they are written. Returns true if that has closed their segment.
  bool consume_blocks(uint32_t block_count);

 private:
  struct Destination {
    ClosedSegment segment;
    std::vector<Location> locations;
    size_t written_count = 0;
    // I17: until this checkpoint is durable, recovery can need the dead blocks. 0 for a free
    // segment.
    uint64_t required_generation = 0;
  };

  void add_unused_blocks(Location start);

  GroupContext& context_;
  std::deque<Destination> destinations_;  // The writable ones come first.
};

}  // namespace fencevol
