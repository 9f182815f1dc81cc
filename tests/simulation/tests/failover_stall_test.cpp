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

using Interval = std::pair<Duration, Duration>;

// A client's first write to a single-writer disk waits while another writer is connected, also
// without a fault. Returns those waits. There are several if another waiting write is admitted.
std::vector<Interval> list_admission_waits(const History& history,
                                           const OperationRecord& operation) {
  const ClientRecord& client = history.get_client(operation);
  if (!is_modification(operation) ||
      history.disks[client.disk].policy_request_time > operation.end_time) {
    return {};
  }
  std::vector<Interval> waits;
  for (const OperationRecord& other : history.operations) {
    const ClientRecord& other_client = history.get_client(other);
    if (!is_modification(other) || other.outcome != Outcome::success ||
        other_client.disk != client.disk) {
      continue;
    }
    if (&other_client != &client) {
      waits.emplace_back(other.end_time, std::min(history.connections[other.connection].close_time,
                                                  operation.end_time));
    } else if (other.end_time <= operation.start_time &&
               history.connections[other.connection].close_time >
                   history.connections[operation.connection].connect_time) {
      return {};  // A process that has closed the disk in between is a new client.
    }
  }
  std::erase_if(waits, [](const Interval& wait) { return wait.first >= wait.second; });
  return waits;
}

// Returns the longest part of the operation in which its connection waited for no other writer.
// The later requests of a connection are queued behind its waiting first write.
Duration measure_stall(const History& history, const OperationRecord& operation) {
  std::vector<Interval> waits{{operation.end_time, operation.end_time}};
  for (const OperationRecord& other : history.operations) {
    if (other.connection == operation.connection && other.start_time <= operation.start_time &&
        other.end_time > operation.start_time) {
      std::ranges::copy(list_admission_waits(history, other), std::back_inserter(waits));
    }
  }
  std::ranges::sort(waits);
  Duration longest{};
  Duration stall_start_time = operation.start_time;
  for (const auto& [start_time, end_time] : waits) {
    longest = std::max(longest, std::min(start_time, operation.end_time) - stall_start_time);
    stall_start_time = std::max(stall_start_time, end_time);
  }
  return longest;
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
      longest = std::max(longest, measure_stall(history, operation));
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
