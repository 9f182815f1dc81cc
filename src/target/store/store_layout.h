// The division of a store into regions and segments, and the space that each use may take.
// docs/internals/formats.md describes the format.
#pragma once

#include <algorithm>
#include <bit>

#include "protocol/geometry.h"

namespace fencevol {

using Location = uint32_t;  // The index of a 4 KiB block of the store.
using SegmentIndex = uint32_t;

// A random value that is chosen by each format and never leaves the store. It tells the store's own
// structures from those of an earlier format, and from anything that a tenant writes as data.
enum class StoreNonce : uint64_t {};

// Block 0 holds the superblock, so no data has this location.
inline constexpr Location no_location = 0;
inline constexpr uint32_t superblock_copy_count = 2;
inline constexpr uint32_t root_copy_count = 2;
inline constexpr size_t summary_entry_size = 8;

// A young segment holds what is likely to be garbage soon: a recent part of a log, or checkpoints.
enum class SegmentGeneration : uint8_t { young, old };

// A mapped block with no_location is either lost, and reads as corrupt, or reserved, and reads as
// zeros.
struct StoredBlock {
  static constexpr StoredBlock make_reserved() { return {no_location, 1}; }
  bool is_lost() const { return location == no_location && checksum == 0; }
  bool is_reserved() const { return location == no_location && checksum != 0; }

  Location location = no_location;
  uint32_t checksum = 0;
};

constexpr uint32_t count_blocks_for_bytes(uint64_t byte_count) {
  return static_cast<uint32_t>(divide_round_up(byte_count, block_size));
}

// Stored in the superblock. Segments are numbered from the start of the store; those before
// get_first_segment() hold the superblock and the checkpoint roots.
struct StoreLayout {
  static StoreLayout make_for_size(uint64_t store_size, uint32_t group_count);
  // Like make_for_size(), unless that has less than `data_capacity`, and a smaller store that has
  // grown to `store_size` has enough. Growth keeps the segment size, and reserves count segments.
  static StoreLayout make_for_capacity(uint64_t store_size, uint32_t group_count,
                                       uint64_t data_capacity);
  // The highest `data_capacity` that make_for_capacity() can provide.
  static uint64_t find_max_data_capacity(uint64_t store_size, uint32_t group_count);

  SegmentIndex get_segment(Location location) const {
    return location >> std::countr_zero(segment_block_count);
  }
  Location get_start(SegmentIndex segment) const { return segment * segment_block_count; }
  // Returns the number of blocks from `location` to the end of its segment.
  uint32_t count_remaining_blocks(Location location) const {
    return segment_block_count - location % segment_block_count;
  }
  uint64_t get_block_count() const { return uint64_t{segment_count} * segment_block_count; }
  uint64_t get_size() const { return get_block_count() * block_size; }

  // The last blocks of a segment hold its summary. A store with small segments keeps all in memory.
  uint32_t get_summary_block_count() const {
    return segment_block_count < 64
               ? 0
               : count_blocks_for_bytes(segment_block_count * summary_entry_size);
  }
  Location get_summary_location(SegmentIndex segment) const {
    return get_start(segment + 1) - get_summary_block_count();
  }
  uint32_t count_blocks_before_summary(Location location) const {
    return std::max(location, get_summary_location(get_segment(location))) - location;
  }

  uint32_t get_root_block_count() const;
  Location get_root_location(uint32_t group, uint32_t copy) const;
  SegmentIndex get_first_segment() const;
  // A store can grow to this count, with which its roots and its segments keep their locations.
  uint32_t get_max_segment_count() const;

  // The space budget (I18), in segments.
  uint32_t get_checkpoint_budget() const;   // For the checkpoint streams of all groups.
  uint32_t get_compaction_reserve() const;  // Free segments that the log cannot take.
  uint32_t get_max_batch_segment_count() const;
  uint32_t get_compaction_margin() const;  // How early compaction starts.
  // The free segments that are kept ready for the log.
  uint32_t get_prewritten_segment_count() const;

  // The live blocks that the store can hold while compaction still frees segments.
  uint64_t get_capacity_block_count() const;
  // The blocks beyond the capacity that the log can fill. Compaction needs some of them as garbage.
  uint64_t get_spare_block_count() const { return get_capacity_block_count() / 9; }
  uint64_t get_metadata_reserve_block_count() const;
  uint64_t get_data_capacity() const {
    return get_capacity_block_count() - get_metadata_reserve_block_count();
  }

  uint32_t segment_block_count = 0;  // A power of two.
  uint32_t segment_count = 0;
  uint32_t group_count = 0;
};

}  // namespace fencevol
