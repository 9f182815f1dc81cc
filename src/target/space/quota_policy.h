// When a shard's service changes its quota (I18). All amounts are in blocks.
#pragma once

#include "target/replication/primary_log.h"

namespace fencevol {

// A request for space fails after this many refused quotas. Each takes a commit and a tick, in
// which the hosts can return recalled credit, and the other shards can lower their quotas.
inline constexpr uint32_t max_refusal_count = 6;

struct SpaceDemand {
  uint64_t used_count = 0;     // Live, uncommitted, or promised to hosts.
  uint64_t awaited_count = 0;  // By requests that wait for a higher quota.
  bool has_headroom = true;
  bool may_raise = true;
  bool may_lower = true;
};

// Keeps the quota ahead of `demand`, so that a request for space normally waits for no commit.
void adjust_quota(PrimaryLog& log, const SpaceDemand& demand);

}  // namespace fencevol
