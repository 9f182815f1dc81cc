#include "target/locks/conflict_index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace fencevol {
namespace {

TEST(ConflictIndexTest, FindsTheSameConflictsAsAScan) {
  std::mt19937_64 random(1);
  ConflictIndex index;
  std::map<uint64_t, AdvisoryLock> locks;
  for (uint64_t number = 0; number < 5000; ++number) {
    const uint64_t begin = random() % 1000;
    const AdvisoryLock lock{
        .begin = begin,
        .end = random() % 50 == 0 ? UINT64_MAX : begin + 1 + random() % (1U << random() % 10),
        .mode = random() % 2 == 0 ? LockMode::shared : LockMode::exclusive};
    std::multiset<uint64_t> expected;
    for (const auto& [other_number, other] : locks) {
      if (lock.begin < other.end && other.begin < lock.end &&
          (lock.mode == LockMode::exclusive || other.mode == LockMode::exclusive)) {
        expected.insert(other_number);
      }
    }
    std::multiset<uint64_t> found;
    index.for_each_conflict(lock, [&found](uint64_t other) { found.insert(other); });
    ASSERT_EQ(found, expected);
    const uint64_t end_number = number - std::min<uint64_t>(number, random() % 100);
    ASSERT_EQ(index.has_conflict(lock, end_number),
              !expected.empty() && *expected.begin() < end_number);

    index.insert_lock(lock, number);
    locks[number] = lock;
    if (locks.size() > 100) {
      const auto removed = locks.extract(locks.lower_bound(number - random() % 100));
      index.erase_lock(removed.mapped(), removed.key());
    }
  }
  for (const auto& [number, lock] : locks) {
    index.erase_lock(lock, number);
  }
  EXPECT_TRUE(index.is_empty());
}

// K1241: linear searches would take 10^11 steps.
TEST(ConflictIndexTest, SkipsLocksThatEndJustBeforeTheRangeOrAreLater) {
  constexpr uint64_t lock_count = 300'000;
  constexpr uint64_t length = 1 << 20;
  ConflictIndex index;
  for (uint64_t number = 0; number < lock_count; ++number) {
    index.insert_lock({.begin = number, .end = number + length, .mode = LockMode::exclusive},
                      number);
  }
  for (uint64_t number = 0; number < lock_count; ++number) {
    ASSERT_FALSE(index.has_conflict({.begin = lock_count + length, .mode = LockMode::shared}));
    ASSERT_FALSE(index.has_conflict({.begin = number + length, .mode = LockMode::shared}, number));
  }
}

}  // namespace
}  // namespace fencevol
