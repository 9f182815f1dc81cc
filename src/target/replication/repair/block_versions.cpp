#include "target/replication/repair/block_versions.h"

#include "target/replication/log_history.h"

namespace fencevol {

void ChangeWatcher::on_record_appended(const RecordHeader& header) {
  if (changes_.empty()) {
    return;
  }
  if (const auto* write = std::get_if<WriteBlocks>(&header.body)) {
    for (const BlockIndex block : write->blocks) {
      mark_changed(BlockSet::make_single(block));
    }
  } else if (const BlockSet* zeroed = find_zeroed_blocks(header.body)) {
    mark_changed(*zeroed);
  }
}

void ChangeWatcher::on_resync_started() {
  ++resync_count_;
}

void ChangeWatcher::mark_changed(const BlockSet& blocks) {
  for (auto [watch, end] = changes_.equal_range(blocks.extent); watch != end; ++watch) {
    watch->second |= blocks.mask;
  }
}

VersionProof::VersionProof(const ShardStore& store, ChangeWatcher& watcher, ExtentIndex extent)
    : store_(store),
      watcher_(watcher),
      start_lsn_(store.get_appended_state().position.lsn),
      resync_count_(watcher.resync_count_),
      changes_(watcher.changes_.emplace(extent, BlockMask{})) {}

VersionProof::~VersionProof() {
  watcher_.changes_.erase(changes_);
}

ProvenBlocks VersionProof::find_proven_blocks(const FetchedBlocks& copies) const {
  const auto& [extent, changed] = *changes_;
  const BlockMask unchanged =
      ~(copies.changed | store_.get_changed_blocks(extent, copies.common_lsn));
  if (copies.position.lsn >= start_lsn_ &&
      contains_position(store_.get_committed_state(), copies.position)) {
    return {.valid = BlockMask::make_full(), .current = unchanged | ~changed};
  }
  return {.valid = unchanged, .current = unchanged};
}

FetchedBlocks describe_versions(const ShardStore& store, const FetchBlocks& request) {
  const ShardState& state = store.get_committed_state();
  const ExtentIndex extent = request.blocks.extent;
  const Lsn common_lsn = find_common_lsn(state, request.epoch_starts, request.position);
  const bool has_common_tail = find_common_lsn(store.get_appended_state(), request.epoch_starts,
                                               request.position) > common_lsn;
  return {.position = state.position,
          .common_lsn = common_lsn,
          .changed = store.get_changed_blocks(extent, common_lsn),
          .pending = has_common_tail ? BlockMask::make_full()
                                     : store.get_changed_blocks(extent, state.position.lsn) &
                                           store.get_mapped_blocks(extent)};
}

}  // namespace fencevol
