#include "target/replication/log_history.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

// Returns the state of a log whose records have the given epochs.
ShardState make_state(std::initializer_list<uint64_t> epochs) {
  ShardState state;
  for (const uint64_t epoch : epochs) {
    state.apply_record({{ShardEpoch{epoch}, state.position.lsn + 1}, {}, StartEpoch{}});
  }
  return state;
}

Lsn find_common(const ShardState& first, const ShardState& second) {
  const Lsn lsn = find_common_lsn(first, second.epoch_starts, second.position);
  EXPECT_EQ(lsn, find_common_lsn(second, first.epoch_starts, first.position));
  return lsn;
}

TEST(LogHistory, FindsTheLastCommonRecord) {
  EXPECT_EQ(find_common(make_state({}), make_state({1, 1})), 0U);
  EXPECT_EQ(find_common(make_state({1, 1}), make_state({2, 2})), 0U);
  EXPECT_EQ(find_common(make_state({1, 1, 2}), make_state({1, 1, 2, 2, 3})), 3U);
  EXPECT_EQ(find_common(make_state({1, 1, 1, 1}), make_state({1, 1, 3, 3, 3})), 2U);
  EXPECT_EQ(find_common(make_state({1, 2, 2}), make_state({1, 1, 3})), 1U);
}

TEST(LogHistory, ContainsOnlyItsOwnPositions) {
  const ShardState state = make_state({1, 1, 3});
  EXPECT_TRUE(contains_position(state, {}));
  EXPECT_TRUE(contains_position(state, {ShardEpoch{1}, 2}));
  EXPECT_FALSE(contains_position(state, {ShardEpoch{1}, 3}));
  EXPECT_FALSE(contains_position(state, {ShardEpoch{3}, 4}));
}

}  // namespace
}  // namespace fencevol
