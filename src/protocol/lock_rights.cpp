#include "protocol/lock_rights.h"

#include <algorithm>

namespace fencevol {
namespace {

uint64_t get_extent_bit(ExtentIndex extent) {
  return uint64_t{1} << extent % extents_per_region;
}

BlockMask make_uniform_mask(bool is_full) {
  return is_full ? BlockMask::make_full() : BlockMask{};
}

bool is_partial(const LockRights& rights) {
  return rights != LockRights{make_uniform_mask(!rights.shared.is_empty()),
                              make_uniform_mask(!rights.exclusive.is_empty())};
}

void assign_bit(uint64_t& mask, uint64_t bit, bool value) {
  mask = value ? mask | bit : mask & ~bit;
}

}  // namespace

LockRights RegionRights::get_rights(ExtentIndex extent) const {
  const uint64_t bit = get_extent_bit(extent);
  if ((partial_extents & bit) != 0) {
    return partial_rights[std::popcount(partial_extents & (bit - 1))];
  }
  return {make_uniform_mask((shared_extents & bit) != 0),
          make_uniform_mask((exclusive_extents & bit) != 0)};
}

void RegionRights::set_rights(ExtentIndex extent, const LockRights& rights) {
  const uint64_t bit = get_extent_bit(extent);
  const auto position = partial_rights.begin() + std::popcount(partial_extents & (bit - 1));
  const bool was_partial = (partial_extents & bit) != 0;
  const bool becomes_partial = is_partial(rights);
  if (was_partial && becomes_partial) {
    *position = rights;
  } else if (was_partial) {
    partial_rights.erase(position);
  } else if (becomes_partial) {
    partial_rights.insert(position, rights);
  }
  assign_bit(partial_extents, bit, becomes_partial);
  assign_bit(shared_extents, bit, !becomes_partial && !rights.shared.is_empty());
  assign_bit(exclusive_extents, bit, !becomes_partial && !rights.exclusive.is_empty());
}

bool RegionRights::conflicts_with(const RegionRights& other) const {
  const uint64_t writable =
      exclusive_extents | partial_extents | other.exclusive_extents | other.partial_extents;
  for (uint64_t bits = get_held_extents() & other.get_held_extents() & writable; bits != 0;
       bits &= bits - 1) {
    const LockRights own = get_rights(std::countr_zero(bits));
    const LockRights foreign = other.get_rights(std::countr_zero(bits));
    if (own.exclusive.intersects(foreign.get_readable()) ||
        foreign.exclusive.intersects(own.shared)) {
      return true;
    }
  }
  return false;
}

bool RegionRights::is_valid() const {
  return (partial_extents & (shared_extents | exclusive_extents)) == 0 &&
         partial_rights.size() == static_cast<size_t>(std::popcount(partial_extents)) &&
         std::ranges::all_of(partial_rights, is_partial);
}

}  // namespace fencevol
