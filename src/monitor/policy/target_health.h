// How well each target works, as far as the policy can tell. It decides which target is kept, and
// never what is safe.
#pragma once

#include <tuple>

#include "monitor/policy/policy_round.h"

namespace fencevol {

class TargetHealth {
 public:
  explicit TargetHealth(PolicyRound& round) : round_(round) {}

  // Returns target_timeout, extended while `target` is overloaded.
  Duration get_timeout(TargetId target) const;
  // Toward a majority of the monitors.
  bool is_silent(TargetId target) const;
  bool is_disk_stalling(TargetId target) const;
  // Whether most hosts cannot reach it, on a shard that it serves.
  bool is_unreachable_for_hosts(TargetId target) const;
  // The early sign of that. It is too weak for a failover, but decides between two targets.
  bool is_silent_to_hosts(TargetId target) const;

  // Whether both are in sync for a shard on which `target` has a role and requests no change.
  bool has_working_link(TargetId target, TargetId peer) const;

  // Keeps shards from returning to `target` for a time that doubles on repetition.
  void start_backoff(TargetId target);
  bool is_in_backoff(TargetId target) const;

  // For both ranks, the target with the greater value is kept.
  std::tuple<bool, bool, bool, bool, bool> rank_health(TargetId target) const;
  // The same for every shard, so that a cut between two targets leaves all data on one of them.
  std::tuple<int64_t, int64_t, int64_t> rank_preference(TargetId target) const;

 private:
  bool has_served_shard(TargetId target, bool (*predicate)(const PolicyRound&, ShardId)) const;

  PolicyRound& round_;
};

// Whether more than half of the hosts with an established lease cannot reach the shard's primary.
bool is_unreachable_for_most_hosts(const PolicyRound& round, ShardId shard);

}  // namespace fencevol
