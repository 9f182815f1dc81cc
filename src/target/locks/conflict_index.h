// Finds the advisory locks of one resource that conflict with a given lock, without visiting the
// others. Locks are grouped by mode and by the magnitude of their length, so within a group only
// those that begin shortly before a range, or in it, can overlap it.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <bit>
#include <map>

#include "protocol/operations.h"

namespace fencevol {

class ConflictIndex {
 public:
  // `number` identifies the lock.
  void insert_lock(const AdvisoryLock& lock, uint64_t number) {
    groups_[get_group_key(lock)][{lock.begin, number}] = lock.end;
  }

  void erase_lock(const AdvisoryLock& lock, uint64_t number) {
    const auto group = groups_.find(get_group_key(lock));
    group->second.erase({lock.begin, number});
    if (group->second.empty()) {
      groups_.erase(group);
    }
  }

  bool is_empty() const { return groups_.empty(); }

  // Considers only the locks whose number is below `end_number`.
  bool has_conflict(const AdvisoryLock& lock, uint64_t end_number = UINT64_MAX) const {
    return find_conflict(lock, end_number, [](uint64_t) { return true; });
  }

  // Whether a lock of this index conflicts with one of `other`.
  bool has_conflict_with(const ConflictIndex& other) const {
    return std::ranges::any_of(groups_, [&other](const auto& group) {
      return std::ranges::any_of(group.second, [&](const auto& lock) {
        return other.has_conflict(
            {.begin = lock.first.first, .end = lock.second, .mode = group.first.first});
      });
    });
  }

  template <class Visitor>
  void for_each_conflict(const AdvisoryLock& lock, Visitor visit) const {
    find_conflict(lock, UINT64_MAX, [&visit](uint64_t number) {
      visit(number);
      return false;
    });
  }

 private:
  using GroupKey = std::pair<LockMode, uint64_t>;  // The mode, and a bound of the lengths.
  using Group = absl::btree_map<std::pair<uint64_t, uint64_t>, uint64_t>;  // (begin, number) -> end

  static GroupKey get_group_key(const AdvisoryLock& lock) {
    return {lock.mode, UINT64_MAX >> std::countl_zero((lock.end - lock.begin) | 1)};
  }

  // Calls `matches` with each conflicting lock's number below `end_number`, until it returns true.
  template <class Predicate>
  bool find_conflict(const AdvisoryLock& lock, uint64_t end_number, Predicate matches) const {
    for (const auto& [key, group] : groups_) {
      const auto [mode, max_length] = key;
      if (mode == LockMode::shared && lock.mode == LockMode::shared) {
        continue;
      }
      auto next = group.lower_bound({lock.begin - std::min(lock.begin, max_length), 0});
      while (next != group.end() && next->first.first < lock.end) {
        const auto [begin, number] = next->first;
        if (number >= end_number) {
          next = group.upper_bound({begin, UINT64_MAX});
        } else if ((next++)->second > lock.begin && matches(number)) {
          return true;
        }
      }
    }
    return false;
  }

  std::map<GroupKey, Group> groups_;
};

}  // namespace fencevol
