#include "bench/scenarios/scenarios.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "bench/scenarios/fault_table.h"
#include "bench/scenarios/host_scenarios.h"
#include "bench/scenarios/target_scenarios.h"

namespace fencevol::bench {
namespace {

constexpr uint32_t default_host_count = 64;
constexpr Duration status_poll_interval = 100ms;

ScenarioPlan make_empty_plan(const ScenarioOptions& /*options*/, uint32_t /*host_count*/) {
  return {};
}

std::optional<std::string> find_leader(const Json& status) {
  for (const Json& monitor : status.at("monitors")) {
    if (monitor.at("state") == "leader") {
      return monitor.at("name").get<std::string>();
    }
  }
  return std::nullopt;
}

void run_monitor_killed(ScenarioRun& run) {
  const Phase baseline = run.measure_baseline();
  run.session.add_finding(
      {"baseline_stall_ms", to_milliseconds(baseline.statistics.find_longest_stall())});
  const std::string leader = *find_leader(run.wait_for_status(
      "a leader", [](const Json& status) { return find_leader(status).has_value(); }));

  run.recorder.begin_phase("fault", true);
  run.kill_node(leader);
  run.wait_for_status("a new leader", [&leader](const Json& status) {
    return status.at("quorum") == true && find_leader(status).value_or(leader) != leader;
  });
  run.fleet.wait_for_duration(run.options.outage_length);
  const Phase fault = run.recorder.end_phase();
  run.session.add_finding(
      {"longest_stall_ms", to_milliseconds(fault.statistics.find_longest_stall())});

  run.recorder.begin_phase("rejoin", true);
  run.start_node(leader);
  run.wait_for_status(leader + " to vote again", [&leader](const Json& status) {
    const Json& state = get_node_status(status, "monitors", leader).at("state");
    return state == "follower" || state == "leader";
  });
  run.verify_recovery();
  run.assert_hosts_unfenced();
}

// Starts a cluster in a directory that has none, and stops it at destruction.
class OwnedCluster {
 public:
  OwnedCluster(const LocalCluster& cluster, uint32_t host_count, const ScenarioOptions& options,
               const ScenarioPlan& plan)
      : cluster_(cluster) {
    std::vector<std::string> arguments = {"--hosts",      std::to_string(host_count),
                                          "--store-size", std::to_string(options.store_size),
                                          "--set",        "host.cache_size=256M"};
    for (const auto* settings : {&plan.settings, &options.settings}) {
      for (const std::string& setting : *settings) {
        arguments.insert(arguments.end(), {"--set", setting});
      }
    }
    fmt::print(stderr, "fencevol cluster up {}\n", fmt::join(arguments, " "));
    cluster.start_cluster(arguments);
  }
  OwnedCluster(const OwnedCluster&) = delete;
  OwnedCluster& operator=(const OwnedCluster&) = delete;

  ~OwnedCluster() {
    try {
      cluster_.stop_cluster();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "warning: %s\n", error.what());
    }
  }

 private:
  const LocalCluster& cluster_;
};

}  // namespace

const std::vector<ScenarioDefinition>& get_scenarios() {
  static const std::vector<ScenarioDefinition> scenarios = {
      {"host-killed", "S2: SIGKILL of a host with many locks and a long journal",
       make_host_loss_plan, run_host_killed},
      {"host-stopped", "S2 with SIGSTOP, which closes no socket", make_host_loss_plan,
       run_host_stopped},
      {"host-paused", "S3: a host with much dirty data resumes after it was fenced",
       make_host_pause_plan, run_host_paused},
      {"storm-host-killed", "S1: SIGKILL of one of the hosts that write to the same blocks",
       make_empty_plan, run_storm_host_killed, "hot-blocks"},
      {"primary-ahead", "S4: a primary dies with writes that its backup never received",
       make_primary_ahead_plan, run_primary_ahead},
      {"backup-behind", "S4: the only current target dies while its peer is behind",
       make_backup_behind_plan, run_backup_behind},
      {"target-killed", "SIGKILL of a target, and its return", make_empty_plan, run_target_killed},
      {"target-silent", "SIGSTOP of a target, and its return", make_empty_plan, run_target_silent},
      {"target-drained", "Drain of a target, which hands its shards over, and its return",
       make_empty_plan, run_target_drained},
      {"resync", "Latency and copied bytes while a target catches up", make_empty_plan, run_resync},
      {"monitor-killed", "SIGKILL of the monitors' leader", make_empty_plan, run_monitor_killed},
      {"fault-table", "Faults of hosts and targets, and maintenance, in turn on one cluster",
       make_fault_table_plan, run_fault_table},
  };
  return scenarios;
}

void run_scenario(const ScenarioDefinition& definition, SessionOptions session_options,
                  const Workload& workload, const ScenarioOptions& options) {
  const LocalCluster cluster(session_options.directory);
  uint32_t host_count = session_options.host_count;
  if (host_count == 0) {
    host_count = cluster.exists() ? cluster.list_nodes("host").size() : default_host_count;
  }
  if (host_count < 2) {
    throw SetupError("a scenario needs at least 2 hosts, not {}", host_count);
  }
  ScenarioPlan plan = definition.make_plan(options, host_count);
  std::optional<OwnedCluster> owned_cluster;
  if (!cluster.exists()) {
    owned_cluster.emplace(cluster, host_count, options, plan);
  } else if (!plan.settings.empty()) {
    fmt::print(stderr, "the precondition needs a cluster started with --set {}\n",
               fmt::join(plan.settings, " --set "));
  }
  session_options.should_read_back = true;
  Session session(resolve_options(session_options, workload), workload,
                  std::move(plan.auxiliary_disks));
  session.run_script([&] {
    ScenarioRun run(session, cluster, workload, options);
    try {
      definition.run_script(run);
    } catch (const CheckError&) {
      session.set_events(run.events.fetch_events());
      throw;
    }
  });
}

ScenarioRun::ScenarioRun(Session& session, const LocalCluster& cluster, const Workload& workload,
                         const ScenarioOptions& options)
    : session(session),
      fleet(session.get_fleet()),
      recorder(session.get_recorder()),
      cluster(cluster),
      options(options),
      initial_status(cluster.fetch_status()),
      events(recorder, cluster),
      first_auxiliary_index_(workload.disk_count) {
  recorder.begin_phase("prepare", false);
  wait_for_full_replication();
}

ScenarioRun::~ScenarioRun() {
  for (const pid_t pid : paused_pids_) {
    kill(pid, SIGCONT);
  }
}

Phase ScenarioRun::measure_baseline() {
  session.start_load_and_warm_up();
  recorder.begin_phase("baseline", true);
  fleet.wait_for_duration(session.get_options().duration);
  Phase baseline = recorder.end_phase();
  recorder.begin_phase("prepare", false);
  return baseline;
}

void ScenarioRun::verify_recovery() {
  recorder.begin_phase("recovered", true);
  fleet.wait_for_duration(session.get_options().duration);
  session.finish_load();
  session.set_events(events.fetch_events());
  cluster.check_consistency();
}

Json ScenarioRun::wait_for_status(const std::string& description,
                                  const StatusCondition& condition) {
  Json status;
  const auto is_satisfied = [&] {
    status = cluster.fetch_status();
    return condition(status);
  };
  if (!fleet.wait_until(is_satisfied, options.timeout, status_poll_interval)) {
    throw CheckError("waited {} s for {}; the last status was {}", to_seconds(options.timeout),
                     description, status.dump());
  }
  return status;
}

void ScenarioRun::wait_for_full_replication() {
  wait_for_status("all targets to be in sync and to serve shards", [](const Json& status) {
    return std::ranges::all_of(status.at("targets"), [&status](const Json& target) {
      return target.at("state") == "in_sync" &&
             std::ranges::any_of(status.at("shards"), [&target](const Json& shard) {
               return shard.at("primary") == target.at("name");
             });
    });
  });
}

void ScenarioRun::assert_hosts_unfenced(const std::set<std::string>& lost_host_names) const {
  const Json status = cluster.fetch_status();
  for (const Json& initial : initial_status.at("hosts")) {
    const std::string name = initial.at("name");
    const Json& current = get_node_status(status, "hosts", name);
    if (!lost_host_names.contains(name) && (current.at("epoch") != initial.at("epoch") ||
                                            current.at("state") != initial.at("state"))) {
      throw CheckError("{} was fenced without a fault of its own: {}", name, current.dump());
    }
  }
}

pid_t ScenarioRun::send_signal(const std::string& node_name, int signal_number) {
  const std::optional<pid_t> pid = cluster.find_pid(node_name);
  if (!pid || kill(*pid, signal_number) != 0) {
    throw CheckError("{} is not running", node_name);
  }
  return *pid;
}

Duration ScenarioRun::kill_node(const std::string& node_name) {
  const pid_t pid = send_signal(node_name, SIGKILL);
  const Duration time = events.record_action("kill", node_name);
  paused_pids_.erase(pid);
  if (!fleet.wait_until([pid] { return !read_process_usage(pid); }, options.timeout, 1ms)) {
    throw CheckError("{} (pid {}) did not exit after SIGKILL", node_name, pid);
  }
  return time;
}

Duration ScenarioRun::pause_node(const std::string& node_name) {
  paused_pids_.insert(send_signal(node_name, SIGSTOP));
  return events.record_action("pause", node_name);
}

void ScenarioRun::resume_node(const std::string& node_name) {
  paused_pids_.erase(send_signal(node_name, SIGCONT));
  events.record_action("resume", node_name);
}

void ScenarioRun::start_node(const std::string& node_name,
                             const std::vector<std::string>& environment) {
  events.record_action("start", node_name);
  cluster.start_node(node_name, environment);
}

Fleet::PendingCount ScenarioRun::start_batch(uint32_t index, std::vector<Operation> operations,
                                             uint32_t depth) {
  return fleet.start_batch(first_auxiliary_index_ + index, std::move(operations), depth);
}

double compute_saved_write_p99_ms(const Phase& phase) {
  return to_milliseconds(phase.statistics.merge_saved_writes().compute_percentile(99));
}

const Json& get_node_status(const Json& status, const char* list_name,
                            const std::string& node_name) {
  for (const Json& node : status.at(list_name)) {
    if (node.at("name") == node_name) {
      return node;
    }
  }
  throw CheckError("the status has no {} among its {}", node_name, list_name);
}

std::vector<Operation> make_strided_operations(Command command, uint64_t offset, uint64_t count,
                                               uint64_t size, uint64_t stride) {
  std::vector<SectorRange> ranges(count);
  for (uint64_t index = 0; index < count; ++index) {
    ranges[index] = {(offset + index * stride) / sector_size,
                     static_cast<uint32_t>(size / sector_size)};
  }
  return make_operations(command, ranges);
}

}  // namespace fencevol::bench
