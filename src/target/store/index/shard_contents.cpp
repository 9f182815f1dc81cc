#include "target/store/index/shard_contents.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/counters.h"
#include "base/overloaded.h"

namespace fencevol {

void ShardContents::apply_entry(LogEntryBody body, std::vector<StoredBlock> blocks) {
  const Overloaded visitor{
      [&](RecordHeader& header) {
        if (std::holds_alternative<StartEpoch>(header.body) ||
            std::holds_alternative<EmptyRecord>(header.body)) {
          drop_staged_blocks();
        }
        // A checkpoint can reflect a truncation before the log does; the gap marks its records.
        if (header.position.lsn == get_last_lsn() + 1) {
          flags_.log_end = LogEnd::complete;
          add_tail_record({std::move(header), std::move(blocks)});
        }
      },
      [&](const TruncateEntry& entry) {
        truncate(entry.lsn);
        drop_staged_blocks();
      },
      [&](const StagedPublication& publication) { publish_staged_blocks(publication); },
      [&](const InstallEntry& entry) { install_blocks(entry, blocks); },
      [&](const ReserveEntry& entry) { reserve_blocks(entry.blocks, entry.source_lsn); },
      [&](ShardState& state) {
        flags_.log_end = LogEnd::complete;
        truncate(0);
        // A resync does not carry the discards of blocks that this replica never had.
        oldest_tracked_lsn_ = std::max(oldest_tracked_lsn_, state.position.lsn);
        perform_operation(std::move(state));
      },
      [&](const ShardStateVersion1& state) { apply_entry(state.convert_to_state(), {}); },
      [&](const ShardStateVersion2& state) { apply_entry(state.convert_to_state(), {}); },
      [&](const ShardStateVersion3& state) { apply_entry(state.convert_to_state(), {}); },
      [&](const StagedPublicationVersion3& publication) {
        publish_staged_blocks(publication.convert_to_publication());
      },
      [&](const StagedPublicationVersion2& publication) {
        publish_staged_blocks(publication.convert_to_publication());
      },
      [&](const ClearEntry& /*entry*/) { perform_operation(ClearShard{}); },
      [&](const DropHistoryEntry& /*entry*/) { perform_operation(DropHistory{}); },
      [&](const VersionRepairEntry& entry) {
        apply_entry(ChecksumRepairEntry{entry.block, {blocks.front().checksum, entry.crc}}, blocks);
      },
      [&](const ChecksumRepairEntry& entry) {
        const std::optional<StoredBlock> stored = index_.find_block(entry.block);
        if (stored && stored->location != no_location &&
            std::ranges::count(entry.checksums, stored->checksum) != 0) {
          perform_operation(ReplaceCopy{entry.block, blocks.front()});
        }
      },
      [&](const RepairEntry& entry) {
        if (entry.corrupt_location != no_location) {
          relocate_block({entry.block, 0, {entry.corrupt_location, blocks.front().checksum}},
                         blocks.front().location);
        } else if (is_in_index({.block = entry.block})) {
          // A lost block has no checksum, so it is mapped anew.
          const Lsn lsn = index_.get_extent(entry.block / blocks_per_extent).get_max_lsn();
          perform_operation(MapBlock{entry.block, blocks.front(), lsn});
        }
      }};
  std::visit(visitor, body);
}

void ShardContents::commit(Lsn lsn) {
  FENCEVOL_CHECK(lsn <= get_last_lsn(), "shard={} lsn={} last={}", shard_, lsn, get_last_lsn());
  Lsn prefetched_lsn = 0;
  while (state_.position.lsn < lsn) {
    if (state_.position.lsn >= prefetched_lsn) {
      prefetched_lsn = prefetch_tail(lsn);
    }
    TailRecord record = std::move(tail_.front());
    tail_.pop_front();
    commit_record(std::move(record));
  }
}

Lsn ShardContents::prefetch_tail(Lsn last_lsn) const {
  constexpr size_t max_block_count = 32;
  absl::InlinedVector<BlockIndex, 2 * max_block_count> blocks;
  Lsn lsn = state_.position.lsn;
  for (auto record = tail_.begin(); lsn < last_lsn && blocks.size() < max_block_count; ++lsn) {
    if (const auto* write = std::get_if<WriteBlocks>(&record++->header.body)) {
      blocks.insert(blocks.end(), write->blocks.begin(), write->blocks.end());
    }
  }
  index_.prefetch_blocks(blocks);
  index_.prefetch_cache_entries(blocks);
  return lsn;
}

void ShardContents::commit_record(TailRecord record) {
  const Lsn lsn = record.header.position.lsn;
  if (const auto* write = std::get_if<WriteBlocks>(&record.header.body)) {
    for (size_t index = 0; index < write->blocks.size(); ++index) {
      perform_operation(MapBlock{write->blocks[index], record.blocks[index], lsn});
    }
    remove_references(record);
  } else if (const auto* zero = std::get_if<ZeroBlocks>(&record.header.body)) {
    unmap_blocks(zero->blocks, lsn);
  } else if (const auto* reserve = std::get_if<ReserveBlocks>(&record.header.body)) {
    reserve_blocks(reserve->blocks, lsn);
  }
  if (std::holds_alternative<WriteBlocks>(record.header.body) ||
      find_zeroed_blocks(record.header.body) != nullptr) {
    record.header.body = EmptyRecord{};  // The shortest body with the same effect on the state.
  }
  perform_operation(CommitRecord{std::move(record.header)});
}

void ShardContents::truncate(Lsn lsn) {
  while (!tail_.empty() && tail_.back().header.position.lsn > lsn) {
    remove_references(tail_.back());
    tail_.pop_back();
  }
}

void ShardContents::unmap_blocks(const BlockSet& blocks, Lsn lsn) {
  if (index_.unmap_blocks(blocks, lsn, change_floor_)) {
    on_operation_({shard_, UnmapBlocks{blocks, lsn}});
  }
}

void ShardContents::reserve_blocks(const BlockSet& blocks, Lsn lsn) {
  blocks.mask.for_each_block([&](uint32_t offset) {
    perform_operation(MapBlock{blocks.get_block(offset), StoredBlock::make_reserved(), lsn});
  });
}

void ShardContents::install_blocks(const InstallEntry& entry, std::span<const StoredBlock> blocks) {
  const BlockIndex first_block = entry.blocks.extent * blocks_per_extent;
  unmap_blocks({entry.blocks.extent, entry.blocks.mask - entry.mapped - entry.lost},
               entry.source_lsn);
  size_t index = 0;
  entry.mapped.for_each_block([&](uint32_t offset) {
    perform_operation(MapBlock{first_block + offset, blocks[index++], entry.source_lsn});
  });
  entry.lost.for_each_block([&](uint32_t offset) {
    increment_counter<"store.lost_block_installed">();
    perform_operation(MapBlock{first_block + offset, StoredBlock{}, entry.source_lsn});
  });
}

std::vector<ExtentIndex> ShardContents::list_staging_extents() const {
  std::vector<ExtentIndex> extents;
  index_.visit_extents(first_staging_extent, SIZE_MAX,
                       [&](ExtentIndex extent, const ExtentEntry&) { extents.push_back(extent); });
  return extents;
}

void ShardContents::drop_staged_blocks() {
  if (!list_staging_extents().empty()) {
    perform_operation(DropStagedBlocks{});
  }
}

// No checkpoint begins, and no segment is reclaimed, within one entry.
void ShardContents::publish_staged_blocks(const StagedPublication& publication) {
  std::vector<MapBlock> mappings;
  for (const ExtentIndex extent : list_staging_extents()) {
    for_each_stored_block(extent - first_staging_extent, index_.get_extent(extent),
                          [&](BlockIndex block, StoredBlock stored) {
                            mappings.push_back({block, stored, publication.state.position.lsn});
                          });
  }
  drop_staged_blocks();
  if (publication.discards_all_blocks) {
    perform_operation(ClearShard{});
  }
  for (const auto& [extent, mask] : publication.discarded_blocks) {
    unmap_blocks({extent, mask}, publication.state.position.lsn);
  }
  for (const MapBlock& mapping : mappings) {
    perform_operation(mapping);
  }
  apply_entry(publication.state, {});
  if (flags_.first_unconverted_extent) {
    restart_conversion();  // It may have passed these extents, but not the staged ones.
  }
}

bool ShardContents::is_live(const BlockReference& reference) const {
  return is_in_index(reference) || find_in_tail(reference);
}

void ShardContents::relocate_block(const BlockReference& reference, Location location) {
  if (is_in_index(reference)) {
    perform_operation(MoveBlock{reference.block, location});
  } else if (const auto found = find_in_tail(reference)) {
    increment_counter<"store.tail_block_relocated">();
    segments_.move_reference(reference.stored.location, location);
    tail_[found->first].blocks[found->second].location = location;
  }
}

void ShardContents::set_damage_handler(Callback<BlockIndex> on_damage) {
  on_damage_ = std::move(on_damage);
  for (const BlockIndex block : std::exchange(unhandled_damage_, {})) {
    report_damage(block);
  }
}

void ShardContents::report_damage(BlockIndex block) {
  if (on_damage_) {
    on_damage_(block);
  } else {
    unhandled_damage_.insert(block);
  }
}

void ShardContents::convert_checksum(const BlockReference& reference, uint32_t checksum) {
  if (is_in_index(reference)) {
    increment_counter<"store.checksum_converted">();
    perform_operation(ReplaceCopy{reference.block, {reference.stored.location, checksum}});
  }
}

void ShardContents::initialize_crc_bound() {
  if (crc_bound_) {
    return;
  }
  // An interrupted resync has installed blocks beyond the end of the log.
  Lsn lsn = get_last_lsn();
  index_.visit_extents(0, SIZE_MAX, [&](ExtentIndex, const ExtentEntry& entry) {
    lsn = std::max(lsn, entry.get_max_lsn());
  });
  crc_bound_ = CrcBound{lsn};
}

bool ShardContents::has_tail_block(BlockIndex block, uint32_t checksum) const {
  return std::ranges::any_of(tail_, [&](const TailRecord& record) {
    for (size_t index = 0; index < record.blocks.size(); ++index) {
      if (record.blocks[index].checksum == checksum &&
          std::get<WriteBlocks>(record.header.body).blocks[index] == block) {
        return true;
      }
    }
    return false;
  });
}

bool ShardContents::is_in_index(const BlockReference& reference) const {
  const auto stored = index_.find_block(reference.block);
  return stored && stored->location == reference.stored.location &&
         stored->checksum == reference.stored.checksum;
}

std::optional<std::pair<size_t, size_t>> ShardContents::find_in_tail(
    const BlockReference& reference) const {
  if (reference.tail_lsn <= state_.position.lsn || reference.tail_lsn > get_last_lsn()) {
    return std::nullopt;
  }
  const size_t record_index = reference.tail_lsn - state_.position.lsn - 1;
  const std::vector<StoredBlock>& blocks = tail_[record_index].blocks;
  const auto found = std::ranges::find(blocks, reference.stored.location, &StoredBlock::location);
  if (found == blocks.end()) {
    return std::nullopt;
  }
  return std::pair<size_t, size_t>(record_index, found - blocks.begin());
}

ShardSummary ShardContents::make_summary() const {
  return {change_floor_, oldest_tracked_lsn_, {tail_.begin(), tail_.end()}};
}

void ShardContents::drop_tombstone(ExtentIndex extent) {
  increment_counter<"store.tombstone_dropped">();
  oldest_tracked_lsn_ = std::max(oldest_tracked_lsn_, index_.get_extent(extent).get_max_lsn());
  index_.replace_extent(extent, {});
}

void ShardContents::reset_log() {
  truncate(0);
  state_ = {};
  change_floor_ = 0;
  oldest_tracked_lsn_ = 0;
}

void ShardContents::apply_operation(const CheckpointOperation& operation) {
  const Overloaded visitor{
      [&](const MapBlock& map) { index_.map_block(map.block, map.stored, map.lsn, change_floor_); },
      [&](const UnmapBlocks& unmap) {
        index_.unmap_blocks(unmap.blocks, unmap.lsn, change_floor_);
      },
      [&](const MoveBlock& move) { index_.move_block(move.block, move.location); },
      [&](const ReplaceCopy& copy) { index_.replace_copy(copy.block, copy.stored); },
      [&](const CommitRecord& commit) { state_.apply_record(commit.header); },
      [&](const ClearShard& /*clear*/) {
        reset_log();
        index_.clear();
      },
      [&](const DropHistory& /*drop*/) {
        reset_log();
        index_.drop_history();
        crc_bound_ = CrcBound{std::numeric_limits<Lsn>::max()};  // The blocks are of another log.
      },
      [&](const DropStagedBlocks& /*drop*/) {
        for (const ExtentIndex extent : list_staging_extents()) {
          index_.replace_extent(extent, {});
        }
      },
      [&](const ExtentSnapshot& snapshot) {
        index_.replace_extent(snapshot.extent, restore_extent_entry(snapshot));
      },
      [&](const ShardState& state) { state_ = state; },
      [&](const ShardStateVersion1& state) { state_ = state.convert_to_state(); },
      [&](const ShardStateVersion2& state) { state_ = state.convert_to_state(); },
      [&](const ShardStateVersion3& state) { state_ = state.convert_to_state(); },
      [&](const ShardFlags& flags) { flags_ = flags; },
      [&](const ChecksumKeys& keys) { checksum_keys_ = keys; },
      [&](const CrcBound& bound) { crc_bound_ = bound; },
      [&](const ShardSummary& summary) {
        change_floor_ = summary.change_floor;
        oldest_tracked_lsn_ = summary.oldest_tracked_lsn;
        truncate(0);
        for (const TailRecord& record : summary.tail) {
          add_tail_record(record);
        }
      }};
  std::visit(visitor, operation.body);
}

void ShardContents::load_operation(const CheckpointOperation& operation) {
  if (const auto* map = std::get_if<MapBlock>(&operation.body)) {
    deferred_changes_.add_change({map->block, map->stored, map->lsn, change_floor_});
  } else if (const auto* move = std::get_if<MoveBlock>(&operation.body)) {
    deferred_changes_.add_change(
        {.block = move->block, .stored = {move->location}, .is_move = true});
  } else {
    if (const std::optional<ExtentIndex> extent = find_extent(operation)) {
      deferred_changes_.apply_extent_changes(*extent);
    } else if (std::holds_alternative<ClearShard>(operation.body) ||
               std::holds_alternative<DropHistory>(operation.body) ||
               std::holds_alternative<DropStagedBlocks>(operation.body)) {
      deferred_changes_.apply_all_changes();
    }
    apply_operation(operation);
  }
}

void ShardContents::perform_operation(decltype(CheckpointOperation::body) body) {
  const CheckpointOperation operation{shard_, std::move(body)};
  apply_operation(operation);
  on_operation_(operation);
}

void ShardContents::add_tail_record(TailRecord record) {
  for (const StoredBlock& block : record.blocks) {
    segments_.add_reference(block.location);
  }
  tail_block_count_ += record.blocks.size();
  tail_.push_back(std::move(record));
}

void ShardContents::remove_references(const TailRecord& record) {
  tail_block_count_ -= record.blocks.size();
  for (const StoredBlock& block : record.blocks) {
    segments_.remove_reference(block.location);
  }
}

ShardContents* find_shard_contents(GroupContents& contents, ShardId shard) {
  const auto found = std::ranges::find(contents, shard, &ShardContents::get_shard);
  return found == contents.end() ? nullptr : &*found;
}

}  // namespace fencevol
