#include "target/store/store_layout.h"

#include "protocol/record.h"
#include "target/store/store.h"

namespace fencevol {
namespace {

constexpr uint64_t min_segment_size = 32 * kibibyte;
constexpr uint64_t preferred_segment_size = 4 * mebibyte;
constexpr uint64_t preferred_min_segment_count = 256;
constexpr uint64_t max_segment_count = 131072;

// The checkpoint stream retains two sweeps, each with a quarter of its size in other operations.
// A block that is alone in its extent takes 51 bytes of a sweep; the rest is for tombstones.
constexpr uint64_t checkpoint_bytes_per_block = 140;
constexpr uint64_t max_fixed_root_size = 256;

// The roots are spread evenly over the leading segments, which leaves them room to grow.
uint32_t get_root_spacing(const StoreLayout& layout) {
  return (layout.get_start(layout.get_first_segment()) - superblock_copy_count) /
         (layout.group_count * root_copy_count);
}

// The layouts of stores that have grown to `store_size`, by descending initial size.
std::vector<StoreLayout> list_grown_layouts(uint64_t store_size, uint32_t group_count) {
  std::vector<StoreLayout> layouts;
  for (uint64_t initial_size = store_size; initial_size >= min_store_size; initial_size /= 2) {
    StoreLayout& layout =
        layouts.emplace_back(StoreLayout::make_for_size(initial_size, group_count));
    layout.segment_count = std::min<uint64_t>(store_size / block_size / layout.segment_block_count,
                                              layout.get_max_segment_count());
  }
  return layouts;
}

}  // namespace

StoreLayout StoreLayout::make_for_size(uint64_t store_size, uint32_t group_count) {
  // The location after the last block must be representable.
  const uint64_t size = std::min(store_size, max_store_size - block_size);
  const uint64_t segment_size =
      std::max(std::clamp(std::bit_floor(size / preferred_min_segment_count), min_segment_size,
                          preferred_segment_size),
               std::bit_ceil(size / max_segment_count));
  return {static_cast<uint32_t>(segment_size / block_size),
          static_cast<uint32_t>(size / segment_size), group_count};
}

StoreLayout StoreLayout::make_for_capacity(uint64_t store_size, uint32_t group_count,
                                           uint64_t data_capacity) {
  for (const StoreLayout& layout : list_grown_layouts(store_size, group_count)) {
    if (layout.get_data_capacity() >= data_capacity) {
      return layout;
    }
  }
  return make_for_size(store_size, group_count);
}

uint64_t StoreLayout::find_max_data_capacity(uint64_t store_size, uint32_t group_count) {
  uint64_t capacity = 0;
  for (const StoreLayout& layout : list_grown_layouts(store_size, group_count)) {
    capacity = std::max(capacity, layout.get_data_capacity());
  }
  return capacity;
}

uint32_t StoreLayout::get_root_block_count() const {
  return count_blocks_for_bytes(max_fixed_root_size + segment_count * sizeof(SegmentIndex));
}

Location StoreLayout::get_root_location(uint32_t group, uint32_t copy) const {
  return superblock_copy_count + (group * root_copy_count + copy) * get_root_spacing(*this);
}

SegmentIndex StoreLayout::get_first_segment() const {
  return get_segment(superblock_copy_count +
                     group_count * root_copy_count * get_root_block_count() - 1) +
         1;
}

uint32_t StoreLayout::get_max_segment_count() const {
  const uint64_t root_size = uint64_t{get_root_spacing(*this)} * block_size;
  return std::min((root_size - max_fixed_root_size) / sizeof(SegmentIndex),
                  (max_store_size / block_size - 1) / segment_block_count);
}

uint32_t StoreLayout::get_checkpoint_budget() const {
  // Each stream has a partly used segment at either end, and holds the states of its shards.
  const uint64_t state_bytes = std::min(get_size() / 32, 32 * mebibyte);
  const uint64_t bytes = get_block_count() * checkpoint_bytes_per_block + group_count * state_bytes;
  return count_blocks_for_bytes(bytes) / segment_block_count + 3 * group_count + 1;
}

uint32_t StoreLayout::get_compaction_reserve() const {
  return std::max(group_count, segment_count / 128);
}

uint32_t StoreLayout::get_max_batch_segment_count() const {
  constexpr uint32_t header_block_count = 16;
  return divide_round_up(max_record_block_count + header_block_count, segment_block_count);
}

uint32_t StoreLayout::get_compaction_margin() const {
  return std::max(2U, segment_count / 64);
}

uint32_t StoreLayout::get_prewritten_segment_count() const {
  return 2 * (group_count + get_max_batch_segment_count());
}

uint64_t StoreLayout::get_capacity_block_count() const {
  const uint32_t open_segment_count = 2 * group_count;  // Of the log and of compaction.
  const uint32_t reserved_count = get_first_segment() + get_checkpoint_budget() +
                                  get_compaction_reserve() + get_max_batch_segment_count() +
                                  open_segment_count;
  if (reserved_count >= segment_count) {
    return 0;
  }
  // When the log has no segment, a tenth of the others is garbage, so compaction has a victim.
  return uint64_t{segment_count - reserved_count} * segment_block_count * 9 / 10;
}

uint64_t StoreLayout::get_metadata_reserve_block_count() const {
  const uint64_t capacity = get_capacity_block_count();
  return std::min(capacity / 8, std::max(512 * mebibyte / block_size, capacity / 1024));
}

}  // namespace fencevol
