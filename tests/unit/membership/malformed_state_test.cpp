// Stored views whose checksum is correct but whose values are out of range, as the fuzzer of the
// monitor's state file produces them. Such a slot counts as corrupt.
#include <gtest/gtest.h>

#include "monitor/recovery/state_file.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

View make_valid_view() {
  return {.hosts = {{.name = "host-0", .state = HostState::stopped}},
          .targets = {{"target-0"}, {"target-1"}},
          .shards = {{.replicas = {TargetId{0}, TargetId{1}}, .in_sync = {TargetId{0}}}},
          .max_lease_timeout = 1s};
}

// Saves `view` as a monitor's only state, and returns whether the next process loads it.
bool is_view_loaded(const View& view) {
  Simulator simulator;
  simulator.get_cluster_config() = make_cluster_config(1, 2, 1);
  SimulatedProcess& writer = simulator.start_process("monitor-0");
  EXPECT_TRUE(simulator.run_task(writer.create_object<StateFile>(writer.get_context())
                                     .format({.view = std::make_shared<const View>(view)})));
  writer.kill_process();
  SimulatedProcess& reader = simulator.start_process("monitor-0");
  const Result<LoadedState> loaded =
      simulator.run_task(reader.create_object<StateFile>(reader.get_context()).load());
  return loaded.value().state.condition != DiskCondition::lost;
}

TEST(MalformedStateTest, ValidViewIsLoaded) {
  EXPECT_TRUE(is_view_loaded(make_valid_view()));
}

TEST(MalformedStateTest, ViewWithAnInvalidTargetIsNotLoaded) {
  constexpr TargetId unknown_target{2};
  std::vector views(6, make_valid_view());
  views[0].shards[0].primary = unknown_target;
  views[1].shards[0].replicas.back() = unknown_target;
  views[2].shards[0].replicas.back() = TargetId{0};
  views[3].shards[0].in_sync.push_back(unknown_target);
  views[4].shards[0].in_sync.clear();
  views[5].shards[0].unconfirmed_exclusions.push_back(unknown_target);
  for (size_t index = 0; index < views.size(); ++index) {
    EXPECT_FALSE(is_view_loaded(views[index])) << "index=" << index;
  }
}

TEST(MalformedStateTest, ViewWithAnInvalidLeaseTimeoutIsNotLoaded) {
  for (const Duration timeout : {Duration::max(), Duration(-1s)}) {
    View view = make_valid_view();
    view.max_lease_timeout = timeout;
    EXPECT_FALSE(is_view_loaded(view)) << "max_lease_timeout=" << timeout.count();
  }
}

TEST(MalformedStateTest, ViewWithAnInvalidHostStateIsNotLoaded) {
  View view = make_valid_view();
  view.hosts[0].state = get_next(HostState::stopped);
  EXPECT_FALSE(is_view_loaded(view));
}

}  // namespace
}  // namespace fencevol
