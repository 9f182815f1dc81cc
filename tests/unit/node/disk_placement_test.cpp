#include "cli/disk_placement.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

using Counts = std::vector<size_t>;

class DiskPlacementTest : public testing::Test {
 protected:
  std::vector<PairUsage> pairs{3, PairUsage{.health = HealthState::redundant,
                                            .disk_count = 100,
                                            .live_bytes = 200 * gibibyte,
                                            .capacity_bytes = 1000 * gibibyte,
                                            .request_rate = 20'000}};
};

TEST_F(DiskPlacementTest, FillsUpANewPairFirst) {
  pairs[1] = {.health = HealthState::redundant, .capacity_bytes = 1000 * gibibyte};
  EXPECT_EQ(distribute_disks(pairs, 100), (Counts{0, 100, 0}));
  EXPECT_EQ(distribute_disks(pairs, 130), (Counts{10, 110, 10}));
}

TEST_F(DiskPlacementTest, AvoidsThePairsWithTheMostDataOrLoad) {
  pairs[0].live_bytes *= 2;
  pairs[1].request_rate *= 2;
  EXPECT_EQ(distribute_disks(pairs, 40), (Counts{0, 0, 40}));
}

TEST_F(DiskPlacementTest, CountsSpaceRelativeToTheCapacity) {
  pairs[0].capacity_bytes /= 2;
  EXPECT_EQ(distribute_disks(pairs, 40), (Counts{0, 20, 20}));
}

TEST_F(DiskPlacementTest, IgnoresLittleDataAndLoad) {
  for (PairUsage& pair : pairs) {
    pair.live_bytes = pair.request_rate = 0;
  }
  pairs[0].live_bytes = gibibyte;
  pairs[0].request_rate = 500;
  EXPECT_EQ(distribute_disks(pairs, 30), (Counts{10, 10, 10}));
}

TEST_F(DiskPlacementTest, UsesDegradedFullAndUnavailablePairsOnlyWithoutABetterOne) {
  pairs[0] = {.health = HealthState::unavailable};
  pairs[1] = {.health = HealthState::degraded, .capacity_bytes = gibibyte};
  EXPECT_EQ(distribute_disks(pairs, 5), (Counts{0, 0, 5}));
  pairs[2].live_bytes = 850 * gibibyte;
  EXPECT_EQ(distribute_disks(pairs, 5), (Counts{0, 5, 0}));
  pairs[1].health = HealthState::writes_wait;
  EXPECT_EQ(distribute_disks(pairs, 5), (Counts{0, 0, 5}));
}

}  // namespace
}  // namespace fencevol
