#include "runtime/loop/work_scheduler.h"

#include <gtest/gtest.h>

#include "runtime/loop/task.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

class WorkSchedulerTest : public testing::Test {
 protected:
  Task<> run_steps(uint64_t flow_id, int count) {
    for (int index = 0; index < count; ++index) {
      co_await wait_for_step(loop, {WorkFlow::Kind::process, flow_id});
      ++step_counts[flow_id];
      ++total_step_count;
    }
  }

  Simulator simulator;
  EventLoop& loop = simulator.start_process("host").get_main_loop();
  std::map<uint64_t, int> step_counts;
  int total_step_count = 0;
  TaskScope tasks;
};

TEST_F(WorkSchedulerTest, RunsLightWorkWithoutASuspension) {
  for (int round = 0; round < 100; ++round) {
    tasks.spawn(run_steps(1, 100));
    ASSERT_TRUE(tasks.is_empty());
    simulator.run_for(100ms);
  }
}

TEST_F(WorkSchedulerTest, ANewFlowPrecedesThousandsOfBusyOnes) {
  constexpr uint64_t flow_count = 2000;
  for (uint64_t id = 1; id <= flow_count; ++id) {
    tasks.spawn(run_steps(id, 10'000));
  }
  ASSERT_TRUE(simulator.run_until([&] { return step_counts.size() == flow_count; }));
  const int start_count = total_step_count;
  tasks.spawn(run_steps(0, 1));
  ASSERT_TRUE(simulator.run_until([&] { return step_counts.contains(0); }));
  EXPECT_LT(total_step_count - start_count, 1000);
}

TEST_F(WorkSchedulerTest, AFlowGainsNothingFromMoreTasks) {
  for (int index = 0; index < 1000; ++index) {
    tasks.spawn(run_steps(1, 1000));
  }
  tasks.spawn(run_steps(2, 100'000));
  ASSERT_TRUE(simulator.run_until([&] { return total_step_count >= 100'000; }));
  EXPECT_GT(step_counts[2], 45'000);
}

TEST_F(WorkSchedulerTest, SkipsACancelledTask) {
  tasks.spawn(run_steps(1, 10'000));
  tasks.cancel_all();
  const int cancelled_count = total_step_count;
  tasks.spawn(run_steps(2, 10'000));
  ASSERT_TRUE(simulator.run_until([&] { return tasks.is_empty(); }));
  EXPECT_EQ(total_step_count, cancelled_count + 10'000);
}

}  // namespace
}  // namespace fencevol
