// S2 and S3: one host is lost, and its clients restart on the other hosts.
#pragma once

#include "bench/scenarios/scenarios.h"

namespace fencevol::bench {

// host-0 carries a busy disk whatever the size of the fleet, so its loss is the worst case. It also
// has the auxiliary disk of make_host_loss_plan().
inline constexpr uint32_t lost_host_index = 0;
inline constexpr double unrelated_stall_target_ms = 50;
inline constexpr double takeover_target_ms = 2000;

std::string get_host_name(uint32_t host_index);
// Writes to `lock_count` extents of the auxiliary disk.
void acquire_locks(ScenarioRun& run);
// Kills or pauses a host, restarts its clients elsewhere, and ends the current phase after the
// outage. Returns the time of the signal.
Duration measure_host_loss(ScenarioRun& run, uint32_t host_index, bool is_killed);

ScenarioPlan make_host_loss_plan(const ScenarioOptions& options, uint32_t host_count);
void run_host_killed(ScenarioRun& run);
void run_host_stopped(ScenarioRun& run);

void run_storm_host_killed(ScenarioRun& run);

ScenarioPlan make_host_pause_plan(const ScenarioOptions& options, uint32_t host_count);
void run_host_paused(ScenarioRun& run);

}  // namespace fencevol::bench
