#include "bench/load/weighted_sampler.h"

#include <numeric>

namespace fencevol::bench {

WeightedSampler::WeightedSampler(std::vector<double> weights)
    : total_weight_(std::accumulate(weights.begin(), weights.end(), 0.0)),
      entries_(weights.size()) {
  if (total_weight_ <= 0) {
    return;
  }
  std::vector<uint32_t> below_mean;
  std::vector<uint32_t> above_mean;
  for (uint32_t index = 0; index < weights.size(); ++index) {
    weights[index] *= static_cast<double>(weights.size()) / total_weight_;
    (weights[index] < 1 ? below_mean : above_mean).push_back(index);
  }
  while (!below_mean.empty() && !above_mean.empty()) {
    const uint32_t index = below_mean.back();
    const uint32_t alias = above_mean.back();
    below_mean.pop_back();
    entries_[index] = {static_cast<float>(weights[index]), alias};
    weights[alias] -= 1 - weights[index];
    if (weights[alias] < 1) {
      above_mean.pop_back();
      below_mean.push_back(alias);
    }
  }
}

WeightedSampler WeightedSampler::make_zipf(size_t count, double exponent) {
  std::vector<double> weights(count);
  for (size_t index = 0; index < count; ++index) {
    weights[index] = std::pow(static_cast<double>(index + 1), -exponent);
  }
  return WeightedSampler(std::move(weights));
}

}  // namespace fencevol::bench
