// Compares a shard's replicas for `fencevol check`, while the shard serves.
#pragma once

#include "target/replication/backup_link.h"

namespace fencevol {

// Compares the primary's digest at its committed position with that of each link's peer.
void compare_with_backups(ReplicaCore& core, std::span<const std::unique_ptr<BackupLink>> links,
                          Callback<ReplicaComparison> done);

}  // namespace fencevol
