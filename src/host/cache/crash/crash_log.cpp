#include "host/cache/crash/crash_log.h"

#include <numeric>

#include "base/codec.h"
#include "base/counters.h"

namespace fencevol {

using crash_log::EntryKind;
using crash_log::get_head;
using crash_log::max_chunk_slot_count;
using crash_log::State;
using crash_log::store_in_order;

namespace {

// In calls of release_idle_chunks(). A new chunk costs about 1 ms, so bursts keep theirs.
constexpr uint32_t max_idle_tick_count = 50;

// Only the next process reads a slot, so non-temporal stores spare the fetch of its old bytes. They
// need no fence: the exit of this process completes them.
void copy_past_caches(const uint8_t* block, uint8_t* slot_data) {
  using Vector = uint8_t __attribute__((vector_size(16)));
  for (size_t offset = 0; offset < block_size; offset += sizeof(Vector)) {
    Vector value;
    std::memcpy(&value, block + offset, sizeof(value));
    __builtin_nontemporal_store(value, reinterpret_cast<Vector*>(slot_data + offset));
  }
}

}  // namespace

CrashLog::CrashLog(const NodeContext& context, HostIdentity identity, size_t shard_count)
    : context_(context), sent_entries_(shard_count) {
  auto file = crash_log::map_head(context, 0).and_then([&](const crash_log::MappedFile& old_file) {
    crash_log::remove_log(context, old_file);
    return crash_log::map_head(context, shard_count);
  });
  if (!file) {
    abandon_log(file.error());
    return;
  }
  Result<MappedVersions> versions = MappedVersions::map_versions(context);
  if (!versions) {
    abandon_log(versions.error());
    return;
  }
  head_ = std::move(*file);
  versions_ = std::move(*versions);
  get_head(*head_) = {.magic = crash_log::head_magic,
                      .file_id = head_->id,
                      .cluster_id = context.cluster.cluster_id,
                      .identity = identity,
                      .shard_count = shard_count};
  crash_log::get_trailer(*head_).has_runtime_versions = 1;
  start_log();
}

void CrashLog::start_log() {
  crash_log::Head& head = get_head(*head_);
  head.log_id = context_.loop.get_random();
  head.checksum_sum = head.next_checksum_sum = 0;
  RuntimeVersions& current = versions_->get_versions();
  store_in_order(current.log_id, head.log_id);
  current.checksum_sum = current.next_checksum_sum = 0;
  store_in_order(head.state, is_active_ ? State::active : State::inactive);
}

void CrashLog::activate() {
  is_active_ = head_.has_value();
  if (head_ && !is_suspended_) {
    store_in_order(get_head(*head_).state, State::active);
  }
}

void CrashLog::discard() {
  if (head_) {
    store_in_order(versions_->get_versions().log_id, 0);
    crash_log::remove_log(context_, *head_);
  }
  is_active_ = false;
  head_.reset();
  chunks_.clear();
}

void CrashLog::abandon_log(const Error& error) {
  increment_counter<"crash_log.abandoned">();
  context_.events.record_event(
      "crash_log_abandoned", context_.node.name,
      fmt::format("until its next epoch, a crash of this host makes its attachments stale: {}",
                  error.message));
  discard();
}

// I8: it precedes the acknowledgment of the write that has no slot.
void CrashLog::suspend_log(const Error& error) {
  increment_counter<"crash_log.suspended">();
  if (!std::exchange(was_ever_suspended_, true)) {
    context_.events.record_event(
        "crash_log_abandoned", context_.node.name,
        fmt::format("while it has uncommitted writes that do not fit into its runtime directory, a "
                    "crash of this host makes its attachments stale: {}",
                    error.message));
  }
  store_in_order(get_head(*head_).state, State::invalid);
  store_in_order(versions_->get_versions().log_id, 0);
  const auto chunk_count = static_cast<uint32_t>(chunks_.size());
  chunks_.clear();
  crash_log::remove_chunks(context_, 0, chunk_count + 1);
  store_in_order(get_head(*head_).chunk_count, 0);
  first_free_chunk_ = 0;
  is_suspended_ = true;
  may_resume_ = false;
}

void CrashLog::resume_log_if_empty() {
  if (head_ && is_suspended_ && may_resume_ && entry_count_ == 0) {
    increment_counter<"crash_log.resumed">();
    is_suspended_ = false;
    start_log();
  }
}

void CrashLog::record_session(ShardId shard, ShardEpoch epoch, std::string_view address) {
  if (!head_) {
    return;
  }
  crash_log::ShardRecord& record = get_shard_record(shard);
  store_in_order(record.address_length, 0);
  store_in_order(record.epoch, epoch);
  if (address.size() <= record.address.size()) {
    std::ranges::copy(address, record.address.begin());
    store_in_order(record.address_length, address.size());
  }
}

void CrashLog::release_idle_chunks() {
  may_resume_ = true;
  resume_log_if_empty();
  for (Chunk& chunk : chunks_) {
    chunk.idle_tick_count += chunk.free_slots.size() == chunk.mapping.get_slot_count() ? 1 : 0;
  }
  // One at a time, because each stalls the loop for about 0.6 ms.
  if (chunks_.size() > 1 && chunks_.back().idle_tick_count > max_idle_tick_count) {
    chunks_.pop_back();
    store_in_order(get_head(*head_).chunk_count, chunks_.size());
    crash_log::remove_chunks(context_, chunks_.size(), chunks_.size() + 1);
  }
}

// The previous version may be acknowledged, so it stays until the new one is whole.
void CrashLog::replace_block_entry(CachedBlock& block) {
  const SlotId slot = publish_entry(block.shard, {.index = block.block, .kind = EntryKind::block},
                                    block.buffer.get_bytes());
  free_slot(std::exchange(block.crash_log_slot, slot));
}

// I19: metadata writes are atomic and ordered, so the drain repeats each under its own sequence.
void CrashLog::record_write(ShardId shard, uint64_t sequence,
                            std::span<CachedBlock* const> blocks) {
  const std::span<CachedBlock* const> copied =
      blocks.first(shard == metadata_shard ? blocks.size() : 0);
  for (const CachedBlock* block : copied) {
    const SlotId slot = publish_entry(
        shard, {.sequence = sequence, .index = block->block, .kind = EntryKind::sent_block},
        block->buffer.get_bytes());
    sent_entries_[to_integer(shard)].push_back({sequence, slot});
  }
  if (head_) {
    store_in_order(get_shard_record(shard).sent_sequence, sequence);
  }
  for (CachedBlock* block : copied) {
    forget_block(*block);
  }
}

void CrashLog::record_zero(ShardId shard, uint64_t sequence, const BlockSet& blocks) {
  if (is_active_) {
    std::array<uint8_t, block_size> data{};
    encode_into(data.data(), blocks.mask);
    const SlotId slot = publish_entry(
        shard, {.sequence = sequence, .index = blocks.extent, .kind = EntryKind::zero}, data);
    sent_entries_[to_integer(shard)].push_back({sequence, slot});
  }
  record_write(shard, sequence, {});
}

void CrashLog::record_commit(ShardId shard, uint64_t sequence) {
  if (head_) {
    store_in_order(get_shard_record(shard).committed_sequence, sequence);
  }
  for (auto& entries = sent_entries_[to_integer(shard)];
       !entries.empty() && entries.front().sequence <= sequence; entries.pop_front()) {
    free_slot(entries.front().slot);
  }
}

CrashLog::SlotId CrashLog::publish_entry(ShardId shard, crash_log::Entry entry, ByteView data) {
  while (first_free_chunk_ < chunks_.size() && chunks_[first_free_chunk_].free_slots.empty()) {
    ++first_free_chunk_;
  }
  if (!head_) {
    return 0;
  }
  ++entry_count_;
  if (is_suspended_ || (first_free_chunk_ == chunks_.size() && !add_chunk())) {
    return unstored_slot;
  }
  Chunk& chunk = chunks_[first_free_chunk_];
  const uint32_t slot = chunk.free_slots.back();
  chunk.free_slots.pop_back();
  chunk.idle_tick_count = 0;
  copy_past_caches(data.data(), chunk.mapping.get_data(slot));
  entry.shard = static_cast<uint16_t>(to_integer(shard));
  entry.serial = ++last_serial_;
  entry.checksum = entry.compute_checksum(data.data());
  entry.serial = 0;
  crash_log::Entry& stored = chunk.mapping.get_entry(slot);
  stored = entry;
  store_serial(stored, last_serial_);
  return first_free_chunk_ * max_chunk_slot_count + slot + 1;
}

void CrashLog::free_slot(SlotId slot) {
  if (slot == 0 || !head_) {
    return;
  }
  --entry_count_;
  if (is_suspended_) {
    resume_log_if_empty();
    return;
  }
  const uint32_t chunk_index = (slot - 1) / max_chunk_slot_count;
  const auto slot_index = static_cast<uint16_t>((slot - 1) % max_chunk_slot_count);
  Chunk& chunk = chunks_[chunk_index];
  store_serial(chunk.mapping.get_entry(slot_index), 0);
  chunk.free_slots.push_back(slot_index);
  first_free_chunk_ = std::min(first_free_chunk_, chunk_index);
}

void CrashLog::store_serial(crash_log::Entry& entry, uint64_t serial) {
  crash_log::Head& head = get_head(*head_);
  const uint64_t sum =
      serial != 0 ? head.checksum_sum + entry.checksum : head.checksum_sum - entry.checksum;
  RuntimeVersions& versions = versions_->get_versions();
  store_in_order(versions.next_checksum_sum, sum);
  store_in_order(head.next_checksum_sum, sum);
  store_in_order(entry.serial, serial);
  store_in_order(head.checksum_sum, sum);
  store_in_order(versions.checksum_sum, sum);
}

bool CrashLog::add_chunk() {
  const auto index = static_cast<uint32_t>(chunks_.size());
  crash_log::remove_chunks(context_, index, index + 1);  // That of a log whose head was lost.
  Result<crash_log::Chunk> mapping = crash_log::Chunk::map_chunk(context_, index);
  if (!mapping) {
    suspend_log(mapping.error());
    return false;
  }
  mapping->get_tag() = mapping->compute_tag(get_head(*head_));
  std::vector<uint16_t> free_slots(mapping->get_slot_count());
  std::iota(free_slots.rbegin(), free_slots.rend(), 0);
  chunks_.push_back({std::move(*mapping), std::move(free_slots)});
  store_in_order(get_head(*head_).chunk_count, chunks_.size());
  return true;
}

}  // namespace fencevol
