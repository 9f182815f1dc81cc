// Commits the CrashLog that an earlier process of this host has left in one pair.
//
// P3, P5: the writes carry that process's epoch, and the primary checks them against that epoch's
// locks, which it keeps because the drain completes no reclaim. The join has the epoch fenced, so
// it must follow the drain.
#pragma once

#include "cluster/member.h"
#include "runtime/loop/task.h"
#include "runtime/node_context.h"

namespace fencevol {

// Returns the log's epoch if every write that the host acknowledged to an attachment in it is
// committed. Without a log it does not suspend. Requires that the earlier process has ended.
// The caller keeps `view` current, or null. Nothing is sent before a view shows the log's epoch.
Task<std::optional<HostEpoch>> drain_crash_log(NodeContext context, const ViewPointer& view);

}  // namespace fencevol
