// Replay of a fenced host's journal, on the primary of the metadata shard (I19, I20).
#pragma once

#include "base/error.h"
#include "membership/view.h"
#include "runtime/task.h"

namespace fencevol {

// The committed contents of the metadata shard.
class ReplayStorage {
 public:
  virtual ~ReplayStorage() = default;

  // Returns the blocks, ascending and packed. A block that was never written is all zeros.
  virtual Task<Result<Bytes>> read_blocks(BlockSet blocks) = 0;
  // Appends a write of one block to the log. The caller of replay_journal() waits for the commit.
  virtual void write_block(BlockIndex block, ByteView data) = 0;
};

struct ReplaySummary {
  uint64_t transaction_count = 0;  // Those that were not yet written in place.
  uint64_t written_block_count = 0;
};

// Requires that the host's fence record is committed. Idempotent, also after an interruption.
Task<Result<ReplaySummary>> replay_journal(ReplayStorage& storage, HostIdentity host);

}  // namespace fencevol
