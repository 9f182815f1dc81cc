// I26: the evidence on which a merge or a move gives up a copy of data. A commit alone is none,
// because a store that has missed it can still be forced, or return as an old copy.
#pragma once

#include "host/cache/volume.h"
#include "runtime/loop/task.h"

namespace fencevol {

// Fails with ErrorCode::unavailable unless every target of `view` has a store, and is in sync.
Status check_targets_in_sync(const View& view, PairIndex pair);

// Succeeds if every store of the pair has each record that was committed before the call. Fails as
// check_targets_in_sync(), or with ErrorCode::timeout if the monitors do not confirm the view.
Task<Status> confirm_redundancy(const NodeContext& context, Volume& volume, Duration timeout);
// The same with a short timeout: another host may wait for the pin, and would have this one fenced.
inline Task<Status> confirm_redundancy_under_pin(const NodeContext& context, Volume& volume) {
  return confirm_redundancy(context, volume, context.node.settings.fence_timeout / 4);
}

// Whether a restart refuses each store that lacks a commit which `report` has seen.
bool have_floors_reached(const View& view, const HostReport& report);

}  // namespace fencevol
