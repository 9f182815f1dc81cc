// A checksum shows that a structure is what was written, not that its values are in range. Recovery
// passes each structure through these functions before it uses the values as indexes.
#pragma once

#include "target/store/index/shard_contents.h"

namespace fencevol {

// Accepts no_location.
bool is_valid_location(Location location, const StoreLayout& layout);

// Whether ShardContents::apply_operation() can apply `operation` to `shard` now.
bool is_valid_operation(const CheckpointOperation& operation, const ShardContents& shard,
                        const StoreLayout& layout);

// Whether the blocks of `header` fit into `placement`.
bool is_valid_placement(const BatchPlacement& placement, const BatchHeader& header,
                        const StoreLayout& layout);
// Whether each entry has the data blocks that it needs, and `header` has their sum.
bool is_valid_parity(const BatchParity& parity, const StoreLayout& layout);
bool is_valid_metadata(const BatchMetadata& metadata, const BatchHeader& header);

// Whether the tail of `shard` reaches `lsn`, and its records up to there follow one another.
bool can_commit(const ShardContents& shard, Lsn lsn);

}  // namespace fencevol
