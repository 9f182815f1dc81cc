// `check` and `scrub`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

struct CheckOptions {
  bool repairs = false;
  bool allows_degraded = false;  // Repairs although an absent target may have intact copies.
  std::vector<std::string> zeroed_disks;
  std::vector<std::string> accepted_disks;
};

// Repairs first, if `options` say so. Lost data that a repair has recorded is only listed.
// Fails unless the metadata is consistent, every journal can be replayed, and the replicas of every
// shard are shown to be equal.
Task<Status> check_cluster(AdminContext context, CheckOptions options, OutputFormat format,
                           Duration timeout);
// Fails unless every block of every replica is intact afterwards.
Task<Status> scrub_targets(AdminContext context, OutputFormat format, Duration timeout);

}  // namespace fencevol
