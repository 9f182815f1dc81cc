// The operator's overrides: `force` of a monitor or a target that waits, and `pair reset`.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

Task<Status> force_node(AdminContext context, std::string name);
// Gives a pair that has lost both stores a new, empty volume.
Task<Status> reset_pair(AdminContext context, PairIndex index);

}  // namespace fencevol
