// The part of a shard that is durable: its committed state, its index and its tail. Normal
// operation and recovery change it through the same functions.
#pragma once

#include <deque>
#include <set>

#include "target/store/checkpoint/checkpoint_format.h"
#include "target/store/checkpoint/deferred_changes.h"
#include "target/store/index/shard_index.h"

namespace fencevol {

// A block that compaction found in the index (`tail_lsn` 0) or in a tail record.
struct BlockReference {
  BlockIndex block = 0;
  Lsn tail_lsn = 0;
  StoredBlock stored;
};

// The state of convert_checksums() that a restart discards.
struct ConversionState {
  bool is_scan_complete = false;  // Only blocks whose read has failed can have an old checksum.
  bool is_running = false;
  bool is_restart_requested = false;
  bool is_retry_requested = false;
};

class ShardContents {
 public:
  using OperationHandler = Callback<const CheckpointOperation&>;

  // `on_operation` is called after each change to the committed state, and may drop tombstones.
  ShardContents(ShardId shard, SegmentTable& segments, OperationHandler on_operation)
      : shard_(shard),
        segments_(segments),
        on_operation_(std::move(on_operation)),
        index_(segments),
        deferred_changes_(index_) {}

  ShardId get_shard() const { return shard_; }
  const ShardState& get_committed_state() const { return state_; }
  const ShardIndex& get_index() const { return index_; }
  const std::deque<TailRecord>& get_tail() const { return tail_; }
  uint64_t get_tail_block_count() const { return tail_block_count_; }
  Lsn get_last_lsn() const { return state_.position.lsn + tail_.size(); }
  Lsn get_change_floor() const { return change_floor_; }
  Lsn get_oldest_tracked_lsn() const { return oldest_tracked_lsn_; }

  const ShardFlags& get_flags() const { return flags_; }

  void raise_log_end(LogEnd log_end) { flags_.log_end = std::max(flags_.log_end, log_end); }
  void set_change_floor(Lsn lsn) { change_floor_ = lsn; }
  // Applies an entry of a durable batch, whose data is in `blocks`.
  void apply_entry(LogEntryBody body, std::vector<StoredBlock> blocks);
  void commit(Lsn lsn);
  void truncate(Lsn lsn);

  // Compaction. A reference is live while the same version is at the same location.
  bool is_live(const BlockReference& reference) const;
  void relocate_block(const BlockReference& reference, Location location);

  // The first handler also gets the blocks that were reported before it was set.
  void set_damage_handler(Callback<BlockIndex> on_damage);
  void report_damage(BlockIndex block);

  // Does nothing unless the index still has `reference`.
  void convert_checksum(const BlockReference& reference, uint32_t checksum);
  // Has no effect while a restart of the conversion is requested.
  void set_first_unconverted_extent(std::optional<ExtentIndex> extent) {
    if (!conversion_.is_restart_requested) {
      flags_.first_unconverted_extent = extent;
    }
  }
  void restart_conversion() {
    flags_.first_unconverted_extent = 0;
    conversion_.is_scan_complete = false;
    conversion_.is_restart_requested = conversion_.is_running;
  }
  const ChecksumKeys& get_checksum_keys() const { return checksum_keys_; }
  void set_checksum_keys(ChecksumKeys keys) { checksum_keys_ = std::move(keys); }
  ConversionState& get_conversion() { return conversion_; }
  const std::optional<CrcBound>& get_crc_bound() const { return crc_bound_; }
  // Called after recovery. Does nothing if an earlier start has recorded the bound.
  void initialize_crc_bound();
  bool has_tail_block(BlockIndex block, uint32_t checksum) const;

  // Checkpoints.
  ShardSummary make_summary() const;
  // Does not call `on_operation`.
  void drop_tombstone(ExtentIndex extent);
  // Applies an operation of the checkpoint stream without calling `on_operation`.
  void reset_log();
  void apply_operation(const CheckpointOperation& operation);
  // The same, except that the index may reflect the operation only after finish_loading().
  void load_operation(const CheckpointOperation& operation);
  void finish_loading() { deferred_changes_.apply_all_changes(); }

 private:
  void perform_operation(decltype(CheckpointOperation::body) body);
  // Prefetches the index for a prefix of the tail up to `last_lsn`, and returns that prefix's end.
  Lsn prefetch_tail(Lsn last_lsn) const;
  void commit_record(TailRecord record);
  void unmap_blocks(const BlockSet& blocks, Lsn lsn);
  void reserve_blocks(const BlockSet& blocks, Lsn lsn);
  void install_blocks(const InstallEntry& entry, std::span<const StoredBlock> blocks);
  std::vector<ExtentIndex> list_staging_extents() const;
  void drop_staged_blocks();
  void publish_staged_blocks(const StagedPublication& publication);
  void add_tail_record(TailRecord record);
  void remove_references(const TailRecord& record);
  bool is_in_index(const BlockReference& reference) const;
  // Returns the index of the record in the tail and of the block in that record.
  std::optional<std::pair<size_t, size_t>> find_in_tail(const BlockReference& reference) const;

  const ShardId shard_;
  SegmentTable& segments_;
  OperationHandler on_operation_;
  Callback<BlockIndex> on_damage_;
  std::set<BlockIndex> unhandled_damage_;
  ShardIndex index_;
  DeferredChanges deferred_changes_;  // Empty except while a checkpoint is loaded.
  ShardState state_;
  ShardFlags flags_;
  ConversionState conversion_;
  ChecksumKeys checksum_keys_;
  std::optional<CrcBound> crc_bound_;
  std::deque<TailRecord> tail_;
  uint64_t tail_block_count_ = 0;
  Lsn change_floor_ = 0;
  Lsn oldest_tracked_lsn_ = 0;
};

// The shards of one group, ascending.
using GroupContents = std::deque<ShardContents>;

// Returns null if `shard` is not in the group.
ShardContents* find_shard_contents(GroupContents& contents, ShardId shard);

}  // namespace fencevol
