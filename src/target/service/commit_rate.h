// The rate that a primary grants each disk while its log is overloaded (journal/commit-queue.md).
//
// The limit keeps a queue in the log, for which every disk waits. A long queue makes the fixed cost
// of a batch negligible. It is short if the latency of the unloaded log shows that this cost is
// low, until the throughput or the granted rate shows otherwise.
#pragma once

#include "runtime/loop/backlog_controller.h"

namespace fencevol {

class CommitRate {
 public:
  CommitRate();

  // `committed_count` of `queued_count` blocks have committed at `now`, the newest after `delay`.
  void record_commit(TimePoint now, Duration delay, uint64_t committed_count,
                     uint64_t queued_count);
  BlockInterval get_block_interval() const { return controller_.get_block_interval(); }

 private:
  // The throughput since a limit started, in periods of equal length.
  struct Overload {
    TimePoint period_start_time;
    uint64_t period_block_count = 0;
    uint64_t period_commit_count = 0;
    uint64_t period_low_rate_count = 0;  // Of its commits.
    double peak_rate = 0;                // Blocks per second.
    int slow_period_count = 0;           // Consecutive ones, until the queue becomes long.
  };

  void update_unloaded_delay(Duration delay);
  void update_overload(TimePoint now, uint64_t committed_count, uint64_t queued_count);
  bool is_queue_short() const;

  BacklogController controller_;
  Duration unloaded_delay_ = Duration::max();  // The lowest mean delay of a sample of commits.
  Duration sample_delay_sum_{};
  int sample_commit_count_ = 0;
  std::optional<Overload> overload_;
};

}  // namespace fencevol
