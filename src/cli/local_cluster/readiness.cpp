#include "cli/local_cluster/readiness.h"

#include "base/units.h"
#include "cli/output.h"
#include "cli/pair_set.h"
#include "monitor/cluster_health.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 25ms;
constexpr Duration progress_interval = 5s;
// A restarted host waits for its previous epoch to be fenced, and without quorum indefinitely.
constexpr Duration host_epoch_timeout = 10s;

std::string describe_unreachable_shard(std::string_view host_name, size_t shard) {
  return fmt::format("{} cannot reach the primary of shard {}", host_name, shard);
}

// Each function returns what is not ready, or an empty string.

std::string describe_unready_part(const ClusterStatus& status, ReadinessGoal goal) {
  if (goal == ReadinessGoal::quorum && status.has_quorum) {
    return "";
  }
  for (const MonitorStatus& monitor : status.monitors) {
    if (monitor.state == MonitorState::down || monitor.state == MonitorState::waiting) {
      return fmt::format("{} is {} {}", monitor.name, get_state_name(monitor.state),
                         monitor.waiting_reason);
    }
  }
  if (!status.has_quorum) {
    return "the monitors have no quorum";
  }
  for (size_t index = 0; index < status.shards.size(); ++index) {
    if (!status.shards[index].is_serving) {
      return fmt::format("shard {}: {}", index, status.shards[index].waiting_reason);
    }
  }
  for (const TargetStatus& target : status.targets) {
    if (target.state != TargetState::in_sync &&
        (target.state != TargetState::drained || goal == ReadinessGoal::redundant)) {
      return fmt::format("{} is {}", target.name, get_state_name(target.state));
    }
    if (std::string failure = describe_disk_failure(target);
        !failure.empty() && target.state == TargetState::in_sync) {
      return failure;
    }
  }
  // A host's own answer covers only one of its pairs.
  for (const HostStatus& host : status.hosts) {
    if (const std::vector<size_t> shards = list_unreachable_shards(status, host); !shards.empty()) {
      return describe_unreachable_shard(host.name, shards.front());
    }
  }
  return "";
}

std::string describe_unready_host(const NodeConfig& host, const Result<HostReadiness>& readiness) {
  if (readiness && readiness->is_ready) {
    return "";
  }
  return host.name + ": " + (readiness ? readiness->waiting_reason : readiness.error().message);
}

// A held host may be down. If it is one of the running `nodes`, it must know of its hold, so that
// it refuses clients with that reason.
std::string describe_unready_host(const NodeConfig& host, const Result<HostReadiness>& readiness,
                                  const View& view, std::span<const LocalNode> nodes) {
  const auto is_host = [&](const LocalNode& node) { return node.get_config().name == host.name; };
  const bool is_exempt = view.is_host_held(host.name) && ((readiness && readiness->is_held) ||
                                                          std::ranges::none_of(nodes, is_host));
  std::string reason = is_exempt ? "" : describe_unready_host(host, readiness);
  if (reason.empty() && readiness && !readiness->unreachable_shards.empty()) {
    return describe_unreachable_shard(host.name, to_integer(readiness->unreachable_shards.front()));
  }
  return reason;
}

// Each probe of a host is a handshake. So the next call asks all hosts only if `unready_host`,
// which was the first one not to be ready, has become ready.
Task<std::string> probe_hosts(AdminContext context, const View& view,
                              std::span<const LocalNode> nodes, const NodeConfig*& unready_host) {
  const auto probe = [&context](const NodeConfig& host) {
    return call_host(context.loop, host.address, HostReadinessRequest{}, query_timeout);
  };
  if (unready_host != nullptr) {
    const Result<HostReadiness> readiness = co_await probe(*unready_host);
    if (std::string reason = describe_unready_host(*unready_host, readiness, view, nodes);
        !reason.empty()) {
      co_return reason;
    }
  }
  const std::vector<NodeConfig>& hosts = context.cluster.hosts;
  const auto answers = co_await call_each_node<HostReadiness>(hosts, probe);
  std::string first_reason;
  for (size_t index = 0; index < hosts.size() && first_reason.empty(); ++index) {
    first_reason = describe_unready_host(hosts[index], answers[index], view, nodes);
    unready_host = &hosts[index];
  }
  co_return first_reason;
}

Task<std::string> probe_cluster(AdminContext context, ReadinessGoal goal,
                                std::span<const LocalNode> nodes, const NodeConfig*& unready_host) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  std::string reason = status ? describe_unready_part(*status, goal) : status.error().message;
  // A quorum in pair 0 is what adds the other pairs.
  if (!status || goal == ReadinessGoal::quorum) {
    co_return reason;
  }
  const PairSet pairs(context, status->view.added_targets);
  uint32_t pair_index = 0;
  while (reason.empty() && ++pair_index < pairs.get_count()) {
    const AdminContext pair = pairs.get_context(PairIndex{pair_index});
    const Result<ClusterStatus> other = co_await fetch_cluster_status(pair.loop, pair.cluster);
    reason = other ? describe_unready_part(*other, goal) : other.error().message;
  }
  if (!reason.empty()) {
    co_return pairs.label_text(pair_index, reason);
  }
  co_return co_await probe_hosts(context, status->view, nodes, unready_host);
}

// The probes use the bound address, so they bypass a proxy in front of the node.
Task<std::string> probe_listener(EventLoop& loop, const LocalNode& node) {
  const auto events =
      co_await fetch_node_events(loop, node.get_role(), get_bound_address(node.get_config()));
  co_return events ? "" : events.error().message;
}

Task<std::string> probe_host(EventLoop& loop, const NodeConfig& host) {
  const auto readiness =
      co_await call_host(loop, get_bound_address(host), HostReadinessRequest{}, query_timeout);
  if (readiness && readiness->is_held) {
    print_note(readiness->waiting_reason);
    co_return "";
  }
  co_return describe_unready_host(host, readiness);
}

// Fails with ErrorCode::timeout if `probe` keeps returning a reason.
Task<Status> poll_until_ready(EventLoop& loop, std::span<const LocalNode> nodes, Duration timeout,
                              Function<Task<std::string>()> probe) {
  const TimePoint start_time = loop.get_time();
  TimePoint next_note_time = start_time + progress_interval;
  while (true) {
    const std::string reason = co_await probe();
    for (const LocalNode& node : nodes) {
      if (Status status = node.check_running(); !status) {
        co_return status;
      }
    }
    if (reason.empty()) {
      co_return {};
    }
    if (loop.get_time() - start_time >= timeout) {
      co_return make_error(ErrorCode::timeout, "running, but not ready after {}: {}",
                           format_duration(timeout), reason);
    }
    if (loop.get_time() >= next_note_time) {
      print_note("waiting: " + reason);
      next_note_time = loop.get_time() + progress_interval;
    }
    co_await sleep_for(loop, poll_interval);
  }
}

}  // namespace

Task<Status> wait_for_cluster(AdminContext context, std::span<const LocalNode> nodes,
                              ReadinessGoal goal, Duration timeout) {
  const NodeConfig* unready_host = nullptr;
  co_return co_await poll_until_ready(context.loop, nodes, timeout, [&] {
    return probe_cluster(context, goal, nodes, unready_host);
  });
}

Task<Status> wait_for_node(AdminContext context, const LocalNode& node, Duration timeout) {
  EventLoop& loop = context.loop;
  Status status = co_await poll_until_ready(loop, {&node, 1}, timeout, [&] {
    return probe_listener(context.get_node_loop(node.get_config()), node);
  });
  if (!status || node.get_role() != NodeRole::host) {
    co_return status;
  }
  status = co_await poll_until_ready(loop, {&node, 1}, std::min(timeout, host_epoch_timeout),
                                     [&] { return probe_host(loop, node.get_config()); });
  if (!status && status.error().code == ErrorCode::timeout) {
    print_note(status.error().message);
    co_return {};
  }
  co_return status;
}

}  // namespace fencevol
