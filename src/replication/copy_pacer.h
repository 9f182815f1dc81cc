// Decides when a resync may read more blocks (journal/failover-stalls.md).
//
// Copied data shares the source's thread and the joiner's log with the foreground. A small window
// bounds the latency that it adds, and the copy then slows down by itself as the load rises. An
// overload would stop it, so it is also entitled to a share of the bytes that the foreground
// commits.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace fencevol {

class CopyPacer {
 public:
  struct Limits {
    uint64_t window_bytes = 0;  // Being read, or sent and not durable on the joiner.
    size_t pending_read_count = 0;
    uint32_t read_block_count = 0;
  };

  void record_foreground_bytes(uint64_t byte_count, TimePoint now) {
    idle_time_ = now + idle_timeout;
    entitled_bytes_ =
        std::min(entitled_bytes_ + byte_count / share_divisor, entitled_limits.window_bytes);
  }

  void record_copied_bytes(uint64_t byte_count) {
    entitled_bytes_ -= std::min(entitled_bytes_, byte_count);
  }

  Limits get_limits(TimePoint now) const {
    if (entitled_bytes_ >= busy_limits.window_bytes) {
      return entitled_limits;
    }
    return now < idle_time_ ? busy_limits : idle_limits;
  }

 private:
  static constexpr Duration idle_timeout = 10ms;
  static constexpr uint64_t share_divisor = 2;
  static constexpr Limits idle_limits{512 * kibibyte, 16, 64};
  static constexpr Limits busy_limits{64 * kibibyte, 16, 16};
  static constexpr Limits entitled_limits{32 * mebibyte, 256, 16};

  TimePoint idle_time_;
  uint64_t entitled_bytes_ = 0;
};

}  // namespace fencevol
