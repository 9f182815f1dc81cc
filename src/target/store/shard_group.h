// The part of a store that one thread owns: some shards, and the log, the checkpoints and the
// compaction that they share.
#pragma once

#include "target/store/group_shard.h"
#include "target/store/log/log_reader.h"

namespace fencevol {

class ShardGroup final : private LogWriterHandler {
 public:
  ShardGroup(const NodeContext& node, SharedStoreState& shared, uint32_t group);
  ShardGroup(const ShardGroup&) = delete;
  ShardGroup& operator=(const ShardGroup&) = delete;
  ~ShardGroup() override;

  // Loads the checkpoint, replays the log, and claims the group's segments.
  void recover(LogSegments log_segments, StoreRecoveryOptions options, Callback<Status> done);
  // Called once all groups have recovered. The shards are usable when `done` runs.
  void start(Callback<Status> done);
  void on_pool_change();
  // Instead of ShardStore::commit(), for a group that is not started.
  void commit_in_memory(ShardId shard, Lsn lsn);

  ShardStore& get_shard(ShardId shard) { return find_shard(shard); }
  // Thread-safe.
  // See Store::set_checksum_key() and ShardStore::rewrite_structures().
  void set_checksum_key(uint64_t key, Callback<Status> done);
  void rewrite_structures(Callback<Status> done);
  void add_statistics(StoreStatistics& total) const;

 private:
  Task<Status> run_recovery(LogSegments log_segments, StoreRecoveryOptions options);
  Task<Status> run_start();
  Task<> start_log_of_full_store();
  void apply_checksum_key(uint64_t key);
  Task<Status> change_checksum_key(uint64_t key);
  void start_conversions();
  void close_referenced_segments();
  Status claim_segments(const CheckpointRoot& root);
  GroupShard& find_shard(ShardId shard);

  void fill_commit_marks(std::vector<CommitMark>& marks) const override;
  void on_entry_durable(LogEntry entry, std::vector<StoredBlock> blocks) override;
  void on_batch_durable(uint32_t block_count) override;

  NodeContext node_;
  GroupContext context_;
  GroupContents contents_;
  uint64_t first_sequence_ = 0;  // Of the batches of this process.
  LogWriter log_;
  CheckpointWriter checkpoints_;
  Compactor compactor_;
  std::deque<GroupShard> shards_;
  TaskScope tasks_;
};

}  // namespace fencevol
