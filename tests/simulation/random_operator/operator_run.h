// One run of the random operator: a cluster of several pairs, commands, faults and final checks.
#pragma once

#include "simulation/seed_run.h"

namespace fencevol {

// Of the profiles, only `none` and `overrides` have an effect.
RunResult run_operator_seed(uint64_t seed, const RunOptions& options);

}  // namespace fencevol
