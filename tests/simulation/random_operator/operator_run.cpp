#include "simulation/random_operator/operator_run.h"

#include <fmt/ranges.h>

#include "simulation/final_checks.h"
#include "simulation/random_operator/commands.h"
#include "simulation/random_operator/image_clients.h"
#include "simulation/random_operator/nbd_session.h"

namespace fencevol {
namespace {

constexpr Duration recovery_timeout = 60s;
constexpr Duration phase_timeout = 600s;
constexpr Duration retry_interval = 500ms;

struct OperatorPlan {
  ClusterConfig config;
  FaultPlan faults;
  size_t operator_count = 0;
  uint64_t base_offset = 0;
  bool has_hot_blocks = false;
  bool has_exited_openers = false;
};

OperatorPlan draw_plan(uint64_t seed, const RunOptions& options) {
  Random random(~seed);
  OperatorPlan plan{.faults = {.probability = random.draw_one_of({0.0, 0.02, 0.1, 0.1, 0.4, 0.4}),
                               .has_overrides = random.draw_chance(0.3)},
                    .operator_count = random.draw_between(1, 4),
                    // Beyond the first GiB, a layer has a second map block.
                    .base_offset = random.draw_one_of<uint64_t>(
                        {0, gibibyte - 2 * extent_size, gibibyte - 4 * extent_size}),
                    .has_hot_blocks = random.draw_chance(0.05),
                    .has_exited_openers = random.draw_chance(0.3)};
  if (options.profile == FaultProfile::none) {
    plan.faults.probability = 0;
  } else if (options.profile == FaultProfile::overrides) {
    plan.faults = {.probability = 0.1, .has_overrides = true};
    plan.has_hot_blocks = false;
  }
  // A rollback may remove the disk of the hot blocks, which the model does not follow. A target
  // that a spare has replaced is forced by another procedure.
  plan.faults.has_overrides = plan.faults.has_overrides && !plan.has_hot_blocks;
  plan.faults.has_spares = !plan.faults.has_overrides && random.draw_chance(0.3);
  plan.config = make_cluster_config(3, targets_per_pair * random.draw_one_of({2, 2, 3}),
                                    plan.has_hot_blocks ? 8 : random.draw_between(2, 3));
  ClusterConfig& config = plan.config;
  config.volume_size = 64 * gibibyte;
  config.data_shard_count = random.draw_one_of({1, 2, 2});
  // With two threads, a resync can finish the metadata long before the data.
  config.shard_group_count = config.data_shard_count;
  if (plan.faults.has_spares) {
    config.spares = {make_node_config("spare-0"), make_node_config("spare-1")};
  }
  Settings settings;
  settings.idle_fence_timeout = settings.stall_timeout = random.draw_one_of<Duration>({4s, 10s});
  settings.spare_delay = 2s;
  settings.target.store_size = 256 * mebibyte;
  settings.host.cache_size = random.draw_one_of({512 * kibibyte, 4 * mebibyte});
  settings.host.dirty_limit = settings.host.cache_size / 2;
  settings.host.dirty_timeout = random.draw_one_of<Duration>({100ms, 5s});
  settings.host.max_locks = random.draw_one_of<uint64_t>({64, 262144, 262144});
  for (auto* nodes : {&config.monitors, &config.targets, &config.spares, &config.hosts}) {
    for (NodeConfig& node : *nodes) {
      node.settings = settings;
    }
  }
  return plan;
}

std::string describe_plan(const OperatorPlan& plan) {
  return fmt::format(
      "targets={} hosts={} data_shards={} operators={} base_offset={} fault_probability={} "
      "overrides={} spares={} "
      "hot_blocks={} exited_openers={}",
      plan.config.targets.size(), plan.config.hosts.size(), plan.config.data_shard_count,
      plan.operator_count, plan.base_offset, plan.faults.probability, plan.faults.has_overrides,
      plan.faults.has_spares, plan.has_hot_blocks, plan.has_exited_openers);
}

class OperatorRun {
 public:
  OperatorRun(uint64_t seed, const OperatorPlan& plan)
      : plan_(plan), cluster_(seed, plan.config), context_(cluster_, plan.faults) {
    context_.base_offset = plan.base_offset;
    context_.has_exited_openers = plan.has_exited_openers;
  }

  RunResult run_phases(Duration duration) {
    run_phase("start", wait_until_pairs_are_healthy(cluster_, recovery_timeout));
    run_phase("commands", run_commands(duration));
    run_phase("recovery", wait_until_pairs_are_healthy(cluster_, recovery_timeout));
    run_phase("read-back", retry_step(&OperatorRun::verify_images));
    run_phase("name comparison", retry_step(&OperatorRun::compare_names));
    run_phase("snapshot deletion", retry_step(&OperatorRun::delete_snapshots));
    run_phase("moves", retry_step(&OperatorRun::move_disks));
    run_phase("second read-back", retry_step(&OperatorRun::verify_images));
    run_phase("replica comparison", retry_step(&OperatorRun::compare_all_replicas));
    run_phase("disk deletion", retry_step(&OperatorRun::delete_disks));
    run_phase("space check", retry_step(&OperatorRun::check_pairs_are_empty));
    FaultContext& faults = context_.faults.get_context();
    faults.fault_counts["run.simulated_second"] = cluster_.get_time() / 1s;
    faults.fault_counts["run.rollback"] = context_.count_rollbacks();
    return {.violation = cluster_.find_violation_in_any_pair(),
            .trace_hash = cluster_.get_simulator().get_scheduler().get_trace_hash(),
            .configuration = describe_plan(plan_),
            .fault_log = faults.fault_log,
            .counters = faults.fault_counts};
  }

 private:
  void run_phase(const char* name, Task<Status> phase) {
    run_cluster_phase(cluster_, name, std::move(phase), phase_timeout);
  }

  // A fence, a merge or a settlement that the last fault has left may still be running.
  Task<Status> retry_step(Task<Status> (OperatorRun::*step)()) {
    for (const Duration deadline = cluster_.get_time() + recovery_timeout;;) {
      const Status status = co_await (this->*step)();
      if (status || status.error().code == ErrorCode::corruption ||
          cluster_.get_time() > deadline) {
        co_return status;
      }
      co_await cluster_.sleep(retry_interval);
    }
  }

  Task<Status> run_commands(Duration duration) {
    Commands commands(context_);
    TaskScope tasks;
    context_.faults.start_faults();
    for (size_t index = 0; index < plan_.operator_count; ++index) {
      tasks.spawn(commands.run_until_stop());
    }
    if (plan_.has_hot_blocks) {
      for (ClusterNode* target : cluster_.get_nodes(Role::target)) {
        target->machine.get_disk().set_conditions({.min_latency = 5ms, .max_latency = 10ms});
      }
      tasks.spawn(run_hot_block_load(context_));
    }
    co_await cluster_.sleep(duration);
    context_.is_stopping = true;
    co_await context_.faults.stop_faults();
    while (!tasks.is_empty() || commands.has_clients()) {
      context_.workload.start_burst(0);
      co_await cluster_.sleep(100ms);
    }
    for (size_t host = 0; host < plan_.config.hosts.size(); ++host) {
      co_await detach_tokens(context_, host, "");
    }
    co_return Status{};
  }

  Task<Status> verify_images() {
    for (const ImagePointer& image : std::vector(context_.images)) {
      if (!co_await verify_image(context_, image)) {
        co_return make_error(ErrorCode::io_error, "{} cannot be read", image->name);
      }
    }
    co_return Status{};
  }

  // Returns the disks and snapshots of all pairs, with repetitions.
  Task<Result<std::multiset<std::string>>> list_names() {
    std::multiset<std::string> names;
    for (uint32_t pair = 0; pair < cluster_.count_pairs(); ++pair) {
      const auto disks = co_await context_.send_request(0, ListDisksRequest{}, PairIndex{pair});
      const auto snapshots =
          co_await context_.send_request(0, ListSnapshotsRequest{}, PairIndex{pair});
      if (!disks || !snapshots) {
        co_return disks ? forward_error(snapshots) : forward_error(disks);
      }
      for (const DiskInfo& disk : *disks) {
        names.insert(disk.name);
      }
      for (const SnapshotInfo& snapshot : *snapshots) {
        names.insert(snapshot.disk + '@' + snapshot.name);
      }
    }
    co_return names;
  }

  Task<Status> compare_names() {
    const auto names = co_await list_names();
    if (!names) {
      co_return forward_error(names);
    }
    for (const ImagePointer& image : context_.images) {
      if (names->count(image->name) != 1) {
        co_return make_error(ErrorCode::unavailable, "{} is listed {} times", image->name,
                             names->count(image->name));
      }
    }
    for (const std::string& name : context_.deleted_names) {
      if (names->contains(name)) {
        co_return make_error(ErrorCode::corruption, "{} is listed after its deletion", name);
      }
    }
    co_return Status{};
  }

  // Also deletes what the model does not know.
  Task<Status> delete_names(bool are_snapshots) {
    std::erase_if(context_.images,
                  [&](const ImagePointer& image) { return image->is_snapshot() == are_snapshots; });
    const auto names = co_await list_names();
    Status status = names.map([](const auto&) {});
    for (const std::string& name : names.value_or(std::multiset<std::string>{})) {
      if (status && (name.find('@') != std::string::npos) == are_snapshots) {
        auto deletion =
            are_snapshots
                ? context_.send_request(context_.draw_host(), DeleteSnapshotsRequest{{name}})
                : context_.send_request(context_.draw_host(), DeleteDisksRequest{{name}});
        status = (co_await deletion).map([](std::monostate) {});
      }
    }
    co_return status;
  }

  Task<Status> delete_snapshots() { return delete_names(true); }
  Task<Status> delete_disks() { return delete_names(false); }

  Task<Status> move_disks() {
    for (const ImagePointer& disk : std::vector(context_.images)) {
      const MoveDiskRequest request{disk->name, context_.draw_pair()};
      if (const auto result = co_await context_.send_request(context_.draw_host(), request);
          !result) {
        co_return forward_error(result);
      }
    }
    co_return Status{};
  }

  // A target whose drive was slow can still be excluded after that fault.
  Task<Status> compare_all_replicas() {
    Status status;
    for (size_t pair = 0; status && pair < cluster_.count_pairs(); ++pair) {
      status = co_await compare_replicas(cluster_.get_pair(pair));
    }
    co_return status;
  }

  Task<Status> check_pairs_are_empty() {
    for (uint32_t pair = 0; pair < cluster_.count_pairs(); ++pair) {
      const auto report =
          co_await context_.send_request(0, CheckMetadataRequest{}, PairIndex{pair});
      if (!report) {
        co_return forward_error(report);
      }
      if (!report->problems.empty() || report->disk_count + report->mapped_extent_count != 0) {
        co_return make_error(report->problems.empty() ? ErrorCode::busy : ErrorCode::corruption,
                             "pair {} has disk_count={} mapped_extent_count={} problems={}", pair,
                             report->disk_count, report->mapped_extent_count, report->problems);
      }
    }
    co_return Status{};
  }

  const OperatorPlan plan_;
  SimulatedCluster cluster_;
  OperatorContext context_;
};

}  // namespace

RunResult run_operator_seed(uint64_t seed, const RunOptions& options) {
  return OperatorRun(seed, draw_plan(seed, options)).run_phases(options.fault_duration);
}

}  // namespace fencevol
