// How long the requests of random clients wait when a target stalls, in simulated time.
#include <gtest/gtest.h>

#include "simulation/workload.h"

namespace fencevol {
namespace {

constexpr uint64_t seed_count = 8;

void silence_target(ClusterNode& target, uint64_t variant) {
  if (variant % 2 == 0) {
    target.process->pause_process();
  } else {
    target.machine.cut_power();
  }
}

void pause_data_thread(ClusterNode& target, uint64_t variant) {
  std::vector<SimulatedLoop*> data_loops;
  for (const auto& loop : target.process->get_loops()) {
    if (loop->get_name().find("shard-group") != std::string::npos) {
      data_loops.push_back(loop.get());
    }
  }
  ASSERT_FALSE(data_loops.empty());
  data_loops[variant % data_loops.size()]->pause_loop();
}

bool is_modification(const OperationRecord& operation) {
  return operation.kind != OperationKind::read && operation.kind != OperationKind::flush;
}

// A client's first write to a single-writer disk waits until the previous writer has disconnected,
// also without a fault. Returns the end of that wait.
Duration get_admission_time(const History& history, const OperationRecord& operation) {
  const ClientRecord& client = history.get_client(operation);
  if (!is_modification(operation) ||
      history.disks[client.disk].policy_request_time > operation.end_time) {
    return operation.start_time;
  }
  Duration writer_close_time{};
  for (const OperationRecord& other : history.operations) {
    const ClientRecord& other_client = history.get_client(other);
    // Of two first writes that wait, one succeeds, and the other then waits for that client.
    const Duration end_limit = &other_client == &client ? operation.start_time : operation.end_time;
    if (!is_modification(other) || other.outcome != Outcome::success ||
        other.end_time > end_limit || other_client.disk != client.disk) {
      continue;
    }
    if (&other_client == &client) {
      return operation.start_time;
    }
    writer_close_time = history.connections[other.connection].close_time;
  }
  return std::clamp(writer_close_time, operation.start_time, operation.end_time);
}

// The later requests of a connection are queued behind its waiting first write.
Duration get_stall_start_time(const History& history, const OperationRecord& operation) {
  Duration start_time = operation.start_time;
  for (const OperationRecord& other : history.operations) {
    if (other.connection == operation.connection && other.start_time <= operation.start_time &&
        other.end_time > operation.start_time) {
      start_time = std::max(start_time, get_admission_time(history, other));
    }
  }
  return std::min(start_time, operation.end_time);
}

Duration measure_longest_stall(uint64_t seed, void (*inject_fault)(ClusterNode&, uint64_t)) {
  ClusterConfig config = make_cluster_config(3, 2, 4);
  for (NodeConfig& target : config.targets) {
    target.settings.target.store_size = gibibyte;
  }
  for (NodeConfig& host : config.hosts) {
    host.settings.host = {.cache_size = 16 * mebibyte, .dirty_limit = 8 * mebibyte};
  }
  SimulatedCluster cluster(seed, config);
  Simulator& simulator = cluster.get_simulator();
  Workload workload(cluster, false);
  EXPECT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
  EXPECT_TRUE(simulator.run_task(workload.start_clients()));
  simulator.run_for(2s + seed * 37 % 500 * 1ms);
  workload.start_burst(600);
  simulator.run_for(seed % 7 * 1ms);
  inject_fault(cluster.get_node(Role::target, seed % 2), seed / 2);
  simulator.run_for(20s);
  EXPECT_TRUE(simulator.run_task(workload.stop_clients(30s)));
  EXPECT_FALSE(cluster.find_violation());
  Duration longest{};
  const History& history = cluster.get_history();
  for (const OperationRecord& operation : history.operations) {
    if (operation.outcome != Outcome::unanswered) {
      longest = std::max(longest, operation.end_time - get_stall_start_time(history, operation));
    }
  }
  return longest;
}

TEST(FailoverStall, SilentTargetDelaysNoRequestMuchLongerThanTheTimeout) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    EXPECT_LT(measure_longest_stall(seed, silence_target), Settings{}.target_timeout + 200ms)
        << seed;
  }
}

TEST(FailoverStall, StuckDataThreadAddsOneLeaseTimeout) {
  const Duration limit = Settings{}.lease_timeout + Settings{}.target_timeout + 300ms;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    EXPECT_LT(measure_longest_stall(seed, pause_data_thread), limit) << seed;
  }
}

}  // namespace
}  // namespace fencevol
