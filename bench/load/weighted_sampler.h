#pragma once

#include <vector>

#include "bench/verify/random.h"

namespace fencevol::bench {

// Draws indexes in proportion to their weights, in constant time (the alias method).
class WeightedSampler {
 public:
  // `weights` are not negative. draw_index() requires that their sum is positive.
  explicit WeightedSampler(std::vector<double> weights = {});

  // The weight of index i is 1 / (i + 1)^exponent.
  static WeightedSampler make_zipf(size_t count, double exponent);

  double get_total_weight() const { return total_weight_; }

  size_t draw_index(Random& random) const {
    const size_t index = random.draw_below(entries_.size());
    return random.draw_bool(entries_[index].probability) ? index : entries_[index].alias;
  }

 private:
  struct Entry {
    float probability = 1;
    uint32_t alias = 0;
  };

  double total_weight_;
  std::vector<Entry> entries_;
};

}  // namespace fencevol::bench
