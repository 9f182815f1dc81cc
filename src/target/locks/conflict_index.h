// Finds the advisory locks of one resource that conflict with a given lock, without visiting the
// others, whatever their ranges.
//
// A lock's level is that of the smallest aligned block of 2^level bytes that contains it, so it
// crosses the middle of that block. Within one level, a range therefore overlaps the locks whose
// first bytes lie in one interval, and those whose last bytes lie in another. Both are intervals of
// one search tree, whose nodes have the lowest number of their subtrees.
#pragma once

#include <ext/pb_ds/assoc_container.hpp>

#include <functional>

#include "protocol/operations.h"

namespace fencevol {

class ConflictIndex {
 public:
  // `number` identifies the lock.
  void insert_lock(const AdvisoryLock& lock, uint64_t number);
  void erase_lock(const AdvisoryLock& lock, uint64_t number);
  bool is_empty() const { return tree_.empty(); }

  // Returns the lowest number of a lock that conflicts with `lock`, or UINT64_MAX.
  uint64_t find_first_conflict(const AdvisoryLock& lock) const;
  // Considers only the locks whose number is below `end_number`.
  bool has_conflict(const AdvisoryLock& lock, uint64_t end_number = UINT64_MAX) const {
    return find_first_conflict(lock) < end_number;
  }
  // Whether a lock of this index conflicts with one of `other`.
  bool has_conflict_with(const ConflictIndex& other) const;
  void for_each_conflict(const AdvisoryLock& lock,
                         const std::function<void(uint64_t)>& visit) const;

 private:
  struct Key {
    LockMode mode{};
    uint8_t level = 0;
    bool is_last_byte = false;
    uint64_t offset = 0;
    uint64_t number = 0;

    auto operator<=>(const Key&) const = default;
  };

  // The node update policy of the tree.
  template <class ConstNode, class Node, class Compare, class Allocator>
  struct MinNumberUpdate {
    using metadata_type = uint64_t;  // NOLINT(readability-identifier-naming): the library's name.

    void operator()(Node node, ConstNode end) const {
      uint64_t number = (*node)->first.number;
      for (const ConstNode child : {node.get_l_child(), node.get_r_child()}) {
        number = child == end ? number : std::min(number, child.get_metadata());
      }
      const_cast<uint64_t&>(node.get_metadata()) = number;
    }
  };

  // The value is the lock's end.
  using Tree =
      __gnu_pbds::tree<Key, uint64_t, std::less<>, __gnu_pbds::rb_tree_tag, MinNumberUpdate>;

  static Key make_key(const AdvisoryLock& lock, uint64_t number, bool is_last_byte);
  // Calls `visit` with the first and the last key of each interval of conflicting locks.
  template <class Visitor>
  void for_each_interval(const AdvisoryLock& lock, Visitor visit) const;
  // A null bound is known to hold for the whole subtree of `node`.
  uint64_t find_min_number(Tree::node_const_iterator node, const Key* first, const Key* last) const;

  Tree tree_;
};

}  // namespace fencevol
