#include "bench/load/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace fencevol::bench {
namespace {

// Each power of two is divided into 2^precision_bits buckets.
constexpr uint32_t precision_bits = 7;

size_t get_bucket_index(uint64_t value) {
  const uint64_t shift = std::bit_width(value >> (precision_bits + 1));
  return (shift << precision_bits) + (value >> shift);
}

uint64_t get_bucket_upper_bound(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index >> precision_bits, 1) - 1;
  return ((index - (shift << precision_bits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::record_value(Duration value) {
  value = std::max(value, Duration::zero());
  const size_t index = get_bucket_index(value.count());
  if (index >= buckets_.size()) {
    buckets_.resize(index + 1);
  }
  ++buckets_[index];
  ++count_;
  sum_nanoseconds_ += static_cast<double>(value.count());
  max_ = std::max(max_, value);
}

void Histogram::merge_from(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t index = 0; index < other.buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  count_ += other.count_;
  sum_nanoseconds_ += other.sum_nanoseconds_;
  max_ = std::max(max_, other.max_);
}

Duration Histogram::compute_mean() const {
  return Duration(count_ == 0 ? 0 : std::llround(sum_nanoseconds_ / static_cast<double>(count_)));
}

Duration Histogram::compute_percentile(double percent) const {
  const auto rank = static_cast<uint64_t>(std::ceil(percent * static_cast<double>(count_) / 100));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) {
      return std::min(max_, Duration(get_bucket_upper_bound(index)));
    }
  }
  return max_;
}

}  // namespace fencevol::bench
