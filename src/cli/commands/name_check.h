// The part of `check` that finds the names that two disks have, or a disk and a snapshot.
#pragma once

#include "cli/pair_set.h"

namespace fencevol {

// Returns a report with `repairs` and `problems`. With `repairs_names`, it renames each disk that
// shares its name with another disk, because neither is known to be the current one.
Task<Json> check_names(const PairSet& pairs, bool repairs_names, Duration timeout);

}  // namespace fencevol
