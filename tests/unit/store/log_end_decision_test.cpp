#include "target/store/log/log_end_decision.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <string_view>
#include <vector>

namespace fencevol {
namespace {

// `pattern` has 0, 1 or - (either) for each field of the facts, in their order. Spaces are ignored.
template <class Outcome>
struct Row {
  std::string_view pattern;
  Outcome outcome;
};

bool is_match(std::string_view pattern, uint32_t bits) {
  for (const char symbol : pattern) {
    if (symbol != ' ' && symbol != '-' && (symbol == '1') != ((bits & 1) != 0)) {
      return false;
    }
    bits >>= symbol == ' ' ? 0 : 1;
  }
  return true;
}

// The first matching row applies to each combination, and each row must apply to one.
template <class Facts, class Outcome, class Decider>
void verify_table(const std::vector<Row<Outcome>>& rows, Decider decide) {
  constexpr size_t field_count = boost::pfr::tuple_size_v<Facts>;
  std::vector<bool> is_used(rows.size());
  for (uint32_t bits = 0; bits < 1U << field_count; ++bits) {
    Facts facts;
    boost::pfr::for_each_field(
        facts, [bits](bool& field, size_t index) { field = ((bits >> index) & 1) != 0; });
    const auto row = std::ranges::find_if(
        rows, [bits](const Row<Outcome>& entry) { return is_match(entry.pattern, bits); });
    ASSERT_NE(row, rows.end()) << "no row matches the bits " << bits;
    ASSERT_EQ(row->pattern.size() - std::ranges::count(row->pattern, ' '), field_count);
    EXPECT_EQ(decide(facts), row->outcome) << "row " << row->pattern << ", bits " << bits;
    is_used[row - rows.begin()] = true;
  }
  EXPECT_EQ(is_used, std::vector<bool>(rows.size(), true));
}

TEST(LogEndDecision, ClassifiesEveryCombinationOfFacts) {
  using enum LogEndKind;
  // The groups: later batch, proven end; started, marker copy, several bad blocks; bad start,
  // unreadable end, unreadable segment; marked, torn, header, proven end of the torn batch.
  verify_table<LogEndFacts, LogEndKind>({{"1- --- --- ----", corrupt},
                                         {"01 --- --- ----", complete},
                                         {"00 1-- 1-- ----", hidden_batch},
                                         {"00 1-- 01- ----", hidden_batch},
                                         {"00 00- 1-- ----", hidden_batch},
                                         {"00 011 1-- ----", hidden_batch},
                                         {"00 --- --1 ----", hidden_segment},
                                         {"00 --- --0 -01-", damaged},
                                         {"00 --- --0 000-", complete},
                                         {"00 --- --0 01--", complete},
                                         {"00 --- --0 11-1", complete},
                                         {"00 --- --0 11-0", interrupted},
                                         {"00 --- --0 100-", interrupted}},
                                        classify_log_end);
}

// The fields: known records, exact position, unconfirmed view.
TEST(LogEndDecision, AcceptsHiddenBlocksOnlyWithAnExactPositionOfAConfirmedView) {
  for (const LogEndKind kind : {LogEndKind::hidden_batch, LogEndKind::hidden_segment}) {
    verify_table<ShardEvidence, ShardVerdict>(
        {{"110", ShardVerdict::accepted}, {"---", ShardVerdict::unknown}},
        [kind](const ShardEvidence& evidence) { return decide_shard_end(kind, evidence); });
  }
}

TEST(LogEndDecision, AcceptsAReadableEndThatHasTheKnownRecords) {
  for (const LogEndKind kind : {LogEndKind::interrupted, LogEndKind::damaged}) {
    verify_table<ShardEvidence, ShardVerdict>(
        {{"1--", ShardVerdict::accepted}, {"0--", ShardVerdict::lost_records}},
        [kind](const ShardEvidence& evidence) { return decide_shard_end(kind, evidence); });
  }
}

}  // namespace
}  // namespace fencevol
