#include "monitor/monitor_admin.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "base/config_loader.h"

namespace fencevol {
namespace {

constexpr Duration retry_delay = 100ms;
constexpr Duration format_call_timeout = 10s;
constexpr Duration format_straggler_timeout = 2s;
constexpr Duration force_retry_timeout = 10s;
constexpr Duration change_call_timeout = 3 * monitor_request_timeout;

// Asks every monitor at once. Returns the answers when one `is_final` or all calls have ended.
template <class Response>
Task<Result<std::vector<Response>>> call_all_monitors(EventLoop& loop, const ClusterConfig& cluster,
                                                      MonitorRequest request, Duration timeout,
                                                      bool (*is_final)(const Response&)) {
  std::vector<Response> responses;
  Error error{ErrorCode::unavailable, "no monitor answered"};
  size_t pending_count = cluster.monitors.size();
  size_t unauthenticated_count = 0;
  Condition finished;
  TaskScope calls;
  for (const NodeConfig& monitor : cluster.monitors) {
    calls.spawn(call_monitor<Response>(loop, monitor.address, request, timeout),
                [&](Result<Response> response) {
                  --pending_count;
                  if (response) {
                    responses.push_back(std::move(*response));
                  } else {
                    error.message +=
                        fmt::format("; {}: {}", monitor.name, response.error().message);
                    if (response.error().code == ErrorCode::unauthenticated &&
                        ++unauthenticated_count > cluster.monitors.size() / 2) {
                      error.code = ErrorCode::unauthenticated;
                    }
                  }
                  finished.notify_all();
                });
  }
  while (pending_count != 0 && std::ranges::none_of(responses, is_final)) {
    co_await finished.wait();
  }
  if (responses.empty()) {
    co_return tl::unexpected(std::move(error));
  }
  co_return responses;
}

const MonitorStatus* find_own_status(const ClusterStatus& status) {
  const auto found = std::ranges::find(status.monitors, status.monitor_name, &MonitorStatus::name);
  return found != status.monitors.end() ? &*found : nullptr;
}

bool is_from_leader(const ClusterStatus& status) {
  const MonitorStatus* own = find_own_status(status);
  return status.has_quorum && own != nullptr && own->state == MonitorState::leader;
}

struct LeaderStatus {
  NodeConfig leader;
  ClusterStatus status;
};

// Gives `cluster` the monitors of `view`, and their addresses. Returns whether any has changed.
bool adopt_monitor_addresses(const View& view, ClusterConfig& cluster) {
  bool has_changed = false;
  for (NodeConfig& monitor : cluster.monitors) {
    const auto entry = std::ranges::find(view.monitors, monitor.name, &MonitorEntry::name);
    if (entry != view.monitors.end() && entry->address != monitor.address) {
      monitor.address = entry->address;
      has_changed = true;
    }
  }
  for (const MonitorEntry& entry : view.monitors) {
    if (std::ranges::count(cluster.monitors, entry.name, &NodeConfig::name) == 0) {
      cluster.monitors.push_back({.name = entry.name, .address = entry.address});
      has_changed = true;
    }
  }
  return has_changed;
}

Task<Result<LeaderStatus>> fetch_leader_status(EventLoop& loop, ClusterConfig cluster) {
  Result<ClusterStatus> status = co_await fetch_cluster_status(loop, cluster);
  // The file may give the leader an address that is not applied yet.
  if (status && !is_from_leader(*status) && adopt_monitor_addresses(status->view, cluster)) {
    status = co_await fetch_cluster_status(loop, cluster);
  }
  if (!status) {
    co_return forward_error(status);
  }
  if (!is_from_leader(*status)) {
    co_return make_error(ErrorCode::unavailable, "{}",
                         status->has_quorum ? "the leader of the monitors does not answer"
                                            : "the monitors have no quorum");
  }
  co_return find_node(cluster, NodeRole::monitor, status->monitor_name)
      .map([&status](const NodeConfig* leader) {
        return LeaderStatus{*leader, std::move(*status)};
      });
}

// `host` is set by the first attempt that reaches the leader, so that a retry never fences the
// next epoch. It is reset if the host has rejoined unrevoked, because its clients may have resumed.
Task<Result<FenceOutcome>> attempt_fence(EventLoop& loop, const ClusterConfig& cluster,
                                         const std::string& name, TimePoint deadline,
                                         bool accepts_outage, std::optional<HostIdentity>& host) {
  const Result<LeaderStatus> leader = co_await fetch_leader_status(loop, cluster);
  if (!leader) {
    co_return forward_error(leader);
  }
  if (!host) {
    if (loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "no leader of the monitors answered in that time");
    }
    const std::vector<HostEntry>& hosts = leader->status.view.hosts;
    const auto entry = std::ranges::find(hosts, name, &HostEntry::name);
    if (entry == hosts.end() && leader->status.is_view_unconfirmed) {
      co_return make_error(ErrorCode::unavailable, "the cold start has not ended");
    }
    if (entry == hosts.end()) {
      co_return make_error(ErrorCode::not_found, "no host named {} has joined the cluster", name);
    }
    host = {static_cast<HostId>(entry - hosts.begin()), entry->get_last_started_epoch()};
  }
  const Result<FenceOutcome> outcome = co_await call_monitor<FenceOutcome>(
      loop, leader->leader.address, FenceHostRequest{*host, accepts_outage}, change_call_timeout);
  if (!outcome && outcome.error().code == ErrorCode::outdated) {
    host.reset();
  }
  co_return outcome;
}

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::invalid_argument || error.code == ErrorCode::busy ||
         error.code == ErrorCode::not_found || error.code == ErrorCode::unauthenticated;
}

// A follower may not have accepted the request's revision yet.
Task<Status> format_on_monitor(EventLoop& loop, MonitorEntry monitor, FormatPairsRequest request) {
  while (true) {
    const auto response =
        co_await call_monitor<std::monostate>(loop, monitor.address, request, format_call_timeout);
    if (response || response.error().code != ErrorCode::outdated) {
      co_return add_error_context(monitor.name, response).map([](std::monostate) {});
    }
    co_await sleep_for(loop, retry_delay);
  }
}

bool changes_monitor_count(const View& view, const OperatorChange& change) {
  const auto* config = std::get_if<ConfigChange>(&change);
  return config != nullptr && config->desired.monitors.size() != view.monitors.size();
}

// Returns the operator_revision at which `change` may be committed.
Task<Result<uint64_t>> format_new_pairs(EventLoop& loop, const LeaderStatus& leader,
                                        const OperatorChange& change) {
  const View& view = leader.status.view;
  const auto* config = std::get_if<ConfigChange>(&change);
  if (config == nullptr || config->desired.added_targets.size() <= view.added_targets.size() ||
      changes_monitor_count(view, change)) {
    co_return view.operator_revision;
  }
  const ReconfigureRequest reservation{view.operator_revision, RevisionChange{}};
  if (const auto reserved = co_await call_monitor<std::vector<std::string>>(
          loop, leader.leader.address, reservation, change_call_timeout);
      !reserved) {
    co_return forward_error(reserved);
  }
  const FormatPairsRequest request{view.operator_revision + 1, config->desired};
  size_t formatted_count = 0;
  Status failure = make_error(ErrorCode::timeout, "the others have not answered");
  TimePoint deadline = loop.get_time() + format_call_timeout;
  TaskScope calls;
  for (const MonitorEntry& monitor : view.monitors) {
    calls.spawn(format_on_monitor(loop, monitor, request), [&](const Status& status) {
      if (!status) {
        failure = status;
      } else if (++formatted_count == get_majority(view.monitors.size())) {
        deadline = loop.get_time() + format_straggler_timeout;
      }
    });
  }
  while (!calls.is_empty() && loop.get_time() < deadline) {
    co_await sleep_for(loop, retry_delay / 10);
  }
  if (formatted_count < get_majority(view.monitors.size())) {
    co_return forward_error(
        add_error_context("a new pair needs a majority of the monitors", failure));
  }
  co_return request.operator_revision;
}

std::vector<std::string> list_config_changes(const View& earlier, const View& later) {
  std::vector<std::string> changes;
  for (const StoredEvent& event : later.events) {
    if (event.kind == "configuration" &&
        std::ranges::count(earlier.events, event.wall_time, &StoredEvent::wall_time) == 0) {
      changes.push_back(fmt::format("{}: {}", event.subject, event.detail));
    }
  }
  return changes;
}

// Monitors without a quorum may be waiting for one whose new address only `change` has. No view has
// this operator_revision, so the request commits nothing.
Task<> offer_monitor_addresses(EventLoop& loop, const ClusterConfig& cluster,
                               const ConfigChange& change) {
  const ReconfigureRequest request{std::numeric_limits<uint64_t>::max(), change};
  std::ignore = co_await call_all_monitors<std::vector<std::string>>(
      loop, cluster, request, 1s, [](const std::vector<std::string>&) { return true; });
}

// A change is idempotent, so it is repeated if its answer is lost.
Task<Result<std::vector<std::string>>> request_change(
    EventLoop& loop, const ClusterConfig& cluster, OperatorChange change, Duration timeout,
    std::function<Task<Status>()> check_precondition = {}, bool accepts_outage = false) {
  const TimePoint deadline = loop.get_time() + timeout;
  std::optional<View> first_view;
  while (true) {
    const Result<LeaderStatus> leader = co_await fetch_leader_status(loop, cluster);
    Status status = leader.map([](const LeaderStatus&) {});
    if (const auto* config = std::get_if<ConfigChange>(&change); config != nullptr && !leader) {
      co_await offer_monitor_addresses(loop, cluster, *config);
    }
    uint64_t revision = 0;
    if (status) {
      if (!first_view) {
        first_view = leader->status.view;
      }
      status = (co_await format_new_pairs(loop, *leader, change)).map([&revision](uint64_t value) {
        revision = value;
      });
    }
    if (status && check_precondition) {
      status = co_await check_precondition();
    }
    Result<std::vector<std::string>> changes;
    if (status) {
      changes = co_await call_monitor<std::vector<std::string>>(
          loop, leader->leader.address, ReconfigureRequest{revision, change, accepts_outage},
          change_call_timeout);
    } else {
      changes = forward_error(status);
    }
    if (changes && changes_monitor_count(leader->status.view, change)) {
      continue;  // Such a request adds or removes one monitor, or only moves some.
    }
    if (changes && first_view &&
        first_view->monitors.size() != leader->status.view.monitors.size() &&
        std::holds_alternative<ConfigChange>(change)) {
      std::vector<std::string> all_changes = list_config_changes(*first_view, leader->status.view);
      std::ranges::move(*changes, std::back_inserter(all_changes));
      co_return all_changes;
    }
    // The repetition of a request that has taken effect changes nothing.
    if (changes && changes->empty() && first_view && std::holds_alternative<ConfigChange>(change)) {
      co_return list_config_changes(*first_view, leader->status.view);
    }
    if (changes || is_refusal(changes.error()) || loop.get_time() >= deadline) {
      co_return changes;
    }
    co_await sleep_for(loop, retry_delay);
  }
}

bool is_outcome_unknown(const Error& error) {
  return !is_refusal(error) && error.code != ErrorCode::outdated;
}

Task<Result<OverrideTicket>> fetch_ticket(EventLoop& loop, std::string address) {
  return call_monitor<OverrideTicket>(loop, std::move(address), GetOverrideTicket{},
                                      change_call_timeout);
}

// Fails with ErrorCode::outdated if the monitor has changed nothing and the request can be
// repeated.
Task<Status> request_monitor_override(EventLoop& loop, std::string address,
                                      OverrideCallbacks callbacks) {
  const Result<OverrideTicket> ticket = co_await fetch_ticket(loop, address);
  if (!ticket) {
    co_return forward_error(ticket);
  }
  if (callbacks.is_interrupted()) {
    co_return make_error(ErrorCode::unavailable, "interrupted");
  }
  static_assert(change_call_timeout > override_ticket_lifetime * 9 / 8, "clocks may drift");
  const TimePoint expiry_time = loop.get_time() + change_call_timeout;
  Result<std::monostate> response = co_await call_monitor<std::monostate>(
      loop, address, ForceMonitorRequest{*ticket}, change_call_timeout);
  if (!response && is_outcome_unknown(response.error())) {
    // The request may still be in transit.
    co_await sleep_for(loop, std::max(expiry_time - loop.get_time(), Duration{}));
    response.error().message += "; the override may have taken effect, see `fencevol status`";
  }
  co_return response.map([](std::monostate) {});
}

// The client side of ForcePrimaryRequest. Each request names one view, and a view has one
// successor, so at most one request takes effect, and any later view shows whether one has.
class PrimaryOverride {
 public:
  PrimaryOverride(EventLoop& loop, std::string target_name, OverrideCallbacks callbacks,
                  VolumeId new_volume_id)
      : loop_(loop),
        target_name_(std::move(target_name)),
        callbacks_(callbacks),
        new_volume_id_(new_volume_id) {}

  Task<Result<ForcedShards>> run_attempts(const ClusterConfig& cluster) {
    const TimePoint deadline = loop_.get_time() + force_retry_timeout;
    while (true) {
      Result<ForcedShards> forced = co_await run_attempt(cluster);
      if (forced) {
        co_return forced;
      }
      record_interruption();
      if (!failure_ && (is_refusal(forced.error()) || loop_.get_time() >= deadline)) {
        failure_ = forced.error();
      }
      if (failure_ && !pending_view_) {
        co_return tl::unexpected(*failure_);
      }
      bool& has_reported =
          is_refusal(forced.error()) ? has_reported_refusal_ : has_reported_pending_;
      if (pending_view_ && !std::exchange(has_reported, true)) {
        callbacks_.on_pending(forced.error());
      }
      co_await sleep_for(loop_, retry_delay);
    }
  }

 private:
  Task<Result<ForcedShards>> run_attempt(const ClusterConfig& cluster) {
    const Result<LeaderStatus> leader = co_await fetch_leader_status(loop_, cluster);
    if (!leader) {
      co_return forward_error(leader);
    }
    const View& view = leader->status.view;
    if (pending_view_ && view.get_id() > pending_view_->get_id()) {
      co_return find_outcome(*std::exchange(pending_view_, std::nullopt), view);
    }
    const Result<OverrideTicket> ticket = co_await fetch_ticket(loop_, leader->leader.address);
    if (!ticket) {
      co_return forward_error(ticket);
    }
    record_interruption();
    if (failure_ && !pending_view_) {
      co_return tl::unexpected(*failure_);
    }
    const ForcePrimaryRequest request{target_name_, *ticket,
                                      (pending_view_ ? *pending_view_ : view).get_id(),
                                      select_step(ticket->term), new_volume_id_};
    Result<ForcedShards> forced = co_await call_monitor<ForcedShards>(loop_, leader->leader.address,
                                                                      request, change_call_timeout);
    if (!forced && is_outcome_unknown(forced.error()) && request.step != OverrideStep::prepare &&
        !pending_view_) {
      pending_view_ = view;
    }
    co_return forced;
  }

  OverrideStep select_step(uint64_t term) {
    if (failure_) {
      return callbacks_.is_interrupted() ? OverrideStep::cancel : OverrideStep::cancel_or_commit;
    }
    first_term_ = first_term_.value_or(term);
    return term == *first_term_ ? OverrideStep::prepare : OverrideStep::commit;
  }

  Result<ForcedShards> find_outcome(const View& previous, const View& view) const {
    ForcedShards forced = list_forced_shards(previous, view);
    if (forced.epochs.empty()) {
      return make_error(ErrorCode::outdated,
                        "the monitors have committed view {} without an override", view.version);
    }
    if (new_volume_id_ != VolumeId{} && view.volume_id != new_volume_id_) {
      return make_error(ErrorCode::busy,
                        "another command has forced a target; see `fencevol events`");
    }
    const auto events = std::views::reverse(view.events);
    const auto event = std::ranges::find(events, "override", &StoredEvent::kind);
    if (event != events.end() && event->subject != target_name_) {
      return make_error(ErrorCode::busy, "another command has forced {}; see `fencevol events`",
                        event->subject);
    }
    return forced;
  }

  void record_interruption() {
    if (!failure_ && callbacks_.is_interrupted()) {
      failure_ = Error{ErrorCode::unavailable, "interrupted"};
    }
  }

  EventLoop& loop_;
  const std::string target_name_;
  const OverrideCallbacks callbacks_;
  const VolumeId new_volume_id_;
  std::optional<uint64_t> first_term_;
  std::optional<View> pending_view_;  // Its successor may be the override.
  std::optional<Error> failure_;      // The result, unless a pending override is committed.
  bool has_reported_pending_ = false;
  bool has_reported_refusal_ = false;
};

Task<> confirm_override(EventLoop& loop, const ClusterConfig& cluster,
                        ConfirmOverrideRequest request) {
  const TimePoint deadline = loop.get_time() + force_retry_timeout;
  while (loop.get_time() < deadline) {
    const Result<LeaderStatus> leader = co_await fetch_leader_status(loop, cluster);
    if (leader) {
      const Result<std::monostate> response = co_await call_monitor<std::monostate>(
          loop, leader->leader.address, request, change_call_timeout);
      if (response || is_refusal(response.error())) {
        co_return;
      }
    }
    co_await sleep_for(loop, retry_delay);
  }
}

}  // namespace

ForcedShards list_forced_shards(const View& previous, const View& view) {
  ForcedShards forced{.view_id = view.get_id()};
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    if (view.shards[index].override_epoch > previous.shards.at(index).override_epoch) {
      forced.epochs[ShardId{index}] = view.shards[index].override_epoch;
    }
  }
  return forced;
}

std::string_view get_state_name(MonitorState state) {
  return std::array{"down", "waiting", "follower", "leader"}.at(to_integer(state));
}

std::string_view get_state_name(TargetState state) {
  return std::array{"in_sync", "resyncing", "down", "draining", "drained"}.at(to_integer(state));
}

std::string_view get_state_name(HostState state) {
  return std::array{"active", "fencing", "fenced", "stopped"}.at(to_integer(state));
}

std::string_view get_role_name(ReplicaRole role) {
  return std::array{"waiting", "resyncing", "backup", "primary"}.at(to_integer(role));
}

Task<Result<ClusterStatus>> fetch_cluster_status(EventLoop& loop, const ClusterConfig& cluster,
                                                 Duration timeout) {
  const Result<std::vector<ClusterStatus>> answers = co_await call_all_monitors<ClusterStatus>(
      loop, cluster, GetClusterStatus{}, timeout, is_from_leader);
  if (!answers) {
    co_return forward_error(answers);
  }
  ClusterStatus best = *std::ranges::max_element(*answers, {}, [](const ClusterStatus& status) {
    return std::tuple(is_from_leader(status), status.has_quorum, status.view.version);
  });
  // Each monitor knows best what it waits for, but only the quorum knows whether it votes.
  for (const ClusterStatus& answer : *answers) {
    const MonitorStatus* own = find_own_status(answer);
    if (own != nullptr && (own->state == MonitorState::waiting || !best.has_quorum)) {
      std::ranges::replace_if(
          best.monitors, [own](const MonitorStatus& other) { return other.name == own->name; },
          *own);
    }
  }
  co_return best;
}

Task<Result<ClusterStatus>> fetch_quorum_status(EventLoop& loop, const ClusterConfig& cluster) {
  const auto answers = co_await call_all_monitors<ClusterStatus>(
      loop, cluster, GetClusterStatus{}, 2s,
      [](const ClusterStatus& status) { return status.has_quorum; });
  co_return answers.map([](const std::vector<ClusterStatus>& statuses) {
    return *std::ranges::max_element(statuses, {}, &ClusterStatus::has_quorum);
  });
}

Task<Result<View>> fetch_current_view(EventLoop& loop, const ClusterConfig& cluster) {
  Result<LeaderStatus> leader = co_await fetch_leader_status(loop, cluster);
  if (leader && leader->status.is_view_unconfirmed) {
    co_return make_error(ErrorCode::unavailable, "the cold start has not ended");
  }
  co_return leader.map([](LeaderStatus& answer) { return std::move(answer.status.view); });
}

Task<Result<HostEpoch>> fence_host(EventLoop& loop, const ClusterConfig& cluster,
                                   std::string host_name, Duration timeout) {
  const Result<FenceOutcome> outcome = co_await request_fence(loop, cluster, std::move(host_name),
                                                              timeout, /*accepts_outage=*/false);
  co_return outcome.map([](const FenceOutcome& value) { return value.epoch; });
}

Task<Result<FenceOutcome>> request_fence(EventLoop& loop, const ClusterConfig& cluster,
                                         std::string host_name, Duration timeout,
                                         bool accepts_outage) {
  const TimePoint deadline = loop.get_time() + timeout;
  std::optional<HostIdentity> host;
  while (true) {
    Result<FenceOutcome> outcome =
        co_await attempt_fence(loop, cluster, host_name, deadline, accepts_outage, host);
    if (outcome || outcome.error().code == ErrorCode::not_found ||
        outcome.error().code == ErrorCode::unauthenticated) {
      co_return outcome;
    }
    if (loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "{} is not fenced after {} ms: {}", host_name,
                           timeout / 1ms, outcome.error().message);
    }
    co_await sleep_for(loop, retry_delay);
  }
}

Task<Result<std::vector<std::string>>> apply_config(EventLoop& loop, const ClusterConfig& cluster,
                                                    DesiredConfig desired, bool accepts_data_loss,
                                                    Duration timeout) {
  return request_change(loop, cluster, ConfigChange{std::move(desired), accepts_data_loss},
                        timeout);
}

Task<Result<std::vector<std::string>>> set_target_drained(EventLoop& loop,
                                                          const ClusterConfig& cluster,
                                                          std::string target_name, bool is_drained,
                                                          Duration timeout) {
  return request_change(loop, cluster, DrainChange{std::move(target_name), is_drained}, timeout);
}

Task<Result<std::vector<std::string>>> set_host_hold(
    EventLoop& loop, const ClusterConfig& cluster, HoldChange change, Duration timeout,
    std::function<Task<Status>()> check_precondition, bool accepts_outage) {
  return request_change(loop, cluster, std::move(change), timeout, std::move(check_precondition),
                        accepts_outage);
}

Task<Result<std::vector<std::string>>> raise_wire_level(EventLoop& loop,
                                                        const ClusterConfig& cluster,
                                                        WireVersion level, Duration timeout) {
  return request_change(loop, cluster, WireLevelChange{level}, timeout);
}

Task<Status> force_monitor(EventLoop& loop, const ClusterConfig& cluster, std::string monitor_name,
                           OverrideCallbacks callbacks) {
  const Result<const NodeConfig*> monitor = find_node(cluster, NodeRole::monitor, monitor_name);
  if (!monitor) {
    co_return forward_error(monitor);
  }
  const TimePoint deadline = loop.get_time() + force_retry_timeout;
  while (true) {
    const Status response = co_await request_monitor_override(loop, (*monitor)->address, callbacks);
    if (response || response.error().code != ErrorCode::outdated || loop.get_time() >= deadline) {
      co_return response;
    }
    co_await sleep_for(loop, retry_delay);
  }
}

Task<Result<std::vector<ShardId>>> force_primary(EventLoop& loop, const ClusterConfig& cluster,
                                                 std::string target_name, ViewId* override_view_id,
                                                 OverrideCallbacks callbacks,
                                                 VolumeId new_volume_id) {
  PrimaryOverride primary_override(loop, target_name, callbacks, new_volume_id);
  const Result<ForcedShards> forced = co_await primary_override.run_attempts(cluster);
  if (!forced) {
    co_return forward_error(forced);
  }
  if (override_view_id != nullptr) {
    *override_view_id = forced->view_id;
  }
  std::vector<ShardId> shards;
  for (const auto& [shard, epoch] : forced->epochs) {
    callbacks.on_commit(target_name, shard);
    shards.push_back(shard);
  }
  const ConfirmOverrideRequest confirmation{forced->epochs};
  co_await confirm_override(loop, cluster, confirmation);
  co_return shards;
}

}  // namespace fencevol
