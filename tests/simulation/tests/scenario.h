// The fixture of scripted scenarios: a healthy cluster of 3 monitors, 2 targets and 3 hosts with
// one disk. When a test ends, its whole history must pass the checkers.
#pragma once

#include <gtest/gtest.h>

#include "protocol/geometry.h"
#include "simulation/cluster.h"

namespace fencevol {

inline void PrintTo(Outcome outcome, std::ostream* output) {
  *output << get_outcome_name(outcome);
}

class Scenario : public testing::Test {
 protected:
  // A request that was sent and may not have been answered yet.
  using PendingRequest = std::shared_ptr<std::optional<Outcome>>;

  explicit Scenario(uint64_t store_size = 1 * gibibyte, size_t host_count = 3);
  void SetUp() override;
  void TearDown() override;

  ClusterNode& get_monitor(size_t index) { return cluster.get_node(Role::monitor, index); }
  ClusterNode& get_target(size_t index) { return cluster.get_node(Role::target, index); }
  ClusterNode& get_host(size_t index) { return cluster.get_node(Role::host, index); }
  ClusterStatus fetch_status() { return simulator.run_task(cluster.fetch_status()).value(); }
  // Hosts are numbered in the view in the order in which they joined.
  size_t get_host_id(size_t host);
  void wait_until_healthy();
  // Without this call, a fence of the host fails the test.
  void allow_fence(size_t host);
  size_t count_fences() const;

  Client& open_client(size_t host);
  PendingRequest send_request(Client& client, OperationKind kind, CellRange cells = {},
                              bool is_fua = false);
  Outcome wait_for_answer(const PendingRequest& request);
  Outcome run_request(Client& client, OperationKind kind, CellRange cells = {});

  // These expect success, and return the value that they wrote or read.
  CellValue write_blocks(Client& client, uint64_t first_block, uint64_t block_count = 1);
  CellValue save_blocks(Client& client, uint64_t first_block, uint64_t block_count = 1);
  CellValue read_block(Client& client, uint64_t block);

  // The value of the newest write that a client has sent.
  CellValue get_last_value() const { return history.operations.size() - 1; }

  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  SimulatedNetwork& network = cluster.get_network();
  History& history = cluster.get_history();
  size_t disk = 0;
};

}  // namespace fencevol
