// Decides which of a group's segments are freed by copying their live blocks to the old generation:
// the sparse ones that leave the young generation and, while free segments are short, the best of
// all.
#pragma once

#include "target/store/checkpoint/checkpoint_writer.h"
#include "target/store/compaction/block_mover.h"
#include "target/store/compaction/segment_ranking.h"

namespace fencevol {

class Compactor {
 public:
  Compactor(GroupContext& context, GroupContents& contents, CheckpointWriter& checkpoints);

  DestinationQueue& get_destinations() { return destinations_; }

  void start() { tasks_.spawn(run_passes()); }
  void on_pool_change();
  // Some blocks may have become garbage, or the log has grown.
  void on_references_dropped();

 private:
  Task<> wait_for_change();
  Task<> run_passes();
  Task<> expire_young_segments();
  // Returns the segments that are free after the next checkpoint, and requests it if that is due.
  uint32_t reclaim_segments(bool is_pass_running);
  // Returns none if the group should not compact now.
  Task<std::vector<RankedSegment>> choose_victims();
  Task<MoveOutcome> evacuate_segment(ClosedSegment victim);
  void defer_segment(SegmentIndex segment);
  // Returns false unless the dead runs of one segment have made room for another victim.
  Task<bool> reserve_compaction_space();
  // Returns false unless it has evacuated a segment into the dead runs of damaged ones.
  Task<bool> fill_damaged_segments();
  Task<> wait_for_dead_runs();
  Task<> replenish_dead_runs();

  GroupContext& context_;
  CheckpointWriter& checkpoints_;
  CompactionPacer pacer_;
  LiveBlockFinder finder_;
  DestinationQueue destinations_;
  BlockMover mover_;
  std::map<SegmentIndex, Location> damaged_locations_;  // One for each deferred segment.
  uint32_t old_live_count_ = 0;  // Of the best candidate for filling, at the last ranking.
  TimePoint last_retry_time_;    // Of any deferred segment.
  bool is_change_pending_ = false;
  Condition has_changed_;
  std::unique_ptr<Timer> garbage_timer_;
  std::unique_ptr<Timer> retry_timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
