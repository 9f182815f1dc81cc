// Replay of a fenced host's journal, on the primary of the metadata shard (I19, I20).
#pragma once

#include <map>

#include "target/fencing/block_scan.h"

namespace fencevol {

class ReplayStorage : public MetadataReader {
 public:
  // Appends a write of one block to the log. The caller of replay_journal() waits for the commit.
  virtual void write_block(BlockIndex block, ByteView data) = 0;
};

struct ReplaySummary {
  uint64_t transaction_count = 0;  // Those that were not yet written in place.
  uint64_t written_block_count = 0;
  // The replay ended at an unreadable journal block, which may have held committed transactions.
  bool is_truncated = false;
  // With `is_truncated`: that journal block may have a copy, so a later replay may get further.
  bool is_journal_unavailable = false;
  // The lost or unavailable blocks that the replayed transactions change.
  std::map<BlockIndex, BlockState> skipped_blocks;
};

// Requires that the host's fence record is committed. Idempotent, also after an interruption.
Task<Result<ReplaySummary>> replay_journal(ReplayStorage& storage, HostIdentity host);

}  // namespace fencevol
