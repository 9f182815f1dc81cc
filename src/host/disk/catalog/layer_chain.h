// The layers that hold the content of one disk or snapshot.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace fencevol {

inline constexpr size_t max_layer_count = 32;

struct LayerChain {
  // From the head to the base, as arguments of get_map_block(). A disk that is no clone and has had
  // no snapshot has only its own id. A layer maps nothing beyond the size of its disk.
  std::vector<uint64_t> layer_ids;
  bool is_read_only = false;  // Of a snapshot.
  // The head's parent belongs to the same disk, so a dirty bitmap can cover the head.
  bool has_dirty_bitmaps = false;
  // While a copy of this exists, the slot of no layer passes to another disk (P8).
  std::shared_ptr<void> locks;
};

}  // namespace fencevol
