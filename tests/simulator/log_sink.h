// Prefixes log lines with the simulated time and the name of the running loop.
#pragma once

#include <string>

namespace fencevol {

class Simulator;

// `level` is debug, info, warning, error or off. It overrides FENCEVOL_SIMULATOR_LOG.
void set_simulator_log_level(const std::string& level);

// Sets the simulator whose time the lines show; null when it is destroyed.
void attach_log_sink(const Simulator* simulator);

}  // namespace fencevol
