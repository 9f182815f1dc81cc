// Divides a store's capacity among its shards (I18). Thread-safe. All values are in blocks.
#pragma once

#include <algorithm>
#include <mutex>
#include <numeric>
#include <vector>

#include "store/store_layout.h"

namespace fencevol {

class QuotaTable {
 public:
  QuotaTable(const StoreLayout& layout, size_t shard_count)
      : capacity_(layout.get_capacity_block_count()),
        metadata_reserve_(layout.get_metadata_reserve_block_count()),
        quotas_(shard_count) {
    quotas_[to_integer(metadata_shard)] = metadata_reserve_;
  }

  uint64_t get_min_quota(ShardId shard, uint64_t live_count) const {
    return std::max(live_count, shard == metadata_shard ? metadata_reserve_ : 0);
  }

  // Returns the new quota, which covers `live_count` even if that exceeds the capacity.
  uint64_t request_quota(ShardId shard, uint64_t desired_count, uint64_t live_count) {
    const std::lock_guard lock(mutex_);
    uint64_t& quota = quotas_[to_integer(shard)];
    quota = 0;
    quota = std::max(get_min_quota(shard, live_count),
                     std::min(desired_count, count_unassigned_blocks()));
    return quota;
  }

  // Like request_quota(), for blocks that a peer already holds. Journals and bitmaps need no
  // admission, so the peer may exceed the capacity: metadata beyond its reserve is not counted.
  uint64_t request_resync_quota(ShardId shard, uint64_t desired_count, uint64_t live_count) {
    const std::lock_guard lock(mutex_);
    uint64_t& quota = quotas_[to_integer(shard)];
    quota = 0;
    if (shard == metadata_shard) {
      quota = std::max({live_count, desired_count, metadata_reserve_});
    } else {
      static_assert(metadata_shard == ShardId{0});
      const uint64_t assigned_count =
          std::reduce(quotas_.begin() + 1, quotas_.end(), metadata_reserve_);
      quota = std::max(live_count,
                       std::min(desired_count, capacity_ - std::min(capacity_, assigned_count)));
    }
    return quota;
  }

  // Returns the part of the capacity that no quota covers.
  uint64_t get_unassigned_count() const {
    const std::lock_guard lock(mutex_);
    return count_unassigned_blocks();
  }

  uint64_t get_data_capacity() const { return capacity_ - metadata_reserve_; }

 private:
  uint64_t count_unassigned_blocks() const {
    return capacity_ - std::min(capacity_, std::reduce(quotas_.begin(), quotas_.end()));
  }

  const uint64_t capacity_;
  const uint64_t metadata_reserve_;
  mutable std::mutex mutex_;
  std::vector<uint64_t> quotas_;  // Indexed by ShardId.
};

}  // namespace fencevol
