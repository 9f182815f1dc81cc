#include <gtest/gtest.h>

#include "cluster/loop_watchdog.h"
#include "cluster/overload.h"
#include "cluster/saturation_detector.h"

namespace fencevol {
namespace {

TEST(ExtendTimeout, GrowsWithTheDelayBetweenTheTimeoutAndTheLimit) {
  EXPECT_EQ(extend_timeout(700ms, 40ms, 15s), 700ms);
  EXPECT_EQ(extend_timeout(700ms, 100ms, 15s), 1600ms);
  EXPECT_EQ(extend_timeout(700ms, Duration::max(), 15s), 15s);
  EXPECT_EQ(extend_timeout(20s, 10s, 15s), 20s);
}

class SaturationDetectorTest : public testing::TestWithParam<uint64_t NetworkTraffic::*> {
 protected:
  // Returns the verdict at the end.
  bool carry_traffic(uint64_t megabytes_per_second, Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100ms) {
      totals_.*GetParam() += megabytes_per_second * 100'000;
      detector_.record_sample(totals_, now_);
    }
    return detector_.is_saturated();
  }

 private:
  SaturationDetector detector_{700ms};
  NetworkTraffic totals_;
  TimePoint now_;
};

TEST_P(SaturationDetectorTest, ComparesTheRateWithItsPeak) {
  EXPECT_TRUE(carry_traffic(100, 5s));
  EXPECT_TRUE(carry_traffic(75, 5s));
  EXPECT_FALSE(carry_traffic(50, 60s));
  EXPECT_TRUE(carry_traffic(100, 600ms));
  EXPECT_FALSE(carry_traffic(0, 300ms));
}

TEST_P(SaturationDetectorTest, IgnoresALowPeak) {
  EXPECT_FALSE(carry_traffic(1, 5s));
}

TEST_P(SaturationDetectorTest, TakesNoShortBurstForThePeak) {
  carry_traffic(100, 100ms);
  EXPECT_TRUE(carry_traffic(10, 5s));
}

INSTANTIATE_TEST_SUITE_P(, SaturationDetectorTest,
                         testing::Values(&NetworkTraffic::received_bytes,
                                         &NetworkTraffic::sent_bytes));

// Runs no callback, and has the processor time that the test gives it.
class PausedLoop final : public EventLoop {
 public:
  TimePoint get_time() const override { return {}; }
  Duration get_wall_time() const override { return {}; }
  uint64_t get_random() override { return 0; }
  Duration get_cpu_time() const override { return cpu_time; }
  void post(Callback<> /*callback*/) override {}
  std::unique_ptr<Timer> create_timer(Callback<> /*on_expiry*/) override { abort(); }
  std::unique_ptr<Stream> connect(const Endpoint&) override { abort(); }
  Result<std::unique_ptr<Listener>> listen(const Endpoint&, AcceptHandler) override { abort(); }
  std::unique_ptr<Stream> connect_local(const std::string&) override { abort(); }
  Result<std::unique_ptr<Listener>> listen_local(const std::string&, AcceptHandler) override {
    abort();
  }
  std::unique_ptr<Stream> adopt_local_socket(int, const std::string&) override { abort(); }
  Result<std::unique_ptr<File>> open_file(const std::string&) override { abort(); }

  Duration cpu_time = 1s;
};

LoopWatchdog::Sample watch_for_five_ticks(Duration cpu_time_per_tick) {
  PausedLoop loop;
  LoopWatchdog watchdog(loop);
  LoopWatchdog::Sample sample = watchdog.run_tick(100ms);
  for (int tick = 0; tick < 5; ++tick) {
    loop.cpu_time += cpu_time_per_tick;
    sample = watchdog.run_tick(100ms);
  }
  EXPECT_EQ(sample.stall, 500ms);
  return sample;
}

TEST(LoopWatchdog, TellsAStarvedThreadFromABlockedOrSpinningOne) {
  EXPECT_EQ(watch_for_five_ticks(3ms).delay, 500ms);
  EXPECT_EQ(watch_for_five_ticks(0ms).delay, 0ms);
  EXPECT_EQ(watch_for_five_ticks(99ms).delay, 0ms);
}

}  // namespace
}  // namespace fencevol
