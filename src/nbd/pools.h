// Free lists that keep allocation and page faults off the request path.
#pragma once

#include <array>
#include <list>
#include <vector>

#include "runtime/file.h"

namespace fencevol::nbd {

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

// Uninitialized buffers whose sizes are powers of two.
class PayloadPool {
 public:
  static constexpr size_t min_buffer_size = 4 * kibibyte;
  static constexpr size_t max_buffer_size = mebibyte;

  // Returns the size of the buffer that acquire_buffer(length) returns.
  static size_t get_buffer_size(size_t length);

  AlignedBuffer acquire_buffer(size_t length);
  void release_buffer(AlignedBuffer buffer);

 private:
  static constexpr size_t size_class_count = 9;
  static constexpr size_t max_free_bytes_per_class = 8 * mebibyte;
  static constexpr size_t max_free_bytes = 16 * mebibyte;
  static_assert(min_buffer_size << (size_class_count - 1) == max_buffer_size);

  std::vector<AlignedBuffer>& get_free_list(size_t buffer_size);

  std::array<std::vector<AlignedBuffer>, size_class_count> free_lists_;
  size_t free_bytes_ = 0;
};

}  // namespace fencevol::nbd
