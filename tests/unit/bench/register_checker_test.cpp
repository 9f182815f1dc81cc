#include "bench/verify/register_checker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "bench/verify/random.h"

namespace fencevol::bench {
namespace {

Version write_register(RegisterChecker& checker, bool is_tentative = false) {
  const Version version = checker.begin_write(is_tentative);
  checker.complete_write(version);
  return version;
}

bool is_read_accepted(RegisterChecker& checker, Version version, bool confirms_write = true) {
  return checker.complete_read(checker.begin_read(), version, confirms_write).has_value();
}

TEST(RegisterChecker, RejectsASupersededVersion) {
  RegisterChecker checker(0);
  const Version first = write_register(checker);
  write_register(checker);
  EXPECT_FALSE(is_read_accepted(checker, first));
}

TEST(RegisterChecker, RejectsAnOldVersionAfterAReadOfAnUnfinishedWrite) {
  RegisterChecker checker(0);
  const Version unfinished = checker.begin_write(false);
  EXPECT_TRUE(is_read_accepted(checker, 0));
  EXPECT_TRUE(is_read_accepted(checker, unfinished));
  EXPECT_FALSE(is_read_accepted(checker, 0));
}

TEST(RegisterChecker, RejectsTwoOrdersOfConcurrentWrites) {
  RegisterChecker checker(0);
  const Version first = checker.begin_write(false);
  const Version second = checker.begin_write(false);
  checker.complete_write(first);
  checker.complete_write(second);
  EXPECT_TRUE(is_read_accepted(checker, first));
  EXPECT_FALSE(is_read_accepted(checker, second));
}

TEST(RegisterChecker, AcceptsTheLossOfATentativeWriteThatOnlyItsHostRead) {
  RegisterChecker checker(0);
  EXPECT_TRUE(is_read_accepted(checker, write_register(checker, true), false));
  EXPECT_TRUE(is_read_accepted(checker, 0));
}

TEST(RegisterChecker, RejectsTheLossOfAConfirmedWrite) {
  RegisterChecker flushed(0);
  EXPECT_TRUE(flushed.confirm_write(write_register(flushed, true)));
  EXPECT_FALSE(is_read_accepted(flushed, 0));

  RegisterChecker read_elsewhere(0);
  EXPECT_TRUE(is_read_accepted(read_elsewhere, write_register(read_elsewhere, true)));
  EXPECT_FALSE(is_read_accepted(read_elsewhere, 0));

  RegisterChecker flushed_after_a_stale_read(0);
  const Version version = write_register(flushed_after_a_stale_read, true);
  EXPECT_TRUE(is_read_accepted(flushed_after_a_stale_read, 0));
  EXPECT_FALSE(flushed_after_a_stale_read.confirm_write(version));
}

TEST(RegisterChecker, RejectsATentativeWriteThatOverwritesNewerData) {
  RegisterChecker checker(0);
  const Version tentative = write_register(checker, true);
  write_register(checker);
  EXPECT_FALSE(is_read_accepted(checker, tentative));
}

TEST(RegisterChecker, RetainsOnlyWhatAnUnfinishedReadMayReturn) {
  RegisterChecker checker(0);
  const RegisterChecker::Tick start = checker.begin_read();
  for (int count = 0; count < 100'000; ++count) {
    write_register(checker);
  }
  EXPECT_TRUE(checker.complete_read(start, 1));
  EXPECT_EQ(checker.count_retained_versions(), 1U);
}

struct RecordedOperation {
  bool is_write = false;
  Version version = 0;
  uint64_t start = 0;
  uint64_t end = UINT64_MAX;  // While it is unfinished.
  RegisterChecker::Tick read_start = 0;
};

// The definition of linearizability, by exhaustive search. An unfinished write may take effect.
class ExhaustiveSearch {
 public:
  explicit ExhaustiveSearch(const std::vector<RecordedOperation>& history) : history_(history) {}

  bool find_linearization(uint32_t ordered_set = 0, Version current = 0) {
    uint64_t first_end = UINT64_MAX;
    for (size_t index = 0; index < history_.size(); ++index) {
      if ((ordered_set >> index & 1) == 0) {
        first_end = std::min(first_end, history_[index].end);
      }
    }
    if (first_end == UINT64_MAX) {
      return true;
    }
    if (!visited_.emplace(ordered_set, current).second) {
      return false;
    }
    for (size_t index = 0; index < history_.size(); ++index) {
      const RecordedOperation& next = history_[index];
      if ((ordered_set >> index & 1) == 0 && next.start < first_end &&
          (next.is_write || (next.end != UINT64_MAX && next.version == current)) &&
          find_linearization(ordered_set | 1U << index, next.version)) {
        return true;
      }
    }
    return false;
  }

 private:
  const std::vector<RecordedOperation>& history_;
  std::set<std::pair<uint32_t, Version>> visited_;
};

// For every read of a random history, compares the verdicts on every version that it could return,
// then continues with an accepted one.
void compare_with_exhaustive_search(uint64_t seed, std::array<uint64_t, 2>& verdict_counts) {
  Random random(seed);
  RegisterChecker checker(0);
  std::vector<RecordedOperation> history;
  std::vector<size_t> unfinished;
  Version last_version = 0;
  const size_t concurrency = 2 + random.draw_below(5);
  for (uint64_t time = 1; history.size() < 16 || !unfinished.empty(); ++time) {
    if (history.size() < 16 && random.draw_below(concurrency) >= unfinished.size()) {
      unfinished.push_back(history.size());
      if (random.draw_bool(0.5)) {
        last_version = checker.begin_write(false);
        history.push_back({.is_write = true, .version = last_version, .start = time});
      } else {
        history.push_back({.start = time, .read_start = checker.begin_read()});
      }
      continue;
    }
    std::swap(unfinished[random.draw_below(unfinished.size())], unfinished.back());
    RecordedOperation& operation = history[unfinished.back()];
    unfinished.pop_back();
    operation.end = time;
    if (operation.is_write) {
      checker.complete_write(operation.version);
      continue;
    }
    std::vector<Version> accepted_versions;
    for (operation.version = 0; operation.version <= last_version + 1; ++operation.version) {
      const bool is_accepted = RegisterChecker(checker)
                                   .complete_read(operation.read_start, operation.version)
                                   .has_value();
      ASSERT_EQ(is_accepted, ExhaustiveSearch(history).find_linearization())
          << "seed " << seed << ", time " << time << ", version " << operation.version;
      ++verdict_counts[is_accepted ? 1 : 0];
      if (is_accepted) {
        accepted_versions.push_back(operation.version);
      }
    }
    operation.version = accepted_versions.at(random.draw_below(accepted_versions.size()));
    ASSERT_TRUE(checker.complete_read(operation.read_start, operation.version));
  }
}

TEST(RegisterChecker, AgreesWithExhaustiveSearch) {
  std::array<uint64_t, 2> verdict_counts{};
  for (uint64_t seed = 0; seed < 5000 && !HasFailure(); ++seed) {
    compare_with_exhaustive_search(combine_hash(0, seed), verdict_counts);
  }
  EXPECT_GT(std::ranges::min(verdict_counts), 50'000U);
}

}  // namespace
}  // namespace fencevol::bench
