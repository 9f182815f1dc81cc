// `host fence --hold` and `host unfence`.
#pragma once

#include "cli/admin_client.h"
#include "monitor/policy/host_hold.h"

namespace fencevol {

// Returns once a held host is fenced, or an unfenced one that is running admits clients.
Task<Status> change_host_hold(AdminContext context, HoldChange change, Duration timeout);

// Succeeds only once the host is fenced in every pair that it has joined.
Task<Status> fence_host_by_name(AdminContext context, std::string name, Duration timeout);

}  // namespace fencevol
