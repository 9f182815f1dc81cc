#include "host/cache/block_pool.h"

#include <algorithm>

namespace fencevol {

void BlockPool::add_free_buffer() {
  if (!discarded_indexes_.empty()) {
    free_indexes_.push_back(discarded_indexes_.back());
    discarded_indexes_.pop_back();
    return;
  }
  if (reference_counts_.size() * block_size % HugePageSupply::page_size == 0) {
    pages_.take_page();
  }
  free_indexes_.push_back(static_cast<uint32_t>(reference_counts_.size()));
  reference_counts_.push_back(0);
}

void BlockPool::limit_resident_count(size_t count) {
  const size_t excess_count =
      std::min(subtract_saturating(get_resident_count(), count), free_indexes_.size());
  const std::span<uint32_t> indexes = std::span(free_indexes_).last(excess_count);
  // Adjacent buffers take one system call.
  std::ranges::sort(indexes);
  for (size_t begin = 0, end = 1; begin < excess_count; ++end) {
    if (end == excess_count || indexes[end] != indexes[end - 1] + 1) {
      pages_.discard_range({get_data(indexes[begin]), (end - begin) * block_size});
      begin = end;
    }
  }
  discarded_indexes_.insert(discarded_indexes_.end(), indexes.begin(), indexes.end());
  free_indexes_.resize(free_indexes_.size() - excess_count);
}

}  // namespace fencevol
