// The shards of one target that are in sync but have an old copy on its disk. Thread-safe.
//
// While there is one, the current disk may still be put back. No other shard may then continue
// alone on the old disk, or neither disk would be complete.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/identifiers.h"

namespace fencevol {

class StaleShardSet {
 public:
  // Every shard counts as stale until its replica says otherwise.
  explicit StaleShardSet(size_t shard_count) : is_cleared_(shard_count) {}

  void set_stale(ShardId shard, bool is_stale) { is_cleared_[to_integer(shard)] = !is_stale; }
  bool is_empty() const {
    return std::ranges::all_of(is_cleared_,
                               [](const auto& is_cleared) { return is_cleared.load(); });
  }

 private:
  std::vector<std::atomic<bool>> is_cleared_;
};

}  // namespace fencevol
