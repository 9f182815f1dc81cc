// Chooses when to start which fault.
#pragma once

#include "simulation/faults.h"

namespace fencevol {

inline constexpr size_t min_fault_count = 3;

enum class FaultProfile : uint8_t {
  none,
  // One fault at a time, on a healthy cluster, including outages that must get no host fenced.
  sequential,
  // Overlapping faults, some of them timed to hit the recovery from another.
  concurrent,
  // As `concurrent`, but only old disks and the faults that can hide one. No seed chooses it.
  old_disks,
  // As `concurrent`, but half of the faults end with `force`. No seed chooses it.
  overrides,
};

// Injects faults for `duration`, and returns when the last one has been undone.
Task<> inject_faults(FaultContext& context, FaultProfile profile, Duration duration);

}  // namespace fencevol
