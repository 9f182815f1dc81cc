#include "monitor/upgrade.h"

#include <gtest/gtest.h>

#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

// Every node runs the next release.
class UpgradeTest : public testing::Test {
 protected:
  static constexpr WireVersion next_level = max_wire_version + 1;

  UpgradeTest() {
    status.view.hosts = {{.name = "host-0", .state = HostState::active}};
    status.monitors = {{.name = "monitor-0", .release = next_release}};
    status.targets = {{.name = "target-0", .release = next_release}};
    status.spares = {{.name = "spare-0", .release = next_release}};
    status.hosts = {{.name = "host-0", .release = next_release}};
  }

  Result<Decision> decide_level(WireVersion level = next_level) const {
    return decide_finalization(status.view, status, level);
  }

  const Release next_release{"next", next_level};
  ClusterStatus status{.view = make_initial_view(make_cluster_config(1, 2, 0), 1s)};
};

TEST_F(UpgradeTest, EachOldOrUnknownNodePreventsFinalization) {
  for (Release* release : {&status.monitors[0].release, &status.targets[0].release,
                           &status.spares[0].release, &status.hosts[0].release}) {
    for (const Release& other : {get_own_release(), Release{}}) {
      *release = other;
      EXPECT_EQ(find_newest_wire_version(status), next_level);
      EXPECT_FALSE(decide_level());
    }
    *release = next_release;
  }
  EXPECT_EQ(decide_level().value().view.wire_level, next_level);
}

TEST_F(UpgradeTest, OnlyHostsWithAnEpochCount) {
  status.hosts[0].release = get_own_release();
  for (const HostState state :
       {HostState::active, HostState::fencing, HostState::fenced, HostState::stopped}) {
    status.view.hosts[0].state = state;
    EXPECT_EQ(decide_level().has_value(),
              state == HostState::fenced || state == HostState::stopped);
  }
}

TEST_F(UpgradeTest, RepeatedOrLowerRequestKeepsTheLevel) {
  status.view = decide_level().value().view;
  status.targets[0].release = {};
  for (const WireVersion level : {next_level, max_wire_version}) {
    const Decision decision = decide_level(level).value();
    EXPECT_EQ(decision.view.wire_level, next_level);
    EXPECT_TRUE(decision.events.empty());
  }
}

}  // namespace
}  // namespace fencevol
