#include "target/fencing/damage_marks.h"

#include "cluster/journal_format.h"

namespace fencevol {

Task<Result<std::map<BlockIndex, Bytes>>> make_damage_marks(MetadataReader& reader,
                                                            std::vector<BlockSet> stored_blocks,
                                                            HostIdentity host,
                                                            const ReplaySummary& summary, Lsn lsn) {
  std::map<BlockIndex, Bytes> marked;
  // The copy that a later read may find lacks the journal's changes, so the replay's read decides.
  const auto mark_missing_block = [&](BlockIndex block, BlockState state) {
    set_block_state(marked[block] = make_lost_block(lsn), state);
  };
  for (const auto& [block, state] : summary.skipped_blocks) {
    mark_missing_block(block, state);
  }
  if (!summary.is_truncated) {
    co_return marked;
  }
  WriteIntent intent = make_write_intent(host);
  bool uses_write_intents = false;
  const auto mark_block = [&](BlockIndex block, ByteView data) {
    if (is_journal_block(block)) {
      return;
    }
    const MetadataBlockHeader header = get_block_header(data);
    uses_write_intents |= header.uses_write_intents != 0;
    if (marked.contains(block)) {
      return;
    }
    if (is_content_missing(header.state)) {
      mark_missing_block(block, header.state);
    } else if (header.intent == intent) {
      marked[block].assign(data.begin(), data.end());
      set_block_state(marked[block], BlockState::incomplete);
    }
  };
  Status status = co_await scan_blocks(reader, stored_blocks, mark_block);
  if (status && !uses_write_intents) {
    // The journal is of a release without write intents, so any block can lack its changes. No
    // newer host can have written a block yet, because this fence precedes all grants (I10).
    intent = {};
    status = co_await scan_blocks(reader, stored_blocks, mark_block);
  }
  co_return status.map([&marked] { return std::move(marked); });
}

}  // namespace fencevol
