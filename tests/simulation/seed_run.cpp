#include "simulation/seed_run.h"

#include "base/counters.h"
#include "base/log.h"
#include "simulation/application_workload.h"
#include "simulation/attachment_workload.h"
#include "simulation/final_checks.h"
#include "simulation/operator_override.h"
#include "simulation/random_operator/operator_run.h"
#include "simulation/snapshot_workload.h"

namespace fencevol {
namespace {

constexpr Duration recovery_timeout = 60s;
constexpr Duration phase_timeout = 600s;

struct RunPlan {
  ClusterConfig config;
  FaultProfile profile{};
  bool fills_store = false;
  bool is_volume_small = false;
  bool has_applications = false;
  bool has_snapshots = false;
};

Settings draw_settings(Random& random, bool fills_store) {
  Settings settings;
  settings.idle_fence_timeout = random.draw_one_of<Duration>({4s, 15s});
  settings.stall_timeout = settings.idle_fence_timeout;
  settings.host.cache_size = random.draw_one_of({128 * kibibyte, 512 * kibibyte, 4 * mebibyte});
  settings.host.dirty_limit = settings.host.cache_size / random.draw_one_of({2, 4});
  settings.host.dirty_timeout = random.draw_one_of<Duration>({20ms, 100ms, 1s, 5s, 30s});
  settings.host.checkpoint_timeout = random.draw_one_of<Duration>({20ms, 5s});
  settings.host.writeback_window = random.draw_one_of({16 * kibibyte, 1 * mebibyte});
  settings.host.max_locks = random.draw_one_of<uint64_t>({16, 64, 262144});
  settings.host.max_hold_time = random.draw_one_of<Duration>({0ms, 1ms});
  settings.target.store_size =
      (fills_store ? 4 : random.draw_one_of({8, 8, 32, 1024, 1024})) * mebibyte;
  settings.target.scrub_interval = random.draw_one_of<Duration>({7s, 1h, 1h});
  settings.target.direct_mode = random.draw_chance(0.8);
  settings.target.cache_size = random.draw_one_of<uint64_t>({0, 0, 256 * kibibyte, 4 * mebibyte});
  return settings;
}

RunPlan draw_plan(uint64_t seed, const RunOptions& options) {
  Random random(~seed);
  const size_t monitor_count = random.draw_one_of({3, 3, 3, 5});
  RunPlan plan{.config = make_cluster_config(monitor_count, 2, random.draw_between(2, 5)),
               .profile = options.profile.value_or(
                   random.draw_chance(0.3) ? FaultProfile::sequential : FaultProfile::concurrent),
               .fills_store = random.draw_chance(0.15),
               .is_volume_small = random.draw_chance(0.15)};
  plan.config.volume_size = plan.is_volume_small ? 24 * mebibyte : 64 * gibibyte;
  plan.config.data_shard_count = random.draw_one_of({1, 2, 6, 4});
  plan.config.shard_group_count = std::max(1U, plan.config.data_shard_count / 2);
  const Settings settings = draw_settings(random, plan.fills_store);
  for (auto* nodes : {&plan.config.monitors, &plan.config.targets, &plan.config.hosts}) {
    for (NodeConfig& node : *nodes) {
      node.settings = settings;
    }
  }
  // The checks of the applications and the VM assume that no request fails for lack of space, and
  // that no committed data is discarded.
  plan.has_applications = (random.draw_chance(0.5) || options.has_applications) &&
                          !plan.fills_store && !plan.is_volume_small &&
                          plan.profile != FaultProfile::overrides;
  // The check of the snapshots makes only the second assumption.
  plan.has_snapshots =
      plan.has_applications || (plan.fills_store && !plan.is_volume_small &&
                                plan.profile != FaultProfile::overrides && random.draw_chance(0.5));
  return plan;
}

std::string describe_plan(const RunPlan& plan) {
  static constexpr std::array profile_names{"none", "sequential", "concurrent", "old-disks",
                                            "overrides"};
  const ClusterConfig& config = plan.config;
  const Settings& settings = config.hosts[0].settings;
  return fmt::format(
      "faults={} monitors={} hosts={} data_shards={} volume={}M store={}M fills_store={} cache={}K "
      "dirty_limit={}K dirty_timeout={}ms writeback_window={}K max_locks={} direct_mode={} "
      "idle_fence_timeout={}s applications={} snapshots={}",
      profile_names.at(static_cast<size_t>(plan.profile)), config.monitors.size(),
      config.hosts.size(), config.data_shard_count, config.volume_size / mebibyte,
      settings.target.store_size / mebibyte, plan.fills_store, settings.host.cache_size / kibibyte,
      settings.host.dirty_limit / kibibyte, settings.host.dirty_timeout / 1ms,
      settings.host.writeback_window / kibibyte, settings.host.max_locks,
      settings.target.direct_mode, settings.idle_fence_timeout / 1s, plan.has_applications,
      plan.has_snapshots);
}

class SeedRun {
 public:
  SeedRun(uint64_t seed, const RunPlan& plan)
      : cluster_(seed, plan.config),
        workload_(cluster_, plan.fills_store),
        has_applications_(plan.has_applications),
        has_snapshots_(plan.has_snapshots) {
    cluster_.get_history().is_space_limited = plan.fills_store || plan.is_volume_small;
    faults_.may_discard_data = !plan.has_snapshots;
    Random& random = cluster_.get_random();
    NetworkOptions& network = cluster_.get_network().get_options();
    network.min_buffer_size = random.draw_one_of({8 * kibibyte, 256 * kibibyte});
    network.max_buffer_size = 8 * network.min_buffer_size;
    network.split_probability = random.draw_one_of({0.01, 0.2});
    network.max_retransmission_delay = random.draw_one_of<Duration>({1ms, 200ms});
    const double long_delay_probability = random.draw_one_of({0.0, 0.01, 0.1});
    for (ClusterNode& node : cluster_.get_all_nodes()) {
      node.machine.get_scheduling().long_delay_probability = long_delay_probability;
    }
  }

  // Ends every process first, because the clients' tasks refer to the workload.
  ~SeedRun() {
    for (ClusterNode& node : cluster_.get_all_nodes()) {
      node.machine.destroy_process_objects();
    }
  }

  RunResult run_phases(FaultProfile profile, Duration fault_duration) {
    run_phase("start", cluster_.wait_until_healthy(recovery_timeout));
    run_phase("disk creation", workload_.start_clients());
    if (has_applications_) {
      run_phase("application start", applications_.start_applications());
      run_phase("VM start", vm_.start_vm());
    }
    if (has_snapshots_) {
      snapshots_.start_commands();
    }
    run_phase("faults", run_faults(profile, fault_duration), fault_duration + phase_timeout);
    run_phase("recovery", recover_cluster());
    if (has_applications_) {
      run_phase("application completion", applications_.stop_applications());
      run_phase("VM completion", vm_.stop_vm());
    }
    if (has_snapshots_) {
      run_phase("snapshot completion", snapshots_.stop_commands());
    }
    run_phase("client completion", workload_.stop_clients(recovery_timeout));
    run_phase("read-back", read_back_disks(cluster_, cluster_.get_config().hosts.size() - 1));
    run_phase("metadata check", check_metadata(cluster_));
    if (cluster_.get_random().draw_chance(0.3)) {
      run_phase("deletion", empty_and_reuse_volume(cluster_));
    }
    run_phase("final health", cluster_.wait_until_healthy(recovery_timeout));
    run_phase("replica comparison", compare_replicas(cluster_));
    run_phase("fail-back", wait_for_fail_back(cluster_, recovery_timeout));
    if (cluster_.get_random().draw_chance(0.3)) {
      run_phase("power cycle", cycle_power());
      run_phase("second read-back", read_back_disks(cluster_, 0));
      run_phase("second metadata check", check_metadata(cluster_));
    }
    return {.violation = cluster_.find_violation(),
            .trace_hash = cluster_.get_simulator().get_scheduler().get_trace_hash(),
            .fault_log = faults_.fault_log,
            .counters = count_events()};
  }

 private:
  void run_phase(const char* name, Task<Status> phase, Duration timeout = phase_timeout) {
    run_cluster_phase(cluster_, name, std::move(phase), timeout);
  }

  Task<Status> run_faults(FaultProfile profile, Duration duration) {
    TaskScope scope;
    scope.spawn(recover_after_delay(duration + recovery_timeout));
    co_await inject_faults(faults_, profile, duration);
    co_return Status{};
  }

  // `config apply` returns only once the metadata shard has logged its change. If that shard needs
  // an override, the last fault cannot end before the operator's recovery.
  Task<> recover_after_delay(Duration delay) {
    co_await cluster_.sleep(delay);
    static_cast<void>(co_await recover_with_overrides(faults_, recovery_timeout));
  }

  Task<Status> recover_cluster() {
    Status status = co_await recover_with_overrides(faults_, recovery_timeout);
    co_await faults_.sleep_until_burst(10ms);
    co_await cluster_.sleep(200ms);
    co_return status;
  }

  Task<Status> cycle_power() {
    faults_.record_fault("final_power_cycle", "all nodes");
    for (ClusterNode& node : cluster_.get_all_nodes()) {
      faults_.record_disruption(node, 0s);
      node.machine.cut_power();
    }
    for (ClusterNode& node : cluster_.get_all_nodes()) {
      cluster_.start_node(node);
    }
    // Until the old leases are over, the status can still describe the old processes.
    co_await cluster_.sleep(2s);
    co_return co_await cluster_.wait_until_healthy(recovery_timeout);
  }

  std::map<std::string, uint64_t> count_events() {
    std::map<std::string, uint64_t> counts = faults_.fault_counts;
    std::map<Outcome, uint64_t> outcome_counts;
    for (const OperationRecord& operation : cluster_.get_history().operations) {
      ++outcome_counts[operation.outcome];
    }
    for (const auto& [outcome, count] : outcome_counts) {
      counts[fmt::format("run.request_{}", get_outcome_name(outcome))] = count;
    }
    counts["run.fenced_epoch"] =
        std::ranges::count_if(cluster_.get_history().epochs, &EpochRecord::is_fenced);
    counts["run.rollback"] = cluster_.get_history().rollbacks.size();
    counts["run.too_few_faults"] = faults_.fault_log.size() < min_fault_count ? 1 : 0;
    counts["run.simulated_second"] = cluster_.get_time() / 1s;
    counts["run.scheduler_event"] = cluster_.get_simulator().get_scheduler().get_event_count();
    return counts;
  }

  SimulatedCluster cluster_;
  Workload workload_;
  const bool has_applications_;
  const bool has_snapshots_;
  ApplicationWorkload applications_{cluster_, workload_};
  AttachmentWorkload vm_{cluster_, workload_};
  SnapshotWorkload snapshots_{cluster_, workload_};
  FaultContext faults_{cluster_, workload_};
};

RunResult run_workload_seed(uint64_t seed, const RunOptions& options) {
  RunPlan plan = draw_plan(seed, options);
  RunResult result = SeedRun(seed, plan).run_phases(plan.profile, options.fault_duration);
  // The snapshots exclude a forced loss, so a seed that fills a store also runs without them.
  if (plan.fills_store && plan.has_snapshots && !result.violation) {
    plan.has_snapshots = false;
    const RunResult first_result =
        std::exchange(result, SeedRun(seed, plan).run_phases(plan.profile, options.fault_duration));
    result.trace_hash ^= first_result.trace_hash;
    for (const auto& [name, count] : first_result.counters) {
      result.counters[name] += count;
    }
  }
  result.configuration = describe_plan(plan);
  return result;
}

}  // namespace

void run_cluster_phase(SimulatedCluster& cluster, const char* name, Task<Status> phase,
                       Duration timeout) {
  if (cluster.get_violation()) {
    return;
  }
  log_info("phase: {}", name);
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(std::move(phase), [&](Status result) { status = std::move(result); });
  if (!cluster.get_simulator().run_until([&] { return status || cluster.get_violation(); },
                                         timeout)) {
    cluster.report_violation({"liveness", fmt::format("phase '{}' did not finish", name)});
  } else if (status && !*status) {
    cluster.report_violation(
        {status->error().code == ErrorCode::corruption ? "consistency" : "liveness",
         fmt::format("phase '{}': {}", name, status->error().message)});
  }
}

RunResult run_seed(uint64_t seed, const RunOptions& options) {
  const std::map<std::string, uint64_t> initial_counters = get_counters();
  RunResult result =
      options.has_operator ? run_operator_seed(seed, options) : run_workload_seed(seed, options);
  for (const auto& [name, value] : get_counters()) {
    result.counters[name] = value - initial_counters.at(name);
  }
  return result;
}

std::string format_report(uint64_t seed, const RunResult& result) {
  std::string text = result.violation
                         ? fmt::format("seed {} FAILED {}: {}\n", seed, result.violation->promise,
                                       result.violation->message)
                         : fmt::format("seed {} passed\n", seed);
  for (const std::string& line : result.violation.value_or(Violation{}).details) {
    text += fmt::format("  {}\n", line);
  }
  text += fmt::format("configuration: {}\nfaults:\n", result.configuration);
  for (const std::string& line : result.fault_log) {
    text += fmt::format("  {}\n", line);
  }
  return text + fmt::format("trace hash: {:016x}\n", result.trace_hash);
}

}  // namespace fencevol
