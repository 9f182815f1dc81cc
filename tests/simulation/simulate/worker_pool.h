// Runs seeds in worker processes, so that a crash or an endless loop costs only its seed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/callback.h"

namespace fencevol {

struct SeedOutcome {
  uint64_t seed = 0;
  std::string failure;  // One line; empty if the seed passed.
  std::map<std::string, uint64_t> counters;
};

struct PoolOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t worker_count = 1;
  unsigned seed_timeout_seconds = 120;
};

// Calls `run_seed` in the workers and `on_outcome` in this process, until the latter returns false.
void run_worker_pool(const PoolOptions& options, Function<SeedOutcome(uint64_t)> run_seed,
                     Function<bool(const SeedOutcome&)> on_outcome);

}  // namespace fencevol
