#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "bench/load/access_pattern.h"
#include "bench/load/flush_groups.h"
#include "bench/load/histogram.h"
#include "protocol/geometry.h"

namespace fencevol::bench {
namespace {

TEST(Histogram, RoundsPercentilesUpByLessThanOnePercent) {
  Random random(1);
  std::vector<Duration> values;
  std::array<Histogram, 2> halves;
  for (size_t index = 0; index < 10'000; ++index) {
    values.emplace_back(random.draw_word() >> (24 + random.draw_below(40)));
    halves[index % 2].record_value(values.back());
  }
  halves[0].merge_from(halves[1]);
  std::ranges::sort(values);
  for (size_t percent = 1; percent <= 100; ++percent) {
    const Duration expected = values[percent * 100 - 1];
    const Duration actual = halves[0].compute_percentile(static_cast<double>(percent));
    EXPECT_GE(actual, expected);
    EXPECT_LE(actual, expected + expected / 128);
  }
  EXPECT_EQ(halves[0].get_max(), values.back());
}

TEST(WeightedSampler, FollowsZipfsLaw) {
  const WeightedSampler sampler = WeightedSampler::make_zipf(100, 0.9);
  Random random(1);
  std::vector<double> counts(100);
  for (int count = 0; count < 1'000'000; ++count) {
    ++counts[sampler.draw_index(random)];
  }
  for (size_t index = 0; index < counts.size(); ++index) {
    const double expected = 1e6 * std::pow(index + 1, -0.9) / sampler.get_total_weight();
    EXPECT_NEAR(counts[index], expected, 5 * std::sqrt(expected));
  }
}

TEST(FlushGroups, FlushIsDueWhenAllWritesOfItsGroupAreAnswered) {
  FlushGroups groups(2);
  std::array<Operation, 5> writes;
  for (size_t index = 0; index < writes.size(); ++index) {
    writes[index].scheduled_time = TimePoint(index * 1s);
    groups.add_write(writes[index]);
    EXPECT_EQ(writes[index].triggers_flush, index % 2 == 1);
  }
  EXPECT_EQ(groups.complete_write(writes[1]), std::nullopt);
  EXPECT_EQ(groups.complete_write(writes[2]), std::nullopt);
  EXPECT_EQ(groups.complete_write(writes[3]), TimePoint(3s));
  EXPECT_EQ(groups.complete_write(writes[4]), std::nullopt);
  EXPECT_EQ(groups.complete_write(writes[0]), TimePoint(1s));
}

TEST(AccessPattern, FirstWritesUseEachUnallocatedExtentOnce) {
  const Workload workload;
  const std::vector<uint64_t> regions = choose_regions(workload, 1, 0);
  EXPECT_EQ(std::set(regions.begin(), regions.end()).size(), 873U);
  std::set<uint64_t> extents = {0};
  for (const uint64_t first_sector : regions) {
    extents.insert(first_sector * sector_size / extent_size);
  }
  EXPECT_GT(extents.size(), 700U);

  const WeightedSampler sampler;
  PrivateAccessPattern pattern(workload, sampler, regions, make_empty_snapshot(workload, regions));
  Random random(1);
  while (const std::optional<SectorRange> block = pattern.draw_unallocated_block(random)) {
    ASSERT_TRUE(extents.insert(block->first * sector_size / extent_size).second);
  }
  EXPECT_EQ(extents.size(), workload.disk_size / extent_size);
  EXPECT_EQ(*extents.rbegin(), extents.size() - 1);
}

TEST(AccessPattern, MixedSizesStayInTheWorkingSetAndHaveTheComputedMean) {
  const Workload& workload = get_workload_presets().at("fleet-mixed-sizes").workload;
  const std::vector<uint64_t> regions = choose_regions(workload, 1, 0);
  const WeightedSampler sampler = WeightedSampler::make_zipf(regions.size(), 0.9);
  PrivateAccessPattern pattern(workload, sampler, regions, {});
  Random random(1);
  double total_size = 0;
  std::set<uint64_t> misalignments;
  for (int count = 0; count < 100'000; ++count) {
    const SectorRange range = *pattern.draw_range(random, Command::write, 0s);
    ASSERT_TRUE(std::ranges::any_of(regions, [&](uint64_t first) {
      return range.first >= first && range.get_end() <= first + workload.region_size / sector_size;
    }));
    total_size += range.count * sector_size;
    misalignments.insert(range.first % sectors_per_block);
  }
  EXPECT_NEAR(total_size / 100'000 / compute_mean_request_size(workload), 1, 0.02);
  EXPECT_EQ(misalignments.size(), sectors_per_block);
}

TEST(AccessPattern, AppendsAreAdjacentAndSmallerThanABlock) {
  const Workload workload{
      .disk_count = 1, .working_set_size = mebibyte, .region_size = mebibyte, .append_fraction = 1};
  const WeightedSampler sampler = WeightedSampler::make_zipf(1, 0);
  PrivateAccessPattern pattern(workload, sampler, {0}, {});
  Random random(1);
  for (uint64_t end = 0; end < mebibyte / sector_size;) {
    const SectorRange range = pattern.draw_range(random, Command::write, 0s).value();
    ASSERT_EQ(range.first, end);
    ASSERT_LT(range.count, sectors_per_block);
    end = range.get_end();
  }
}

TEST(AccessPattern, MisalignedRequestsStayInTheirRegion) {
  const Workload& workload = get_workload_presets().at("fleet-misaligned").workload;
  const WeightedSampler sampler = WeightedSampler::make_zipf(1, 0);
  PrivateAccessPattern pattern(workload, sampler, {0}, {});
  Random random(1);
  for (int index = 0; index < 1000; ++index) {
    const SectorRange range = pattern.draw_range(random, Command::write, 0s).value();
    ASSERT_EQ(range.first % sectors_per_block, 7);
    ASSERT_LE(range.get_end() * sector_size, workload.region_size);
  }
}

TEST(AccessPattern, HotSpotMovesAndGoesQuiet) {
  const Workload workload{.shared_block_count = 8,
                          .shared_block_size = sector_size,
                          .is_partitioned = true,
                          .hot_spot_period = 1s,
                          .quiet_after = 10s};
  SharedAccessPattern pattern(workload, 11);
  Random random(1);
  EXPECT_EQ(pattern.draw_range(random, Command::write, 0s), (SectorRange{3, 1}));
  EXPECT_EQ(pattern.draw_range(random, Command::write, 2s), (SectorRange{19, 1}));
  EXPECT_EQ(pattern.draw_range(random, Command::write, 10s), std::nullopt);
  EXPECT_TRUE(SharedAccessPattern(workload, 0).draw_range(random, Command::write, 10s));
}

TEST(Workload, EveryPresetIsValid) {
  for (const auto& [name, preset] : get_workload_presets()) {
    EXPECT_TRUE(validate_workload(preset.workload)) << name;
  }
}

}  // namespace
}  // namespace fencevol::bench
