#include "bench/scenarios/target_scenarios.h"

#include <algorithm>

#include "base/posix.h"
#include "bench/scenarios/probe_connection.h"
#include "protocol/geometry.h"

namespace fencevol::bench {
namespace {

const std::string other_target = "target-1";

constexpr double killed_stall_target_ms = 100;
constexpr double silent_stall_target_ms = 800;
constexpr double drain_stall_target_ms = 100;
constexpr double resync_stall_target_ms = 100;
constexpr double resync_latency_factor_target = 2;
constexpr double resync_copy_factor_target = 2;
// Enough disks that every data shard is the home of some.
constexpr uint32_t backlog_disk_count = 32;

const Json& get_failing_target(const Json& status) {
  return get_node_status(status, "targets", failing_target);
}

bool is_in_any_shard(const Json& status, const std::string& target_name) {
  return std::ranges::any_of(status.at("shards"), [&target_name](const Json& shard) {
    return shard.at("primary") == target_name ||
           std::ranges::count(shard.at("in_sync"), Json(target_name)) != 0;
  });
}

void add_stall_finding(ScenarioRun& run, double target_ms) {
  const Phase phase = run.recorder.end_phase();
  run.session.add_finding(
      {"longest_stall_ms", to_milliseconds(phase.statistics.find_longest_stall()), target_ms});
}

// Measures the phase "rejoin", which has begun, and completes the scenario.
void complete_rejoin(ScenarioRun& run) {
  run.wait_for_full_replication();
  run.verify_recovery();
  run.assert_hosts_unfenced();
}

// Measures the baseline, and begins the phase "fault".
void prepare_target_fault(ScenarioRun& run) {
  const Phase baseline = run.measure_baseline();
  const Json status = run.cluster.fetch_status();
  double lock_count = 0;
  for (const Json& host : status.at("hosts")) {
    lock_count += host.at("lock_count").get<double>();
  }
  run.session.add_finding({"lock_count", lock_count});
  run.session.add_finding(
      {"baseline_stall_ms", to_milliseconds(baseline.statistics.find_longest_stall())});
  run.recorder.begin_phase("fault", true);
}

// Reports how long after `fault_time` the last shard completed each step of its failover.
void add_failover_step_findings(ScenarioRun& run, Duration fault_time) {
  const Json events = run.events.fetch_events();
  for (const std::string kind : {"failover", "serving", "reclaimed"}) {
    run.session.add_finding(
        {kind + "_after_ms", to_milliseconds(find_last_event_delay(events, kind, fault_time))});
  }
}

void run_target_failure(ScenarioRun& run, bool is_killed) {
  prepare_target_fault(run);
  measure_target_failure(run, is_killed);

  run.recorder.begin_phase("rejoin", true);
  is_killed ? run.start_node(failing_target) : run.resume_node(failing_target);
  complete_rejoin(run);
}

// Returns the most that the kernel can still deliver to a stopped process after the sender's death:
// a full send buffer and a full receive buffer for each shard.
uint64_t compute_socket_buffer_bound(const Json& status) {
  uint64_t bound = 0;
  for (const char* path : {"/proc/sys/net/ipv4/tcp_wmem", "/proc/sys/net/ipv4/tcp_rmem"}) {
    const Result<std::string> limits = read_text_file(path);
    if (!limits) {
      throw SetupError("{}", limits.error().message);
    }
    bound += std::stoull(limits->substr(limits->rfind('\t') + 1));
  }
  return bound * std::ranges::count_if(status.at("shards"), [](const Json& shard) {
           return shard.at("primary") == failing_target;
         });
}

// The backlog disks together hold `total_size` bytes, and are distributed over the hosts.
std::vector<DiskState> make_backlog_disks(uint64_t total_size, uint32_t host_count) {
  std::vector<DiskState> disks;
  disks.reserve(backlog_disk_count);
  for (uint32_t index = 0; index < backlog_disk_count; ++index) {
    disks.push_back(
        {.name = fmt::format("backlog-{}", index),
         .size = divide_round_up(total_size, backlog_disk_count * extent_size) * extent_size,
         .host_index = host_count - 1 - index % host_count});
  }
  return disks;
}

std::vector<Fleet::PendingCount> start_on_backlog_disks(ScenarioRun& run,
                                                        const std::vector<Operation>& operations) {
  std::vector<Fleet::PendingCount> batches;
  batches.reserve(backlog_disk_count);
  for (uint32_t index = 0; index < backlog_disk_count; ++index) {
    batches.push_back(run.start_batch(index, operations, 1));
  }
  return batches;
}

void wait_for_batches(ScenarioRun& run, const std::vector<Fleet::PendingCount>& batches) {
  for (const Fleet::PendingCount& batch : batches) {
    run.fleet.wait_for_clients(batch);
  }
}

// Fills the backlog disks, which hold `total_size` bytes, without a flush.
void fill_backlog_disks(ScenarioRun& run, uint64_t total_size) {
  const uint64_t extent_count = divide_round_up(total_size, backlog_disk_count * extent_size);
  wait_for_batches(
      run, start_on_backlog_disks(run, make_strided_operations(Command::write, 0, extent_count,
                                                               extent_size, extent_size)));
}

// About half of the writes go to the shards of the failing target, and socket buffers take some.
uint64_t compute_primary_ahead_write_size(const ScenarioOptions& options) {
  return 3 * (options.backlog_size + 128 * mebibyte);
}

}  // namespace

void wait_for_exclusion(ScenarioRun& run, const std::string& target_name) {
  run.wait_for_status(target_name + " to leave every shard", [&target_name](const Json& status) {
    return !is_in_any_shard(status, target_name);
  });
}

void measure_target_failure(ScenarioRun& run, bool is_killed) {
  const Duration fault_time =
      is_killed ? run.kill_node(failing_target) : run.pause_node(failing_target);
  wait_for_exclusion(run, failing_target);
  run.fleet.wait_for_duration(run.options.outage_length);
  add_failover_step_findings(run, fault_time);
  add_stall_finding(run, is_killed ? killed_stall_target_ms : silent_stall_target_ms);
}

void add_resync_findings(ScenarioRun& run, const Phase& baseline, const Phase& resync) {
  run.session.add_finding({"resync_ms", to_milliseconds(resync.length)});
  run.session.add_finding({"saved_write_p99_ms", compute_saved_write_p99_ms(resync),
                           resync_latency_factor_target * compute_saved_write_p99_ms(baseline)});
  run.session.add_finding({"resync_stall_ms",
                           to_milliseconds(resync.statistics.find_longest_stall()),
                           resync_stall_target_ms});
}

ScenarioPlan make_primary_ahead_plan(const ScenarioOptions& options, uint32_t host_count) {
  std::vector<DiskState> disks =
      make_backlog_disks(compute_primary_ahead_write_size(options), host_count);
  const uint64_t size_per_host = disks.front().size * divide_round_up(disks.size(), host_count);
  return {.settings = {"target_timeout=1h", "host.dirty_timeout=1h",
                       fmt::format("host.writeback_window={}", size_per_host),
                       fmt::format("host.cache_size={}", 4 * size_per_host + 256 * mebibyte)},
          .auxiliary_disks = std::move(disks)};
}

void run_primary_ahead(ScenarioRun& run) {
  run.measure_baseline();
  // Hosts get no extents and no space credit while the backup is stopped, so the data is first
  // written to their caches. The flushes then send it to the primary.
  fill_backlog_disks(run, compute_primary_ahead_write_size(run.options));

  run.recorder.begin_phase("backlog", true);
  const uint64_t buffer_bound = compute_socket_buffer_bound(run.initial_status);
  run.pause_node(other_target);
  const std::vector<Fleet::PendingCount> batches =
      start_on_backlog_disks(run, {{.command = Command::flush}});
  const auto get_backlog = [](const Json& status) {
    return get_failing_target(status).at("uncommitted_bytes").get<uint64_t>();
  };
  const uint64_t required = run.options.backlog_size + buffer_bound;
  const Json status =
      run.wait_for_status(fmt::format("the precondition of {} uncommitted bytes", required),
                          [&](const Json& status) { return get_backlog(status) >= required; });
  run.session.add_finding(
      {"unreceived_bytes", static_cast<double>(get_backlog(status) - buffer_bound)});

  run.recorder.begin_phase("fault", true);
  const TimePoint fault_time = run.fleet.get_time();
  run.kill_node(failing_target);
  run.resume_node(other_target);
  wait_for_batches(run, batches);
  run.session.add_finding({"backlog_saved_ms", to_milliseconds(run.fleet.get_time() - fault_time)});
  wait_for_exclusion(run, failing_target);
  run.fleet.wait_for_duration(run.options.outage_length);

  // `fencevol check` then shows that the old primary has dropped its tail.
  run.recorder.begin_phase("rejoin", true);
  run.start_node(failing_target);
  complete_rejoin(run);
}

ScenarioPlan make_backup_behind_plan(const ScenarioOptions& options, uint32_t host_count) {
  ScenarioPlan plan{.auxiliary_disks = make_backlog_disks(options.backlog_size, host_count)};
  plan.auxiliary_disks.push_back({.name = "probe", .size = extent_size});
  return plan;
}

void run_backup_behind(ScenarioRun& run) {
  const ScenarioOptions& options = run.options;
  ProbeConnection probe(run.fleet, run.session.get_options().socket_paths.front(),
                        run.session.get_disk_name("probe"));
  if (!probe.wait_until_opened(options.timeout)) {
    throw CheckError("the probe disk cannot be opened");
  }
  run.measure_baseline();

  run.recorder.begin_phase("backlog", true);
  run.kill_node(other_target);
  wait_for_exclusion(run, other_target);
  fill_backlog_disks(run, options.backlog_size);
  wait_for_batches(run, start_on_backlog_disks(run, {{.command = Command::flush}}));

  run.recorder.begin_phase("fault", true);
  const auto assert_not_promoted = [&run] {
    const Json status = run.cluster.fetch_status();
    if (is_in_any_shard(status, other_target)) {
      throw CheckError("I12: {} is behind but counts as in sync: {}", other_target,
                       status.at("shards").dump());
    }
    return false;
  };
  run.kill_node(failing_target);
  run.start_node(other_target);
  probe.send_request(Command::write, {0, sectors_per_block});
  run.wait_for_status("every shard to name what it waits for", [](const Json& status) {
    return std::ranges::all_of(status.at("shards"), [](const Json& shard) {
      return shard.at("waiting_reason").get<std::string>().find(failing_target) !=
             std::string::npos;
    });
  });
  run.fleet.wait_until(assert_not_promoted, options.outage_length, 100ms);
  if (probe.get_success_count() != 0) {
    throw CheckError("P4: a first write was answered while no current target was running");
  }

  run.recorder.begin_phase("rejoin", true);
  run.start_node(failing_target);
  if (probe.wait_for_replies(options.timeout) != 1) {
    throw CheckError("a write that waited for {} failed after its return", failing_target);
  }
  complete_rejoin(run);
}

void run_target_killed(ScenarioRun& run) {
  run_target_failure(run, true);
}
void run_target_silent(ScenarioRun& run) {
  run_target_failure(run, false);
}

void run_target_drained(ScenarioRun& run) {
  prepare_target_fault(run);
  run.events.record_action("drain", failing_target);
  run.cluster.set_target_drained(failing_target, true);
  wait_for_exclusion(run, failing_target);
  run.fleet.wait_for_duration(run.options.outage_length);
  add_stall_finding(run, drain_stall_target_ms);

  run.recorder.begin_phase("rejoin", true);
  run.events.record_action("undrain", failing_target);
  run.cluster.set_target_drained(failing_target, false);
  complete_rejoin(run);
}

void run_resync(ScenarioRun& run) {
  const Phase baseline = run.measure_baseline();
  std::map<uint32_t, Version> versions_at_fault;
  run.fleet.visit_private_disks(
      [&](PrivateDisk& disk) { versions_at_fault[disk.index] = disk.model.get_next_version(); });
  run.recorder.begin_phase("outage", true);
  run.kill_node(failing_target);
  wait_for_exclusion(run, failing_target);
  run.fleet.wait_for_duration(run.options.outage_length / 2);
  // The backlog of the failover has drained by now.
  run.recorder.begin_phase("degraded", true);
  run.fleet.wait_for_duration(run.options.outage_length / 2);
  const Phase degraded = run.recorder.end_phase();

  run.recorder.begin_phase("resync", true);
  run.start_node(failing_target);
  uint64_t copied_bytes = 0;
  run.wait_for_status(failing_target + " to be in sync", [&](const Json& status) {
    const Json& target = get_failing_target(status);
    copied_bytes = std::max(copied_bytes, target.at("resync_copied_bytes").get<uint64_t>());
    return target.at("state") == "in_sync";
  });
  const Phase resync = run.recorder.end_phase();

  run.recorder.begin_phase("rejoin", true);
  double changed_bytes = 0;
  run.fleet.visit_private_disks([&](PrivateDisk& disk) {
    changed_bytes += static_cast<double>(
        disk.model.count_blocks_written_since(versions_at_fault[disk.index]) * bytes_per_block);
  });
  run.session.add_finding({"baseline_saved_write_p99_ms", compute_saved_write_p99_ms(baseline)});
  run.session.add_finding({"degraded_saved_write_p99_ms", compute_saved_write_p99_ms(degraded)});
  add_resync_findings(run, baseline, resync);
  run.session.add_finding({"changed_bytes", changed_bytes});
  run.session.add_finding({"copied_bytes", static_cast<double>(copied_bytes),
                           resync_copy_factor_target * changed_bytes});
  complete_rejoin(run);
}

}  // namespace fencevol::bench
