#include <gtest/gtest.h>

#include "monitor/policy/name_filter_rules.h"

namespace fencevol {
namespace {

using Hashes = std::vector<NameHash>;

class NameFilterTest : public testing::Test {
 protected:
  template <class Change>
  bool apply_change(Change change, PairIndex pair = PairIndex{1}) {
    const Result<Decision> decision = decide_filter_change(view, pair, {view.cluster_id, change});
    view = decision ? decision->view : view;
    return decision.has_value();
  }

  NameFilterRebuild start_rebuild(const Hashes& hashes) const {
    return {{HostId{0}, HostEpoch{1}},
            view.get_name_filter_version(),
            view.name_filter.addition_count,
            static_cast<uint32_t>(hashes.size()),
            hashes};
  }

  View view{.hosts = {{.name = "host-0", .state = HostState::active, .epoch = HostEpoch{1}}}};
};

TEST_F(NameFilterTest, RebuildKeepsTheAdditionsAfterItsStart) {
  ASSERT_TRUE(apply_change(NameAddition{{1, 2, 3}}));
  const NameFilterRebuild rebuild = start_rebuild({1});
  ASSERT_TRUE(apply_change(NameAddition{{3, 4}}));
  EXPECT_FALSE(view.is_name_filter_complete());
  ASSERT_TRUE(apply_change(rebuild));
  EXPECT_TRUE(view.is_name_filter_complete());
  EXPECT_EQ(view.name_filter.hashes, (Hashes{1, 3, 4}));
  EXPECT_EQ(view.name_filter.rebuilt_count, 3);
  EXPECT_FALSE(apply_change(rebuild));
}

TEST_F(NameFilterTest, NameThatIsCreatedDuringTheScanCountsOnce) {
  const NameFilterRebuild rebuild = start_rebuild({1, 2});
  ASSERT_TRUE(apply_change(NameAddition{{2}}));
  ASSERT_TRUE(apply_change(rebuild));
  EXPECT_EQ(view.name_filter.hashes, (Hashes{1, 2}));
  EXPECT_EQ(view.name_filter.count_names(), 2);
}

TEST_F(NameFilterTest, ResetColdStartAndRollbackVoidTheFilterAndItsRebuilds) {
  const std::vector<std::function<void()>> changes{
      [this] { apply_change(NameFilterReset{}); }, [this] { ++view.confirmed_cold_start.number; },
      [this] { ++view.volume_epoch; }, [this] { view.unverified_shards = {{}}; }};
  for (const auto& change : changes) {
    ASSERT_TRUE(apply_change(start_rebuild({1})));
    const NameFilterRebuild rebuild = start_rebuild({1});
    change();
    EXPECT_FALSE(view.is_name_filter_complete());
    EXPECT_FALSE(apply_change(rebuild));
  }
}

TEST_F(NameFilterTest, AResetKeepsTheVolumeEpochWhoseNamesAreChecked) {
  view.volume_epoch = 3;
  ASSERT_TRUE(apply_change(start_rebuild({1})));
  ASSERT_TRUE(apply_change(NameFilterReset{}));
  ASSERT_TRUE(apply_change(PairClosure{}));
  EXPECT_EQ(view.name_filter.rebuilt_version.value_or(NameFilterVersion{}).volume_epoch, 3);
}

TEST_F(NameFilterTest, RefusesTheRebuildOfAnEndedEpochOrOfTheOnlyPair) {
  EXPECT_FALSE(apply_change(start_rebuild({1}), PairIndex{0}));
  view.added_targets.resize(targets_per_pair);
  EXPECT_TRUE(apply_change(start_rebuild({1}), PairIndex{0}));
  view.hosts[0].state = HostState::fencing;
  EXPECT_FALSE(apply_change(start_rebuild({1})));
  view.hosts[0] = {.state = HostState::active, .epoch = HostEpoch{2}};
  EXPECT_FALSE(apply_change(start_rebuild({1})));
}

TEST_F(NameFilterTest, TooManyNamesSaturateItUntilSomeAreDeleted) {
  ASSERT_TRUE(apply_change(start_rebuild(Hashes(max_name_hash_count))));
  EXPECT_FALSE(view.name_filter.is_saturated);
  ASSERT_TRUE(apply_change(NameAddition{{1}}));
  EXPECT_FALSE(view.is_name_filter_complete());
  NameFilterRebuild rebuild = start_rebuild({});
  rebuild.name_count = max_name_hash_count + 1;
  ASSERT_TRUE(apply_change(rebuild));
  EXPECT_TRUE(view.name_filter.is_saturated);
  rebuild = start_rebuild({2});
  ASSERT_TRUE(apply_change(NameAddition{{3}}));
  ASSERT_TRUE(apply_change(rebuild));
  EXPECT_FALSE(view.name_filter.is_saturated);
  EXPECT_EQ(view.name_filter.hashes, (Hashes{2, 3}));
}

}  // namespace
}  // namespace fencevol
