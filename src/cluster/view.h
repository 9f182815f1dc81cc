// The view: the one value that the monitors agree on.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/config.h"
#include "base/identifiers.h"
#include "base/time.h"
#include "base/wire_version.h"
#include "cluster/generations.h"
#include "cluster/name_filter.h"
#include "protocol/record.h"

namespace fencevol {

inline constexpr size_t max_name_size = 200;  // Of a node's name, and of its address.

enum class HostState : uint8_t { active, fencing, fenced, stopped };

struct HostEntry {
  bool has_epoch() const { return state == HostState::active || state == HostState::fencing; }
  HostEpoch get_last_started_epoch() const {
    return has_epoch() ? epoch : HostEpoch{to_integer(epoch) - 1};
  }
  void revoke_clients() { revoked_epoch = get_last_started_epoch(); }

  std::string name;
  std::string address;
  HostState state{};
  // Starts at 1. Incremented by the change to `fenced` or `stopped`; the host then rejoins under
  // the incremented value.
  HostEpoch epoch{};
  Incarnation incarnation{};  // The process that is, or last was, active.
  bool is_removed = false;    // Not listed unless it is active or held. Cleared if it rejoins.
  // I6: no client of this or an earlier epoch resumes in a later one, even after a clean stop.
  HostEpoch revoked_epoch{};
  bool is_held = false;      // It starts no epoch; see host_hold.h.
  HostEpoch fenced_epoch{};  // The last one that ended without a clean stop.
  HostEpoch move_epoch{};    // The last one in which it began to move a disk with clients here.
  bool operator==(const HostEntry&) const = default;
};

// Ascending by how little of the data the store can supply.
enum class StoreCondition : uint8_t {
  present,
  lost,              // See StoreState::lost.
  unreadable,        // See Store::is_readable().
  lost_and_damaged,  // Truncated, overwritten, or both lost and unreadable.
};

// The store that a target last had open.
struct StoreRegistration {
  bool operator==(const StoreRegistration&) const = default;

  StoreId store_id{};
  uint64_t device_id = 0;  // See FileAttributes.
};

// What makes a target far worse than its peer; see monitor/policy/slow_target_rules.cpp.
enum class SlowPart : uint8_t { none, disk, link, reads };

// Of a failed target for which a spare is ready; see monitor/policy/spare_rules.h.
enum class ReplacementState : uint8_t {
  none,
  planned,  // Half of spare_delay has passed.
  due,      // spare_delay has passed, and its peer verifies its own copy.
};

// The monitors accept a target or a monitor only from the address in its entry.
struct TargetEntry {
  bool is_store_lost() const {
    return store_condition == StoreCondition::lost ||
           store_condition == StoreCondition::lost_and_damaged;
  }

  std::string name;
  std::string address;
  bool is_drained = false;  // It hands its shards over, and then leaves every in-sync set.
  // I16: the machine that is the target now. Each change of it changes `generation`, which voids
  // every earlier proof of a disk: a marker cannot know what another machine has acknowledged.
  BootId boot_id{};
  uint64_t generation = 0;
  StoreCondition store_condition{};
  // Where its store was last open. A missing store is not replaced while that is not mounted.
  std::string store_mount_point;
  StoreRegistration store_registration;
  SlowPart slow_part{};  // Its peer excludes it, and keeps it out, if it can serve alone.
  ReplacementState replacement_state{};
  uint32_t replacement_count = 0;           // Incremented by every change of `name`.
  std::vector<std::string> replaced_names;  // Only `force` readmits these nodes.
};

struct MonitorEntry {
  std::string name;
  std::string address;
  uint64_t address_version = 0;  // Of the view that changed `address`; zero if none has.
};

// A decision of the monitors, kept in the view so that it outlives the leader that made it.
struct StoredEvent {
  Duration wall_time{};  // Of the proposal.
  std::string leader_name;
  std::string kind;
  std::string subject;
  std::string detail;
};

struct ShardEntry {
  bool is_replica(TargetId target) const { return std::ranges::count(replicas, target) != 0; }
  bool is_in_sync(TargetId target) const { return std::ranges::count(in_sync, target) != 0; }
  // Whether a primary has served without `target`, whose log then no longer matters.
  bool is_confirmed_excluded(TargetId target) const {
    return !is_in_sync(target) && std::ranges::count(unconfirmed_exclusions, target) == 0;
  }

  ShardEpoch epoch{};  // Incremented by every change or restart of the primary (I14).
  // Incremented by every change, except by a rise of committed_floor or a confirmed exclusion.
  uint64_t revision = 0;
  TargetId primary{};
  // The only process that may serve in `epoch`; zero while there is none.
  Incarnation primary_incarnation{};
  std::vector<TargetId> replicas;  // The first is the preferred primary.
  std::vector<TargetId> in_sync;   // Includes `primary`.
  // A position that is known to be committed. A disk that ends before it is stale (I16).
  LogPosition committed_floor;
  // The epoch that the last operator override started; zero if there was none.
  ShardEpoch override_epoch{};
  // Excluded targets, until a primary serves without them. They take part in every commit until the
  // primary adopts the exclusion, so they may hold commits beyond committed_floor (I16).
  std::vector<TargetId> unconfirmed_exclusions;
  // committed_floor has the final floor of all earlier epochs. A higher floor of those, on a
  // minority of the monitors, was never committed.
  ShardEpoch final_floor_epoch{};
};

struct View {
  ViewId get_id() const { return {confirmed_cold_start, version}; }
  RecordedView make_record() const { return {volume_id, get_id()}; }
  // Returns null if `host` has never joined.
  const HostEntry* find_host(HostId host) const {
    return to_integer(host) < hosts.size() ? &hosts[to_integer(host)] : nullptr;
  }
  const ShardEntry& get_shard(ShardId shard) const { return shards.at(to_integer(shard)); }
  const TargetEntry& get_target(TargetId target) const { return targets.at(to_integer(target)); }
  // A lost store is no copy, because it would not survive a crash of its target.
  bool has_min_copies(ShardId shard) const;
  // Whether any shard has fewer in-sync targets than min_copies. No shard then acknowledges a
  // write: a store that lacks one shard cannot serve alone, so it is no second copy of the others.
  bool is_awaiting_in_sync_target() const;
  // False until a shard has had a primary.
  bool has_served() const;
  bool is_host_held(std::string_view name) const;
  bool is_unverified(ShardId shard) const {
    return std::ranges::count(unverified_shards, shard) != 0;
  }
  bool is_override_unconfirmed(ShardId shard) const {
    return std::ranges::count(unconfirmed_overrides, shard) != 0;
  }
  // Whether every in-sync target of `shard` is in `unrecorded_moves`.
  bool is_awaiting_move_record(ShardId shard) const;
  // Whether state that names `logged_id` belongs to another `format`.
  bool is_foreign_volume(VolumeId logged_id) const;
  // The same for a log that has records, in the store `store_id` of `target`. A log without a
  // volume id is identified by its store, which must be the one that `target` has last had open.
  bool is_foreign_log(VolumeId logged_id, TargetId target, StoreId store_id) const;
  template <class Epoch>
  Epoch raise_to_floor(Epoch epoch) const {
    return std::max(epoch, Epoch{epoch_floor});
  }
  OperatorSettings get_operator_settings() const;
  void raise_settings_revision() { settings_revision = raise_to_floor(settings_revision + 1); }
  bool is_in_any_sync_set(TargetId target) const;
  // Whether `target` is in sync for every shard of which it is a replica.
  bool is_fully_in_sync(TargetId target) const;
  // False during a resync that follows no slowness: it loads one disk, and the link, by itself.
  bool is_speed_comparable() const;
  // Whether `target` is drained, or has lost its store while another target has a better one.
  bool is_leaving(TargetId target) const;
  // I3: whether `target` may close its deleted store. Its peer excludes it only after a
  // verification. Of two equally lost stores, the second must make room for a new one.
  bool may_close_lost_store(TargetId target) const;
  // Returns the first replica that is not leaving.
  TargetId get_preferred_primary(ShardId shard) const;
  // Whether `target` is leaving and the primary of no shard, so that it is kept out of sync.
  bool is_out_of_service(TargetId target) const;
  NameFilterVersion get_name_filter_version() const {
    return {confirmed_cold_start, volume_epoch, name_filter.generation};
  }
  // Whether the name filter covers every disk. A forced shard may have restored deleted ones.
  bool is_name_filter_complete() const {
    return name_filter.rebuilt_version == get_name_filter_version() && unverified_shards.empty();
  }
  // For the view of `pair`. While a cluster has one pair, hosts add no names to its filter.
  bool can_have_name_filter(PairIndex pair) const {
    return (pair != PairIndex{} || !added_targets.empty()) && unverified_shards.empty();
  }

  ClusterId cluster_id{};
  uint64_t version = 0;  // Members see committed views only, in ascending order, possibly not all.
  uint64_t volume_size = 0;
  std::vector<HostEntry> hosts;
  std::vector<TargetEntry> targets;
  std::vector<ShardEntry> shards;  // The metadata shard, then the data shards.
  // No monitor grants a longer lease. It never decreases, so it also bounds the leases that a
  // monitor granted before it restarted with another configuration (I2).
  Duration max_lease_timeout{};
  // No record is acknowledged to a host while its shard has fewer in-sync targets.
  uint32_t min_copies = 1;
  std::vector<MonitorEntry> monitors;
  // Incremented by every reconfiguration, which voids the delayed requests of earlier commands.
  uint64_t operator_revision = 0;
  std::vector<StoredEvent> events;  // The newest ones. Members do not receive them.
  // I23: changes whenever an override may have discarded commits, which ends every host epoch.
  uint64_t volume_epoch = 0;
  // Every new epoch is at least this. Every cold start raises it above the lost views.
  uint64_t epoch_floor = 0;
  // Forced shards, which serve no host until it is known whether they have lost commits.
  std::vector<ShardId> unverified_shards;
  Generation confirmed_cold_start;  // See view_proof.h.
  // I22: rises with each change of the OperatorSettings, which the metadata shard's log records,
  // and with each move of a target, or its exclusion from that shard.
  uint64_t settings_revision = 0;
  uint64_t logged_settings_revision = 0;  // The newest one whose record no command has to await.
  // They were `stopped` at an upgrade, possibly by release 0.1.0, which reserved no disks.
  std::vector<HostId> hosts_stopped_at_upgrade;
  // I2: the lease_timeout of the process in each host's entry, which bounds its grants as
  // max_lease_timeout does. Indexed by HostId; zero or missing if unknown. Members receive none.
  std::vector<Duration> host_lease_timeouts;
  VolumeId volume_id{};  // Zero until a shard has had a primary.
  // The volume has served under a release without volume ids, so its logs may lack one.
  bool accepts_logs_without_volume_id = false;
  ViewId last_move;  // The view that last changed a target's address; see move_proof.h.
  // Moved targets, which acknowledge nothing alone until other nodes have recorded `last_move`.
  // An id that no target has records that a target had no log at a cold start.
  std::vector<TargetId> unrecorded_moves;
  // From a cold start until enough hosts have reported their `last_move`. No host joins meanwhile.
  bool is_move_check_pending = false;
  // Forced shards that start no primary, because `force` has yet to report the override (I23).
  std::vector<ShardId> unconfirmed_overrides;
  WireVersion wire_level = min_wire_version;  // Every node decodes it; see base/wire_version.h.
  // In pair 0: the targets of the other pairs, as of the last `config apply`. It never shrinks.
  std::vector<NodeAddress> added_targets;
  uint64_t checksum_key = 0;  // See BlockChecksum. Zero until a target has opened its store.
  NameFilter name_filter;
  bool is_closed = false;  // By `pair remove`. The name filter refuses additions.
};

struct HostIdentity {
  HostId host{};
  HostEpoch epoch{};
  auto operator<=>(const HostIdentity&) const = default;
};

std::string_view get_part_name(SlowPart part);

// Returns the message that tells the operator and clients why the host does not serve.
std::string describe_hold(std::string_view host_name);

}  // namespace fencevol
