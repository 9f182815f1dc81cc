// S4 and the other faults of a target. No client may see an error or lose a write.
#pragma once

#include "bench/scenarios/scenarios.h"

namespace fencevol::bench {

// target-0 is also the primary of the metadata shard.
inline const std::string failing_target = "target-0";

void wait_for_exclusion(ScenarioRun& run, const std::string& target_name);
// Kills or pauses `failing_target`, and ends the current phase after the outage.
void measure_target_failure(ScenarioRun& run, bool is_killed);
void add_resync_findings(ScenarioRun& run, const Phase& baseline, const Phase& resync);

ScenarioPlan make_primary_ahead_plan(const ScenarioOptions& options, uint32_t host_count);
void run_primary_ahead(ScenarioRun& run);

ScenarioPlan make_backup_behind_plan(const ScenarioOptions& options, uint32_t host_count);
void run_backup_behind(ScenarioRun& run);

void run_target_killed(ScenarioRun& run);
void run_target_silent(ScenarioRun& run);
void run_target_drained(ScenarioRun& run);
void run_resync(ScenarioRun& run);

}  // namespace fencevol::bench
