// A small deterministic generator (SplitMix64). Unlike the distributions of <random>, its results
// do not depend on the standard library.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/time.h"

namespace fencevol {

constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Returns a value in [0, count).
  uint64_t draw_index(uint64_t count) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(draw_bits()) * count) >> 64);
  }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  bool draw_chance(double probability) {
    return static_cast<double>(draw_bits() >> 11) * 0x1p-53 < probability;
  }
  template <class Container>
  auto& draw_element(Container& elements) {
    return *std::next(elements.begin(), static_cast<ptrdiff_t>(draw_index(elements.size())));
  }
  template <class Value>
  Value draw_one_of(std::initializer_list<Value> values) {
    return draw_element(values);
  }

 private:
  uint64_t state_;
};

}  // namespace fencevol
