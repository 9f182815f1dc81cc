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

TEST_F(DiskPlacementTest, CountsTheLoadOfManyQuietDisks) {
  for (PairUsage& pair : pairs) {
    pair.disk_count = 1250;
    pair.request_rate = 30'000;
  }
  pairs[0].request_rate *= 2;
  EXPECT_EQ(distribute_disks(pairs, 100), (Counts{0, 50, 50}));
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

class MovePlanTest : public DiskPlacementTest {
 protected:
  void add_disks(size_t count, size_t pair, double request_rate, bool is_movable = true) {
    disks.insert(disks.end(), count, DiskLoad{"", pair, request_rate, is_movable});
  }

  // Returns the number of moves.
  size_t apply_plan() {
    const std::vector<PlannedMove> moves = plan_moves(pairs, disks);
    for (const PlannedMove& move : moves) {
      disks[move.disk_index].pair = move.destination;
    }
    return moves.size();
  }

  std::vector<DiskLoad> disks;
};

TEST_F(MovePlanTest, MovesTheBusiestDisksAwayFromAnImmovableOne) {
  add_disks(1, 0, 3000, false);
  for (size_t pair = 0; pair < pairs.size(); ++pair) {
    add_disks(2, pair, 1000);
    add_disks(100, pair, 10);
  }
  EXPECT_EQ(apply_plan(), 2);
  EXPECT_EQ(sum_pair_rates(disks, pairs.size()), std::vector<double>(3, 4000));
  EXPECT_EQ(apply_plan(), 0);
}

TEST_F(MovePlanTest, IgnoresSmallDifferencesIdleDisksAndASoleBusyDisk) {
  add_disks(104, 0, 10);
  add_disks(100, 1, 10);
  add_disks(96, 2, 10);
  EXPECT_EQ(apply_plan(), 0);
  disks.clear();
  add_disks(1, 0, 5000);
  add_disks(10, 0, 0);
  EXPECT_EQ(apply_plan(), 0);
}

TEST_F(MovePlanTest, RelievesADegradedOrFullPairButNotAnUnavailableOne) {
  add_disks(12, 0, 100);
  pairs[0].health = HealthState::unavailable;
  EXPECT_EQ(apply_plan(), 0);
  pairs[0].health = HealthState::degraded;
  EXPECT_EQ(apply_plan(), 8);
  add_disks(6, 1, 100);
  pairs[1].live_bytes = 850 * gibibyte;
  EXPECT_EQ(apply_plan(), 3);
  EXPECT_EQ(sum_pair_rates(disks, pairs.size()), (std::vector<double>{400, 700, 700}));
  pairs[2].health = HealthState::degraded;
  EXPECT_EQ(apply_plan(), 0);
}

TEST_F(MovePlanTest, MovesNothingToAFullClosedOrDegradedPair) {
  add_disks(10, 0, 100);
  pairs[1].live_bytes = 850 * gibibyte;
  pairs[2].is_closed = true;
  EXPECT_EQ(apply_plan(), 0);
  pairs[2] = pairs[0];
  pairs[2].health = HealthState::degraded;
  EXPECT_EQ(apply_plan(), 0);
  pairs[2] = pairs[0];
  EXPECT_EQ(apply_plan(), 5);
  EXPECT_EQ(sum_pair_rates(disks, pairs.size()), (std::vector<double>{500, 0, 500}));
  EXPECT_TRUE(can_receive_disk(pairs[2], 600 * gibibyte));
  EXPECT_FALSE(can_receive_disk(pairs[2], 650 * gibibyte));
}

}  // namespace
}  // namespace fencevol
