// The last answer of each monitor to a member, and the majorities that they form.
#pragma once

#include <optional>
#include <vector>

#include "cluster/heartbeat.h"

namespace fencevol {

// A member's view may have another number of monitors than the cluster, so each answer lists the
// number in its sender's accepted view. A set of answers counts if it has a majority of every
// number that they list. models/voters.pml checks this.
template <class Value>
class MonitorAnswers {
 public:
  // Returns null if `monitor` has no answer.
  const Value* find_value(MonitorId monitor) const {
    const size_t index = to_integer(monitor);
    return index < answers_.size() && answers_[index] ? &answers_[index]->value : nullptr;
  }
  void set_answer(MonitorId monitor, Value value, const Generations& generations,
                  uint32_t monitor_count) {
    answers_.resize(std::max<size_t>(answers_.size(), to_integer(monitor) + 1));
    answers_[to_integer(monitor)] = {value, generations, monitor_count};
  }
  void erase_answer(MonitorId monitor) {
    if (to_integer(monitor) < answers_.size()) {
      answers_[to_integer(monitor)].reset();
    }
  }

  // Whether a majority of the monitors has given an answer that `matches`.
  template <class Predicate>
  bool has_majority(Predicate matches) const {
    uint32_t previous_count = 0;
    for (const std::optional<Answer>& answer : answers_) {
      if (answer && std::exchange(previous_count, answer->monitor_count) != answer->monitor_count &&
          has_majority_from(matches, answer->monitor_count)) {
        return true;
      }
    }
    return false;
  }

  // Returns the highest value that the answers of a majority reach.
  std::optional<Value> find_majority_value() const {
    std::optional<Value> highest;
    for (const std::optional<Answer>& answer : answers_) {
      if (answer && answer->value > highest &&
          has_majority([&answer](const Value& other) { return other >= answer->value; })) {
        highest = answer->value;
      }
    }
    return highest;
  }

 private:
  struct Answer {
    Value value;
    Generations generations;
    uint32_t monitor_count = 0;
  };

  // Uses the answers that list `count` monitors, and those that list one more.
  template <class Predicate>
  bool has_majority_from(Predicate& matches, uint32_t count) const {
    return count_matches(matches, count, count, count) >= get_majority(count) ||
           (count_matches(matches, count, count, count + 1) >= get_majority(count) &&
            count_matches(matches, count + 1, count, count + 1) >= get_majority(count + 1));
  }

  // Among the first `monitor_count` monitors. I2, I16: an answer does not count if another one that
  // matches shows its sender to be superseded.
  template <class Predicate>
  size_t count_matches(Predicate& matches, uint32_t monitor_count, uint32_t min_listed_count,
                       uint32_t max_listed_count) const {
    const auto is_matching = [&matches](const std::optional<Answer>& answer) {
      return answer && matches(answer->value);
    };
    size_t count = 0;
    for (uint32_t index = 0; index < std::min<size_t>(answers_.size(), monitor_count); ++index) {
      const auto supersedes_sender = [&](const std::optional<Answer>& other) {
        return is_matching(other) &&
               other->generations.is_superseded(MonitorId{index}, answers_[index]->generations);
      };
      if (is_matching(answers_[index]) && answers_[index]->monitor_count >= min_listed_count &&
          answers_[index]->monitor_count <= max_listed_count &&
          std::ranges::none_of(answers_, supersedes_sender)) {
        ++count;
      }
    }
    return count;
  }

  std::vector<std::optional<Answer>> answers_;  // Indexed by MonitorId.
};

}  // namespace fencevol
