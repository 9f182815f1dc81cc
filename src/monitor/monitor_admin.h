// The administration protocol of monitors (admin_channel), and its client side.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "cluster/reports.h"
#include "monitor/policy/host_hold.h"
#include "monitor/policy/reconfiguration.h"
#include "protocol/channels.h"
#include "protocol/rpc.h"
#include "runtime/node_context.h"

namespace fencevol {

// `waiting`: its disk is not proven current (I16).
enum class MonitorState : uint8_t { down, waiting, follower, leader };
// `in_sync`: in every shard's in-sync set, as a serving primary or a proven backup.
// `resyncing`: sends heartbeats but is not `in_sync`; its shard reports give the reason.
// `draining`: drained, but still in some in-sync set. `drained`: in none.
enum class TargetState : uint8_t { in_sync, resyncing, down, draining, drained };

std::string_view get_state_name(MonitorState state);
std::string_view get_state_name(TargetState state);
std::string_view get_state_name(HostState state);
std::string_view get_role_name(ReplicaRole role);

struct MonitorStatus {
  std::string name;
  MonitorState state{};
  uint64_t term = 0;
  uint64_t view_version = 0;
  std::string waiting_reason;
  Release release;  // Unknown if it is down.
};

struct HostStatus {
  std::string name;
  HostState state{};
  HostEpoch epoch{};
  bool has_lease = false;
  Duration silence{};  // Since the last heartbeat.
  HostReport report;   // The last one of the current epoch; empty if there is none.
  Release release;     // Of the process in its entry; unknown if that has not been heard.
};

struct TargetStatus {
  std::string name;
  TargetState state{};
  bool is_up = false;  // It sends heartbeats. `state` does not tell that of a drained target.
  bool has_lease = false;
  Duration silence{};
  std::vector<ShardReport> shards;  // The last reports; empty if there are none.
  StoreReport store;
  Release release;  // Unknown unless `is_up`.
};

struct ShardStatus {
  bool is_serving = false;
  std::string waiting_reason;  // Why it is not serving.
};

// The cluster as one monitor sees it.
struct ClusterStatus {
  std::string monitor_name;  // The monitor that answered.
  // Without quorum, the other fields describe the last state that the monitor knows.
  bool has_quorum = false;
  View view;  // Has no hosts, targets or shards if the monitor has no state.
  std::vector<MonitorStatus> monitors;  // Indexed by MonitorId.
  std::vector<HostStatus> hosts;        // Indexed like view.hosts.
  std::vector<TargetStatus> targets;    // Indexed like view.targets.
  std::vector<ShardStatus> shards;      // Indexed like view.shards.
  // Conditions that need an operator, such as two processes with one host name.
  std::vector<std::string> warnings;
  bool is_view_old = false;          // No shard serves until an operator forces a target (I22).
  bool is_view_unconfirmed = false;  // A cold start has not ended, so a newer view may be lost.
  std::vector<SpareOffer> spares;    // The unassigned ones that the leader hears.
};

// The leader answers ErrorCode::timeout if a requested change takes longer. The change continues.
inline constexpr Duration monitor_request_timeout = 1s;

// Response: ClusterStatus.
struct GetClusterStatus {};

// Response: the events that this monitor recorded. View changes are recorded by the leader. The
// kinds are "joined", "stopped", "fencing", "fenced", "primary_start", "failover", "exclusion",
// "in_sync", "hand_over", "override", "configuration", "drain", "undrain", "store_lost", "hold",
// "unfence", "replacement", "slow", "recovered", "upgrade", "leader" and "monitor_recovery".
struct GetMonitorEvents {};

// To the leader. Response: FenceOutcome, once the view has ended `host.epoch`. Fails with
// ErrorCode::outdated if that epoch's clients are not revoked, and the host has started another
// one.
struct FenceHostRequest {
  HostIdentity host;
  // While a shard does not serve, is_fence_in_effect() suffices, and no log needs to record it.
  bool accepts_outage = false;
};

struct FenceOutcome {
  HostEpoch epoch{};        // The host's next one.
  bool is_recorded = true;  // False only with FenceHostRequest::accepts_outage.
};

// I23: limits an override to one process of a monitor, and to the time for which its command waits.
// A delayed request would otherwise discard writes that were saved after the command had failed.
struct OverrideTicket {
  Incarnation process{};
  Duration expiry_time{};  // On the monotonic clock of that process.
  uint64_t term = 0;       // Of that monitor, when it issued the ticket.
};

inline constexpr Duration override_ticket_lifetime = 2500ms;

// Response: OverrideTicket.
struct GetOverrideTicket {};

// To a `waiting` monitor: it accepts the newest state that it has seen as current. Empty response.
struct ForceMonitorRequest {
  OverrideTicket ticket;
};

// I23: no leader can withdraw a proposal, so a command sends `commit` only after an election has
// shown that a majority of the monitors can write. `prepare` starts that election and changes no
// view. `cancel` commits a view without changes, which excludes every earlier `commit`. An
// unconfirmed view allows no such successor (I22); there `cancel_or_commit` acts as `commit`.
enum class OverrideStep : uint8_t { commit, prepare, cancel, cancel_or_commit };

// To the leader: the target becomes the primary and the only in-sync target of each shard that has
// no serving primary, except that shards with a newer running copy are forced only if no other
// shard is. Response: ForcedShards, once the view is committed. ErrorCode::outdated means that this
// request has proposed no override.
struct ForcePrimaryRequest {
  std::string target_name;
  OverrideTicket ticket;
  ViewId view_id;  // The request is void unless this is the committed view.
  OverrideStep step{};
  VolumeId new_volume_id{};  // Unless it is zero, the override is that of decide_volume_reset().
};

struct ForcedShards {
  OverrideEpochs epochs;
  ViewId view_id;  // Of a view that has the override.
};

// To the leader; see decide_override_confirmation(). Empty response, once the view is committed.
struct ConfirmOverrideRequest {
  OverrideEpochs epochs;
};

// Returns the shards that were forced after `previous`, up to `view`.
ForcedShards list_forced_shards(const View& previous, const View& view);

struct ConfigChange {
  DesiredConfig desired;
  bool accepts_data_loss = false;
};

struct DrainChange {
  std::string target_name;
  bool is_drained = false;
};

// Only increments operator_revision. Its sender alone knows that it has committed the new value.
struct RevisionChange {};

// See decide_finalization().
struct WireLevelChange {
  WireVersion level = 0;
};

using OperatorChange =
    std::variant<ConfigChange, DrainChange, HoldChange, RevisionChange, WireLevelChange>;

// To the leader. Response: a description of each change, once the view is committed.
struct ReconfigureRequest {
  uint64_t operator_revision = 0;  // The request is void unless the view has this value.
  OperatorChange change;
  bool accepts_outage = false;  // While a shard does not serve, no log needs to record the change.
};

// To every monitor, in pair 0, after a RevisionChange to `operator_revision`. The monitor writes
// the first views of the new pairs, with the holds of pair 0, and with a version that rises with
// `operator_revision`. Once a majority has done so, a ConfigChange at that revision adds the pairs.
// Their first views then outrank those that failed commands have left on the other monitors, which
// recover as with empty disks. A monitor runs a pair only once pair 0 lists it. Empty response.
struct FormatPairsRequest {
  uint64_t operator_revision = 0;
  DesiredConfig desired;
};

using MonitorRequest = std::variant<GetClusterStatus, GetMonitorEvents, FenceHostRequest,
                                    ForceMonitorRequest, ForcePrimaryRequest, ReconfigureRequest,
                                    GetOverrideTicket, FormatPairsRequest, ConfirmOverrideRequest>;
using MonitorResponse =
    std::variant<std::monostate, ClusterStatus, std::vector<Event>, FenceOutcome, ForcedShards,
                 std::vector<std::string>, OverrideTicket>;

template <class Response>
Task<Result<Response>> call_monitor(EventLoop& loop, std::string address, MonitorRequest request,
                                    Duration timeout) {
  co_return take_alternative<Response>(
      co_await call_remote<MonitorResponse>(loop, Endpoint{address, admin_channel}, request,
                                            timeout),
      address);
}

// In the functions below, `loop` and `cluster` outlive the task.

// Returns the status from the best-informed monitor: the leader if one has quorum, otherwise the
// monitor with the newest view. Fails only if no monitor answers within `timeout`.
Task<Result<ClusterStatus>> fetch_cluster_status(EventLoop& loop, const ClusterConfig& cluster,
                                                 Duration timeout = 2s);

// Returns the status from the first monitor that has quorum, without waiting for a paused leader.
Task<Result<ClusterStatus>> fetch_quorum_status(EventLoop& loop, const ClusterConfig& cluster);
// Fails unless the leader answers with a view that no cold start can have made old.
Task<Result<View>> fetch_current_view(EventLoop& loop, const ClusterConfig& cluster);

// Fences the current epoch of the host, across leader changes, and returns its new epoch once
// `fenced` is committed. It revokes the host's clients, also if the host has no epoch.
Task<Result<HostEpoch>> fence_host(EventLoop& loop, const ClusterConfig& cluster,
                                   std::string host_name, Duration timeout = 60s);
// The same, with a choice of FenceHostRequest::accepts_outage.
Task<Result<FenceOutcome>> request_fence(EventLoop& loop, const ClusterConfig& cluster,
                                         std::string host_name, Duration timeout,
                                         bool accepts_outage);

// These retry across leader changes, and return a description of each change that they made.
// Commits the values of `desired` that the view holds. `cluster` only locates the monitors.
Task<Result<std::vector<std::string>>> apply_config(EventLoop& loop, const ClusterConfig& cluster,
                                                    DesiredConfig desired, bool accepts_data_loss,
                                                    Duration timeout);
// Returns when the request is committed; the shards move afterwards.
Task<Result<std::vector<std::string>>> set_target_drained(EventLoop& loop,
                                                          const ClusterConfig& cluster,
                                                          std::string target_name, bool is_drained,
                                                          Duration timeout);
// Returns when the request is committed; the fence of an active host completes afterwards.
// An attempt is void if another change is committed after the start of its `check_precondition`.
Task<Result<std::vector<std::string>>> set_host_hold(
    EventLoop& loop, const ClusterConfig& cluster, HoldChange change, Duration timeout,
    std::function<Task<Status>()> check_precondition = {}, bool accepts_outage = false);
// Fails unless every node of the pair supports `level`.
Task<Result<std::vector<std::string>>> raise_wire_level(EventLoop& loop,
                                                        const ClusterConfig& cluster,
                                                        WireVersion level, Duration timeout);

struct OverrideCallbacks {
  // Once it returns true, the task ends as soon as no request can still take effect.
  bool (*is_interrupted)() = [] { return false; };
  // Called when `error` first leaves an override pending, and at the first refusal after that.
  void (*on_pending)(const Error& error) = [](const Error&) {};
  // Called for each shard of the committed override, before that can discard any record.
  void (*on_commit)(std::string_view target_name, ShardId shard) = [](std::string_view, ShardId) {};
};

// Operator overrides of I16. They lose committed state if the disk is in fact stale. No monitor
// begins one after the task has ended.
Task<Status> force_monitor(EventLoop& loop, const ClusterConfig& cluster, std::string monitor_name,
                           OverrideCallbacks callbacks = {});
// Fails only if its override can never be committed, and waits without a timeout while that is
// unknown. `override_view_id` receives ForcedShards::view_id. The override stays unconfirmed if
// the monitors fail after its commit.
Task<Result<std::vector<ShardId>>> force_primary(EventLoop& loop, const ClusterConfig& cluster,
                                                 std::string target_name,
                                                 ViewId* override_view_id = nullptr,
                                                 OverrideCallbacks callbacks = {},
                                                 VolumeId new_volume_id = {});

}  // namespace fencevol
