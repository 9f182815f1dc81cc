// A set of pairs with an encoding of fixed size.
#pragma once

#include <array>

#include "base/pair_config.h"

namespace fencevol {

struct PairMask {
  void add_pair(PairIndex pair) { words.at(to_integer(pair) / 64) |= get_bit(pair); }
  bool has_pair(PairIndex pair) const {
    return (words.at(to_integer(pair) / 64) & get_bit(pair)) != 0;
  }
  static uint64_t get_bit(PairIndex pair) { return uint64_t{1} << to_integer(pair) % 64; }

  std::array<uint64_t, max_pair_count / 64> words{};
};
static_assert(max_pair_count % 64 == 0);

}  // namespace fencevol
