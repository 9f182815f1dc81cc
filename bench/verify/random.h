// Fast, seeded pseudo-random numbers for data generation and load scheduling.
#pragma once

#include <cmath>
#include <cstdint>

namespace fencevol::bench {

// Returns a hash of both arguments that is a bijection in each of them.
constexpr uint64_t combine_hash(uint64_t seed, uint64_t value) {
  uint64_t hash = seed + 0x9e3779b97f4a7c15 * (value + 1);
  hash = (hash ^ (hash >> 30)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27)) * 0x94d049bb133111eb;
  return hash ^ (hash >> 31);
}

// A counter passed through one folded multiplication, so consecutive outputs pipeline.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t draw_word() {
    state_ += 0xa0761d6478bd642f;
    const auto product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }

  // Returns a value in [0, bound).
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(draw_word()) * bound) >> 64);
  }

  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_word() >> 11) * 0x1p-53; }

  bool draw_bool(double probability) { return draw_fraction() < probability; }

  // Returns an exponentially distributed value with mean 1.
  double draw_exponential() { return -std::log1p(-draw_fraction()); }

 private:
  uint64_t state_;
};

}  // namespace fencevol::bench
