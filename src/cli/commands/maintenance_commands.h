// `events`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// Merges the events of all nodes that answer.
Task<Status> print_events(AdminContext context, OutputFormat format);

}  // namespace fencevol
