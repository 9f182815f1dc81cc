// A load whose steps come from the standard input, so that a script can keep the generators of
// several machines in step. journal/rules/generator.md lists the lines.
#pragma once

#include "bench/tool/session.h"

namespace fencevol::bench {

// Returns at the end of the input, with the load stopped.
void run_input_steps(Session& session);

}  // namespace fencevol::bench
