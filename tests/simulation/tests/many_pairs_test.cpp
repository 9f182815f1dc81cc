// Takes a large cluster of several pairs through each kind of failure, and prints what the phases
// cost. FENCEVOL_HOST_COUNT and FENCEVOL_PAIR_COUNT set the size; journal/figures/scale.md has the
// results.
#include <gtest/gtest.h>

#include <ctime>

#include "host/host_admin.h"
#include "simulation/seed_run.h"
#include "simulation/simulator/environment.h"

namespace fencevol {
namespace {

class ManyPairs : public testing::Test {
 protected:
  ManyPairs() : cluster(1, make_config()) {}

  void TearDown() override {
    for (size_t pair = 0; pair < pair_count; ++pair) {
      const std::optional<Violation> violation = cluster.get_pair(pair).find_violation();
      EXPECT_FALSE(violation) << "pair " << pair << ": " << format_report(1, {violation});
    }
  }

  // Returns the simulated duration of the phase.
  Duration finish_phase(std::string_view name) {
    const std::clock_t cpu_time = std::clock();
    const Duration duration =
        simulator.get_time() - std::exchange(start_time_, simulator.get_time());
    fmt::print("{:<24}{:8.3f} s simulated {:8.3f} s of CPU {:6} memberships\n", name,
               std::chrono::duration<double>(duration).count(),
               static_cast<double>(cpu_time - start_cpu_time_) / CLOCKS_PER_SEC,
               count_memberships());
    start_cpu_time_ = cpu_time;
    return duration;
  }

  size_t count_memberships(HostState state = HostState::active) {
    size_t count = 0;
    for (size_t pair = 0; pair < pair_count; ++pair) {
      count += std::ranges::count(get_view(pair).hosts, state, &HostEntry::state);
    }
    return count;
  }

  const View& get_view(size_t pair) { return cluster.get_pair(pair).get_observer().get_view(); }

  void wait_until(const Function<bool() const>& is_done) {
    for (const Duration deadline = simulator.get_time() + 30s; !is_done();
         simulator.run_for(20ms)) {
      ASSERT_LT(simulator.get_time(), deadline);
    }
  }

  // Runs the task of each of `selected` at the same time.
  void run_clients(const std::vector<Client*>& selected, Task<Outcome> (*start)(Client&)) {
    size_t success_count = 0;
    for (Client* client : selected) {
      client->get_tasks().spawn(start(*client), [&success_count](Outcome outcome) {
        success_count += outcome == Outcome::success ? 1 : 0;
      });
    }
    wait_until([&] { return success_count == selected.size(); });
  }

  void open_disks(const std::vector<Client*>& selected) {
    run_clients(selected, [](Client& client) { return client.open_disk(); });
  }

  void save_and_read(const std::vector<Client*>& selected) {
    run_clients(selected, [](Client& client) {
      return client.execute_request(OperationKind::write, CellRange::make_blocks(0, 1), true);
    });
    run_clients(selected, [](Client& client) {
      return client.execute_request(OperationKind::read, CellRange::make_blocks(0, 1));
    });
  }

  // Each host has one disk, and consecutive hosts use different pairs.
  Client* start_client(size_t host, size_t disk_owner) {
    return &cluster.get_pair(disk_owner % pair_count).start_client(host, disk_owner / pair_count);
  }

  void kill_target(size_t index) { cluster.get_node(Role::target, index).process->kill_process(); }

  void start_all_nodes() {
    for (ClusterNode& node : cluster.get_all_nodes()) {
      cluster.start_node(node);
    }
    for (size_t pair = 0; pair < pair_count; ++pair) {
      simulator.run_for(20ms);
      wait_until([&] {
        return get_view(pair).is_fully_in_sync(TargetId{0}) &&
               get_view(pair).is_fully_in_sync(TargetId{1}) &&
               get_view(pair).is_name_filter_complete();
      });
    }
  }

  const size_t host_count = read_environment("FENCEVOL_HOST_COUNT", 24);
  const size_t pair_count = read_environment("FENCEVOL_PAIR_COUNT", 6);
  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();

 private:
  ClusterConfig make_config() const {
    ClusterConfig config = make_cluster_config(3, targets_per_pair * pair_count, host_count);
    for (NodeConfig& target : config.targets) {
      target.settings.target.store_size = gibibyte;
    }
    for (NodeConfig& host : config.hosts) {
      host.settings.host = {.cache_size = 4 * mebibyte, .dirty_limit = 2 * mebibyte};
    }
    return config;
  }

  Duration start_time_{};
  std::clock_t start_cpu_time_ = std::clock();
};

TEST_F(ManyPairs, SurviveTheLossOfATargetAPairAMonitorAndAQuarterOfTheHosts) {
  start_all_nodes();
  wait_until([&] { return get_view(0).hosts.size() == host_count; });
  finish_phase("start");
  std::vector<Client*> clients;
  for (size_t host = 0; host < host_count; ++host) {
    simulator.run_task(cluster.get_pair(host % pair_count).create_disk(host, mebibyte, 10s));
    clients.push_back(start_client(host, host));
  }
  finish_phase("create, in turn");
  open_disks(clients);
  save_and_read(clients);
  finish_phase("open and first writes");
  // Pair 0, the home pair and the pair of the disk, besides the hosts that rebuilt a filter.
  EXPECT_LE(count_memberships(), 3 * host_count + 2 * pair_count);

  kill_target(0);
  save_and_read(clients);
  EXPECT_LT(finish_phase("failover"), 1s);
  kill_target(2);
  kill_target(3);
  std::vector<Client*> other_clients;
  for (size_t host = 0; host < host_count; ++host) {
    if (host % pair_count != 1) {
      other_clients.push_back(clients[host]);
    }
  }
  save_and_read(other_clients);
  EXPECT_LT(finish_phase("beside a dead pair"), 200ms);
  start_all_nodes();
  save_and_read(clients);
  finish_phase("restart of the targets");
  cluster.get_node(Role::monitor, 0).machine.cut_power();
  simulator.run_for(2s);
  save_and_read(clients);
  finish_phase("loss of a monitor");
  EXPECT_EQ(count_memberships(HostState::fencing) + count_memberships(HostState::fenced), 0);

  const size_t lost_count = host_count / 4;
  std::vector<Client*> successors;
  for (size_t host = 0; host < lost_count; ++host) {
    for (size_t pair = 0; pair < pair_count; ++pair) {
      cluster.get_pair(pair).get_history().hosts[host].disruptions.push_back(
          {cluster.get_time(), never - 1h});
    }
    cluster.get_node(Role::host, host).machine.cut_power();
    successors.push_back(start_client(host + lost_count, host));
  }
  open_disks(successors);
  run_clients(successors, [](Client& client) {
    return client.execute_request(OperationKind::read, CellRange::make_blocks(0, 1));
  });
  EXPECT_LT(finish_phase("takeover of their disks"), 4s);
  save_and_read({clients.begin() + static_cast<ptrdiff_t>(lost_count), clients.end()});
}

}  // namespace
}  // namespace fencevol
