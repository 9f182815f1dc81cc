// Expected failures for the bugs of docs/known-issues.md whose state only the simulator can reach.
#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace fencevol {

// The last statement of a test. Marks it as skipped if `has_occurred`, and fails it otherwise. Any
// other failure of the test still counts.
inline void expect_bug(std::string_view bug_id, bool has_occurred, std::string_view description) {
  ASSERT_TRUE(has_occurred) << bug_id << " has not occurred. If it is fixed, replace expect_bug "
                            << "with an assertion, and remove the bug from docs/known-issues.md.\n"
                            << description;
  GTEST_SKIP() << "expected failure " << bug_id << ": " << description;
}

}  // namespace fencevol
