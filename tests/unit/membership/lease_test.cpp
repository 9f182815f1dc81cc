#include <gtest/gtest.h>

#include "cluster/renewable_lease.h"
#include "monitor/lease_grantor.h"

namespace fencevol {
namespace {

constexpr TimePoint start_time{100s};
constexpr HostIdentity identity{HostId{0}, HostEpoch{2}};
constexpr Incarnation incarnation{7};

View make_view(HostState state, uint64_t epoch, Incarnation entry_incarnation = incarnation) {
  return {.hosts = {{"host-0", "", state, HostEpoch{epoch}, entry_incarnation}},
          .max_lease_timeout = 1s};
}

Duration request_lease(LeaseGrantor& grantor, const View& accepted, TimePoint now = start_time) {
  const Heartbeat heartbeat{.incarnation = incarnation,
                            .lease_timeout = 1s,
                            .member = HostHeartbeat{.identity = identity}};
  return grantor.grant_lease(heartbeat, accepted, accepted, now);
}

TEST(LeaseGrantorTest, RenewsOnlyAnEpochThatItDoesNotKnowToBeEnding) {
  LeaseGrantor grantor(1s, start_time);
  EXPECT_EQ(request_lease(grantor, make_view(HostState::active, 2)), 1s);
  EXPECT_EQ(request_lease(grantor, make_view(HostState::fencing, 1)), 1s);
  EXPECT_EQ(request_lease(grantor, make_view(HostState::fenced, 2, Incarnation{8})), 1s);
  EXPECT_EQ(request_lease(grantor, make_view(HostState::active, 2, Incarnation{8})), 0s);
  EXPECT_EQ(request_lease(grantor, make_view(HostState::fencing, 2)), 0s);
  EXPECT_EQ(request_lease(grantor, make_view(HostState::fenced, 3)), 0s);
}

TEST(LeaseGrantorTest, ReportsAGrantThatItMadeWhileItWasBehind) {
  LeaseGrantor grantor(1s, start_time);
  const TimePoint grant_time = start_time + 10s;
  ASSERT_EQ(request_lease(grantor, View{.max_lease_timeout = 1s}, grant_time), 1s);
  const View fencing = make_view(HostState::fencing, 2);
  EXPECT_TRUE(grantor.list_expired_leases(fencing, grant_time + 1110ms).empty());
  EXPECT_EQ(grantor.list_expired_leases(fencing, grant_time + 1125ms), std::vector{identity});
}

TEST(LeaseGrantorTest, AssumesTheLongestGrantThatEachHostCanHaveAskedFor) {
  const LeaseGrantor grantor(1s, start_time);
  View view = make_view(HostState::fencing, 2);
  view.max_lease_timeout = 80s;
  const auto expect_expiry = [&](Duration expected) {
    EXPECT_TRUE(grantor.list_expired_leases(view, start_time + expected - 1ms).empty());
    EXPECT_EQ(grantor.list_expired_leases(view, start_time + expected), std::vector{identity});
  };
  expect_expiry(90s);
  for (const auto& [timeout, expected] : {std::pair{0s, 90s}, {8s, 9s}, {800s, 90s}}) {
    view.host_lease_timeouts = {timeout};
    expect_expiry(expected);
  }
}

class TargetLeaseTest : public testing::Test {
 protected:
  TargetLeaseTest() {
    view.targets.resize(1);
    view.version = 5;
  }

  bool is_granted(uint64_t adopted_version, Duration time, Incarnation process = incarnation) {
    const Heartbeat heartbeat{.incarnation = process,
                              .lease_timeout = 1s,
                              .member = TargetHeartbeat{.adopted_view_id = {{}, adopted_version}}};
    return grantor.grant_lease(heartbeat, view, view, start_time + time) != 0s;
  }

  uint64_t get_leased_version(Duration time) const {
    return grantor.list_leased_view_ids(view, start_time + time).at(0).version;
  }

  void start_fencing() {
    view.hosts[0].state = HostState::fencing;
    ++view.version;
  }

  LeaseGrantor grantor{1s, start_time};
  View view = make_view(HostState::active, 2);
};

TEST_F(TargetLeaseTest, OnlyALapsedLeaseAwaitsTheViewThatFencesAHost) {
  EXPECT_TRUE(is_granted(4, 10s));
  start_fencing();
  EXPECT_TRUE(is_granted(5, 11s));
  EXPECT_EQ(get_leased_version(12100ms), 5);
  EXPECT_EQ(get_leased_version(12125ms), 6);
  EXPECT_FALSE(is_granted(5, 13s));
  EXPECT_FALSE(is_granted(5, 13100ms));
  ++view.version;
  EXPECT_TRUE(is_granted(6, 13200ms));
}

TEST_F(TargetLeaseTest, AccountsForEarlierProcessesOfTheMonitorAndOfTheTarget) {
  start_fencing();
  EXPECT_EQ(get_leased_version(1s), 0);
  EXPECT_FALSE(is_granted(5, 1s));
  EXPECT_TRUE(is_granted(6, 1100ms));
  EXPECT_EQ(get_leased_version(1200ms), 6);
  EXPECT_FALSE(is_granted(5, 1300ms, Incarnation{8}));
  EXPECT_TRUE(is_granted(6, 1400ms, Incarnation{8}));
  EXPECT_EQ(get_leased_version(2200ms), 0);
  EXPECT_EQ(get_leased_version(2300ms), 6);
}

TEST(RenewableLeaseTest, NeedsAMajorityOfTheMonitorsThatItsGrantsList) {
  RenewableLease lease(identity.epoch);
  lease.add_grant(MonitorId{0}, start_time + 5s, {}, 3, start_time);
  lease.add_grant(MonitorId{1}, start_time + 5s, {}, 4, start_time);
  lease.add_grant(MonitorId{4}, start_time + 1s, {}, 4, start_time);
  EXPECT_FALSE(lease.is_held(start_time));
  lease.add_grant(MonitorId{3}, start_time + 2s, {}, 4, start_time);
  EXPECT_TRUE(lease.is_held(start_time + 1s));
  EXPECT_FALSE(lease.is_held(start_time + 2s));
}

TEST(RenewableLeaseTest, RemovedMonitorsFormNoMajorityWithOneThatKnowsOfTheRemoval) {
  for (const uint32_t count : {3, 4}) {
    RenewableLease lease(identity.epoch);
    lease.add_grant(MonitorId{3}, start_time + 5s, {}, 5, start_time);
    lease.add_grant(MonitorId{4}, start_time + 5s, {}, 5, start_time);
    lease.add_grant(MonitorId{0}, start_time + 5s, {}, count, start_time);
    EXPECT_FALSE(lease.is_held(start_time));
    lease.add_grant(MonitorId{1}, start_time + 5s, {}, count, start_time);
    EXPECT_TRUE(lease.is_held(start_time));
  }
}

TEST(RenewableLeaseTest, RunsUntilTheGrantsOfAMajorityExpire) {
  RenewableLease lease(identity.epoch);
  lease.add_grant(MonitorId{0}, start_time + 5s, {}, 3, start_time);
  EXPECT_FALSE(lease.is_held(start_time));
  lease.add_grant(MonitorId{2}, start_time + 1s, {}, 3, start_time);
  EXPECT_EQ(lease.get_held_duration(start_time + 999ms), 999ms);
  EXPECT_FALSE(lease.is_held(start_time + 1s));

  lease.add_grant(MonitorId{1}, start_time + 3s, {}, 3, start_time + 2s);
  EXPECT_EQ(lease.get_held_duration(start_time + 2500ms), 500ms);
  lease.revoke();
  lease.add_grant(MonitorId{1}, start_time + 4s, {}, 3, start_time + 2500ms);
  EXPECT_FALSE(lease.is_held(start_time + 2500ms));
}

}  // namespace
}  // namespace fencevol
