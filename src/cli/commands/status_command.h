#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"
#include "monitor/monitor_admin.h"

namespace fencevol {

// The warnings of `status`, except those about the command's configuration file.
std::vector<std::string> list_cluster_warnings(const ClusterStatus& status);

// Succeeds with or without quorum. If no monitor answers, it fails, and in JSON also prints a
// status without quorum.
Task<Status> print_status(AdminContext context, OutputFormat format);

// Prints the statistics and counters of each target as JSON.
Task<Status> print_target_statistics(AdminContext context);

}  // namespace fencevol
