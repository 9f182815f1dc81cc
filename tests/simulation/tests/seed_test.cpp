#include <gtest/gtest.h>

#include "simulation/seed_run.h"

namespace fencevol {
namespace {

class FixedSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FixedSeedTest, KeepsEveryPromise) {
  const RunResult result = run_seed(GetParam());
  EXPECT_FALSE(result.violation) << format_report(GetParam(), result);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FixedSeedTest, testing::Range<uint64_t>(1, 41),
                         testing::PrintToStringParamName());

TEST(SeedTest, SeedDeterminesTheWholeRun) {
  const RunOptions options{.profile = FaultProfile::concurrent, .fault_duration = 10s};
  const uint64_t trace_hash = run_seed(1, options).trace_hash;
  EXPECT_NE(run_seed(2, options).trace_hash, trace_hash);
  EXPECT_EQ(run_seed(1, options).trace_hash, trace_hash);
}

}  // namespace
}  // namespace fencevol
