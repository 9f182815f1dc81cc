// One random run: a configuration, a workload, faults, recovery, and all checks.
#pragma once

#include <map>
#include <optional>

#include "simulation/fault_injector.h"

namespace fencevol {

struct RunOptions {
  std::optional<FaultProfile> profile;  // By default the seed chooses it.
  Duration fault_duration = 30s;
  bool has_applications = false;  // If it is false, the seed chooses.
  bool has_operator = false;      // Runs the random operator instead of the workload.
};

struct RunResult {
  std::optional<Violation> violation;
  uint64_t trace_hash = 0;
  std::string configuration;
  std::vector<std::string> fault_log;
  // What the run added to the counters of base/counters.h, and its faults and requests by kind.
  std::map<std::string, uint64_t> counters;
};

RunResult run_seed(uint64_t seed, const RunOptions& options = {});

// Reports a violation if `phase` fails or times out. Does nothing after a violation.
void run_cluster_phase(SimulatedCluster& cluster, const char* name, Task<Status> phase,
                       Duration timeout);

// The violation, the history around it, the configuration and the faults.
std::string format_report(uint64_t seed, const RunResult& result);

}  // namespace fencevol
