#include "bench/scenarios/fault_table.h"

#include <algorithm>
#include <fstream>

#include "base/posix.h"
#include "bench/scenarios/host_scenarios.h"
#include "bench/scenarios/target_scenarios.h"
#include "protocol/geometry.h"
#include "tests/faults/shim_faults.h"

namespace fencevol::bench {
namespace {

// Each fault of a host has a host of its own, which follows `lost_host_index`.
constexpr uint32_t restarted_host_index = 1;
constexpr uint32_t paused_host_index = 2;
constexpr uint32_t resync_lost_host_index = 3;
constexpr uint32_t faulty_host_count = 4;
// The second auxiliary disk, which is on the paused host.
constexpr uint32_t restarted_disk_index = 1;
constexpr const char* restarted_disk_suffix = "restarted";

constexpr Duration host_restart_delay = 200ms;  // That of the systemd unit.
constexpr Duration client_poll_interval = 20ms;
constexpr int64_t slow_disk_delay_ms = 50;
constexpr Duration slow_target_deadline = 3s;
constexpr double usual_latency_factor = 2;
constexpr size_t added_monitor_total = 5;
constexpr double maintenance_stall_target_ms = 2000;

// Ends the current phase after the backlog of a fault has drained.
Phase end_fault_phase(ScenarioRun& run) {
  run.fleet.wait_for_duration(run.options.outage_length / 2);
  return run.recorder.end_phase();
}

void add_stall_finding(ScenarioRun& run, const Phase& phase, double target_ms) {
  run.session.add_finding(
      {"longest_stall_ms", to_milliseconds(phase.statistics.find_longest_stall()), target_ms});
}

void wait_for_host_state(ScenarioRun& run, uint32_t host_index, const std::string& state) {
  const std::string name = get_host_name(host_index);
  run.wait_for_status(fmt::format("{} to be {}", name, state), [&](const Json& status) {
    return get_node_status(status, "hosts", name).at("state") == state;
  });
}

void wait_for_two_copies(ScenarioRun& run) {
  run.wait_for_status("all targets to be in sync", [](const Json& status) {
    return std::ranges::all_of(status.at("targets"),
                               [](const Json& target) { return target.at("state") == "in_sync"; });
  });
}

// Waits until the targets are in sync, and each is the primary of half of the shards.
void wait_for_fail_back(ScenarioRun& run) {
  wait_for_two_copies(run);
  run.wait_for_status("the last fail-back", [](const Json& status) {
    const Json& shards = status.at("shards");
    const size_t count = std::ranges::count_if(shards, [&](const Json& shard) {
      return shard.at("primary") == shards.front().at("primary");
    });
    return count == divide_round_up(shards.size(), 2);
  });
}

// Calls `interrupt`, after which the host runs again. Its clients reconnect, and those that fail
// restart elsewhere. Returns the phase.
Phase measure_interruption(ScenarioRun& run, uint32_t host_index,
                           const std::function<void()>& interrupt) {
  Fleet& fleet = run.fleet;
  fleet.begin_host_loss();
  fleet.begin_reconnects(host_index);
  interrupt();
  const auto is_undecided = [host_index](const Client& client) {
    return client.get_host_index() == host_index && !client.has_reconnected() &&
           !client.has_lost_host();
  };
  if (!fleet.wait_until([&] { return fleet.count_clients(is_undecided) == 0; }, run.options.timeout,
                        client_poll_interval)) {
    throw CheckError("{} clients of host index {} have neither reconnected nor failed",
                     fleet.count_clients(is_undecided), host_index);
  }
  fleet.wait_for_clients(fleet.restart_selected_clients(&Client::has_lost_host));
  Phase phase = end_fault_phase(run);

  const auto add_count = [&](const char* name, auto is_counted, std::optional<double> target) {
    const size_t count = fleet.count_clients([&](const Client& client) {
      return client.get_options().is_attached && is_counted(client);
    });
    run.session.add_finding({name, static_cast<double>(count), target});
  };
  add_count("resumed_count", std::mem_fn(&Client::has_reconnected), std::nullopt);
  add_count("failed_count", std::mem_fn(&Client::was_restarted),
            host_index == restarted_host_index ? std::optional(0.0) : std::nullopt);
  add_count(
      "failed_without_loss_count",
      [](const Client& client) { return client.was_restarted() && !client.has_lost_write(); }, 0);
  run.session.add_finding({"unrelated_stall_ms",
                           to_milliseconds(phase.statistics.find_longest_private_stall()),
                           unrelated_stall_target_ms});
  return phase;
}

void inject_host_restart(ScenarioRun& run, const Phase& /*baseline*/) {
  const std::string name = get_host_name(restarted_host_index);
  const Phase phase = measure_interruption(run, restarted_host_index, [&] {
    run.kill_node(name);
    run.fleet.wait_for_duration(host_restart_delay);
    run.start_node(name);
  });
  const Histogram& latencies = phase.statistics.get_histogram(LatencyClass::interrupted_client);
  run.session.add_finding(
      {"own_stall_ms", to_milliseconds(latencies.get_max()), takeover_target_ms});
}

// Nobody need wait for the paused host, since the shared blocks are in direct mode. So one of its
// VMs restarts elsewhere, which has it fenced.
void inject_host_pause(ScenarioRun& run, const Phase& /*baseline*/) {
  const std::string name = get_host_name(paused_host_index);
  const std::string disk_name = run.session.get_disk_name(restarted_disk_suffix);
  run.fleet.wait_for_clients(run.start_batch(
      restarted_disk_index, make_strided_operations(Command::write, 0, 1, bytes_per_block, 0), 1));
  measure_interruption(run, paused_host_index, [&] {
    run.pause_node(name);
    run.fleet.wait_for_clients(run.fleet.restart_selected_clients(
        [&](const Client& client) { return client.get_options().disk_name == disk_name; }));
    wait_for_host_state(run, paused_host_index, "fenced");
    run.resume_node(name);
  });
}

void lose_host(ScenarioRun& run, uint32_t host_index) {
  measure_host_loss(run, host_index, true);
  run.recorder.begin_phase("rejoin", false);
  run.start_node(get_host_name(host_index));
  wait_for_host_state(run, host_index, "active");
}

void inject_host_death(ScenarioRun& run, const Phase& /*baseline*/) {
  const Json status = run.cluster.fetch_status();
  run.session.add_finding(
      {"lock_count",
       get_node_status(status, "hosts", get_host_name(lost_host_index)).at("lock_count")});
  lose_host(run, lost_host_index);
}

void inject_target_kill(ScenarioRun& run, const Phase& baseline) {
  measure_target_failure(run, true);
  run.recorder.begin_phase("degraded", true);
  run.session.add_finding({"degraded_p99_ms", compute_saved_write_p99_ms(end_fault_phase(run))});
  run.recorder.begin_phase("resync", true);
  run.start_node(failing_target);
  wait_for_two_copies(run);
  add_resync_findings(run, baseline, run.recorder.end_phase());
  run.recorder.begin_phase("fail-back", true);
  wait_for_fail_back(run);
  run.session.add_finding({"fail_back_stall_ms",
                           to_milliseconds(end_fault_phase(run).statistics.find_longest_stall())});
}

void inject_target_pause(ScenarioRun& run, const Phase& /*baseline*/) {
  measure_target_failure(run, false);
  run.resume_node(failing_target);
}

void inject_host_death_in_resync(ScenarioRun& run, const Phase& /*baseline*/) {
  run.kill_node(failing_target);
  wait_for_exclusion(run, failing_target);
  run.fleet.wait_for_duration(run.options.outage_length);
  run.start_node(failing_target);
  run.wait_for_status(failing_target + " to resync", [](const Json& status) {
    return get_node_status(status, "targets", failing_target).at("state") != "down";
  });
  run.recorder.begin_phase("fault", true);
  lose_host(run, resync_lost_host_index);
}

enum class DiskFault : uint8_t { none, slow, unreadable };

void set_disk_fault(const std::filesystem::path& path, DiskFault fault) {
  const ShimFaults faults{.disk_delay_ms = fault == DiskFault::slow ? slow_disk_delay_ms : 0,
                          .fails_reads = fault == DiskFault::unreadable ? 1 : 0,
                          .unreadable_offset = -1};
  std::ofstream(path, std::ios::app).close();
  // The target has mapped the file, so it must not be truncated.
  std::fstream file(path, std::ios::in | std::ios::out);
  if (!file.write(reinterpret_cast<const char*>(&faults), sizeof(faults)).flush()) {
    throw SetupError("cannot write {}", path.string());
  }
}

std::filesystem::path get_shim_path() {
  return get_own_executable().parent_path().parent_path() / "tests/libfault_shim.so";
}

void inject_disk_fault(ScenarioRun& run, const Phase& baseline, DiskFault fault) {
  const auto directory = std::filesystem::absolute(run.session.get_options().directory / "faults");
  const std::filesystem::path path = directory / failing_target;
  std::filesystem::create_directory(directory);
  set_disk_fault(path, DiskFault::none);
  // The other faults are measured without the shim.
  const std::string preload = "LD_PRELOAD=" + get_shim_path().string();
  const pid_t pid = run.cluster.find_pid(failing_target).value_or(0);
  if (read_text_file(fmt::format("/proc/{}/environ", pid)).value_or("").find(preload) ==
      std::string::npos) {
    run.cluster.stop_node(failing_target);
    run.start_node(failing_target, {preload, "FENCEVOL_FAULT_DIRECTORY=" + directory.string()});
    wait_for_fail_back(run);
  }

  run.recorder.begin_phase("onset", true);
  const Duration fault_time = run.events.record_action("disk fault", failing_target);
  set_disk_fault(path, fault);
  run.fleet.wait_for_duration(slow_target_deadline);
  const Phase onset = run.recorder.end_phase();
  run.recorder.begin_phase("excluded", true);
  const Phase excluded = end_fault_phase(run);
  run.recorder.begin_phase("rejoin", false);
  wait_for_exclusion(run, failing_target);
  run.session.add_finding(
      {"exclusion_after_ms",
       to_milliseconds(find_last_event_delay(run.events.fetch_events(), "exclusion", fault_time))});
  run.session.add_finding(
      {"longest_stall_ms", to_milliseconds(onset.statistics.find_longest_stall())});
  run.session.add_finding({"p99_after_3_s_ms", compute_saved_write_p99_ms(excluded),
                           usual_latency_factor * compute_saved_write_p99_ms(baseline)});
  const TimePoint repair_time = run.fleet.get_time();
  set_disk_fault(path, DiskFault::none);
  wait_for_two_copies(run);
  run.session.add_finding({"rejoin_ms", to_milliseconds(run.fleet.get_time() - repair_time)});
}

void inject_slow_disk(ScenarioRun& run, const Phase& baseline) {
  inject_disk_fault(run, baseline, DiskFault::slow);
}

void inject_read_errors(ScenarioRun& run, const Phase& baseline) {
  inject_disk_fault(run, baseline, DiskFault::unreadable);
}

// No disk migrates meanwhile, since its commands would fail on a stopped host.
void restart_nodes(ScenarioRun& run, const std::function<void()>& restart) {
  run.fleet.suspend_migrations();
  run.fleet.begin_reconnects(std::nullopt);
  restart();
  const Phase phase = end_fault_phase(run);
  run.session.add_finding({"duration_ms", to_milliseconds(phase.length)});
  add_stall_finding(run, phase, maintenance_stall_target_ms);
}

void run_rolling_restart(ScenarioRun& run, const Phase& /*baseline*/) {
  restart_nodes(run, [&run] { run.cluster.restart_cluster(); });
}

// A build with the next wire version; see tests/next_release/.
std::filesystem::path get_next_program_path() {
  return get_own_executable().replace_filename("fencevol-next");
}

void upgrade_cluster(ScenarioRun& run, const Phase& /*baseline*/) {
  const Json previous_level = run.cluster.fetch_status().at("wire_level");
  restart_nodes(run, [&] {
    run.cluster.restart_cluster(get_next_program_path());
    run.cluster.finalize_upgrade();
    run.wait_for_status("a higher wire level", [&](const Json& status) {
      return status.at("wire_level") > previous_level;
    });
  });
}

void rotate_key(ScenarioRun& run, const Phase& /*baseline*/) {
  const std::string old_key = run.cluster.read_key();
  const std::string new_key = run.cluster.generate_key();
  restart_nodes(run, [&] {
    for (const std::string& keys : {old_key + new_key, new_key + old_key, new_key}) {
      run.cluster.write_keys(keys);
      run.cluster.restart_cluster();
    }
  });
}

void set_monitor_count(ScenarioRun& run, size_t monitor_count) {
  run.cluster.start_cluster({fmt::format("--monitors={}", monitor_count)});
  run.wait_for_status("every monitor to vote", [monitor_count](const Json& status) {
    return std::cmp_equal(std::ranges::count_if(status.at("monitors"),
                                                [](const Json& monitor) {
                                                  return monitor.at("state") == "leader" ||
                                                         monitor.at("state") == "follower";
                                                }),
                          monitor_count);
  });
}

void add_monitors(ScenarioRun& run, const Phase& /*baseline*/) {
  set_monitor_count(run, added_monitor_total);
  add_stall_finding(run, end_fault_phase(run), maintenance_stall_target_ms);
}

void remove_monitors(ScenarioRun& run, const Phase& /*baseline*/) {
  run.recorder.begin_phase("setup", false);
  set_monitor_count(run, added_monitor_total);
  run.recorder.begin_phase("fault", true);
  set_monitor_count(run, added_monitor_total - 2);
  add_stall_finding(run, end_fault_phase(run), maintenance_stall_target_ms);
}

// The spare stands for another machine, so it gets the CPUs of the target that it will replace.
void start_spare(ScenarioRun& run) {
  const std::filesystem::path& directory = run.session.get_options().directory;
  const Result<std::string> cpu_options =
      read_text_file(directory / failing_target / "cpu-options");
  run.cluster.start_cluster({"--spares=1"});
  if (cpu_options) {
    run.cluster.stop_node("spare-0");
    if (const Status status = write_text_file(directory / "spare-0/cpu-options", *cpu_options);
        !status) {
      throw SetupError("{}", status.error().message);
    }
    run.start_node("spare-0");
  }
}

void inject_target_loss(ScenarioRun& run, const Phase& baseline) {
  run.recorder.begin_phase("setup", false);
  start_spare(run);
  run.recorder.begin_phase("fault", true);
  const Duration fault_time = run.kill_node(failing_target);
  wait_for_exclusion(run, failing_target);
  run.wait_for_status("spare-0 to be in use", [](const Json& status) {
    return get_node_status(status, "spares", "spare-0").at("state") == "in_use";
  });
  run.session.add_finding(
      {"replacement_after_ms", to_milliseconds(run.recorder.get_elapsed_time() - fault_time)});
  run.session.add_finding(
      {"verification_p99_ms", compute_saved_write_p99_ms(run.recorder.end_phase())});
  run.recorder.begin_phase("resync", true);
  wait_for_two_copies(run);
  const Phase resync = run.recorder.end_phase();
  add_resync_findings(run, baseline, resync);
  const double live_bytes =
      get_node_status(run.cluster.fetch_status(), "targets", "spare-0").at("live_bytes");
  run.session.add_finding({"copy_mb_per_s", live_bytes / 1e3 / to_milliseconds(resync.length)});
}

struct Fault {
  std::string_view name;
  // Starts in the phase "fault". Leaves every node running that the next fault needs.
  void (*inject)(ScenarioRun& run, const Phase& baseline);
  std::optional<uint32_t> host_index;
};

// `cluster up` resets the placement of threads, so the faults that run it follow the others.
constexpr auto faults = std::to_array<Fault>({
    {"host-restarted", inject_host_restart, restarted_host_index},
    {"host-paused", inject_host_pause, paused_host_index},
    {"host-dead", inject_host_death, lost_host_index},
    {"target-killed", inject_target_kill},
    {"target-silent", inject_target_pause},
    {"host-dead-in-resync", inject_host_death_in_resync, resync_lost_host_index},
    {"target-slow", inject_slow_disk},
    {"target-unreadable", inject_read_errors},
    {"rolling-restart", run_rolling_restart},
    {"key-rotation", rotate_key},
    {"spare", inject_target_loss},
    {"monitors-added", add_monitors},
    {"monitors-removed", remove_monitors},
    {"upgrade", upgrade_cluster},
});

// After `upgrade`, the program under test can start no node of that cluster.
bool is_selected(const ScenarioOptions& options, std::string_view name) {
  return options.fault_names.empty() ? name != "upgrade"
                                     : std::ranges::count(options.fault_names, name) != 0;
}

}  // namespace

std::vector<std::string> list_fault_names() {
  std::vector<std::string> names(faults.size());
  std::ranges::transform(faults, names.begin(), &Fault::name);
  return names;
}

ScenarioPlan make_fault_table_plan(const ScenarioOptions& options, uint32_t host_count) {
  if (host_count <= faulty_host_count) {
    throw SetupError("fault-table needs more than {} hosts, not {}", faulty_host_count, host_count);
  }
  if ((is_selected(options, "target-slow") || is_selected(options, "target-unreadable")) &&
      !std::filesystem::exists(get_shim_path())) {
    throw SetupError("the faults of a disk need {}; build the target fault_shim",
                     get_shim_path().string());
  }
  if (is_selected(options, "upgrade") && !std::filesystem::exists(get_next_program_path())) {
    throw SetupError("`upgrade` needs {}; build the target fencevol-next",
                     get_next_program_path().string());
  }
  ScenarioPlan plan = make_host_loss_plan(options, host_count);
  plan.settings = {"spare_delay=2s"};
  plan.auxiliary_disks.push_back(
      {.name = restarted_disk_suffix, .size = extent_size, .host_index = paused_host_index});
  return plan;
}

void run_fault_table(ScenarioRun& run) {
  for (const Fault& fault : faults) {
    if (fault.host_index && is_selected(run.options, fault.name)) {
      run.fleet.expect_host_loss(*fault.host_index);
    }
  }
  if (is_selected(run.options, "host-dead")) {
    acquire_locks(run);
  }
  const Phase baseline = run.measure_baseline();
  run.session.set_finding_prefix("baseline.");
  run.session.add_finding({"saved_write_p99_ms", compute_saved_write_p99_ms(baseline)});
  run.session.add_finding(
      {"longest_stall_ms", to_milliseconds(baseline.statistics.find_longest_stall())});
  for (const Fault& fault : faults) {
    if (is_selected(run.options, fault.name)) {
      wait_for_fail_back(run);
      run.events.record_action("begin", std::string(fault.name));
      run.session.set_finding_prefix(fmt::format("{}.", fault.name));
      run.recorder.begin_phase("fault", true);
      fault.inject(run, baseline);
      run.recorder.begin_phase("rejoin", false);
      wait_for_two_copies(run);
      run.fleet.end_fault();
    }
  }
  run.verify_recovery();
}

}  // namespace fencevol::bench
