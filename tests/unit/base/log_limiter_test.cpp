#include "base/log_limiter.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

TEST(LogLimiterTest, LimitsEachStatementAndReportsWhatItSuppressed) {
  LogLimiter limiter;
  const std::array<char, 2> statements{};
  for (uint64_t count = 1; count <= LogLimiter::max_messages_per_interval + 7; ++count) {
    const LogLimiter::Decision decision = limiter.admit_message(&statements[0], 1s);
    EXPECT_EQ(decision.is_allowed, count <= LogLimiter::max_messages_per_interval);
    EXPECT_EQ(decision.is_last, count == LogLimiter::max_messages_per_interval);
  }
  EXPECT_TRUE(limiter.admit_message(&statements[1], 1s).is_allowed);

  const Duration later = 1s + LogLimiter::interval;
  EXPECT_EQ(limiter.admit_message(&statements[0], later).suppressed_count, 7U);
  EXPECT_EQ(limiter.admit_message(&statements[0], later).suppressed_count, 0U);
}

}  // namespace
}  // namespace fencevol
