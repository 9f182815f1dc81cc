// `events` and `host fence`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// Merges the events of all nodes that answer.
Task<Status> print_events(AdminContext context, OutputFormat format);

Task<Status> fence_host_by_name(AdminContext context, std::string name, Duration timeout);
// Declares the disk of a waiting monitor or target current (I16).

}  // namespace fencevol
