// Replaces a joiner's metadata shard in a store that has no room for the old and the new copy.
//
// The new copy is saved in the data directory before the old one is dropped, and that file is
// removed once the store has the new one. One of the copies is thus durable at every instant (I23).
#pragma once

#include <map>

#include "runtime/loop/task.h"
#include "runtime/node_context.h"
#include "target/store/shard_store.h"

namespace fencevol {

using MemoryBlocks = std::map<BlockIndex, Bytes>;  // Empty for a lost block.

// Returns once the new copy is durable in `store`. If it cannot be saved first, the old one stays.
Task<Status> replace_through_file(NodeContext context, ShardStore& store, ShardState state,
                                  MemoryBlocks blocks);

// Follows a format. In a store at LSN 0, resume_replacement() would wait for a torn file.
void remove_staging_file(const NodeContext& context);

// Completes a replacement that a crash has interrupted. Does not suspend if there is none.
// `poll_resync_request` returns whether a primary has tried to resync the shard since its last
// call. Only then is a file with a permanently wrong checksum ignored, with ErrorCode::corruption.
Task<Status> resume_replacement(NodeContext context, ShardStore& store,
                                Function<bool()> poll_resync_request);

}  // namespace fencevol
