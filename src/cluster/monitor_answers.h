// The last answer of each monitor to a member, and the majorities that they form.
#pragma once

#include <optional>
#include <vector>

#include "cluster/heartbeat.h"

namespace fencevol {

template <class Value>
class MonitorAnswers {
 public:
  explicit MonitorAnswers(size_t monitor_count) : answers_(monitor_count) {}

  // Returns null if `monitor` has no answer.
  const Value* find_value(MonitorId monitor) const {
    const std::optional<Answer>& answer = answers_.at(to_integer(monitor));
    return answer ? &answer->value : nullptr;
  }
  void set_answer(MonitorId monitor, Value value, const Generations& generations) {
    answers_.at(to_integer(monitor)) = {value, generations};
  }
  void erase_answer(MonitorId monitor) { answers_.at(to_integer(monitor)).reset(); }

  // Whether a majority of the monitors has given an answer that `matches`. I2, I16: an answer does
  // not count if another one that matches shows its sender to be superseded.
  template <class Predicate>
  bool has_majority(Predicate matches) const {
    const auto is_matching = [&matches](const std::optional<Answer>& answer) {
      return answer && matches(answer->value);
    };
    size_t count = 0;
    for (uint32_t index = 0; index < answers_.size(); ++index) {
      const auto supersedes_sender = [&](const std::optional<Answer>& other) {
        return is_matching(other) &&
               other->generations.is_superseded(MonitorId{index}, answers_[index]->generations);
      };
      if (is_matching(answers_[index]) && std::ranges::none_of(answers_, supersedes_sender)) {
        ++count;
      }
    }
    return count >= get_majority(answers_.size());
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
  };

  std::vector<std::optional<Answer>> answers_;  // Indexed by MonitorId.
};

}  // namespace fencevol
