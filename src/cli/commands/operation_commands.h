// `config apply`, `target drain` and `target undrain`.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

struct ApplyOptions {
  bool accepts_data_loss = false;
  bool allows_monitor_removal = false;
};

// Commits the configuration's volume size, min_copies, addresses and list of hosts, and prints each
// change. Returns the number of changes.
Task<Result<size_t>> apply_config_file(AdminContext context, ApplyOptions options,
                                       Duration timeout);

// Returns when the target serves no shard and no commit waits for it.
Task<Status> drain_target(AdminContext context, std::string name, Duration timeout);
// Returns when the request is committed. The resync follows.
Task<Status> undrain_target(AdminContext context, std::string name, Duration timeout);

}  // namespace fencevol
