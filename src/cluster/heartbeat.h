// The messages between members (hosts and targets) and monitors, on heartbeat_channel.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/release.h"
#include "cluster/floors.h"
#include "cluster/reports.h"
#include "cluster/view_update.h"

namespace fencevol {

constexpr size_t get_majority(size_t monitor_count) {
  return monitor_count / 2 + 1;
}

// Returns a duration after which, on this clock, `duration` has passed on every clock whose rate
// is within 5% of real time.
constexpr Duration add_drift_margin(Duration duration) {
  return duration + duration / 8;
}

// A delay of a host counts as recent for one to two of these periods.
constexpr Duration delay_period = 5s;

// Returns the name in `view`, which may be null, or else in the configuration file.
inline std::string get_monitor_name(const View* view, const ClusterConfig& cluster,
                                    MonitorId monitor) {
  const size_t index = to_integer(monitor);
  if (view != nullptr && index < view->monitors.size()) {
    return view->monitors[index].name;
  }
  return index < cluster.monitors.size() ? cluster.monitors[index].name
                                         : "monitor " + std::to_string(index);
}

// Names the monitor that the sender believes it is talking to. A mismatch is rejected.
struct MonitorIdentity {
  ClusterId cluster_id{};
  MonitorId monitor{};
  bool operator==(const MonitorIdentity&) const = default;
};

struct HostHeartbeat {
  std::string name;
  std::string address;
  std::optional<HostIdentity> identity;  // The epoch in progress, whose lease is to be renewed.
  HostEpoch ended_epoch{};  // The process completes no more I/O under this or an earlier epoch.
  // Requests `stopped` for `identity`. Without one: never joins again. A leader may act on an old
  // heartbeat, so a process never withdraws it (I2).
  bool is_leaving = false;
  bool is_join_deferred = false;  // It requests no epoch yet.
  HostReport report;
  // Clients rely on the lease of `ended_epoch` until it expires, so its fencing must wait for that.
  bool has_promised_lease = false;
  // The newest View::last_move on the host's disk. Empty until the disk has been read.
  std::optional<RecordedView> last_move;
  Duration monitor_round_trip{};  // As in TargetHeartbeat, but zero if it is unknown.
};

struct TargetHeartbeat {
  // A higher count than the entry's shows that the view is older than the sender's assignment.
  bool is_replaced_in(const TargetEntry& entry) const {
    return entry.replacement_count != 0 && name != entry.name &&
           replacement_count <= entry.replacement_count;
  }

  TargetId target{};
  std::vector<ShardReport> shards;
  std::string address;
  BootId boot_id{};
  StoreReport store;
  ViewId adopted_view_id;  // No shard of the process will act on an older view.
  std::string name;
  uint32_t replacement_count = 0;  // Of the view that assigned this spare; zero for other targets.
  std::string failure_domain;
  Duration peer_round_trip{};  // See LinkProber.
  // A majority of the monitors usually answers a heartbeat within this time. It is at least the
  // sender's OverloadEvidence::delay.
  Duration monitor_round_trip = Duration::max();
};

struct Heartbeat {
  const HostHeartbeat* find_host() const { return std::get_if<HostHeartbeat>(&member); }
  const TargetHeartbeat* find_target() const { return std::get_if<TargetHeartbeat>(&member); }
  ViewId get_view_id() const { return {confirmed_cold_start, view_version}; }

  MonitorIdentity receiver;
  Incarnation incarnation{};
  uint64_t sequence = 0;
  Duration send_time{};  // On the sender's clock.
  Duration lease_timeout{};
  Duration lease_held_duration{};
  // The longest time that a thread of the sender has recently waited to run.
  Duration scheduling_delay{};
  uint64_t view_version = 0;
  Generation confirmed_cold_start;  // Of the same view.
  // Bit m is set if monitor m does not answer the sender; the receiver relays the heartbeat to it.
  uint32_t unreachable_monitors = 0;
  bool is_urgent = false;  // Carries a new request, so the leader acts on it at once.
  std::variant<HostHeartbeat, TargetHeartbeat> member;
  Release release = get_own_release();
};

struct HeartbeatAcknowledgement {
  Duration send_time{};       // Of the heartbeat.
  HostEpoch epoch{};          // Of the heartbeat; zero for a target.
  Duration lease_duration{};  // Counted from send_time. Zero if the lease is not renewed.
  // The monitor's setting, by which it judges silence. A member sends at least as often.
  Duration heartbeat_interval = Duration::max();
  // From a waiting monitor: the member's view is newer than its own, and an override would use it.
  bool is_view_requested = false;
  std::optional<uint64_t> accepted_version;  // Of the view, from a monitor that is current.
  Generations generations;
  uint32_t monitor_count = 0;        // In the accepted view; see MonitorAnswers.
  Floors floors;                     // For a target.
  bool is_view_unconfirmed = false;  // A cold start needs the target's full reports.
  // The pairs that the monitor's process knows; zero while it cannot know all of them. A pair
  // serves only after a majority of the monitors count it.
  uint32_t pair_count = 1;
  uint32_t first_pair_monitor_count = 0;        // That majority is one of the monitors of pair 0.
  std::vector<PairIndex> pairs_awaiting_hosts;  // See ReportedPairs.
};

struct HeartbeatRejection {
  std::string reason;
};

using MemberMessage = std::variant<Heartbeat, View>;
using MonitorMessage = std::variant<HeartbeatAcknowledgement, ViewUpdate, HeartbeatRejection>;

}  // namespace fencevol
