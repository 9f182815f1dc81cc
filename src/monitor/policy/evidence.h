// The input of the leader's policy: the members' reports, and their presence as a majority of the
// monitors sees it.
#pragma once

#include <span>
#include <vector>

#include "cluster/spare_messages.h"
#include "monitor/policy/member_registry.h"

namespace fencevol {

struct MemberEvidence {
  // Returns `timeout`, extended by the delay in the last heartbeat.
  Duration get_extended_timeout(Duration timeout, const Settings& settings) const;

  Presence presence;
  const Heartbeat* heartbeat = nullptr;  // The last one, of any age; null if there is none.
  bool is_recent = false;                // The process was heard within a few heartbeat intervals.
  // No majority of the monitors answers it, so any lease that it still reports is about to expire.
  bool is_unanswered = false;

  Duration get_lease_held_duration() const {
    return is_recent ? heartbeat->lease_held_duration : Duration{};
  }
  bool has_lease() const { return get_lease_held_duration() > Duration{}; }
  Incarnation get_incarnation() const {
    return heartbeat != nullptr ? heartbeat->incarnation : Incarnation{};
  }
};

// About the process that the host's entry names.
struct HostEvidence : MemberEvidence {
  const HostHeartbeat* find_heartbeat() const {
    return heartbeat != nullptr ? heartbeat->find_host() : nullptr;
  }
  const HostShardReport* find_report(ShardId shard) const;

  bool is_lease_over = false;       // I2, for a `fencing` host.
  bool is_fence_requested = false;  // By an operator.
};

// About the newest process of the target.
struct TargetEvidence : MemberEvidence {
  const TargetHeartbeat* find_heartbeat() const {
    return heartbeat != nullptr ? heartbeat->find_target() : nullptr;
  }
  // Returns null unless the target is running.
  const StoreReport* find_store_report() const {
    return is_recent ? &find_heartbeat()->store : nullptr;
  }
  std::span<const ShardReport> get_reports() const;
  const ShardReport* find_report(ShardId shard) const;
  Duration get_disk_stall() const;

  // I22: it may be a former machine of the target, because the operator has not named its address,
  // and the view or a file that may be newer has another one. Its logs can show that the view is
  // old, but not that it is current.
  bool has_unknown_address = false;
  // Its store belongs to another volume. Its logs are no evidence, so get_reports() is empty.
  bool has_foreign_store = false;
  // Without this view it gets no lease, so it handles no request of a host that is `fencing`.
  bool rejects_fencing_hosts = false;
};

// Its pointers are valid until the registry changes.
struct Evidence {
  const TargetEvidence& get_target(TargetId target) const { return targets.at(to_integer(target)); }
  // Returns null unless `target` is running.
  const ShardReport* find_recent_report(TargetId target, ShardId shard) const {
    return get_target(target).is_recent ? get_target(target).find_report(shard) : nullptr;
  }

  bool is_cold_start(const View& view) const { return cold_start > view.confirmed_cold_start; }
  uint64_t make_floor_above(uint64_t number) const {
    return make_epoch_floor(number, wall_time, to_integer(cold_start.process));
  }

  TimePoint now;
  Duration wall_time{};
  std::vector<HostEvidence> hosts;        // Indexed like View::hosts.
  std::vector<TargetEvidence> targets;    // Indexed like View::targets.
  std::vector<const Heartbeat*> joiners;  // Recent hosts that have no epoch and request one.
  uint64_t epoch_floor = 0;               // Generations::get_epoch_floor() of the leader.
  Floors floors;                          // The highest of the monitors that are heard.
  // They are a majority that has accepted the view, so the floors of its ended epochs are final.
  bool are_floors_final = false;
  Generation cold_start;                            // Generations::cold_start of this monitor.
  Generation member_cold_start;                     // The latest in the view of any running member.
  std::vector<const HostHeartbeat*> running_hosts;  // With or without an epoch.
  std::span<const NodeConfig> configured_hosts;     // In this monitor's file.
  VolumeId new_volume_id{};                         // A random one, for a view that has none.
  std::vector<const SpareOffer*> spares;            // The recent offers.
  // The running targets and assigned spares whose name is not the one in their TargetEntry.
  std::vector<const TargetHeartbeat*> unnamed_targets;
};

// Whether a log in the store of `target` belongs to another volume than that of `view`.
bool has_foreign_store(const View& view, const TargetHeartbeat& target);

// `observations` are the recent ones, this monitor's included. A monitor without one counts as
// hearing every member and as renewing every lease. A replaced target counts as silent, unless it
// is `readmitted_name`.
Evidence collect_evidence(const View& view, const MemberRegistry& registry,
                          std::span<const Observation* const> observations, size_t monitor_count,
                          TimePoint now, std::string_view readmitted_name = {});

// Returns the report, of any age, in which the shard's primary serves the current revision.
const ShardReport* find_serving_report(const View& view, const Evidence& evidence, ShardId shard);
// Whether there is such a report and it is recent.
bool is_shard_serving(const View& view, const Evidence& evidence, ShardId shard);
// I2: whether the `fencing` host has confirmed that neither it nor a client relies on its lease.
bool is_end_confirmed(const View& view, const Evidence& evidence, HostId host);
// P3: whether the host is `fencing`, has stopped its I/O, and is rejected by every target that can
// handle requests. No client can then tell that the shards have yet to record the fence.
bool is_fence_in_effect(const View& view, const Evidence& evidence, HostId host);

}  // namespace fencevol
