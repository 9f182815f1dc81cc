// The part of `force` that opens a damaged store.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

// If `target` waits without a usable store, or has been replaced by a target that is down, makes it
// open what can be recovered. Fails if nothing can be. Returns true if that alone has made every
// shard serve, so that no override is needed.
Task<Result<bool>> salvage_store_if_needed(AdminContext context, const NodeConfig& target);

}  // namespace fencevol
