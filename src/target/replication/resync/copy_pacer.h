// Decides when a resync may read more blocks (journal/failover-stalls.md).
//
// Copied data shares the source's thread and the joiner's log with the foreground. While the shard
// is busy, a small window bounds the latency that the copy adds. An overload would then stop the
// copy, so it also gets a share of the bytes that the foreground commits. Each block that
// a write adds to the copy entitles it to two in all, so it ends within about twice its initial
// size.
#pragma once

#include <algorithm>

#include "protocol/geometry.h"
#include "runtime/loop/pacing.h"

namespace fencevol {

class CopyPacer {
 public:
  struct Limits {
    uint64_t window_bytes = 0;  // Being read, or sent and not durable on the joiner.
    size_t pending_read_count = 0;
    uint32_t read_block_count = 0;
  };

  // `new_byte_count` of these bytes are new to the copy; see ResyncSource::is_new_block().
  void record_foreground_bytes(uint64_t byte_count, TimePoint now, uint64_t new_byte_count = 0) {
    foreground_rate_.record_blocks(byte_count / block_size, now);
    const uint64_t share = (byte_count - new_byte_count) / share_divisor + 2 * new_byte_count;
    token_bytes_ = std::min(token_bytes_ + share, burst_limits.window_bytes);
  }

  void record_copied_bytes(uint64_t byte_count) {
    token_bytes_ -= std::min(token_bytes_, byte_count);
  }

  // `granted_bytes` is the window of JoinerRate.
  Limits get_limits(TimePoint now, uint64_t granted_bytes = UINT64_MAX) const {
    if (token_bytes_ >= busy_limits.window_bytes) {
      return burst_limits;
    }
    if (foreground_rate_.is_rate_exceeded(now)) {
      return busy_limits;
    }
    if (granted_bytes >= idle_limits.window_bytes) {
      return idle_limits;
    }
    return {std::max(granted_bytes, busy_limits.window_bytes), busy_limits.pending_read_count,
            busy_limits.read_block_count};
  }

 private:
  // The shard is busy while it commits more than 2,000 blocks per second.
  static constexpr Duration busy_time_per_block = 500us;
  static constexpr Duration busy_threshold = 10ms;
  static constexpr uint64_t share_divisor = 2;
  static constexpr Limits idle_limits{512 * kibibyte, 16, 64};
  static constexpr Limits busy_limits{64 * kibibyte, 16, 16};
  static constexpr Limits burst_limits{32 * mebibyte, 256, 16};

  RateDetector foreground_rate_{busy_time_per_block, busy_threshold};
  uint64_t token_bytes_ = 0;
};

}  // namespace fencevol
