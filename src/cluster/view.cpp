#include "cluster/view.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace fencevol {

bool View::has_min_copies(ShardId shard) const {
  const auto has_store = [this](TargetId target) { return !get_target(target).is_store_lost(); };
  return std::ranges::count_if(get_shard(shard).in_sync, has_store) >= min_copies &&
         !is_awaiting_in_sync_target() && !is_awaiting_move_record(shard);
}

bool View::is_awaiting_in_sync_target() const {
  return min_copies > 1 && std::ranges::any_of(shards, [this](const ShardEntry& entry) {
           return entry.in_sync.size() < min_copies;
         });
}

bool View::is_awaiting_move_record(ShardId shard) const {
  return std::ranges::all_of(get_shard(shard).in_sync, [this](TargetId target) {
    return std::ranges::count(unrecorded_moves, target) != 0;
  });
}

bool View::is_foreign_volume(VolumeId logged_id) const {
  return volume_id != VolumeId{} && logged_id != volume_id &&
         (logged_id != VolumeId{} || !accepts_logs_without_volume_id);
}

bool View::is_foreign_log(VolumeId logged_id, TargetId target, StoreId store_id) const {
  const StoreId registered_id = get_target(target).store_registration.store_id;
  return is_foreign_volume(logged_id) || (logged_id == VolumeId{} && registered_id != StoreId{} &&
                                          registered_id != store_id && volume_id != VolumeId{});
}

bool View::has_served() const {
  return std::ranges::any_of(shards,
                             [](const ShardEntry& shard) { return shard.epoch != ShardEpoch{}; });
}

bool View::is_host_held(std::string_view name) const {
  return std::ranges::any_of(
      hosts, [name](const HostEntry& host) { return host.is_held && host.name == name; });
}

OperatorSettings View::get_operator_settings() const {
  OperatorSettings settings{settings_revision, volume_size, min_copies};
  for (const HostEntry& host : hosts) {
    if (host.is_held) {
      settings.held_host_names.push_back(host.name);
    }
  }
  return settings;
}

bool View::is_in_any_sync_set(TargetId target) const {
  return std::ranges::any_of(
      shards, [target](const ShardEntry& entry) { return entry.is_in_sync(target); });
}

bool View::is_fully_in_sync(TargetId target) const {
  return std::ranges::all_of(shards, [target](const ShardEntry& entry) {
    return entry.is_in_sync(target) == entry.is_replica(target);
  });
}

bool View::is_speed_comparable() const {
  for (uint32_t index = 0; index < targets.size(); ++index) {
    if (!is_fully_in_sync(TargetId{index}) && targets[index].slow_part == SlowPart::none) {
      return false;
    }
  }
  return true;
}

bool View::is_leaving(TargetId target) const {
  const TargetEntry& entry = get_target(target);
  return entry.is_drained ||
         (entry.is_store_lost() && std::ranges::any_of(targets, [&](const TargetEntry& peer) {
            return peer.store_condition < entry.store_condition;
          }));
}

bool View::may_close_lost_store(TargetId target) const {
  const auto keeps_equal_store = [&](TargetId peer) {
    return peer < target && !get_target(peer).is_drained &&
           get_target(peer).store_condition == StoreCondition::lost &&
           get_target(target).store_condition == StoreCondition::lost;
  };
  return std::ranges::all_of(shards, [&](const ShardEntry& entry) {
    return !entry.is_in_sync(target) || std::ranges::any_of(entry.in_sync, keeps_equal_store);
  });
}

TargetId View::get_preferred_primary(ShardId shard) const {
  const std::vector<TargetId>& replicas = get_shard(shard).replicas;
  const auto found =
      std::ranges::find_if(replicas, [this](TargetId target) { return !is_leaving(target); });
  return found != replicas.end() ? *found : replicas.front();
}

bool View::is_out_of_service(TargetId target) const {
  return is_leaving(target) && std::ranges::count(shards, target, &ShardEntry::primary) == 0;
}

std::string_view get_part_name(SlowPart part) {
  return std::array{"none", "disk", "link", "reads"}.at(to_integer(part));
}

std::string describe_hold(std::string_view host_name) {
  return fmt::format("{0} is fenced and held until `fencevol host unfence {0}`", host_name);
}

}  // namespace fencevol
