// Adds monitors to a running cluster, one for each view; see docs/internals/membership.md.
#pragma once

#include "monitor/policy/reconfiguration.h"

namespace fencevol {

// Appends the first monitor of `desired` that `view` lacks.
// `voting_monitors` is indexed by MonitorId. The view has had its present number of
// monitors for at least `stable_duration`. ErrorCode::unavailable means that a repetition can
// succeed.
Result<Decision> decide_monitor_addition(const View& view, const DesiredConfig& desired,
                                         const std::vector<bool>& voting_monitors,
                                         Duration stable_duration);

}  // namespace fencevol
