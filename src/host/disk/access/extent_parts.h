// Splits a request to a disk into one part for each extent.
#pragma once

#include "protocol/geometry.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {

// How many parts of one read or write run at a time.
inline constexpr size_t transfer_concurrency = 8;

// Runs `create_task(offset, length)` for the part of [begin, end) in each extent (I11).
template <class Factory>
Task<Status> for_each_part(uint64_t begin, uint64_t end, size_t concurrency, Factory create_task) {
  const uint64_t first_extent = begin / extent_size;
  const uint64_t count = begin < end ? divide_round_up(end, extent_size) - first_extent : 0;
  const auto create_part_task = [=](uint64_t index) {
    const uint64_t extent_begin = (first_extent + index) * extent_size;
    const uint64_t offset = std::max(begin, extent_begin);
    return create_task(offset,
                       static_cast<uint32_t>(std::min(end, extent_begin + extent_size) - offset));
  };
  return count == 1 ? create_part_task(0) : for_each_index(count, concurrency, create_part_task);
}

}  // namespace fencevol
