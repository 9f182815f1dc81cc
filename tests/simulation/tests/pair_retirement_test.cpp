// A retired pair needs no targets.
#include "cluster/name_messages.h"
#include "simulation/tests/pair_scenario.h"

namespace fencevol {
namespace {

class PairRetirementTest : public PairScenario {
 protected:
  static constexpr size_t retired_index = 2;

  // Returns whether a monitor has committed `change`.
  bool change_pair(const decltype(NameFilterRequest::change)& change) {
    SimulatedCluster& pair = cluster.get_pair(retired_index);
    const NameFilterRequest request{pair.get_config().cluster_id, change};
    return std::ranges::any_of(pair.get_config().monitors, [&](const NodeConfig& monitor) {
      return simulator
          .run_task(call_remote<std::monostate>(
              pair.get_controller_loop(), {monitor.address, name_change_channel}, request, 2s))
          .has_value();
    });
  }
};

TEST_F(PairRetirementTest, DisksAreCreatedAfterAColdStartWithoutItsTargets) {
  EXPECT_FALSE(change_pair(PairRetirement{}));
  ASSERT_TRUE(change_pair(PairClosure{true}));
  simulator.run_for(5s);  // A host counts the names.
  ASSERT_TRUE(change_pair(PairRetirement{}));
  EXPECT_FALSE(change_pair(PairClosure{false}));

  for (size_t index = 0; index < targets_per_pair; ++index) {
    cluster.get_node(Role::target, retired_index * targets_per_pair + index).machine.cut_power();
  }
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    monitor->machine.cut_power();
  }
  for (ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    cluster.start_node(*monitor);
  }
  simulator.run_for(10s);
  for (const NodeConfig& host : cluster.get_config().hosts) {
    const CreateDisksRequest request{{"disk-of-" + host.name}, mebibyte};
    const auto created = simulator.run_task(
        call_host(cluster.get_controller_loop(), host.address, request, 5s, PairIndex{1}));
    EXPECT_TRUE(created) << created.error().message;
  }
  const auto status = simulator.run_task(cluster.get_pair(retired_index).fetch_status());
  ASSERT_TRUE(status);
  EXPECT_TRUE(status->has_quorum && status->view.is_retired && !status->is_view_unconfirmed);
}

}  // namespace
}  // namespace fencevol
