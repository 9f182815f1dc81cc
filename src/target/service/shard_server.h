// The service that a shard's primary gives to hosts: sessions, the fence check, locks and I/O.
#pragma once

#include "runtime/node_context.h"
#include "target/replication/primary_log.h"

namespace fencevol {

// Listens on get_shard_channel(shard) of the node's address until the result is destroyed. That
// must outlive the services that it creates, of which at most one exists at a time.
Result<ShardServiceFactory> create_shard_server_factory(const NodeContext& context, ShardId shard);

}  // namespace fencevol
