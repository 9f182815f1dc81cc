#include "shard/blocker_tracker.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

// Awaits one host for 5 s after its only ping, and returns whether it is then unresponsive.
bool is_reported_unresponsive(bool is_ping_progressing, bool sends_messages) {
  constexpr HostId host{0};
  BlockerTracker tracker(1500ms);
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

}  // namespace
}  // namespace fencevol
