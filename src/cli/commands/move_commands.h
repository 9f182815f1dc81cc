// `disk move` and `pair remove`.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

// Prints its progress to standard error. `timeout` bounds the whole move.
Task<Status> move_disk(AdminContext context, std::string name, PairIndex destination,
                       Duration timeout);

// Closes `pair` to new disks, and moves all of its disks to one destination: by default the pair
// that a new disk would get.
Task<Status> empty_pair(AdminContext context, PairIndex pair, std::optional<PairIndex> destination,
                        Duration timeout);
// Lets a closed pair accept new disks again.
Task<Status> reopen_pair(AdminContext context, PairIndex pair, Duration timeout);

}  // namespace fencevol
