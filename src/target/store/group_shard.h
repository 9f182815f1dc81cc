// The ShardStore of one shard: its durable contents, and the calls that are not durable yet.
#pragma once

#include <set>

#include "target/store/compaction/compactor.h"
#include "target/store/log/log_writer.h"
#include "target/store/shard_store.h"

namespace fencevol {

class GroupShard final : public ShardStore {
 public:
  // `contents` is already recovered.
  GroupShard(GroupContext& context, ShardContents& contents, LogWriter& log, Compactor& compactor,
             CheckpointWriter& checkpoints);

  ShardId get_shard() const { return contents_.get_shard(); }
  void on_entry_durable(LogEntryBody body, std::vector<StoredBlock> blocks);
  // Calls the durable handler if the batch advanced the durable LSN.
  void on_batch_durable();

  const ShardState& get_committed_state() const override;
  const ShardState& get_appended_state() const override { return appended_state_; }
  Lsn get_durable_lsn() const override { return durable_lsn_; }
  LogEnd get_log_end() const override { return contents_.get_flags().log_end; }
  Duration get_write_stall() const override;
  Duration get_read_stall() const override { return context_.file->get_read_stall(); }
  ReadTotals get_read_totals() const override { return context_.file->get_read_totals(); }
  void probe_read_speed() override { context_.file->probe_read_speed(); }
  std::optional<Duration> get_space_stall() const override;
  bool is_present() const override {
    return !context_.is_overwritten && context_.file->get_file().check_identity();
  }
  Duration get_log_write_time() const override {
    return Duration(context_.statistics.total_log_write_ticks);
  }
  uint64_t get_log_sequence() const override { return log_.get_cursor().sequence; }
  void set_durable_handler(Callback<> on_durable) override;

  void append(const RecordHeader& header, ByteView data) override;
  void commit(Lsn lsn) override;
  void truncate(Lsn lsn, Callback<> done) override;

  void read(const BlockSet& blocks, Callback<const StoreReadResult&> done) override;
  uint64_t get_stamp_block_count() const override {
    return contents_.get_index().get_stamp_block_count();
  }
  void drop_cached_blocks(const BlockSet& blocks) override;
  BlockMask get_mapped_blocks(ExtentIndex extent) const override;
  bool has_block_data(BlockIndex block) const override;
  BlockChecksums get_checksums(ExtentIndex extent) const override;
  bool has_keyed_checksum_of(BlockIndex block, ByteView data) const override;
  bool has_crc_from_before(BlockIndex block, ByteView data, Lsn lsn) const override;
  bool repair_block(BlockIndex block, ByteView data) override;
  void set_damage_handler(Callback<BlockIndex> on_damage) override {
    contents_.set_damage_handler(std::move(on_damage));
  }
  void rewrite_structures(Callback<> done) override;
  std::optional<uint64_t> get_digest() const override;
  uint64_t get_checksum_key() const override { return context_.checksums.get_keys().back(); }
  bool is_converted() const override { return !contents_.get_flags().first_unconverted_extent; }
  void retry_conversion() override { contents_.get_conversion().is_retry_requested = true; }

  uint64_t get_live_block_count() const override;
  uint64_t get_quota_limit() const override;
  uint64_t get_joiner_quota_limit() const override;
  uint64_t reserve_joiner_quota(uint64_t block_count, uint64_t metadata_overflow) override;
  uint64_t get_metadata_overflow(uint64_t granted_data_count) const override;
  uint64_t get_data_capacity() const override;

  void set_change_floor(Lsn lsn) override { contents_.set_change_floor(lsn); }
  Lsn get_oldest_tracked_lsn() const override { return contents_.get_oldest_tracked_lsn(); }
  ChangedExtents scan_changed_extents(Lsn lsn, ExtentIndex start) const override;
  BlockMask get_changed_blocks(ExtentIndex extent, Lsn lsn) const override;

  void install_blocks(const BlockSet& blocks, const BlockData& contents, const BlockMask& lost,
                      Lsn source_lsn) override;
  void install_reserved_blocks(const BlockSet& blocks, Lsn source_lsn) override;
  void install_state(const ShardState& state) override { replace_state(state, state); }
  void publish_staged_blocks(const StagedPublication& publication) override;
  void clear() override { replace_state({}, ClearEntry{}); }
  void verify_tail_record(Lsn lsn, Callback<bool> done) override;
  void drop_history() override { replace_state({}, DropHistoryEntry{}); }
  void wait_until_durable(Callback<> done) override { log_.wait_until_durable(std::move(done)); }

 private:
  struct PendingRead {
    ExtentIndex extent = 0;
    BlockMask mapped;                 // Excludes lost blocks.
    BlockMask corrupt;                // Initially the lost blocks.
    std::vector<StoredBlock> blocks;  // Of `mapped`.
    Callback<const StoreReadResult&> done;
  };

  bool copy_cached_blocks(std::span<const StoredBlock> blocks, const AlignedBuffer& output) const;
  // Also converts a CRC32C that matches.
  bool verify_block(const BlockReference& reference, ByteView data);
  // Returns whether the previous mismatch at `location` had the same bytes.
  bool record_mismatch(Location location, ByteView data);
  void finish_read(PendingRead& read, const TransferResult& result);
  void replace_state(const ShardState& state, LogEntryBody entry);
  void rebuild_appended_state(Lsn last_lsn);
  void check_tail_is_empty() const;
  // Whether one of `blocks` can be mapped once the calls so far are durable. The tail is empty.
  bool may_have_blocks(const BlockSet& blocks) const;
  void apply_appended_record(const RecordHeader& header);
  void update_reservation();

  GroupContext& context_;
  ShardContents& contents_;
  LogWriter& log_;
  Compactor& compactor_;
  CheckpointWriter& checkpoints_;
  ShardState appended_state_;
  Lsn durable_lsn_ = 0;
  // Shared, so that a handler can replace itself while it runs.
  std::shared_ptr<Callback<>> on_durable_;
  bool has_durable_lsn_advanced_ = false;
  std::map<Lsn, uint64_t> tail_reservations_;  // Of the uncommitted quota records.
  std::optional<uint64_t> joiner_quota_;
  std::map<Location, uint32_t> mismatch_checksums_;

  std::optional<Lsn> pending_truncation_lsn_;
  // The calls of install_state() and clear() that are not durable, and the state after the last.
  uint32_t pending_state_count_ = 0;
  ShardState pending_state_;
  uint32_t pending_publication_count_ = 0;
  std::multiset<ExtentIndex> pending_install_extents_;  // One for each entry that is not durable.
  TaskScope tasks_;
};

}  // namespace fencevol
