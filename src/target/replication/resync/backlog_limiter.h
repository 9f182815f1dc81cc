// Decides what a resync does when the joiner cannot follow the writes that are forwarded to it.
//
// The resync suspends its copy, so that no commit waits, and continues when it has its turn: the
// lagging shards of a target share one link and one disk, so they copy one at a time. If the joiner
// cannot follow even that one shard, the copy could never end. Only then does the shard commit at
// the joiner's rate, as it will once the joiner is in sync.
#pragma once

#include "target/replication/replica_core.h"

namespace fencevol {

// A backlog is the count of forwarded bytes that are not durable on the joiner.
class BacklogLimiter {
 public:
  explicit BacklogLimiter(ReplicaCore& core) : core_(core) {}
  ~BacklogLimiter() { set_lagging(false); }
  BacklogLimiter(const BacklogLimiter&) = delete;
  BacklogLimiter& operator=(const BacklogLimiter&) = delete;

  // Call at each tick, with all bytes that the joiner has made durable. Returns whether the copy
  // must be suspended.
  bool record_sample(uint64_t durable_bytes, uint64_t backlog);
  // Enters or leaves the shards that take turns.
  void set_lagging(bool is_lagging);

  bool is_waiting_for_turn() const { return is_lagging_ && !has_turn_; }
  // The most that may be on its way to the joiner.
  uint64_t get_max_queue_bytes() const {
    return std::clamp(4 * backlog_limit_, min_queue_bytes, max_backlog);
  }
  // Whether commits may start to wait for the joiner. Those of the shard with the turn already do.
  bool is_backlog_short(uint64_t backlog) const { return has_turn_ || backlog <= backlog_limit_; }
  // Whether the copy must be suspended before the next tick.
  bool is_overflowing(uint64_t backlog) const {
    return !has_turn_ && backlog > get_max_queue_bytes();
  }
  bool is_blocking_commits(uint64_t backlog) const {
    return backlog > (has_turn_ ? backlog_limit_ : get_max_queue_bytes());
  }

 private:
  static constexpr uint64_t min_backlog = mebibyte;
  static constexpr uint64_t min_queue_bytes = 16 * mebibyte;
  static constexpr uint64_t max_backlog = 64 * mebibyte;

  std::optional<ShardId> find_first_lagging_shard() const;

  ReplicaCore& core_;
  uint64_t backlog_limit_ = min_backlog;  // Half of what the joiner wrote in the last timeout.
  TimePoint interval_start_ = core_.get_time();
  uint64_t interval_start_bytes_ = 0;
  TimePoint within_limit_time_ = interval_start_;
  bool is_lagging_ = false;
  bool has_turn_ = false;
};

}  // namespace fencevol
