#include "cli/shutdown_timer.h"

#include <gtest/gtest.h>

#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

TEST(ShutdownTimerTest, ExpiresOnlyAfterItsTimeoutWithoutProgress) {
  Simulator simulator;
  bool has_progress = true;
  bool has_expired = false;
  ShutdownTimer timer(
      simulator.start_process("host-0").get_main_loop(), 60s, [&] { return has_progress; }, [] {},
      [&] { has_expired = true; });
  timer.start_timer();
  simulator.run_for(10min);
  has_progress = false;
  simulator.run_for(58s);
  EXPECT_FALSE(has_expired);
  simulator.run_for(3s);
  EXPECT_TRUE(has_expired);
}

}  // namespace
}  // namespace fencevol
