// Reads and writes of the metadata shard that use and maintain the mirrors of its blocks; see
// cluster/metadata_mirror.h.
#pragma once

#include "target/replication/primary_log.h"

namespace fencevol {

// As PrimaryLog::append(). The write is atomic if it has at most half of max_record_block_count
// blocks. I18: a block gains its mirror only if the stores have space for that.
void append_with_mirrors(PrimaryLog& log, std::vector<AppliedRequest> requests,
                         std::span<const BlockIndex> blocks, ByteView data);

// As PrimaryLog::read(). A read of a single block fails only if its mirror cannot replace it.
void read_with_mirror(PrimaryLog& log, const BlockSet& blocks,
                      Callback<const Result<BlockData>&> done);

}  // namespace fencevol
