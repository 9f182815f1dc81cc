// Monotonic time. Values come from EventLoop::get_time() and are comparable within one machine.
#pragma once

#include <chrono>

namespace fencevol {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

}  // namespace fencevol
