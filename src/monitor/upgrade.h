// The end of a rolling upgrade; see docs/guide/upgrades.md. It does no I/O.
#pragma once

#include "monitor/monitor_admin.h"

namespace fencevol {

// Returns the newest wire version that any node of `status` supports, and at least the wire_level.
WireVersion find_newest_wire_version(const ClusterStatus& status);

// Fails with ErrorCode::busy, naming the nodes, unless every monitor, target, running spare and
// host with an epoch is known to support `level`.
Status check_wire_level_support(const ClusterStatus& status, WireVersion level);
// The same for the nodes that do not run the release `name`.
Status check_release_name(const ClusterStatus& status, std::string_view name);

// Raises View::wire_level to `level`, and never lowers it. `status` describes `view`.
Result<Decision> decide_finalization(const View& view, const ClusterStatus& status,
                                     WireVersion level);

}  // namespace fencevol
