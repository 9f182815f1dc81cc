// The commands that run on a host: `disk ...` and the metadata part of `check`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// `timeout` bounds the wait for the host's answer. A change is sent once and never repeated.
Task<Status> create_disks(AdminContext context, std::vector<std::string> names, uint64_t size,
                          Duration timeout);
Task<Status> delete_disks(AdminContext context, std::vector<std::string> names, Duration timeout);
// Refuses to shrink the disk unless `may_shrink` is set.
Task<Status> resize_disk(AdminContext context, std::string name, uint64_t size, bool may_shrink,
                         Duration timeout);
Task<Status> print_disks(AdminContext context, OutputFormat format, Duration timeout);

// Prints a summary, and appends each inconsistency to `problems`.
Task<Status> check_metadata(AdminContext context, Duration timeout,
                            std::vector<std::string>& problems);

}  // namespace fencevol
