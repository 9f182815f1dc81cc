// `snapshot ...` and `disk clone`. `timeout` bounds the wait for each answer of a host.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// Runs on the host that has the disks open.
Task<Status> create_snapshots(AdminContext context, CreateSnapshotsRequest request,
                              Duration timeout);
Task<Status> delete_snapshots(AdminContext context, DeleteSnapshotsRequest request,
                              Duration timeout);
Task<Status> roll_back_disks(AdminContext context, RollBackRequest request, Duration timeout);
// Copies the data if `is_full_copy` is set, or if context.pair is not the snapshot's pair.
Task<Status> clone_snapshot(AdminContext context, CloneRequest request, bool is_full_copy,
                            Duration timeout);
// Lists the snapshots of every disk if `disk_names` is empty.
Task<Status> print_snapshots(AdminContext context, std::vector<std::string> disk_names,
                             bool measures_usage, OutputFormat format, Duration timeout);

}  // namespace fencevol
