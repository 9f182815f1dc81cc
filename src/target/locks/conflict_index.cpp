#include "target/locks/conflict_index.h"

#include <algorithm>
#include <bit>

namespace fencevol {
namespace {

// An empty range counts as its first byte.
uint64_t get_last_byte(const AdvisoryLock& lock) {
  return lock.end > lock.begin ? lock.end - 1 : lock.begin;
}

}  // namespace

ConflictIndex::Key ConflictIndex::make_key(const AdvisoryLock& lock, uint64_t number,
                                           bool is_last_byte) {
  const uint64_t last = get_last_byte(lock);
  return {lock.mode, static_cast<uint8_t>(std::bit_width(lock.begin ^ last)), is_last_byte,
          is_last_byte ? last : lock.begin, number};
}

void ConflictIndex::insert_lock(const AdvisoryLock& lock, uint64_t number) {
  for (const bool is_last_byte : {false, true}) {
    tree_.insert({make_key(lock, number, is_last_byte), lock.end});
  }
}

void ConflictIndex::erase_lock(const AdvisoryLock& lock, uint64_t number) {
  for (const bool is_last_byte : {false, true}) {
    tree_.erase(make_key(lock, number, is_last_byte));
  }
}

template <class Visitor>
void ConflictIndex::for_each_interval(const AdvisoryLock& lock, Visitor visit) const {
  const uint64_t last = get_last_byte(lock);
  for (auto group = tree_.begin(); group != tree_.end();) {
    const LockMode mode = group->first.mode;
    const uint8_t level = group->first.level;
    group = tree_.upper_bound({mode, level, true, UINT64_MAX, UINT64_MAX});
    if (mode == LockMode::shared && lock.mode == LockMode::shared) {
      continue;
    }
    const auto visit_offsets = [&](bool is_last_byte, uint64_t min_offset, uint64_t max_offset) {
      visit(Key{mode, level, is_last_byte, min_offset, 0},
            Key{mode, level, is_last_byte, max_offset, UINT64_MAX});
    };
    const uint64_t mask = level == 0 ? 0 : UINT64_MAX >> (64 - level);
    const uint64_t block_last = lock.begin | mask;
    if ((lock.begin & mask) <= mask / 2) {
      visit_offsets(false, lock.begin & ~mask, last);
      continue;
    }
    visit_offsets(true, lock.begin, block_last);
    if (block_last < last) {
      visit_offsets(false, block_last + 1, last);
    }
  }
}

uint64_t ConflictIndex::find_min_number(Tree::node_const_iterator node, const Key* first,
                                        const Key* last) const {
  if (node == tree_.node_end()) {
    return UINT64_MAX;
  }
  if (first == nullptr && last == nullptr) {
    return node.get_metadata();
  }
  const Key& key = (*node)->first;
  if (first != nullptr && key < *first) {
    return find_min_number(node.get_r_child(), first, last);
  }
  if (last != nullptr && *last < key) {
    return find_min_number(node.get_l_child(), first, last);
  }
  return std::min({key.number, find_min_number(node.get_l_child(), first, nullptr),
                   find_min_number(node.get_r_child(), nullptr, last)});
}

uint64_t ConflictIndex::find_first_conflict(const AdvisoryLock& lock) const {
  uint64_t number = UINT64_MAX;
  for_each_interval(lock, [&](const Key& first, const Key& last) {
    number = std::min(number, find_min_number(tree_.node_begin(), &first, &last));
  });
  return number;
}

bool ConflictIndex::has_conflict_with(const ConflictIndex& other) const {
  if (other.tree_.size() < tree_.size()) {
    return other.has_conflict_with(*this);
  }
  return std::any_of(tree_.begin(), tree_.end(), [&other](const auto& element) {
    const auto& [key, end] = element;
    return !key.is_last_byte &&
           other.has_conflict({.begin = key.offset, .end = end, .mode = key.mode});
  });
}

void ConflictIndex::for_each_conflict(const AdvisoryLock& lock,
                                      const std::function<void(uint64_t)>& visit) const {
  for_each_interval(lock, [&](const Key& first, const Key& last) {
    for (auto next = tree_.lower_bound(first); next != tree_.end() && next->first <= last; ++next) {
      visit(next->first.number);
    }
  });
}

}  // namespace fencevol
