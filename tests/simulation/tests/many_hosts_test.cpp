// Takes a large cluster through each change of membership, and prints the CPU time that the phases
// take. FENCEVOL_HOST_COUNT sets the size; journal/figures/scale.md has the results.
#include <ctime>

#include "base/counters.h"
#include "simulation/simulator/environment.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

size_t get_host_count() {
  return read_environment("FENCEVOL_HOST_COUNT", 24);
}

class ManyHosts : public Scenario {
 protected:
  explicit ManyHosts(size_t host_count = get_host_count()) : Scenario(16 * gibibyte, host_count) {}

  void finish_phase(std::string_view name) {
    const std::clock_t cpu_time = std::clock();
    const std::chrono::duration<double> simulated = simulator.get_time() - phase_start_time_;
    fmt::print("{:<24}{:8.3f} s simulated {:8.3f} s of CPU\n", name, simulated.count(),
               static_cast<double>(cpu_time - phase_start_cpu_time_) / CLOCKS_PER_SEC);
    phase_start_time_ = simulator.get_time();
    phase_start_cpu_time_ = cpu_time;
  }

  // Each client saves a write to `get_block(index of the client)`, all at the same time.
  void save_on_all_hosts(const Function<uint64_t(size_t) const>& get_block) {
    std::vector<PendingRequest> requests;
    requests.reserve(clients.size());
    for (size_t index = 0; index < clients.size(); ++index) {
      requests.push_back(send_request(*clients[index], OperationKind::write,
                                      CellRange::make_blocks(get_block(index), 1), true));
    }
    for (const PendingRequest& request : requests) {
      ASSERT_EQ(wait_for_answer(request), Outcome::success);
    }
  }

  std::vector<Client*> clients;

 private:
  Duration phase_start_time_{};
  std::clock_t phase_start_cpu_time_ = std::clock();
};

TEST_F(ManyHosts, SurviveTheLossOfATargetAndOfAQuarterOfTheHosts) {
  const size_t host_count = get_host_count();
  const auto get_own_block = [](size_t index) { return index * blocks_per_extent; };
  finish_phase("join");
  simulator.run_for(2s);
  finish_phase("idle");

  for (size_t host = 0; host < host_count; ++host) {
    clients.push_back(&open_client(host));
  }
  finish_phase("open one disk, in turn");
  save_on_all_hosts(get_own_block);
  finish_phase("first writes");
  save_on_all_hosts([](size_t index) { return 1 + index / 4; });
  finish_phase("writes to one extent");
  for (Client* client : clients) {
    read_block(*client, get_own_block(host_count - 1));
  }
  finish_phase("read one block, in turn");
  save_blocks(*clients.front(), get_own_block(host_count - 1));
  finish_phase("overwrite that block");

  for (size_t target = 0; target < 2; ++target) {
    get_target(target).process->kill_process();
    save_on_all_hosts(get_own_block);
    finish_phase("failover");
    cluster.start_node(get_target(target));
    wait_until_healthy();
    simulator.run_for(2s);
    finish_phase("resync");
  }

  const size_t lost_count = host_count / 4;
  for (size_t host = host_count - lost_count; host < host_count; ++host) {
    allow_fence(host);
    get_host(host).machine.cut_power();
  }
  clients.resize(host_count - lost_count);
  save_on_all_hosts([&](size_t index) { return get_own_block(host_count - 1 - index); });
  finish_phase("fence");
  for (size_t host = clients.size(); host < host_count; ++host) {
    cluster.start_node(get_host(host));
  }
  wait_until_healthy();
  finish_phase("rejoin");
  EXPECT_EQ(count_fences(), lost_count);
}

// The least number of hosts with which idle sessions skip pings.
class LargePair : public ManyHosts {
 protected:
  LargePair() : ManyHosts(128) {}
};

TEST_F(LargePair, IdleSessionsSkipPingsAndAWaiterStillGetsASilentHolderFenced) {
  Client& holder = open_client(0);
  Client& waiter = open_client(1);
  save_blocks(holder, 0);
  const uint64_t initial_count = named_counter<"volume.idle_ping_skipped">;
  simulator.run_for(2s);
  // Of 10 pings in each session, every second one is skipped.
  EXPECT_GE(named_counter<"volume.idle_ping_skipped"> - initial_count,
            4 * 128 * cluster.get_config().data_shard_count);
  EXPECT_EQ(count_fences(), 0);

  allow_fence(0);
  get_host(0).machine.cut_power();
  const Duration start_time = simulator.get_time();
  save_blocks(waiter, 0);
  EXPECT_LT(simulator.get_time() - start_time, 2s);
  EXPECT_EQ(count_fences(), 1);
  cluster.start_node(get_host(0));
}

TEST_F(LargePair, IdleSessionsSendNoMorePingsToALatePrimary) {
  simulator.run_for(2s);
  const auto set_latency = [this](Duration latency) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      for (const ClusterNode* host : cluster.get_nodes(Role::host)) {
        network.get_link(target->machine, host->machine).conditions = {latency, latency};
      }
    }
  };
  set_latency(350ms);
  const uint64_t initial_count = named_counter<"volume.idle_ping_skipped">;
  simulator.run_for(2s);
  EXPECT_GE(named_counter<"volume.idle_ping_skipped"> - initial_count,
            5 * 128 * cluster.get_config().data_shard_count);
  set_latency(100us);
}

}  // namespace
}  // namespace fencevol
