// Divides a host's cache, dirty data, locks and NBD buffers among its pairs, by demand.
#pragma once

#include <span>

#include "host/nbd/limits.h"
#include "host/pairs/pair_client.h"

namespace fencevol {

struct BudgetDemand {
  uint64_t usage = 0;
  uint64_t pinned_usage = 0;  // The part of `usage` that the pair cannot give up.
  bool may_grow = true;       // False for an unreachable pair.
};

// Returns the share of `total` for each demand. The division is max-min fair, and leaves each pair
// that may grow some headroom. Every share is at least 1/64 of `total`, or an equal part of it
// for over 64 demands. Unless usage is pinned, only unused shares make their sum exceed `total`.
std::vector<uint64_t> divide_limit(uint64_t total, std::span<const BudgetDemand> demands);

// Sets the limits of each of `pairs` that has an epoch. Call it periodically.
void divide_host_budget(const HostSettings& settings, const nbd::Limits& nbd_limits,
                        std::span<const std::unique_ptr<PairClient>> pairs);

}  // namespace fencevol
