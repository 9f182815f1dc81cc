#include "bench/scenarios/host_scenarios.h"

#include <fmt/format.h>

#include "bench/scenarios/probe_connection.h"
#include "protocol/geometry.h"

namespace fencevol::bench {
namespace {

const std::string lost_host = "host-0";
const std::string auxiliary_disk_suffix = "auxiliary";

constexpr uint64_t first_writes_per_step = 250;
// A journal far above the required length may be half full, and its checkpoint under way.
constexpr uint64_t max_excess_transaction_count = 4000;
constexpr uint32_t max_dirtying_pass_count = 20;
constexpr uint64_t sampled_lock_count = 256;

const Json& get_lost_host(const Json& status) {
  return get_node_status(status, "hosts", lost_host);
}

// Leaves room to fill the journal until its next checkpoint, and then again.
uint64_t count_auxiliary_extents(const ScenarioOptions& options) {
  return options.lock_count + uint64_t{options.transaction_count} + 50'000;
}

void flush_disk(ScenarioRun& run) {
  run.fleet.wait_for_clients(run.start_batch(0, {{.command = Command::flush}}, 1));
}

// Each first write is a transaction. Returns the status that shows the precondition of S2. The
// status counts earlier transactions too, whose blocks the write-back may have written in place,
// so the required number must have been made here, since the journal's last checkpoint.
Json fill_journal(ScenarioRun& run) {
  const ScenarioOptions& options = run.options;
  uint64_t own_count = 0;
  uint64_t previous_count = 0;
  for (uint64_t extent = options.lock_count;; extent += first_writes_per_step) {
    Json host = get_lost_host(run.cluster.fetch_status());
    const uint64_t pending_count = host.at("journal_pending_transactions");
    own_count = pending_count < std::exchange(previous_count, pending_count) ? 0 : own_count;
    if (host.at("lock_count") >= options.lock_count && own_count >= options.transaction_count &&
        pending_count >= options.transaction_count &&
        pending_count <= options.transaction_count + max_excess_transaction_count) {
      return host;
    }
    if (extent + first_writes_per_step > count_auxiliary_extents(options)) {
      throw CheckError("precondition of {} locks and {} transactions not reached: {}",
                       options.lock_count, options.transaction_count, host.dump());
    }
    std::vector<Operation> operations = make_strided_operations(
        Command::write, extent * extent_size, first_writes_per_step, bytes_per_block, extent_size);
    operations.push_back({.command = Command::flush});
    run.fleet.wait_for_clients(run.start_batch(0, std::move(operations), 1));
    own_count += first_writes_per_step;
  }
}

// I5: the fence and the replay precede the first grant. Returns the replayed transactions.
uint64_t check_event_order(const Json& events, Duration fault_time) {
  const std::array<std::string, 4> kinds = {"fencing", "replay", "fenced", "first_grant"};
  std::map<std::string, Json> first_events;
  for (const Json& event : events) {
    if (event.at("subject") == lost_host && get_event_time(event) >= fault_time) {
      first_events.try_emplace(event.at("kind").get<std::string>(), event);
    }
  }
  for (size_t index = 0; index < kinds.size(); ++index) {
    if (!first_events.contains(kinds[index]) ||
        (index > 0 && get_event_time(first_events[kinds[index]]) <
                          get_event_time(first_events[kinds[index - 1]]))) {
      throw CheckError("expected the events {} of {} in that order, got {}", fmt::join(kinds, ", "),
                       lost_host, Json(first_events).dump());
    }
  }
  // The detail reads "epoch E: N transactions, ...".
  const std::string detail = first_events["replay"].at("detail");
  return std::stoull(detail.substr(detail.find(':') + 1));
}

void wait_for_rejoin(ScenarioRun& run) {
  const Json initial_epoch = get_lost_host(run.initial_status).at("epoch");
  run.wait_for_status(lost_host + " to rejoin under a new epoch", [&](const Json& status) {
    const Json& host = get_lost_host(status);
    return host.at("state") == "active" && host.at("epoch") > initial_epoch;
  });
}

// I6: the host refuses this process, which is stale. It serves a new process, with current data.
void check_clients_after_rejoin(ScenarioRun& run) {
  const std::string socket_path = run.cluster.get_socket_path(lost_host);
  const std::string disk_name = run.session.get_disk_name(auxiliary_disk_suffix);
  ProbeConnection reconnection(run.fleet, socket_path, disk_name);
  if (reconnection.wait_until_opened(run.options.timeout)) {
    reconnection.send_request(Command::read, {0, sectors_per_block});
    reconnection.send_request(Command::flush, {});
    if (reconnection.wait_for_replies(run.options.timeout) != 0) {
      throw CheckError("P7: {} served a stale client after it reconnected", lost_host);
    }
  }
  const ProgramResult result =
      run_program({get_own_executable(), "verify", "--socket", socket_path, "--state",
                   run.session.get_options().state_path, "--disk", disk_name});
  if (result.exit_status != 0) {
    throw CheckError("a new client of {} failed: {}", lost_host, result.error_output);
  }
}

void run_host_loss(ScenarioRun& run, bool is_killed) {
  const ScenarioOptions& options = run.options;
  run.fleet.expect_host_loss(lost_host_index);
  acquire_locks(run);
  const Phase baseline = run.measure_baseline();
  const Json host = fill_journal(run);
  // Filling the journal can take longer than the baseline, and an overload can begin meanwhile.
  const Phase preparation = run.recorder.end_phase();
  run.session.add_finding(
      {"baseline_stall_ms",
       to_milliseconds(std::max(baseline.statistics.find_longest_private_stall(),
                                preparation.statistics.find_longest_private_stall()))});
  run.session.add_finding({"lock_count", host.at("lock_count")});

  run.recorder.begin_phase("fault", true);
  const Duration signal_time = measure_host_loss(run, lost_host_index, is_killed);

  run.recorder.begin_phase("rejoin", true);
  const uint64_t replayed_count = check_event_order(run.events.fetch_events(), signal_time);
  run.session.add_finding({"replayed_transaction_count", static_cast<double>(replayed_count)});
  if (replayed_count < options.transaction_count) {
    throw CheckError("precondition lost: {} transactions were replayed, expected at least {}",
                     replayed_count, options.transaction_count);
  }
  is_killed ? run.start_node(lost_host) : run.resume_node(lost_host);
  wait_for_rejoin(run);
  run.verify_recovery();
  run.assert_hosts_unfenced({lost_host});
  check_clients_after_rejoin(run);
}

uint64_t count_dirty_extents(const ScenarioOptions& options) {
  return divide_round_up(options.dirty_size, extent_size);
}

}  // namespace

std::string get_host_name(uint32_t host_index) {
  return fmt::format("host-{}", host_index);
}

// A lock record covers one extent at most, so one block in each extent makes one record each.
void acquire_locks(ScenarioRun& run) {
  run.fleet.wait_for_clients(
      run.start_batch(0,
                      make_strided_operations(Command::write, 0, run.options.lock_count,
                                              bytes_per_block, extent_size),
                      64));
  flush_disk(run);
}

Duration measure_host_loss(ScenarioRun& run, uint32_t host_index, bool is_killed) {
  const ScenarioOptions& options = run.options;
  run.fleet.begin_host_loss();
  const TimePoint fault_time = run.fleet.get_time();
  const auto add_takeover_time = [&](const char* name) {
    run.session.add_finding(
        {name, to_milliseconds(run.fleet.get_time() - fault_time), takeover_target_ms});
  };
  const std::string host_name = get_host_name(host_index);
  const Duration signal_time = is_killed ? run.kill_node(host_name) : run.pause_node(host_name);
  run.fleet.wait_for_clients(run.fleet.restart_clients(host_index));
  add_takeover_time("disks_usable_ms");
  if (host_index == lost_host_index) {
    const uint64_t stride = divide_round_up(options.lock_count, sampled_lock_count);
    run.fleet.wait_for_clients(
        run.start_batch(0,
                        make_strided_operations(Command::write, 0, options.lock_count / stride,
                                                bytes_per_block, stride * extent_size),
                        64));
    add_takeover_time("locks_usable_ms");
  }
  // The rest of the locks is freed in the background, which must stall nobody either.
  run.fleet.wait_for_duration(options.outage_length);
  const Phase fault = run.recorder.end_phase();
  run.session.add_finding({"unrelated_stall_ms",
                           to_milliseconds(fault.statistics.find_longest_private_stall()),
                           unrelated_stall_target_ms});
  return signal_time;
}

ScenarioPlan make_host_loss_plan(const ScenarioOptions& options, uint32_t /*host_count*/) {
  return {.settings = {lost_host + ":host.dirty_timeout=1h",
                       fmt::format("{}:host.max_locks={}", lost_host,
                                   2 * count_auxiliary_extents(options) + 262'144)},
          .auxiliary_disks = {{.name = auxiliary_disk_suffix,
                               .size = count_auxiliary_extents(options) * extent_size,
                               .host_index = lost_host_index}}};
}

void run_host_killed(ScenarioRun& run) {
  run_host_loss(run, true);
}
void run_host_stopped(ScenarioRun& run) {
  run_host_loss(run, false);
}

void run_storm_host_killed(ScenarioRun& run) {
  run.fleet.expect_host_loss(lost_host_index);
  run.measure_baseline();
  if (run.cluster.fetch_counter("lock.enter_direct_mode") == 0) {
    throw CheckError("precondition not reached: no block has entered direct mode");
  }

  run.recorder.begin_phase("fault", true);
  run.fleet.begin_host_loss();
  run.kill_node(lost_host);
  run.fleet.wait_for_clients(run.fleet.restart_clients(lost_host_index));
  run.fleet.wait_for_duration(run.options.outage_length);
  const Histogram latencies = run.recorder.end_phase().statistics.merge_classes(
      {LatencyClass::shared_read, LatencyClass::shared_write, LatencyClass::shared_saved_write});
  run.session.add_finding(
      {"direct_stall_ms", to_milliseconds(latencies.get_max()), unrelated_stall_target_ms});

  run.recorder.begin_phase("rejoin", true);
  run.start_node(lost_host);
  wait_for_rejoin(run);
  run.verify_recovery();
  run.assert_hosts_unfenced({lost_host});
}

ScenarioPlan make_host_pause_plan(const ScenarioOptions& options, uint32_t /*host_count*/) {
  const uint64_t disk_size = count_dirty_extents(options) * extent_size;
  return {
      .settings = {lost_host + ":host.dirty_timeout=1h",
                   fmt::format("{}:host.cache_size={}", lost_host, 4 * disk_size + 256 * mebibyte)},
      .auxiliary_disks = {
          {.name = auxiliary_disk_suffix, .size = disk_size, .host_index = lost_host_index}}};
}

void run_host_paused(ScenarioRun& run) {
  const ScenarioOptions& options = run.options;
  const uint64_t extent_count = count_dirty_extents(options);
  const auto write_extents = [&run](uint64_t count, uint64_t size, uint64_t stride) {
    run.fleet.wait_for_clients(
        run.start_batch(0, make_strided_operations(Command::write, 0, count, size, stride), 8));
  };
  run.fleet.expect_host_loss(lost_host_index);
  // Saved blocks under the dirty data: after the loss they must not read as zeros (P1).
  write_extents(extent_count, bytes_per_block, extent_size);
  flush_disk(run);
  ProbeConnection old_client(run.fleet, run.cluster.get_socket_path(lost_host),
                             run.session.get_disk_name(auxiliary_disk_suffix));
  if (!old_client.wait_until_opened(options.timeout)) {
    throw CheckError("{} refused a second connection to a disk", lost_host);
  }
  run.measure_baseline();
  Json host;
  const auto has_dirty_data = [&] {
    host = get_lost_host(run.cluster.fetch_status());
    return host.at("dirty_bytes") >= options.dirty_size;
  };
  // A host writes through while it waits for space credit, so one pass may leave some blocks clean.
  for (uint32_t pass = 0; !run.fleet.wait_until(has_dirty_data, 300ms, 50ms); ++pass) {
    if (pass == max_dirtying_pass_count) {
      throw CheckError("precondition of {} dirty bytes not reached: {}", options.dirty_size,
                       host.dump());
    }
    write_extents(extent_count, extent_size, extent_size);
  }
  run.session.add_finding({"dirty_bytes", host.at("dirty_bytes")});

  run.recorder.begin_phase("fault", true);
  run.fleet.begin_host_loss();
  const TimePoint fault_time = run.fleet.get_time();
  run.pause_node(lost_host);
  // The restart reads all of the dirty range, and so fixes what it must hold from now on (P3).
  run.fleet.wait_for_clients(run.fleet.restart_clients(lost_host_index));
  write_extents(divide_round_up(extent_count, 4), 16 * bytes_per_block, 4 * extent_size);
  flush_disk(run);
  // The host finds these requests waiting when it resumes, with the block in its cache.
  old_client.send_request(Command::read, {0, sectors_per_block});
  old_client.send_request(Command::write, {0, sectors_per_block});
  old_client.send_request(Command::flush, {});
  run.fleet.wait_for_duration(fault_time + options.pause_length - run.fleet.get_time());

  run.recorder.begin_phase("resume", true);
  run.resume_node(lost_host);
  if (const uint32_t count = old_client.wait_for_replies(options.timeout); count != 0) {
    throw CheckError("I1: {} answered {} requests with success after it was fenced", lost_host,
                     count);
  }
  wait_for_rejoin(run);
  run.verify_recovery();
  run.assert_hosts_unfenced({lost_host});
  check_clients_after_rejoin(run);
}

}  // namespace fencevol::bench
