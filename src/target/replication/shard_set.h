// Conditions of a target's shards that its other shards depend on.
#pragma once

#include <algorithm>
#include <atomic>
#include <numeric>
#include <vector>

#include "base/identifiers.h"

namespace fencevol {

// Thread-safe.
class ShardSet {
 public:
  ShardSet(size_t shard_count, bool is_full) : is_cleared_(shard_count) {
    std::ranges::fill(is_cleared_, !is_full);
  }

  void set_membership(ShardId shard, bool is_member) {
    is_cleared_[to_integer(shard)] = !is_member;
  }
  bool contains(ShardId shard) const { return !is_cleared_[to_integer(shard)]; }
  bool is_empty() const {
    return std::ranges::all_of(is_cleared_,
                               [](const auto& is_cleared) { return is_cleared.load(); });
  }

 private:
  std::vector<std::atomic<bool>> is_cleared_;
};

struct ShardConditions {
  ShardConditions(size_t shard_count, StoreId store_id)
      : store_id(store_id),
        stale(shard_count, true),
        foreign(shard_count, true),
        lagging(shard_count, false),
        unprepared(shard_count, true),
        live_block_counts(shard_count),
        unused_quotas(shard_count) {}

  uint64_t count_live_data_blocks() const {
    return std::accumulate(live_block_counts.begin() + 1, live_block_counts.end(), uint64_t{0});
  }

  uint64_t count_granted_data_blocks() const {
    return std::accumulate(unused_quotas.begin() + 1, unused_quotas.end(),
                           count_live_data_blocks());
  }

  uint64_t count_live_blocks() const { return count_live_data_blocks() + live_block_counts[0]; }

  const StoreId store_id;
  // In sync, but with an old copy on this disk. While there is one, the current disk may still be
  // put back. No other shard may then continue alone on the old disk, or neither would be complete.
  // It contains every shard until that shard's replica says otherwise.
  ShardSet stale;
  // Every shard but those whose log is known to be empty or of the view's volume.
  ShardSet foreign;
  // The sources of resyncs that take turns (backlog_limiter.h).
  ShardSet lagging;
  // Every shard but those whose joiner is known to hold no unstamped data of a reused extent
  // (resync_source.h).
  ShardSet unprepared;
  std::vector<std::atomic<uint64_t>> live_block_counts;  // At each shard's last report.
  // Likewise: the quota beyond the live blocks, or 0 unless this target is in sync.
  std::vector<std::atomic<uint64_t>> unused_quotas;
};

}  // namespace fencevol
