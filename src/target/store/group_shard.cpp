#include "target/store/group_shard.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/counters.h"

namespace fencevol {
namespace {

// The entries and blocks that one call of scan_changed_extents() examines.
constexpr size_t change_scan_cost = 4096;

}  // namespace

GroupShard::GroupShard(GroupContext& context, ShardContents& contents, LogWriter& log,
                       Compactor& compactor, CheckpointWriter& checkpoints)
    : context_(context),
      contents_(contents),
      log_(log),
      compactor_(compactor),
      checkpoints_(checkpoints),
      durable_lsn_(contents.get_last_lsn()) {
  rebuild_appended_state(durable_lsn_);
}

void GroupShard::on_entry_durable(LogEntryBody body, std::vector<StoredBlock> blocks) {
  if (const auto* header = std::get_if<RecordHeader>(&body)) {
    if (pending_truncation_lsn_ && header->position.lsn > *pending_truncation_lsn_) {
      increment_counter<"store.pending_record_truncated">();
      return;
    }
    joiner_quota_.reset();
  } else if (std::holds_alternative<TruncateEntry>(body)) {
    pending_truncation_lsn_.reset();
  } else if (std::holds_alternative<ShardState>(body) ||
             std::holds_alternative<StagedPublication>(body)) {
    --pending_state_count_;
    pending_publication_count_ -= std::holds_alternative<StagedPublication>(body) ? 1 : 0;
    if (const auto* state = std::get_if<ShardState>(&body); !state || !state->resync_cursor) {
      joiner_quota_.reset();
    }
  } else if (std::holds_alternative<ClearEntry>(body) ||
             std::holds_alternative<DropHistoryEntry>(body)) {
    --pending_state_count_;
  } else if (const auto* install = std::get_if<InstallEntry>(&body)) {
    pending_install_extents_.erase(pending_install_extents_.find(install->blocks.extent));
  } else if (const auto* reserve = std::get_if<ReserveEntry>(&body)) {
    pending_install_extents_.erase(pending_install_extents_.find(reserve->blocks.extent));
  }
  contents_.apply_entry(std::move(body), std::move(blocks));
  if (pending_state_count_ == 0 && contents_.get_last_lsn() > durable_lsn_) {
    durable_lsn_ = contents_.get_last_lsn();
    has_durable_lsn_advanced_ = true;
  }
}

void GroupShard::on_batch_durable() {
  update_reservation();
  if (std::exchange(has_durable_lsn_advanced_, false) && on_durable_) {
    const std::shared_ptr<Callback<>> handler = on_durable_;
    (*handler)();
  }
}

const ShardState& GroupShard::get_committed_state() const {
  return pending_state_count_ > 0 ? pending_state_ : contents_.get_committed_state();
}

Duration GroupShard::get_write_stall() const {
  return !log_.has_active_write() && get_space_stall() ? Duration::zero() : log_.get_write_stall();
}

std::optional<Duration> GroupShard::get_space_stall() const {
  if (!context_.may_log_wait() || !context_.quotas.is_filled_by_tails()) {
    return std::nullopt;
  }
  return log_.has_active_write() ? Duration::zero() : log_.get_write_stall();
}

void GroupShard::set_durable_handler(Callback<> on_durable) {
  on_durable_ = on_durable ? std::make_shared<Callback<>>(std::move(on_durable)) : nullptr;
}

void GroupShard::append(const RecordHeader& header, ByteView data) {
  const auto* write = std::get_if<WriteBlocks>(&header.body);
  FENCEVOL_CHECK(data.size() == (write == nullptr ? 0 : write->blocks.size()) * block_size,
                 "shard={} lsn={} size={}", get_shard(), header.position.lsn, data.size());
  FENCEVOL_CHECK(!pending_truncation_lsn_, "shard={} appends during a truncation", get_shard());
  apply_appended_record(header);
  if (std::holds_alternative<ShardQuota>(header.body)) {
    update_reservation();
  }
  log_.append_entry(get_shard(), header, data);
}

void GroupShard::apply_appended_record(const RecordHeader& header) {
  appended_state_.apply_record(header);
  if (const auto* quota = std::get_if<ShardQuota>(&header.body)) {
    tail_reservations_[header.position.lsn] = quota->reserved_count;
  }
}

void GroupShard::commit(Lsn lsn) {
  if (lsn <= get_committed_state().position.lsn) {
    return;
  }
  FENCEVOL_CHECK(lsn <= durable_lsn_, "shard={} lsn={} durable={}", get_shard(), lsn, durable_lsn_);
  contents_.commit(lsn);
  tail_reservations_.erase(tail_reservations_.begin(), tail_reservations_.upper_bound(lsn));
  update_reservation();
  context_.reduce_reserve_if_overcommitted();
  log_.on_commit();
  compactor_.on_references_dropped();
}

void GroupShard::truncate(Lsn lsn, Callback<> done) {
  FENCEVOL_CHECK(lsn >= get_committed_state().position.lsn && !pending_truncation_lsn_,
                 "shard={} lsn={} committed={}", get_shard(), lsn,
                 get_committed_state().position.lsn);
  // I18: the tail releases its space at once, because the log may be waiting for that space.
  contents_.truncate(lsn);
  compactor_.on_references_dropped();
  durable_lsn_ = std::min(durable_lsn_, lsn);
  pending_truncation_lsn_ = lsn;
  rebuild_appended_state(lsn);
  log_.append_entry(get_shard(), TruncateEntry{lsn}, {});
  log_.wait_until_durable(std::move(done));
}

void GroupShard::verify_tail_record(Lsn lsn, Callback<bool> done) {
  const Lsn committed_lsn = contents_.get_committed_state().position.lsn;
  std::vector<StoredBlock> blocks;
  if (lsn > committed_lsn && lsn <= contents_.get_last_lsn()) {
    blocks = contents_.get_tail()[lsn - committed_lsn - 1].blocks;
  }
  const bool has_lost_block = std::ranges::count(blocks, no_location, &StoredBlock::location) != 0;
  if (blocks.empty() || has_lost_block) {
    done(has_lost_block);
    return;
  }
  TransferPlan plan;
  for (const StoredBlock& block : blocks) {
    context_.segments.pin_segment(context_.layout.get_segment(block.location));
    plan.add_block(block.location);
  }
  context_.file->read(
      plan, AlignedBuffer(blocks.size() * block_size),
      [this, blocks, done = std::move(done)](const TransferResult& result) mutable {
        bool is_damaged = false;
        for (size_t index = 0; index < blocks.size(); ++index) {
          context_.segments.unpin_segment(context_.layout.get_segment(blocks[index].location));
          context_.resolve_zero_sectors(result, index, blocks[index].checksum);
          is_damaged |= result.is_unreadable(index) ||
                        !context_.checksums.is_intact(get_blocks(result.buffer, index, 1),
                                                      blocks[index].checksum);
        }
        compactor_.on_references_dropped();
        done(is_damaged);
      });
}

void GroupShard::rebuild_appended_state(Lsn last_lsn) {
  appended_state_ = get_committed_state();
  tail_reservations_.clear();
  for (const TailRecord& record : contents_.get_tail()) {
    apply_appended_record(record.header);
  }
  log_.for_each_pending_entry([&](const LogEntry& entry) {
    const auto* header = std::get_if<RecordHeader>(&entry.body);
    if (entry.shard == get_shard() && header != nullptr && header->position.lsn <= last_lsn) {
      apply_appended_record(*header);
    }
  });
  update_reservation();
}

void GroupShard::read(const BlockSet& blocks, Callback<const StoreReadResult&> done) {
  const ExtentEntry& entry = contents_.get_index().get_extent(blocks.extent);
  PendingRead read{.extent = blocks.extent, .done = std::move(done)};
  TransferPlan plan;
  (entry.get_mapped_mask() & blocks.mask).for_each_block([&](uint32_t offset) {
    const StoredBlock stored = *entry.find_block(offset);
    if (stored.location == no_location) {
      if (stored.is_lost()) {
        read.corrupt.set(offset);
      }
      return;
    }
    read.mapped.set(offset);
    read.blocks.push_back(stored);
    context_.segments.pin_segment(context_.layout.get_segment(stored.location));
    plan.add_block(stored.location);
  });
  if (read.blocks.empty()) {
    read.done({.corrupt = read.corrupt, .lost = read.corrupt});
    return;
  }
  AlignedBuffer output(size_t{plan.get_block_count()} * block_size);
  if (copy_cached_blocks(read.blocks, output)) {
    finish_read(read, {std::move(output)});
    return;
  }
  context_.file->read(plan, std::move(output),
                      [this, read = std::move(read)](const TransferResult& result) mutable {
                        finish_read(read, result);
                      });
}

// Returns false unless all of `blocks` are cached.
bool GroupShard::copy_cached_blocks(std::span<const StoredBlock> blocks,
                                    const AlignedBuffer& output) const {
  for (size_t index = 0; index < blocks.size(); ++index) {
    const uint8_t* cached = context_.cache.find_block(blocks[index].location);
    if (cached == nullptr) {
      return false;
    }
    std::copy_n(cached, block_size, get_blocks(output, index, 1).data());
  }
  return true;
}

void GroupShard::drop_cached_blocks(const BlockSet& blocks) {
  const ExtentEntry& entry = contents_.get_index().get_extent(blocks.extent);
  (entry.get_mapped_mask() & blocks.mask).for_each_block([&](uint32_t offset) {
    context_.cache.drop_block(entry.find_block(offset)->location);
  });
}

bool GroupShard::verify_block(const BlockReference& reference, ByteView data) {
  const uint32_t checksum = context_.checksums.compute_checksum(data);
  if (checksum == reference.stored.checksum) {
    return true;
  }
  if (!context_.checksums.is_intact(data, reference.stored.checksum)) {
    return false;
  }
  contents_.convert_checksum(reference, checksum);
  return true;
}

bool GroupShard::record_mismatch(Location location, ByteView data) {
  constexpr size_t max_mismatch_count = 65536;
  if (mismatch_checksums_.size() == max_mismatch_count) {
    mismatch_checksums_.clear();
  }
  const uint32_t checksum = context_.checksums.compute_checksum(data);
  const auto [entry, is_new] = mismatch_checksums_.try_emplace(location, checksum);
  return !is_new && std::exchange(entry->second, checksum) == checksum;
}

void GroupShard::finish_read(PendingRead& read, const TransferResult& result) {
  const AlignedBuffer& buffer = result.buffer;
  const BlockMask lost = read.corrupt;
  BlockMask unreadable;
  BlockMask unstable;
  size_t index = 0;
  size_t intact_count = 0;
  read.mapped.for_each_block([&](uint32_t offset) {
    const ByteView data = get_blocks(buffer, index, 1);
    context_.segments.unpin_segment(context_.layout.get_segment(read.blocks[index].location));
    const BlockReference reference{read.extent * blocks_per_extent + offset, 0, read.blocks[index]};
    context_.resolve_zero_sectors(result, index, reference.stored.checksum);
    if (result.is_unreadable(index) || !verify_block(reference, data)) {
      if (result.is_unreadable(index) || context_.has_lost_contents()) {
        unreadable.set(offset);
      } else if (!record_mismatch(reference.stored.location, data)) {
        unstable.set(offset);
      }
      increment_counter<"store.corrupt_block_read">();
      ++context_.statistics.corrupt_block_count;
      read.corrupt.set(offset);
    } else if (intact_count++ != index) {
      std::ranges::copy(data, get_blocks(buffer, intact_count - 1, 1).data());
    }
    ++index;
  });
  compactor_.on_references_dropped();
  read.done({{read.mapped - read.corrupt, get_blocks(buffer, 0, intact_count)},
             read.corrupt,
             unreadable,
             lost,
             unstable});
}

BlockChecksums GroupShard::get_checksums(ExtentIndex extent) const {
  BlockChecksums checksums;
  for_each_stored_block(extent, contents_.get_index().get_extent(extent),
                        [&checksums](BlockIndex block, StoredBlock stored) {
                          if (!stored.is_lost()) {
                            checksums[block % blocks_per_extent] = stored.checksum;
                          }
                        });
  return checksums;
}

BlockMask GroupShard::get_mapped_blocks(ExtentIndex extent) const {
  return contents_.get_index().get_extent(extent).get_mapped_mask();
}

bool GroupShard::has_block_data(BlockIndex block) const {
  const auto stored = contents_.get_index().find_block(block);
  return stored && !stored->is_reserved();
}

bool GroupShard::has_keyed_checksum_of(BlockIndex block, ByteView data) const {
  const auto stored = contents_.get_index().find_block(block);
  return stored && stored->location != no_location &&
         context_.checksums.matches_any_key(data, stored->checksum);
}

bool GroupShard::has_crc_from_before(BlockIndex block, ByteView data, Lsn lsn) const {
  const auto stored = contents_.get_index().find_block(block);
  return stored && stored->location != no_location && contents_.get_crc_bound()->lsn <= lsn &&
         stored->checksum == compute_crc32c(data);
}

bool GroupShard::repair_block(BlockIndex block, ByteView data) {
  const auto stored = contents_.get_index().find_block(block);
  if (!stored || stored->is_reserved() || data.size() != block_size ||
      (stored->location != no_location && !context_.checksums.is_intact(data, stored->checksum))) {
    return false;
  }
  increment_counter<"store.block_repaired">();
  if (stored->location == no_location) {
    log_.append_entry(get_shard(), RepairEntry{block, no_location}, data);
    return true;
  }
  // A record of an earlier format version can be about to replace the block with the same CRC32C.
  if (!contents_.has_tail_block(block, compute_crc32c(data))) {
    log_.append_entry(get_shard(),
                      ChecksumRepairEntry{block, context_.checksums.list_checksums(data)}, data);
  }
  return true;
}

void GroupShard::rewrite_structures(Callback<> done) {
  tasks_.spawn([](GroupShard& self, Callback<> on_rewritten) -> Task<> {
    // A batch replaces the end marker of an idle log.
    co_await await_callback([&](auto resume) { self.log_.wait_until_durable(std::move(resume)); });
    co_await self.checkpoints_.rewrite_stream();
    on_rewritten();
  }(*this, std::move(done)));
}

std::optional<uint64_t> GroupShard::get_digest() const {
  if (!is_converted() && !contents_.get_conversion().is_scan_complete) {
    return std::nullopt;
  }
  return contents_.get_index().get_digest();
}

uint64_t GroupShard::get_live_block_count() const {
  return contents_.get_index().get_block_count();
}

uint64_t GroupShard::get_quota_limit() const {
  return context_.quotas.get_quota_limit(get_shard());
}

uint64_t GroupShard::get_joiner_quota_limit() const {
  return context_.quotas.get_joiner_quota_limit(get_shard());
}

uint64_t GroupShard::reserve_joiner_quota(uint64_t block_count, uint64_t metadata_overflow) {
  const uint64_t missing_count =
      context_.quotas.try_reserve_for_joiner(get_shard(), block_count, metadata_overflow);
  if (missing_count == 0) {
    joiner_quota_ = block_count;
    update_reservation();
  }
  return missing_count;
}

uint64_t GroupShard::get_metadata_overflow(uint64_t granted_data_count) const {
  return context_.quotas.get_metadata_overflow(granted_data_count);
}

uint64_t GroupShard::get_data_capacity() const {
  return context_.quotas.get_data_capacity();
}

// I18: a raise takes its space when it is appended, and a lowering frees it when it is committed.
void GroupShard::update_reservation() {
  uint64_t block_count = std::max(
      get_live_block_count(), joiner_quota_.value_or(get_committed_state().quota.reserved_count));
  for (const auto& [lsn, reserved_count] : tail_reservations_) {
    block_count = std::max(block_count, reserved_count);
  }
  context_.quotas.set_reservation(get_shard(), block_count);
  context_.quotas.set_tail_count(get_shard(), contents_.get_tail_block_count());
}

ChangedExtents GroupShard::scan_changed_extents(Lsn lsn, ExtentIndex start) const {
  ChangedExtents changed;
  changed.next = contents_.get_index().visit_extents(
      start, change_scan_cost, [&](ExtentIndex extent, const ExtentEntry& entry) {
        if (entry.get_max_lsn() > lsn) {
          changed.extents.push_back(extent);
        }
      });
  return changed;
}

BlockMask GroupShard::get_changed_blocks(ExtentIndex extent, Lsn lsn) const {
  return contents_.get_index().get_extent(extent).get_changes_after(lsn);
}

void GroupShard::install_blocks(const BlockSet& blocks, const BlockData& contents,
                                const BlockMask& lost, Lsn source_lsn) {
  check_tail_is_empty();
  FENCEVOL_CHECK(blocks.mask.contains(contents.mapped | lost) &&
                     contents.data.size() == size_t{contents.mapped.count_blocks()} * block_size,
                 "shard={} extent={} size={}", get_shard(), blocks.extent, contents.data.size());
  if ((contents.mapped | lost).is_empty() && !may_have_blocks(blocks)) {
    increment_counter<"store.empty_discard_skipped">();
    return;
  }
  pending_install_extents_.insert(blocks.extent);
  log_.append_entry(get_shard(), InstallEntry{blocks, contents.mapped, lost, source_lsn},
                    contents.data);
}

void GroupShard::install_reserved_blocks(const BlockSet& blocks, Lsn source_lsn) {
  check_tail_is_empty();
  pending_install_extents_.insert(blocks.extent);
  log_.append_entry(get_shard(), ReserveEntry{blocks, source_lsn}, {});
}

bool GroupShard::may_have_blocks(const BlockSet& blocks) const {
  return pending_publication_count_ > 0 || pending_install_extents_.contains(blocks.extent) ||
         get_mapped_blocks(blocks.extent).intersects(blocks.mask);
}

void GroupShard::publish_staged_blocks(const StagedPublication& publication) {
  if (publication.discards_all_blocks) {
    durable_lsn_ = 0;  // The old log may share no record with the new one.
  }
  ++pending_publication_count_;
  replace_state(publication.state, publication);
}

void GroupShard::replace_state(const ShardState& state, LogEntryBody entry) {
  check_tail_is_empty();
  pending_state_ = state;
  appended_state_ = pending_state_;
  ++pending_state_count_;
  durable_lsn_ = std::min(durable_lsn_, pending_state_.position.lsn);
  log_.append_entry(get_shard(), std::move(entry), {});
}

void GroupShard::check_tail_is_empty() const {
  FENCEVOL_CHECK(
      appended_state_.position == get_committed_state().position && !pending_truncation_lsn_,
      "shard={} appended={} committed={}", get_shard(), appended_state_.position.lsn,
      get_committed_state().position.lsn);
}

}  // namespace fencevol
