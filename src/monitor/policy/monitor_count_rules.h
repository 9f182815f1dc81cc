// Adds monitors to the end of a running cluster's list, or removes them from there, one for each
// view; see docs/internals/membership.md. ErrorCode::unavailable means that a repetition can
// succeed.
#pragma once

#include "monitor/policy/reconfiguration.h"

namespace fencevol {

// Fails if `desired` is invalid, or if the next step towards it would endanger the quorum.
// `voting_monitors` is indexed by MonitorId, and includes whether each new monitor is ready to
// vote.
Status check_monitor_count_change(const View& view, const DesiredConfig& desired,
                                  const std::vector<bool>& voting_monitors);

// Appends the first monitor of `desired` that `view` lacks, or removes the last one of `view`. The
// leader has had a quorum and the present number of monitors for `stable_duration`.
Result<Decision> decide_monitor_count_change(const View& view, const Evidence& evidence,
                                             const DesiredConfig& desired,
                                             Duration stable_duration);

}  // namespace fencevol
