#include "host/disk/move/change_tracker.h"

#include "host/disk/layout.h"

namespace fencevol {
namespace {

constexpr Duration admission_poll_interval = 1ms;
// Bounds the latency that the rate limit adds to a request.
constexpr Duration max_admission_delay = 50ms;

}  // namespace

void ChangeTracker::record_change(DiskRange range) {
  const uint64_t end = divide_round_up(range.offset + range.length, block_size) * block_size;
  changes_.add(boost::icl::interval<uint64_t>::right_open(range.offset / block_size * block_size,
                                                          std::min(end, disk_size_)));
}

std::vector<DiskRange> ChangeTracker::take_changes() {
  std::vector<DiskRange> ranges;
  for (const auto& interval : changes_) {
    ranges.push_back({interval.lower(), interval.upper() - interval.lower()});
  }
  changes_.clear();
  return ranges;
}

Task<> ChangeTracker::wait_for_admission(uint64_t length) {
  if (rate_limit_ == 0) {
    co_return;
  }
  const TimePoint now = loop_.get_time();
  const TimePoint admission_time = std::clamp(next_admission_time_, now, now + max_admission_delay);
  const std::chrono::duration<double> cost(
      static_cast<double>(std::clamp<uint64_t>(length, block_size, extent_size)) / rate_limit_);
  next_admission_time_ = admission_time + std::chrono::duration_cast<Duration>(cost);
  while (rate_limit_ != 0 && loop_.get_time() + admission_poll_interval <= admission_time) {
    co_await sleep_for(loop_, admission_poll_interval);
  }
}

}  // namespace fencevol
