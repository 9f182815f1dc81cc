// When a shard's service changes its quota (I18). All amounts are in blocks.
#pragma once

#include "replication/primary_log.h"

namespace fencevol {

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
