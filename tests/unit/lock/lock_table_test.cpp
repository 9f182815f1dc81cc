#include "target/locks/lock_table.h"

#include <gtest/gtest.h>

#include <random>

namespace fencevol {
namespace {

constexpr uint32_t host_count = 3;
constexpr ExtentIndex extent_count = 3 * extents_per_region;
constexpr BlockMask full_mask = BlockMask::make_full();
constexpr BlockMask first_block = BlockMask::make_single(0);
constexpr BlockMask last_block = BlockMask::make_single(blocks_per_extent - 1);

using HostRights = std::array<LockRights, extent_count>;

// Compares the table with an array of every host's rights on every extent.
class LockTableTest : public testing::Test {
 public:
  LockRights draw_rights() {
    const std::array masks = {BlockMask{}, BlockMask{}, full_mask, first_block, last_block};
    return {masks[random() % masks.size()], masks[random() % masks.size()]};
  }

  bool has_conflict(uint32_t host, ExtentIndex extent, const LockRights& rights) const {
    for (uint32_t other = 0; other < host_count; ++other) {
      const LockRights& held = expected[other][extent];
      if (other != host && (held.exclusive.intersects(rights.get_readable()) ||
                            held.shared.intersects(rights.exclusive))) {
        return true;
      }
    }
    return false;
  }

  // Reclaims two extents of one region, and nothing of the other regions.
  void reclaim_random_region(uint32_t host) {
    RegionLock lock{random() % (extent_count / extents_per_region)};
    HostRights reclaimed{};
    bool is_conflicting = false;
    for (const uint64_t offset : {random() % 32, 32 + random() % 32}) {
      const ExtentIndex extent = lock.region * extents_per_region + offset;
      reclaimed[extent] = draw_rights();
      lock.rights.set_rights(extent, reclaimed[extent]);
      is_conflicting = is_conflicting || has_conflict(host, extent, reclaimed[extent]);
    }
    ASSERT_TRUE(lock.rights.is_valid());
    table.start_reclaim(HostId{host});
    ASSERT_EQ(table.reclaim_region(HostId{host}, lock), !is_conflicting);
    conflict_count += is_conflicting ? 1 : 0;
    if (!is_conflicting) {
      table.finish_reclaim(HostId{host});
      expected[host] = reclaimed;
    }
  }

  void compare_contents() {
    std::map<HostId, uint64_t> record_counts = table.count_records();
    for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
      std::map<HostId, LockRights> holders;
      table.for_each_holder(extent, [&](HostId host, const LockRights& rights) {
        EXPECT_TRUE(!rights.is_empty() && holders.emplace(host, rights).second);
        --record_counts[host];
      });
      for (uint32_t host = 0; host < host_count; ++host) {
        ASSERT_EQ(table.get_rights(HostId{host}, extent), expected[host][extent]);
        ASSERT_EQ(holders[HostId{host}], expected[host][extent]);
      }
    }
    for (const auto& [host, remaining_count] : record_counts) {
      ASSERT_EQ(remaining_count, 0U);
    }
  }

  std::mt19937_64 random{1};  // NOLINT(cert-msc51-cpp,cert-msc32-c): the test is reproducible.
  LockTable table;
  std::array<HostRights, host_count> expected{};
  uint64_t conflict_count = 0;
};

TEST_F(LockTableTest, EqualsAnArrayOfRightsUnderRandomOperations) {
  for (int step = 0; step < 2000 && !HasFailure(); ++step) {
    const uint32_t host = random() % host_count;
    for (int index = 0; index < 20; ++index) {
      const ExtentIndex extent = random() % extent_count;
      expected[host][extent] = draw_rights();
      table.set_rights(HostId{host}, extent, expected[host][extent]);
    }
    if (const uint64_t choice = random() % 20; choice == 0) {
      table.drop_host(HostId{host});
      expected[host] = {};
    } else if (choice < 4) {
      table.free_dropped_regions(1);
    } else if (choice < 7) {
      reclaim_random_region(host);
    }
    compare_contents();
  }
  EXPECT_GT(conflict_count, 20U);
}

TEST_F(LockTableTest, FreesTheRegionsOfADroppedHostInSlices) {
  constexpr HostId host{0};
  constexpr ExtentIndex last_extent = 99 * ExtentIndex{extents_per_region};
  for (ExtentIndex extent = 0; extent <= last_extent; extent += extents_per_region) {
    table.set_rights(host, extent, all_rights);
  }
  table.drop_host(host);
  EXPECT_TRUE(table.get_rights(host, last_extent).is_empty());
  const LockRights new_rights{first_block, first_block};
  table.set_rights(host, last_extent, new_rights);
  EXPECT_TRUE(table.free_dropped_regions(50));
  EXPECT_FALSE(table.free_dropped_regions(51));
  EXPECT_EQ(table.get_rights(host, last_extent), new_rights);
}

TEST(RegionRightsTest, RejectsMasksThatDisagreeWithThePartialRights) {
  const LockRights partial{first_block, {}};
  EXPECT_TRUE((RegionRights{2, 2, 1, {partial}}.is_valid()));
  EXPECT_FALSE((RegionRights{0, 0, 3, {partial}}.is_valid()));
  EXPECT_FALSE((RegionRights{0, 0, 0, {partial}}.is_valid()));
  EXPECT_FALSE((RegionRights{1, 0, 1, {partial}}.is_valid()));
  EXPECT_FALSE((RegionRights{0, 1, 1, {partial}}.is_valid()));
  EXPECT_FALSE((RegionRights{0, 0, 1, {LockRights{}}}.is_valid()));
}

}  // namespace
}  // namespace fencevol
