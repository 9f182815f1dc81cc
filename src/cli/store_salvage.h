// The part of `force` that opens a damaged store.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

// If `target` waits without a usable store, makes it open what can be recovered, and returns once
// the monitors know its log positions. Fails if nothing can be recovered.
Task<Status> salvage_store_if_needed(AdminContext context, const NodeConfig& target);

}  // namespace fencevol
