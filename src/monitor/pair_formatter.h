// Writes a running monitor's first state of the pairs that are being added.
#pragma once

#include "monitor/monitor_admin.h"

namespace fencevol {

// `context` has the whole cluster, and `view` is that of pair 0. Skips the pairs below
// `running_pair_count`, and those that `view` lists, and keeps every state that has been in use.
Task<Status> format_added_pairs(NodeContext context, View view, uint32_t running_pair_count,
                                FormatPairsRequest request);

}  // namespace fencevol
