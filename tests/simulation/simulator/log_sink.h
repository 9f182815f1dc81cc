// Prefixes log lines with the simulated time and the name of the running loop.
#pragma once

#include <string>

namespace fencevol {

class Simulator;

// `level` is debug, info, warning, error or off. It overrides FENCEVOL_SIMULATOR_LOG.
void set_simulator_log_level(const std::string& level);

// The lines show the time of the newest simulator that is attached.
void attach_log_sink(const Simulator& simulator);
void detach_log_sink(const Simulator& simulator);

}  // namespace fencevol
