#include "target/fencing/blocker_tracker.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

// Awaits one host for 5 s after its only ping, and returns whether it is then unresponsive.
bool is_reported_unresponsive(bool is_ping_progressing, bool sends_messages) {
  constexpr HostId host{0};
  BlockerTracker tracker(1500ms, 15s);
  TimePoint now(100s);
  tracker.record_ping(host, {.is_progressing = is_ping_progressing}, now);
  for (const TimePoint end = now + 5s; now < end; now += 100ms) {
    tracker.classify_hosts({host}, now);
    if (sends_messages) {
      tracker.record_message(host);
    }
  }
  return tracker.classify_hosts({host}, now).unresponsive.contains(host);
}

TEST(BlockerTracker, AHostWhosePingsWaitBehindItsWritesIsNotUnresponsive) {
  EXPECT_FALSE(is_reported_unresponsive(true, true));
}

TEST(BlockerTracker, ASilentOrStuckHostIsUnresponsive) {
  EXPECT_TRUE(is_reported_unresponsive(true, false));
  EXPECT_TRUE(is_reported_unresponsive(false, true));
}

TEST(BlockerTracker, ReclaimsExemptAStuckHostOnlyUntilTheStallTimeout) {
  constexpr HostId host{0};
  BlockerTracker tracker(1500ms, 15s);
  for (Duration elapsed{}; elapsed < 20s; elapsed += 1s) {
    const TimePoint now(100s + elapsed);
    tracker.record_reclaim(host, now);
    tracker.record_ping(host, {.is_progressing = false}, now);
    EXPECT_EQ(tracker.classify_hosts({host}, now).unresponsive.contains(host), elapsed >= 17s);
  }
}

TEST(BlockerTracker, OnlyAnotherEstablishedHostWaitsForAReclaim) {
  const std::set<HostId> unreclaimed{HostId{0}, HostId{1}};
  const std::map<HostId, HostEpoch> hosts{{HostId{0}, {}}, {HostId{1}, {}}, {HostId{2}, {}}};
  const TimePoint now(100s);
  BlockerTracker tracker(1500ms, 15s);
  const auto establish_host = [&](HostId host) {
    tracker.record_ping(host, {.is_established = true}, now - get_ping_interval(1500ms));
    tracker.record_ping(host, {.is_established = true}, now);
  };
  EXPECT_TRUE(tracker.find_awaited_reclaims(unreclaimed, hosts, now).empty());
  establish_host(HostId{0});
  EXPECT_EQ(tracker.find_awaited_reclaims(unreclaimed, hosts, now), std::set{HostId{1}});
  establish_host(HostId{2});
  EXPECT_EQ(tracker.find_awaited_reclaims(unreclaimed, hosts, now), unreclaimed);
}

}  // namespace
}  // namespace fencevol
