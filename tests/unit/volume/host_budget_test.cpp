#include "host/pairs/host_budget.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

using Shares = std::vector<uint64_t>;

constexpr uint64_t total = 6400;

Shares divide_total(const std::vector<BudgetDemand>& demands) {
  return divide_limit(total, demands);
}

TEST(HostBudget, UnusedPartIsDividedEqually) {
  EXPECT_EQ(divide_total({}), Shares());
  EXPECT_EQ(divide_total({{0}}), (Shares{total}));
  EXPECT_EQ(divide_total({{1000}, {0}}), (Shares{3800, 2600}));
}

TEST(HostBudget, IdlePairKeepsItsGuaranteedShare) {
  EXPECT_EQ(divide_total({{total}, {0}}), (Shares{total, total / 64}));
}

TEST(HostBudget, BusyPairsConvergeToEqualSharesInBoundedSteps) {
  Shares shares{total, 0};
  for (int step = 0; step < 20; ++step) {
    const Shares next_shares = divide_total({{shares[0]}, {shares[1]}});
    EXPECT_LE(shares[0] - next_shares[0], total / 32);
    shares = next_shares;
  }
  EXPECT_EQ(shares, (Shares{total / 2, total / 2}));
}

TEST(HostBudget, UnreachablePairKeepsOnlyWhatIsPinnedOrFair) {
  EXPECT_EQ(divide_total({{5000, 5000, false}, {total}}), (Shares{5000, 1400}));
  EXPECT_EQ(divide_total({{5000, 0, false}, {total}}), (Shares{3200, 3200}));
  EXPECT_EQ(divide_total({{500, 500, false}, {0}}), (Shares{500, 5900}));
  EXPECT_EQ(divide_total({{7000, 7000, false}, {total}}), (Shares{7000, total / 64}));
}

// K984.
TEST(HostBudget, SharesOfManyBusyPairsDoNotExceedTheTotal) {
  for (const size_t pair_count : {64, 128, 200}) {
    const std::vector<BudgetDemand> demands(pair_count, {total});
    EXPECT_EQ(divide_limit(total, demands), Shares(pair_count, total / pair_count));
  }
}

}  // namespace
}  // namespace fencevol
