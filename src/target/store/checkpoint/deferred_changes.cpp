#include "target/store/checkpoint/deferred_changes.h"

#include <algorithm>

namespace fencevol {
namespace {

// A range is about 2 MiB of a dense index, and its changes take at most 1% of that.
constexpr uint64_t extents_per_range = 1024;
constexpr size_t max_change_count = 512;

}  // namespace

void DeferredChanges::add_change(const Change& change) {
  std::vector<Change>& changes = ranges_[change.block / blocks_per_extent / extents_per_range];
  changes.push_back(change);
  if (changes.size() == max_change_count) {
    apply_changes(changes);
  }
}

void DeferredChanges::apply_extent_changes(ExtentIndex extent) {
  if (const auto range = ranges_.find(extent / extents_per_range); range != ranges_.end()) {
    apply_changes(range->second);
    ranges_.erase(range);
  }
}

void DeferredChanges::apply_all_changes() {
  for (auto& [range, changes] : std::exchange(ranges_, {})) {
    apply_changes(changes);
  }
}

void DeferredChanges::apply_changes(std::vector<Change>& changes) {
  std::vector<BlockIndex> blocks(changes.size());
  std::ranges::transform(changes, blocks.begin(), &Change::block);
  index_.prefetch_blocks(blocks);
  for (const Change& change : changes) {
    if (change.is_move) {
      index_.move_block(change.block, change.stored.location);
    } else {
      index_.map_block(change.block, change.stored, change.lsn, change.change_floor);
    }
  }
  changes.clear();
}

}  // namespace fencevol
