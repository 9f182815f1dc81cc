// Limits how often each log statement writes.
#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "base/time.h"

namespace fencevol {

// Thread-safe.
class LogLimiter {
 public:
  static constexpr Duration interval = 10s;
  static constexpr uint64_t max_messages_per_interval = 50;

  struct Decision {
    bool is_allowed = false;
    bool is_last = false;  // Further messages of this interval are suppressed.
    // The messages that were suppressed since the statement's last allowed one.
    uint64_t suppressed_count = 0;
  };

  // `statement` is the address of a format string. `now` never decreases.
  Decision admit_message(const void* statement, Duration now) {
    const std::scoped_lock lock(mutex_);
    State& state = states_[statement];
    if (now >= state.interval_end) {
      state.interval_end = now + interval;
      state.message_count = 0;
    }
    if (++state.message_count > max_messages_per_interval) {
      ++state.suppressed_count;
      return {};
    }
    return {true, state.message_count == max_messages_per_interval,
            std::exchange(state.suppressed_count, 0)};
  }

 private:
  struct State {
    Duration interval_end = Duration::min();
    uint64_t message_count = 0;
    uint64_t suppressed_count = 0;
  };

  std::mutex mutex_;
  std::map<const void*, State> states_;
};

}  // namespace fencevol
