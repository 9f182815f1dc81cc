// I17, I18: a store at its capacity under changing traffic, with power losses.
#include <gtest/gtest.h>

#include "base/counters.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

class FullStoreRun : public StoreHarness {
 public:
  FullStoreRun(uint64_t seed, const std::vector<uint32_t>& shard_groups)
      : StoreHarness(seed, 64 * mebibyte, shard_groups),
        random_(simulator.get_random()),
        // One block in each extent makes the longest checkpoint stream.
        block_stride_(random_.draw_one_of<uint64_t>({1, blocks_per_extent})),
        versions_(shard_groups.size()) {
    set_cache_size(random_.draw_one_of<uint64_t>({0, 2, 32}) * mebibyte);
  }

  void run_phases() {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
    slot_count_ = get_store().get_statistics().capacity_block_count / versions_.size();
    for (uint32_t shard = 0; shard < versions_.size(); ++shard) {
      write_slots(shard, slot_count_, [next = uint64_t{0}]() mutable { return next++; });
    }
    for (int phase = 0; phase < 40 && !testing::Test::HasFailure(); ++phase) {
      get_disk().set_conditions({.max_latency = random_.draw_one_of<Duration>({50us, 400us, 5ms})});
      write_random_pattern();
      if (random_.draw_chance(0.3)) {
        cut_power();
        ASSERT_TRUE(open());
        expect_contents();
      }
    }
    expect_contents();
  }

 private:
  void write_random_pattern() {
    const uint64_t start = random_.draw_index(slot_count_);
    const auto range = random_.draw_one_of<uint64_t>({0, 100, 1000, slot_count_});
    const uint32_t shard = random_.draw_index(versions_.size());
    write_slots(shard, random_.draw_between(100, 3000), [&, next = start]() mutable {
      return range == 0 ? next++ : start + random_.draw_index(range);
    });
  }

  template <class Generator>
  void write_slots(uint32_t shard, uint64_t write_count, Generator get_next_slot) {
    const auto record_block_count = random_.draw_one_of<uint64_t>({4, 20, 61, 62, 200});
    for (uint64_t count = 0; count < write_count; count += record_block_count) {
      std::set<BlockIndex> blocks;
      for (uint64_t index = 0; index < record_block_count; ++index) {
        blocks.insert(get_next_slot() % slot_count_ * block_stride_);
      }
      std::vector<Version> versions;
      versions.reserve(blocks.size());
      for (const BlockIndex block : blocks) {
        versions.push_back(versions_[shard][block] = ++last_version_);
      }
      commit_record(shard, WriteBlocks{{blocks.begin(), blocks.end()}}, versions);
    }
  }

  void expect_contents() {
    for (uint32_t shard = 0; shard < versions_.size(); ++shard) {
      get_shard(shard).commit(get_shard(shard).get_durable_lsn());
      std::map<BlockIndex, Version> found;
      for (const ExtentIndex extent : list_changed_extents(get_shard(shard), 0)) {
        found.merge(read_extent(shard, extent).versions);
      }
      EXPECT_TRUE(found == versions_[shard]) << "shard=" << shard;
    }
  }

  Random& random_;
  const uint64_t block_stride_;
  std::vector<std::map<BlockIndex, Version>> versions_;
  uint64_t slot_count_ = 0;
  Version last_version_ = 0;
};

class FullStoreTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FullStoreTest, AcceptsOverwritesAndLosesNothing) {
  const uint64_t wait_count = get_counters().at("store.checkpoint_waits_for_space");
  const std::array<std::vector<uint32_t>, 3> shard_groups{{{0}, {0, 1}, {0, 0, 0, 1, 2}}};
  FullStoreRun(GetParam(), shard_groups[GetParam() % shard_groups.size()]).run_phases();
  EXPECT_EQ(get_counters().at("store.checkpoint_waits_for_space"), wait_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullStoreTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace fencevol
