// A free list that keeps allocation off the request path.
#pragma once

#include <cstddef>
#include <list>

namespace fencevol {

// Moves list nodes between a free list and their users' lists. Iterators stay valid meanwhile.
template <class Element>
class NodePool {
 public:
  using List = std::list<Element>;

  // Appends a value-initialized element to `owner`.
  typename List::iterator acquire_node(List& owner) {
    if (free_nodes_.empty()) {
      return owner.emplace(owner.end());
    }
    const auto node = free_nodes_.begin();
    owner.splice(owner.end(), free_nodes_, node);
    return node;
  }

  void release_node(List& owner, typename List::iterator node) {
    if (free_nodes_.size() == max_free_node_count) {
      owner.erase(node);
      return;
    }
    *node = Element{};
    free_nodes_.splice(free_nodes_.begin(), owner, node);
  }

 private:
  static constexpr size_t max_free_node_count = 4096;

  List free_nodes_;
};

}  // namespace fencevol
