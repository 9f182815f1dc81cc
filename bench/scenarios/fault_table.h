// One cluster under fleet load suffers each fault in turn, and recovers fully between them. Each
// finding is named FAULT.FIGURE.
#pragma once

#include "bench/scenarios/scenarios.h"

namespace fencevol::bench {

std::vector<std::string> list_fault_names();

ScenarioPlan make_fault_table_plan(const ScenarioOptions& options, uint32_t host_count);
void run_fault_table(ScenarioRun& run);

}  // namespace fencevol::bench
