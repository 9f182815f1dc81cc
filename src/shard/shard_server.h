// The service that a shard's primary gives to hosts: sessions, the fence check, locks and I/O.
#pragma once

#include "replication/primary_log.h"
#include "runtime/node_context.h"

namespace fencevol {

// Listens on get_shard_channel(shard) of the node's address until it is destroyed.
std::unique_ptr<ShardService> create_shard_server(const NodeContext& context, ShardId shard,
                                                  PrimaryLog& log, const Lease& lease,
                                                  ViewPointer view);

}  // namespace fencevol
