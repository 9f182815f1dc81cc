// I26: a merge gives up no copy while a store may lack the other one.
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

// The parameter says whether the snapshot has had a clone, so that it is merged upward.
class DeferredMerge : public testing::TestWithParam<bool>, public SnapshotCluster {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_disks(0, {"a"}, 2 * extent_size));
    write_values(0, "a", {0, block_size, extent_size}, 1);
    ASSERT_TRUE(create_snapshots(0, {"a@old"}));
    if (GetParam()) {
      ASSERT_TRUE(clone_snapshot(0, "a@old", {"clone"}));
      ASSERT_TRUE(delete_disk(0, "clone"));
    }
    write_values(0, "a", {0}, 2);
    simulator.run_for(10s);  // The cleanups of the hosts' start end.
  }

  void expect_layer_count(uint32_t layer_count) {
    simulator.run_for(10s);
    EXPECT_EQ(describe_disk("a").layer_count, layer_count);
    EXPECT_EQ(count_data_blocks() == 3, layer_count == 1);
    EXPECT_EQ(read_values(1, "a", {0, block_size, extent_size}), (std::vector{2, 1, 1}));
  }
};

INSTANTIATE_TEST_SUITE_P(Directions, DeferredMerge, testing::Bool());

TEST_P(DeferredMerge, ContinuesOnceBothTargetsAreInSync) {
  set_second_target_in_sync(false);
  ASSERT_TRUE(delete_snapshots(0, {"a@old"}));
  expect_layer_count(2);
  set_second_target_in_sync(true);
  expect_layer_count(1);
}

TEST_P(DeferredMerge, ContinuesOnAnotherHostAfterACrash) {
  set_second_target_in_sync(false);
  ASSERT_TRUE(delete_snapshots(2, {"a@old"}));
  fence_host(2);
  expect_layer_count(2);
  set_second_target_in_sync(true);
  expect_layer_count(1);
}

TEST_P(DeferredMerge, ReliesOnNoViewThatTheMonitorsMayHaveReplaced) {
  hosts[0]->lease->newest_version = view.version + 1;
  ASSERT_TRUE(delete_snapshots(0, {"a@old"}));
  expect_layer_count(2);
  set_second_target_in_sync(true);
  expect_layer_count(1);
}

}  // namespace
}  // namespace fencevol
