// `check`, `scrub`, `events`, `host fence` and `force`.
#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

// Fails unless the metadata is consistent and the replicas of every shard are shown to be equal.
Task<Status> check_cluster(AdminContext context, Duration timeout);
// Fails unless every block of every replica is intact afterwards.
Task<Status> scrub_targets(AdminContext context, Duration timeout);

// Merges the events of all nodes that answer.
Task<Status> print_events(AdminContext context, OutputFormat format);

Task<Status> fence_host_by_name(AdminContext context, std::string name, Duration timeout);
// Declares the disk of a waiting monitor or target current (I16).
Task<Status> force_node(AdminContext context, std::string name);

}  // namespace fencevol
