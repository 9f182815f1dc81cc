#include "host/pairs/host_budget.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace fencevol {
namespace {

constexpr uint64_t guaranteed_share_divisor = 64;
// A share grows by at most this part of the total at a time, which bounds the evictions of others.
constexpr uint64_t headroom_divisor = 32;

}  // namespace

std::vector<uint64_t> divide_limit(uint64_t total, std::span<const BudgetDemand> demands) {
  std::vector<uint64_t> shares(demands.size());
  const auto assign_shares = [&](uint64_t max_share) {
    std::ranges::transform(demands, shares.begin(), [&](const BudgetDemand& demand) {
      const uint64_t headroom =
          demand.may_grow ? std::min(demand.usage, total / headroom_divisor) : 0;
      return std::max(std::min(demand.usage + headroom, max_share), demand.pinned_usage);
    });
    return std::reduce(shares.begin(), shares.end());
  };
  uint64_t max_share = 0;
  for (uint64_t step = std::bit_floor(total); step > 0; step /= 2) {
    max_share += assign_shares(max_share + step) <= total ? step : 0;
  }
  const uint64_t remainder = total - std::min(total, assign_shares(max_share));
  const uint64_t growing_count = std::ranges::count_if(demands, &BudgetDemand::may_grow);
  const uint64_t min_share = total / std::max<uint64_t>(guaranteed_share_divisor, shares.size());
  for (size_t index = 0; index < shares.size(); ++index) {
    shares[index] += demands[index].may_grow ? remainder / growing_count : 0;
    shares[index] = std::max(shares[index], min_share);
  }
  return shares;
}

void divide_host_budget(const HostSettings& settings, const nbd::Limits& nbd_limits,
                        std::span<const std::unique_ptr<PairClient>> pairs) {
  std::vector<PairClient*> members;
  std::vector<BudgetDemand> cache_demands;
  std::vector<BudgetDemand> dirty_demands;
  std::vector<BudgetDemand> lock_demands;
  std::vector<BudgetDemand> buffer_demands;
  for (const auto& pair : pairs) {
    if (const Volume* volume = pair->get_volume()) {
      const HostReport report = volume->get_report();
      const bool may_grow = std::ranges::any_of(report.shards, &HostShardReport::is_reachable);
      const uint64_t pinned_bytes = may_grow ? 0 : report.dirty_bytes;
      members.push_back(pair.get());
      cache_demands.push_back({volume->get_cache_usage(), pinned_bytes, may_grow});
      dirty_demands.push_back({report.dirty_bytes, pinned_bytes, may_grow});
      lock_demands.push_back({report.lock_count, 0, may_grow});
      buffer_demands.push_back({may_grow ? pair->get_server().get_memory().usage : 0, 0, may_grow});
    }
  }
  const std::vector<uint64_t> cache_sizes = divide_limit(settings.cache_size, cache_demands);
  const std::vector<uint64_t> dirty_limits = divide_limit(settings.dirty_limit, dirty_demands);
  const std::vector<uint64_t> lock_limits = divide_limit(settings.max_locks, lock_demands);
  const std::vector<uint64_t> buffer_limits = divide_limit(nbd_limits.host_memory, buffer_demands);
  // A pair that fails keeps its dirty data, so a quarter of the limit is left to the others.
  const uint64_t max_dirty_limit = settings.dirty_limit - settings.dirty_limit / 4;
  for (size_t index = 0; index < members.size(); ++index) {
    members[index]->get_volume()->set_limits(
        {cache_sizes[index], std::min(dirty_limits[index], max_dirty_limit), lock_limits[index]});
    members[index]->get_server().get_memory().set_share(nbd_limits, buffer_limits[index]);
  }
}

}  // namespace fencevol
