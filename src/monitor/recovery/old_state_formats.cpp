#include "monitor/recovery/old_state_formats.h"

#include "base/codec.h"

namespace fencevol {

// These structs are the formats, and never change.
namespace format_2 {

struct LogPosition {
  ShardEpoch epoch{};
  Lsn lsn = 0;
};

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

struct MonitorEntry {
  std::string name;
  std::string address;
  uint64_t address_version = 0;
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

template <class Host, class Target>
struct View {
  ClusterId cluster_id{};
  uint64_t version = 0;
  uint64_t volume_size = 0;
  std::vector<Host> hosts;
  std::vector<Target> targets;
  std::vector<ShardEntry> shards;
  Duration max_lease_timeout{};
  uint32_t min_copies = 1;
  std::vector<MonitorEntry> monitors;
  uint64_t operator_revision = 0;
  std::vector<StoredEvent> events;
};

template <class StoredGenerations, class StoredView>
struct StoredState {
  ClusterId cluster_id{};
  std::string monitor_name;
  uint32_t monitor_count = 0;
  uint64_t sequence = 0;
  uint64_t write_id = 0;
  StoredGenerations generations;
  uint64_t term = 0;
  std::optional<MonitorId> vote;
  uint64_t accepted_term = 0;
  StoredView view;
};

}  // namespace format_2

// Format 3 ends before View::settings_revision.
namespace format_4 {

struct HostEntry {
  format_2::HostEntry base;
  HostEpoch revoked_epoch{};
  bool is_held = false;
};

struct TargetEntry {
  format_2::TargetEntry base;
  bool is_store_lost = false;
  std::string store_mount_point;
};

struct View {
  format_2::View<HostEntry, TargetEntry> base;
  uint64_t volume_epoch = 0;
  uint64_t epoch_floor = 0;
  std::vector<ShardId> unverified_shards;
  Generation confirmed_cold_start;
  uint64_t settings_revision = 0;
  uint64_t logged_settings_revision = 0;
  std::vector<HostId> hosts_stopped_at_upgrade;
  std::vector<Duration> host_lease_timeouts;  // It may be missing.
};

struct StoredFloors {
  ClusterId cluster_id{};
  uint64_t sequence = 0;
  std::vector<format_2::LogPosition> positions;
};

}  // namespace format_4

namespace {

HostEntry convert_entry(const format_2::HostEntry& old) {
  return {.name = old.name,
          .address = old.address,
          .state = old.state,
          .epoch = old.epoch,
          .incarnation = old.incarnation,
          .is_removed = old.is_removed};
}

HostEntry convert_entry(const format_4::HostEntry& old) {
  HostEntry host = convert_entry(old.base);
  host.revoked_epoch = old.revoked_epoch;
  host.is_held = old.is_held;
  return host;
}

TargetEntry convert_entry(const format_2::TargetEntry& old) {
  return {.name = old.name,
          .address = old.address,
          .is_drained = old.is_drained,
          .boot_id = old.boot_id,
          .generation = old.generation};
}

TargetEntry convert_entry(const format_4::TargetEntry& old) {
  TargetEntry target = convert_entry(old.base);
  target.store_condition = old.is_store_lost ? StoreCondition::lost : StoreCondition::present;
  target.store_mount_point = old.store_mount_point;
  return target;
}

MonitorEntry convert_entry(const format_2::MonitorEntry& old) {
  return {.name = old.name, .address = old.address, .address_version = old.address_version};
}

ShardEntry convert_entry(const format_2::ShardEntry& old) {
  return {.epoch = old.epoch,
          .revision = old.revision,
          .primary = old.primary,
          .primary_incarnation = old.primary_incarnation,
          .replicas = old.replicas,
          .in_sync = old.in_sync,
          .committed_floor = {.epoch = old.committed_floor.epoch, .lsn = old.committed_floor.lsn},
          .override_epoch = old.override_epoch,
          .unconfirmed_exclusions = old.unconfirmed_exclusions};
}

template <class Entry>
auto convert_entries(const std::vector<Entry>& old_entries) {
  std::vector<decltype(convert_entry(old_entries.front()))> entries;
  entries.reserve(old_entries.size());
  for (const Entry& old : old_entries) {
    entries.push_back(convert_entry(old));
  }
  return entries;
}

template <class Host, class Target>
View convert_view(const format_2::View<Host, Target>& old) {
  return {.cluster_id = old.cluster_id,
          .version = old.version,
          .volume_size = old.volume_size,
          .hosts = convert_entries(old.hosts),
          .targets = convert_entries(old.targets),
          .shards = convert_entries(old.shards),
          .max_lease_timeout = old.max_lease_timeout,
          .min_copies = old.min_copies,
          .monitors = convert_entries(old.monitors),
          .operator_revision = old.operator_revision,
          .events = old.events};
}

View convert_view(const format_4::View& old) {
  View view = convert_view(old.base);
  view.volume_epoch = old.volume_epoch;
  view.epoch_floor = old.epoch_floor;
  view.unverified_shards = old.unverified_shards;
  view.confirmed_cold_start = old.confirmed_cold_start;
  view.settings_revision = old.settings_revision;
  view.logged_settings_revision = old.logged_settings_revision;
  view.hosts_stopped_at_upgrade = old.hosts_stopped_at_upgrade;
  view.host_lease_timeouts = old.host_lease_timeouts;
  return view;
}

// `missing_size` bytes of zeros stand for the last fields of the view.
template <class StoredGenerations, class StoredView>
std::optional<StoredState> decode_padded_state(ByteView payload, size_t missing_size) {
  Bytes padded_payload(payload.begin(), payload.end());
  padded_payload.resize(payload.size() + missing_size);
  const auto old = decode<format_2::StoredState<StoredGenerations, StoredView>>(padded_payload);
  if (!old) {
    return std::nullopt;
  }
  return StoredState{.cluster_id = old->cluster_id,
                     .monitor_name = old->monitor_name,
                     .monitor_count = old->monitor_count,
                     .sequence = old->sequence,
                     .write_id = old->write_id,
                     .generations = {old->generations},
                     .term = old->term,
                     .vote = old->vote,
                     .accepted_term = old->accepted_term,
                     .view = convert_view(old->view)};
}

void add_format_4_fields(View& view) {
  view.settings_revision = view.logged_settings_revision = view.operator_revision;
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    if (view.hosts[index].state == HostState::stopped && !view.hosts[index].is_removed) {
      view.hosts_stopped_at_upgrade.push_back(HostId{index});
    }
  }
}

std::optional<StoredState> decode_format_2(ByteView payload) {
  using StoredView = format_2::View<format_2::HostEntry, format_2::TargetEntry>;
  auto state = decode_padded_state<std::vector<Generation>, StoredView>(payload, 0);
  if (state) {
    View& view = state->view;
    // An override of that version may have left data in free extents.
    if (std::ranges::count(view.shards, ShardEpoch{}, &ShardEntry::override_epoch) !=
        std::ssize(view.shards)) {
      view.volume_epoch = 1;
    }
    // The generations show the overrides of that version, which must not be misidentified as new.
    view.epoch_floor = state->generations.get_epoch_floor();
    add_format_4_fields(view);
  }
  return state;
}

constexpr size_t empty_vector_size = sizeof(uint32_t);

std::optional<StoredState> decode_format_3(ByteView payload) {
  auto state = decode_padded_state<Generations, format_4::View>(
      payload, 2 * sizeof(uint64_t) + 2 * empty_vector_size);
  if (state) {
    add_format_4_fields(state->view);
  }
  return state;
}

std::optional<StoredState> decode_format_4(ByteView payload) {
  auto state = decode_padded_state<Generations, format_4::View>(payload, 0);
  return state ? std::move(state)
               : decode_padded_state<Generations, format_4::View>(payload, empty_vector_size);
}

}  // namespace

std::optional<StoredState> decode_old_state(uint32_t version, ByteView payload) {
  if (version == 2) {
    return decode_format_2(payload);
  }
  return version == 3 ? decode_format_3(payload) : decode_format_4(payload);
}

std::optional<StoredFloors> decode_old_floors(ByteView payload) {
  const auto old = decode<format_4::StoredFloors>(payload);
  if (!old) {
    return std::nullopt;
  }
  StoredFloors stored{.cluster_id = old->cluster_id, .sequence = old->sequence};
  for (const auto [epoch, lsn] : old->positions) {
    stored.floors.positions.push_back({.epoch = epoch, .lsn = lsn});
  }
  return stored;
}

}  // namespace fencevol
