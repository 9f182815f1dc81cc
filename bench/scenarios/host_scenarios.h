// S2 and S3: one host is lost, and its clients restart on the other hosts.
#pragma once

#include "bench/scenarios/scenarios.h"

namespace fencevol::bench {

ScenarioPlan make_host_loss_plan(const ScenarioOptions& options, uint32_t host_count);
void run_host_killed(ScenarioRun& run);
void run_host_stopped(ScenarioRun& run);

void run_storm_host_killed(ScenarioRun& run);

ScenarioPlan make_host_pause_plan(const ScenarioOptions& options, uint32_t host_count);
void run_host_paused(ScenarioRun& run);

}  // namespace fencevol::bench
