#include "monitor/recovery/state_format_2.h"

#include "base/codec.h"

namespace fencevol {
namespace format_2 {

// These structs are the format, and never change.
struct HostEntry {
  std::string name;
  std::string address;
  HostState state{};
  HostEpoch epoch{};
  Incarnation incarnation{};
  bool is_removed = false;
};

struct TargetEntry {
  std::string name;
  std::string address;
  bool is_drained = false;
  BootId boot_id{};
  uint64_t generation = 0;
};

struct ShardEntry {
  ShardEpoch epoch{};
  uint64_t revision = 0;
  TargetId primary{};
  Incarnation primary_incarnation{};
  std::vector<TargetId> replicas;
  std::vector<TargetId> in_sync;
  LogPosition committed_floor;
  ShardEpoch override_epoch{};
  std::vector<TargetId> unconfirmed_exclusions;
};

struct View {
  ClusterId cluster_id{};
  uint64_t version = 0;
  uint64_t volume_size = 0;
  std::vector<HostEntry> hosts;
  std::vector<TargetEntry> targets;
  std::vector<ShardEntry> shards;
  Duration max_lease_timeout{};
  uint32_t min_copies = 1;
  std::vector<MonitorEntry> monitors;
  uint64_t operator_revision = 0;
  std::vector<StoredEvent> events;
};

struct StoredState {
  ClusterId cluster_id{};
  std::string monitor_name;
  uint32_t monitor_count = 0;
  uint64_t sequence = 0;
  uint64_t write_id = 0;
  std::vector<Generation> generations;
  uint64_t term = 0;
  std::optional<MonitorId> vote;
  uint64_t accepted_term = 0;
  View view;
};

}  // namespace format_2

namespace {

View convert_view(const format_2::View& old) {
  View view{.cluster_id = old.cluster_id,
            .version = old.version,
            .volume_size = old.volume_size,
            .max_lease_timeout = old.max_lease_timeout,
            .min_copies = old.min_copies,
            .monitors = old.monitors,
            .operator_revision = old.operator_revision,
            .events = old.events};
  for (const format_2::HostEntry& host : old.hosts) {
    view.hosts.push_back({.name = host.name,
                          .address = host.address,
                          .state = host.state,
                          .epoch = host.epoch,
                          .incarnation = host.incarnation,
                          .is_removed = host.is_removed});
  }
  for (const format_2::TargetEntry& target : old.targets) {
    view.targets.push_back({.name = target.name,
                            .address = target.address,
                            .is_drained = target.is_drained,
                            .boot_id = target.boot_id,
                            .generation = target.generation});
  }
  for (const format_2::ShardEntry& shard : old.shards) {
    view.shards.push_back({.epoch = shard.epoch,
                           .revision = shard.revision,
                           .primary = shard.primary,
                           .primary_incarnation = shard.primary_incarnation,
                           .replicas = shard.replicas,
                           .in_sync = shard.in_sync,
                           .committed_floor = shard.committed_floor,
                           .override_epoch = shard.override_epoch,
                           .unconfirmed_exclusions = shard.unconfirmed_exclusions});
  }
  // An override of that version may have left data in free extents.
  if (std::ranges::count(old.shards, ShardEpoch{}, &format_2::ShardEntry::override_epoch) !=
      std::ssize(old.shards)) {
    view.volume_epoch = 1;
  }
  return view;
}

}  // namespace

std::optional<StoredState> decode_state_format_2(ByteView payload) {
  const auto old = decode<format_2::StoredState>(payload);
  if (!old) {
    return std::nullopt;
  }
  StoredState state{old->cluster_id,    old->monitor_name,      old->monitor_count, old->sequence,
                    old->write_id,      {old->generations},     old->term,          old->vote,
                    old->accepted_term, convert_view(old->view)};
  // The generations show the overrides of that version, which must not pass for new ones.
  state.view.epoch_floor = state.generations.get_epoch_floor();
  return state;
}

}  // namespace fencevol
