#include "target/replication/resync/backlog_limiter.h"

namespace fencevol {

bool BacklogLimiter::record_sample(uint64_t durable_bytes, uint64_t backlog) {
  const TimePoint now = core_.get_time();
  const uint64_t limit =
      std::clamp((durable_bytes - interval_start_bytes_) / 2, min_backlog, max_backlog);
  backlog_limit_ = std::max(backlog_limit_, limit);
  if (now - interval_start_ >= core_.timeouts.get_timeout()) {
    backlog_limit_ = limit;
    interval_start_ = now;
    interval_start_bytes_ = durable_bytes;
  }
  has_turn_ = is_lagging_ && find_first_lagging_shard() == core_.shard;
  if (has_turn_ || backlog <= backlog_limit_) {
    within_limit_time_ = now;
    return false;
  }
  return is_overflowing(backlog) || core_.timeouts.has_elapsed(within_limit_time_);
}

void BacklogLimiter::set_lagging(bool is_lagging) {
  is_lagging_ = is_lagging;
  has_turn_ = has_turn_ && is_lagging;
  core_.conditions.lagging.set_membership(core_.shard, is_lagging);
}

// The shards that prefer the joiner go first: each fail-back moves writes to the other direction of
// the link.
std::optional<ShardId> BacklogLimiter::find_first_lagging_shard() const {
  std::optional<ShardId> first;
  for (uint32_t index = 0; index < core_.view->shards.size(); ++index) {
    const ShardId shard{index};
    if (!core_.conditions.lagging.contains(shard)) {
      continue;
    }
    if (core_.view->get_preferred_primary(shard) != core_.get_self()) {
      return shard;
    }
    first = first.value_or(shard);
  }
  return first;
}

}  // namespace fencevol
