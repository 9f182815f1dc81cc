#include "target/service/commit_rate.h"

#include <algorithm>
#include <utility>

#include "target/replication/primary_log.h"

namespace fencevol {
namespace {

// A disk that carries its load in shorter commits than this is not overloaded.
constexpr Duration start_delay = 40ms;

// A queue is too long only if it exceeds both values. However long fewer blocks take, that is the
// latency of the disk, which no limit lowers.
struct QueueLength {
  Duration delay;
  double block_count;
};
// With fewer blocks, the batches of a log would not reach their full size of 1 MiB.
constexpr QueueLength long_queue{20ms, 256};
constexpr QueueLength short_queue{4ms, 48};

// The fixed cost of a batch is a part of this delay.
constexpr Duration max_short_queue_unloaded_delay = 300us;
constexpr int sample_size = 64;
// In blocks per second. A slower log has too few commits to correct the rate in time.
constexpr double min_short_queue_peak_rate = 6000;

// That cost can rise later, or a shard with a long queue can take the others' share of the disk.
// The throughput then falls below that of the first period, which drains a long queue.
constexpr Duration period_duration = 200ms;
constexpr double min_throughput_ratio = 2.0 / 3;
// A lower rate delays quiet disks too, so they need the throughput more than the short queue.
constexpr BlockInterval max_short_queue_interval = 25ms;
constexpr int max_slow_period_count = 3;

}  // namespace

CommitRate::CommitRate() : controller_(start_delay, long_queue.delay, lowest_rate_block_interval) {}

void CommitRate::record_commit(TimePoint now, Duration delay, uint64_t committed_count,
                               uint64_t queued_count) {
  update_unloaded_delay(delay);
  update_overload(now, committed_count, queued_count);
  const QueueLength& length = is_queue_short() ? short_queue : long_queue;
  controller_.set_queue_delay(length.delay);
  controller_.record_queue(now, delay, static_cast<double>(queued_count) / length.block_count);
}

void CommitRate::update_unloaded_delay(Duration delay) {
  sample_delay_sum_ += delay;
  if (++sample_commit_count_ == sample_size) {
    unloaded_delay_ = std::min(unloaded_delay_, std::exchange(sample_delay_sum_, {}) / sample_size);
    sample_commit_count_ = 0;
  }
}

void CommitRate::update_overload(TimePoint now, uint64_t committed_count, uint64_t queued_count) {
  if (get_block_interval() == 0ns) {
    overload_.reset();
    return;
  }
  if (!overload_) {
    overload_ = {.period_start_time = now};
    return;
  }
  Overload& overload = *overload_;
  overload.period_block_count += committed_count;
  const bool is_drained = static_cast<double>(queued_count) < long_queue.block_count;
  overload.period_low_rate_count += is_drained && get_block_interval() > max_short_queue_interval;
  ++overload.period_commit_count;
  const std::chrono::duration<double> duration = now - overload.period_start_time;
  if (duration < period_duration || overload.slow_period_count == max_slow_period_count) {
    return;
  }
  const double rate = static_cast<double>(overload.period_block_count) / duration.count();
  const bool is_slow = rate < min_throughput_ratio * overload.peak_rate ||
                       2 * overload.period_low_rate_count > overload.period_commit_count;
  overload = {.period_start_time = now,
              .peak_rate = std::max(overload.peak_rate, rate),
              .slow_period_count = is_slow ? overload.slow_period_count + 1 : 0};
}

bool CommitRate::is_queue_short() const {
  return overload_ && unloaded_delay_ <= max_short_queue_unloaded_delay &&
         overload_->peak_rate >= min_short_queue_peak_rate &&
         overload_->slow_period_count < max_slow_period_count;
}

}  // namespace fencevol
