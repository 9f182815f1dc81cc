// A file in the data directory that says: the store was truncated or overwritten while this target
// had it open. The target's last writes then remain in a store without a superblock.
#pragma once

#include "runtime/node_context.h"

namespace fencevol {

// Each applies to the file or device that is at context.node.store_path now.
Status create_erasure_mark(const NodeContext& context);
Status remove_erasure_mark(const NodeContext& context);
bool has_erasure_mark(const NodeContext& context);

}  // namespace fencevol
