// Reads of the metadata shard on its primary that tolerate blocks without an intact copy.
#pragma once

#include "base/error.h"
#include "cluster/metadata_block.h"
#include "runtime/loop/task.h"

namespace fencevol {

// The committed contents of the metadata shard.
class MetadataReader {
 public:
  virtual ~MetadataReader() = default;

  // Returns the blocks, ascending and packed. A block that was never written is all zeros. Fails
  // as PrimaryLog::read() does, or with another code if the shard cannot be read at all.
  virtual Task<Result<Bytes>> read_blocks(BlockSet blocks) = 0;
};

// As MetadataReader::read_blocks(), but an unreadable block is empty, and in BlockState::lost or
// unavailable.
Task<Result<Bytes>> read_available_blocks(MetadataReader& reader, BlockSet blocks);

// Calls `visit` with the index and the contents of each of `blocks`, in any order.
Task<Status> scan_blocks(MetadataReader& reader, std::vector<BlockSet> blocks,
                         Callback<BlockIndex, ByteView> visit);

// Returns those of `blocks` that are not intact, ascending. A block and its mirror count as one.
Task<Result<std::vector<DamagedBlock>>> find_damaged_blocks(MetadataReader& reader,
                                                            std::vector<BlockSet> blocks);

}  // namespace fencevol
