// I16: tells the disk that speaks for a monitor from those that did earlier.
//
// A monitor that starts without proof of its disk takes a new generation, and recovers only from
// peers that have recorded it. Those peers intersect every majority that includes an earlier
// generation. Each status and each acknowledgement lists the generations that its sender knows,
// so whoever counts such a majority learns that one of its members is superseded. Neither addresses
// nor clocks take part. models/replacement.pml checks this.
#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "base/identifiers.h"
#include "base/time.h"
#include "protocol/view_id.h"

namespace fencevol {

// The generation of a forced monitor is a multiple of this.
inline constexpr uint64_t override_generation_step = 1'000'000;

// For a cold start or an override. The terms and epochs of the lost views are unknown, so the new
// ones start far above every known one, at an offset that `random` makes unique. The wall clock
// only orders two cold starts from the same backup; the further it lags, the less it separates
// them.
constexpr uint64_t make_epoch_floor(uint64_t known_floor, Duration wall_time, uint64_t random) {
  constexpr uint64_t max_offset = uint64_t{1} << 40;
  const auto clock = static_cast<uint64_t>(std::max(wall_time, Duration{}) / 1us);
  const uint64_t base = std::max(known_floor, clock);
  const uint64_t range = std::clamp((base - clock) / 16, override_generation_step, max_offset);
  return base + override_generation_step + random % range;
}

// The newest known generation of each monitor.
struct Generations {
  Generation get_generation(MonitorId monitor) const {
    return to_integer(monitor) < values.size() ? values[to_integer(monitor)] : Generation{};
  }

  // Whether a message in which `sender` listed `sent` comes from a generation before the known one.
  bool is_superseded(MonitorId sender, const Generations& sent) const {
    return sent.get_generation(sender) < get_generation(sender);
  }

  // I23: returns the generation of the newest override, or zero. It becomes View::epoch_floor.
  uint64_t get_epoch_floor() const {
    const uint64_t number = values.empty() ? 0 : std::ranges::max(values).number;
    return number - number % override_generation_step;
  }

  // Keeps the newer generation of each monitor. Returns whether any has changed.
  bool merge_generations(const Generations& other) {
    bool has_changed = other.cold_start > cold_start;
    cold_start = std::max(cold_start, other.cold_start);
    for (size_t index = 0; index < std::min(values.size(), other.values.size()); ++index) {
      has_changed = has_changed || other.values[index] > values[index];
      values[index] = std::max(values[index], other.values[index]);
    }
    return has_changed;
  }

  bool operator==(const Generations&) const = default;

  std::vector<Generation> values;  // Indexed by MonitorId.
  // Identifies the newest recovery that no majority of current monitors has confirmed (I22). Its
  // number is the floor of the terms and epochs that follow it.
  Generation cold_start;
};

}  // namespace fencevol
