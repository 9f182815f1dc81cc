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

  // Calls `matches` with the number of each conflicting lock, until it returns true.
  template <class Predicate>
  bool has_conflict(const AdvisoryLock& lock, Predicate matches) const {
    for (const auto& [key, group] : groups_) {
      const auto [mode, max_length] = key;
      if (mode == LockMode::shared && lock.mode == LockMode::shared) {
        continue;
      }
      for (auto next = group.lower_bound({lock.begin - std::min(lock.begin, max_length), 0});
           next != group.end() && next->first.first < lock.end; ++next) {
        if (next->second > lock.begin && matches(next->first.second)) {
          return true;
        }
      }
    }
    return false;
  }

  template <class Visitor>
  void for_each_conflict(const AdvisoryLock& lock, Visitor visit) const {
    has_conflict(lock, [&visit](uint64_t number) {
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

  std::map<GroupKey, Group> groups_;
};

}  // namespace fencevol
