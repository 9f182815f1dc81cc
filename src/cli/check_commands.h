// `check` and `scrub`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// Fails unless the metadata is consistent, every journal can be replayed, and the replicas of every
// shard are shown to be equal.
Task<Status> check_cluster(AdminContext context, OutputFormat format, Duration timeout);
// Fails unless every block of every replica is intact afterwards.
Task<Status> scrub_targets(AdminContext context, OutputFormat format, Duration timeout);

}  // namespace fencevol
