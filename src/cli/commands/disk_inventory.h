// The commands for programs that manage many disks: the usage listing, and the changes that can be
// repeated after a lost answer.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

Task<Status> print_disk_usage(AdminContext context, OutputFormat format, Duration timeout);

// As create_disks(), but skips each disk that exists with `size` and `policy`, in context.pair if
// that is set. Any other disk with one of `names` causes ErrorCode::already_exists.
Task<Status> create_missing_disks(AdminContext context, std::vector<std::string> names,
                                  uint64_t size, DiskPolicy policy, Duration timeout);
// As delete_disks(), but a name without a disk is no error.
Task<Status> delete_existing_disks(AdminContext context, std::vector<std::string> names,
                                   Duration timeout);

}  // namespace fencevol
