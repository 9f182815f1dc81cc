#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// Succeeds with or without quorum. If no monitor answers, it fails, and in JSON also prints a
// status without quorum.
Task<Status> print_status(AdminContext context, OutputFormat format);

// Prints the statistics and counters of each target as JSON.
Task<Status> print_target_statistics(AdminContext context);

}  // namespace fencevol
