// For each shard, the highest position that a sole in-sync target has reported as durable (I22).
#pragma once

#include <algorithm>
#include <vector>

#include "cluster/view.h"

namespace fencevol {

struct Floors {
  LogPosition get_floor(ShardId shard) const {
    return to_integer(shard) < positions.size() ? positions[to_integer(shard)] : LogPosition{};
  }

  // Returns the position that an in-sync log must reach. An override voids the earlier floors.
  LogPosition get_required_position(const View& view, ShardId shard) const {
    const ShardEntry& entry = view.get_shard(shard);
    return get_floor(shard).epoch >= std::max(entry.override_epoch, entry.final_floor_epoch)
               ? std::max(get_floor(shard), entry.committed_floor)
               : entry.committed_floor;
  }

  void raise_committed_floors(View& view) const {
    for (uint32_t index = 0; index < view.shards.size(); ++index) {
      view.shards[index].committed_floor = get_required_position(view, ShardId{index});
    }
  }

  void raise_floor(ShardId shard, LogPosition position) {
    if (position > get_floor(shard)) {
      positions.resize(std::max<size_t>(positions.size(), to_integer(shard) + 1));
      positions[to_integer(shard)] = position;
    }
  }

  void merge_floors(const Floors& other) {
    for (uint32_t index = 0; index < other.positions.size(); ++index) {
      raise_floor(ShardId{index}, other.positions[index]);
    }
  }

  bool operator==(const Floors&) const = default;

  std::vector<LogPosition> positions;  // Indexed by ShardId.
};

}  // namespace fencevol
