#include "host/disk/access/disk_throttle.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

class DiskThrottleTest : public testing::Test {
 protected:
  // Always has a request of `request_size` bytes ready.
  struct Connection {
    DiskThrottle::Client client;
    uint64_t request_size = 0;
    uint64_t admitted_count = 0;
    std::unique_ptr<Timer> timer;
  };

  static constexpr uint64_t max_request_count = 1'000'000;

  Connection& add_connection(uint64_t request_size) {
    Connection& connection = connections.emplace_back();
    connection.request_size = request_size;
    connection.timer = loop.create_timer([this, &connection] {
      while (connection.admitted_count < max_request_count &&
             throttle.try_admit_request(connection.client, connection.request_size)) {
        ++connection.admitted_count;
      }
    });
    connection.client.set_admission_handler([&connection] { connection.timer->start(0s); });
    connection.timer->start(0s);
    return connection;
  }

  Simulator simulator{1};
  EventLoop& loop = simulator.start_process("host-0").get_context().loop;
  DiskThrottle throttle{loop};
  std::deque<Connection> connections;
};

TEST_F(DiskThrottleTest, AdmitsTheRequestRate) {
  for (const uint64_t rate : {10, 1000, 200'000}) {
    throttle.set_limits({.requests_per_second = rate});
    const Connection& connection = add_connection(mebibyte);
    simulator.run_for(2s);
    EXPECT_NEAR(connection.admitted_count, 2 * rate, 2 + 0.01 * static_cast<double>(rate));
    connections.clear();
  }
}

TEST_F(DiskThrottleTest, TheStricterLimitApplies) {
  throttle.set_limits({.requests_per_second = 1000, .bytes_per_second = 10 * mebibyte});
  const Connection& connection = add_connection(4 * mebibyte);
  simulator.run_for(10s);
  EXPECT_NEAR(connection.admitted_count, 25, 1);
}

TEST_F(DiskThrottleTest, AnIdleDiskSavesOnlyTheBurst) {
  throttle.set_limits({.requests_per_second = 1000});
  simulator.run_for(1min);
  const Connection& connection = add_connection(0);
  simulator.run_for(500us);
  EXPECT_NEAR(connection.admitted_count, 100, 1);
}

TEST_F(DiskThrottleTest, ConnectionsShareTheLimitAndOutliveOneThatCloses) {
  throttle.set_limits({.requests_per_second = 300});
  for (int index = 0; index < 3; ++index) {
    add_connection(4 * kibibyte);
  }
  simulator.run_for(1s);
  for (const Connection& connection : connections) {
    EXPECT_NEAR(connection.admitted_count, 100, 2);
  }
  connections.pop_front();
  simulator.run_for(1s);
  for (const Connection& connection : connections) {
    EXPECT_NEAR(connection.admitted_count, 250, 3);
  }
}

TEST_F(DiskThrottleTest, ANewLimitAppliesToARequestThatWaits) {
  throttle.set_limits({.bytes_per_second = 64 * kibibyte});
  const Connection& connection = add_connection(32 * mebibyte);
  simulator.run_for(1s);
  EXPECT_EQ(connection.admitted_count, 1U);
  throttle.set_limits({.bytes_per_second = 32 * mebibyte});
  simulator.run_for(1100ms);
  EXPECT_EQ(connection.admitted_count, 2U);
  throttle.set_limits({});
  simulator.run_for(2ms);
  EXPECT_EQ(connection.admitted_count, max_request_count);
}

}  // namespace
}  // namespace fencevol
