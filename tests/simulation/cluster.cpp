#include "simulation/cluster.h"

#include "base/check.h"
#include "base/log.h"
#include "base/pair_config.h"
#include "host/host_admin.h"
#include "simulation/checkers.h"

namespace fencevol {
namespace {

// The faults treat a spare as a target.
bool is_spare(const ClusterConfig& config, const std::string& name) {
  return std::ranges::count(config.spares, name, &NodeConfig::name) != 0;
}

std::unique_ptr<Node> start_role(Role role, const NodeContext& context) {
  if (is_spare(context.cluster, context.node.name)) {
    return start_spare_node(context);
  }
  return role == Role::monitor  ? start_monitor_node(context)
         : role == Role::target ? start_target_node(context)
                                : start_host_node(context);
}

DrainResult parse_drain_result(const Event& event) {
  if (event.kind != "crash_drain_failed") {
    return event.kind == "crash_drained" ? DrainResult::drained : DrainResult::none;
  }
  for (const char* cause : {"is fenced in epoch", "no commit for", "sessions without a commit"}) {
    if (event.detail.find(cause) != std::string::npos) {
      return DrainResult::prevented;
    }
  }
  return DrainResult::failed;
}

// A running monitor must not see the addresses that an operator writes into the file later.
NodeContext make_context(const ClusterNode& node) {
  const NodeContext context = node.process->get_context();
  if (node.role != Role::monitor) {
    return context;
  }
  const auto& file = node.process->create_object<ClusterConfig>(context.cluster);
  return {context.runtime, context.loop, file, file.monitors[node.index], context.events};
}

std::string describe_result(const Result<std::monostate>& result) {
  return result ? "success" : result.error().message;
}

std::string describe_target_problems(const TargetStatus& target) {
  std::string text = fmt::format("{} is {}", target.name, get_state_name(target.state));
  for (const ShardReport& shard : target.shards) {
    text += fmt::format(" [shard {} {} {}]", shard.shard, get_role_name(shard.role),
                        shard.waiting_reason);
  }
  return text + "; ";
}

std::vector<std::string> describe_outstanding_requests(const History& history) {
  std::vector<std::string> lines;
  for (size_t index = 0; index < history.connections.size(); ++index) {
    if (history.connections[index].close_time == never) {
      lines.push_back(history.describe_connection(index));
    }
  }
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (operation.end_time == never &&
        history.connections[operation.connection].close_time == never) {
      lines.push_back(history.describe_operation(index));
    }
  }
  return lines;
}

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterConfig config)
    : owned_simulator_(std::make_unique<Simulator>(seed)),
      controller_(simulator_.start_process("controller")),
      observer_(simulator_, history_,
                [this](Violation violation) { report_violation(std::move(violation)); }) {
  simulator_.get_cluster_config() = std::move(config);
  add_nodes(Role::monitor, get_config().monitors);
  add_nodes(Role::target, get_config().targets);
  add_nodes(Role::target, get_config().spares);
  add_nodes(Role::host, get_config().hosts);
  for (ClusterNode& node : nodes_) {
    if (node.role == Role::host) {
      history_.hosts.push_back({node.get_name()});
    } else if (!is_spare(get_config(), node.get_name())) {
      format_node(node);
    }
  }
  for (ClusterNode& node : nodes_) {
    start_node(node);
  }
  if (const uint32_t pair_count = get_pair_count(get_config()); pair_count > 1) {
    pair_config_ = make_pair_config(get_config(), PairIndex{});
    for (uint32_t index = 1; index < pair_count; ++index) {
      other_pairs_.emplace_back(new SimulatedCluster(*this, PairIndex{index}));
    }
  }
}

SimulatedCluster::SimulatedCluster(SimulatedCluster& first, PairIndex pair)
    : history_(first.history_),
      pair_config_(make_pair_config(first.simulator_.get_cluster_config(), pair)),
      nodes_(first.nodes_),
      nodes_by_role_(first.nodes_by_role_),
      simulator_(first.simulator_),
      controller_(first.controller_),
      observer_(
          simulator_, history_,
          [this](Violation violation) { report_violation(std::move(violation)); }, pair) {}

void SimulatedCluster::start_node(ClusterNode& node) {
  if (node.is_running()) {
    return;
  }
  check_exit(node);
  record_crash_drain(node);
  node.process_start_time = get_time();
  node.may_exit = false;
  node.is_stop_requested = false;
  node.node = nullptr;
  node.process = &node.machine.start_process(node.get_name());
  node.process->get_main_loop().post([&node] {
    node.node = &node.process->adopt_object(start_role(node.role, make_context(node)));
  });
}

void SimulatedCluster::request_stop(ClusterNode& node) {
  if (!node.is_running()) {
    return;
  }
  node.is_stop_requested = true;
  if (node.role == Role::host) {
    for (size_t pair = 0; pair <= other_pairs_.size(); ++pair) {
      get_pair(pair).observer_.record_stop_request(node.index);
    }
  }
  node.process->get_main_loop().post(
      [&node] { node.node->shut_down([&node] { node.process->kill_process(); }); });
}

Task<Result<ClusterStatus>> SimulatedCluster::fetch_status() {
  return fetch_cluster_status(get_controller_loop(), get_config(), 300ms);
}

Task<Status> SimulatedCluster::wait_until_healthy(Duration timeout) {
  const Duration deadline = get_time() + timeout;
  for (Duration interval = 50ms;; interval = std::min<Duration>(interval * 2, 500ms)) {
    co_await sleep(interval);
    const Result<ClusterStatus> status = co_await fetch_status();
    const std::string problems =
        status ? describe_health_problems(*status, get_config()) : status.error().message;
    if (problems.empty()) {
      co_return Status{};
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "not healthy after {} s: {}", timeout / 1s,
                           problems);
    }
  }
}

Task<size_t> SimulatedCluster::create_disk(size_t host, uint64_t size, Duration timeout,
                                           DiskPolicy policy,
                                           std::optional<size_t> disk_with_same_name) {
  const size_t disk = history_.disks.size();
  const std::string prefix = pair_config_ ? fmt::format("pair-{}-", pair_config_->pair) : "";
  history_.disks.push_back({disk_with_same_name ? history_.disks[*disk_with_same_name].name
                                                : fmt::format("{}disk-{}", prefix, disk),
                            size,
                            {get_time()}});
  const Result<std::monostate> result = co_await call_host(
      get_controller_loop(), get_config().hosts[host].address,
      CreateDisksRequest{{history_.disks[disk].name}, size, policy}, timeout, get_config().pair);
  history_.disks[disk].creation.end = result ? get_time() : never;
  log_info("creation of disk {} as {}: {}", disk, history_.disks[disk].name,
           describe_result(result));
  if (policy == DiskPolicy::single_writer) {
    history_.disks[disk].policy_request_time = history_.disks[disk].policy_start_time = 0s;
  }
  co_return disk;
}

Task<Status> SimulatedCluster::enable_single_writer(size_t host, size_t disk, Duration timeout) {
  Duration& request_time = history_.disks[disk].policy_request_time;
  request_time = std::min(request_time, get_time());
  const Result<std::monostate> result = co_await call_host(
      get_controller_loop(), get_config().hosts[host].address,
      SetDiskPolicyRequest{history_.disks[disk].name, {DiskPolicy::single_writer}}, timeout);
  co_return result.map(
      [&](std::monostate) { history_.disks[disk].policy_start_time = get_time(); });
}

Task<Status> SimulatedCluster::delete_disk(size_t host, size_t disk, Duration timeout) {
  return record_truncation(disk, 0,
                           call_host(get_controller_loop(), get_config().hosts[host].address,
                                     DeleteDisksRequest{{history_.disks[disk].name}}, timeout));
}

Task<Status> SimulatedCluster::shrink_disk(size_t host, size_t disk, CellIndex cell_count,
                                           Duration timeout) {
  return record_truncation(
      disk, cell_count,
      call_host(get_controller_loop(), get_config().hosts[host].address,
                ResizeDiskRequest{history_.disks[disk].name, get_cell_offset(cell_count), true},
                timeout));
}

Task<Status> SimulatedCluster::regrow_disk(size_t host, size_t disk, Duration timeout) {
  const ResizeDiskRequest request{history_.disks[disk].name, history_.disks[disk].size};
  const Result<std::monostate> result =
      co_await call_host(get_controller_loop(), get_config().hosts[host].address, request, timeout);
  log_info("regrowth of disk {}: {}", disk, describe_result(result));
  co_return result.map([&](std::monostate) {
    for (TruncationRecord& truncation : history_.disks[disk].truncations) {
      if (truncation.end_time != never) {
        truncation.regrowth_time = std::min(truncation.regrowth_time, get_time());
      }
    }
  });
}

Task<Status> SimulatedCluster::record_truncation(size_t disk, CellIndex cell_count,
                                                 Task<Result<std::monostate>> command) {
  history_.disks[disk].truncations.push_back({cell_count, get_time()});
  const Result<std::monostate> result = co_await command;
  log_info("truncation of disk {} at cell {}: {}", disk, format_cell(cell_count),
           describe_result(result));
  std::vector<TruncationRecord>& truncations = history_.disks[disk].truncations;
  if (result) {
    truncations.back().end_time = get_time();
  } else if (result.error().code == ErrorCode::busy) {
    truncations.pop_back();
  }
  co_return result.map([](std::monostate) {});
}

Client& SimulatedCluster::start_client(size_t host, size_t disk) {
  return Client::start_process(simulator_, history_, host, disk);
}

void SimulatedCluster::report_violation(Violation violation) {
  if (!violation_) {
    violation.message = fmt::format("at {}: {}", format_time(get_time()), violation.message);
    if (violation.promise == "liveness") {
      violation.details = describe_outstanding_requests(history_);
    }
    violation_ = std::move(violation);
  }
}

std::optional<Violation> SimulatedCluster::find_violation() {
  for (const ClusterNode& node : nodes_) {
    check_exit(node);
    record_crash_drain(node);
  }
  // A wrong answer matters more than a stall that it may have caused.
  std::optional<Violation> violation = check_history(history_);
  return violation ? violation : violation_;
}

std::optional<Violation> SimulatedCluster::find_violation_in_any_pair() {
  std::optional<Violation> violation = find_violation();
  for (const std::unique_ptr<SimulatedCluster>& pair : other_pairs_) {
    for (size_t host = 0; host < history_.hosts.size(); ++host) {
      pair->history_.hosts[host].disruptions = history_.hosts[host].disruptions;
      pair->history_.hosts[host].silences = history_.hosts[host].silences;
    }
    if (std::optional<Violation> found = violation ? std::nullopt : pair->find_violation()) {
      found->message = fmt::format("pair {}: {}", pair->get_config().pair, found->message);
      violation = std::move(found);
    }
  }
  return violation;
}

// The newest process of a host drains the log of the last epoch that started before that process.
void SimulatedCluster::record_crash_drain(const ClusterNode& node) {
  const auto epoch =
      std::find_if(history_.epochs.rbegin(), history_.epochs.rend(), [&](const EpochRecord& entry) {
        return entry.host == node.index && entry.start_time < node.process_start_time;
      });
  if (node.role != Role::host || epoch == history_.epochs.rend()) {
    return;
  }
  for (const Event& event : node.process->get_context().events.get_events()) {
    if (event.pair == get_config().pair) {
      epoch->drain_result = std::max(epoch->drain_result, parse_drain_result(event));
    }
  }
}

void SimulatedCluster::add_nodes(Role role, const std::vector<NodeConfig>& configs) {
  for (size_t index = 0; index < configs.size(); ++index) {
    nodes_.push_back({role, index, simulator_.get_machine(configs[index].name)});
    nodes_by_role_.at(static_cast<size_t>(role)).push_back(&nodes_.back());
  }
}

void SimulatedCluster::format_node(ClusterNode& node) {
  SimulatedProcess& process = node.machine.start_process("format");
  const auto format = node.role == Role::monitor ? format_monitor_node : format_target_node;
  const Status status = simulator_.run_task(format(process.get_context()));
  FENCEVOL_CHECK(status, "format of {}: {}", node.get_name(), status.error().message);
  process.kill_process();
  node.formatted_disk = node.machine.get_disk().take_snapshot();
}

void SimulatedCluster::check_exit(const ClusterNode& node) {
  if (node.process != nullptr && node.process->get_exit_error() && !node.may_exit) {
    report_violation({"error", fmt::format("{} exited without cause: {}", node.get_name(),
                                           node.process->get_exit_error()->message)});
  }
}

std::string describe_health_problems(const ClusterStatus& status, const ClusterConfig& config) {
  std::string text = status.has_quorum ? "" : "no quorum; ";
  for (const MonitorStatus& monitor : status.monitors) {
    if (monitor.state == MonitorState::down || monitor.state == MonitorState::waiting) {
      text += fmt::format("{} is {} {}; ", monitor.name, get_state_name(monitor.state),
                          monitor.waiting_reason);
    }
  }
  for (const TargetStatus& target : status.targets) {
    text += target.state == TargetState::in_sync ? "" : describe_target_problems(target);
  }
  for (size_t shard = 0; shard < status.shards.size(); ++shard) {
    if (!status.shards[shard].is_serving) {
      text +=
          fmt::format("shard {} is not served: {}; ", shard, status.shards[shard].waiting_reason);
    }
  }
  text += status.view.unverified_shards.empty() ? "" : "an override is not verified; ";
  text += status.hosts.size() == config.hosts.size() ? "" : "some hosts have not joined; ";
  for (const HostStatus& host : status.hosts) {
    if (host.state != HostState::active || !host.has_lease) {
      text += fmt::format("{} is {} with has_lease={}; ", host.name, get_state_name(host.state),
                          host.has_lease);
    }
  }
  return text;
}

}  // namespace fencevol
