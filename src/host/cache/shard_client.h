// Coherent reads and writes of one shard: combines its locks, cached blocks and session.
#pragma once

#include <map>
#include <set>

#include "host/cache/mask_reader.h"
#include "host/cache/shard_reader.h"
#include "host/cache/write_pipeline.h"
#include "host/locks/advisory_client.h"
#include "host/session/primary_session.h"

namespace fencevol {

// The data and metadata methods implement those of Volume with the same meaning.
class ShardClient final : PrimarySession::Delegate, LockClient::Delegate {
 public:
  class Delegate {
   public:
    virtual Ping make_ping() = 0;
    virtual void on_grant() = 0;
    virtual void on_probe(const Probe& probe) = 0;

   protected:
    ~Delegate() = default;
  };

  ShardClient(const NodeContext& context, HostIdentity identity, ShardId shard, BlockCache& cache,
              CrashLog& crash_log, DirtyBudget& budget, Delegate& delegate);

  std::span<const ByteView> try_read(ExtentIndex extent, ByteRange range) {
    return reader_.try_read(extent, range);
  }
  bool prefetch(const BlockSet& blocks, PrefetchOptions options) {
    return reader_.prefetch(blocks, options);
  }
  bool try_write(GroupWrites& group, ExtentIndex extent, uint32_t offset, ByteView data);
  void read(ExtentIndex extent, uint32_t offset, MutableByteView output, Callback<Status> done) {
    reader_.read(extent, offset, output, std::move(done));
  }
  void verify_stored_blocks(const BlockSet& blocks, Callback<Status> done) {
    reader_.verify_stored_blocks(blocks, std::move(done));
  }
  void write(GroupWrites& group, ExtentIndex extent, uint32_t offset, ByteView data,
             Callback<Status> done, const Cancellation* cancellation);
  void zero(const BlockSet& blocks, Callback<> done, const Cancellation* cancellation);
  void execute_atomic(ExtentIndex extent, uint32_t offset, AtomicOperation operation,
                      Callback<Result<uint64_t>> done);
  void execute_direct(ExtentIndex extent, ByteRange range, DirectOperation operation,
                      Callback<Result<Bytes>> done);

  // Both pin the lock and the cached block.
  void pin_block(BlockIndex block, LockMode mode, PinOptions options,
                 Callback<Result<CachedBlock*>> done);
  CachedBlock* try_pin_block(BlockIndex block, LockMode mode);
  ByteView find_block_bytes(BlockIndex block);
  void downgrade_pin(BlockIndex block) { locks_.downgrade_pin(BlockSet::make_single(block)); }
  void unpin_block(BlockIndex block, LockMode mode);
  void mark_dirty(BlockIndex block, GroupWrites& group);
  void record_in_crash_log(BlockIndex block) {
    crash_log_.record_block(*cache_.find_block(shard_, block));
  }
  void request_block_space(BlockIndex block, Callback<bool> done);

  // Starts the write-back that is due and returns excess credit. Called periodically.
  void run_maintenance();
  bool has_pending_requests() const;
  // The primary has reported a stall, and neither this session nor the last has had a reply.
  bool is_stalled() const { return was_stalled_at_session_start_ && !has_reply_; }

  ShardId get_shard() const { return shard_; }
  PrimarySession& get_session() { return session_; }
  MaskReader& get_masks() { return masks_; }
  LockClient& get_locks() { return locks_; }
  AdvisoryClient& get_advisory_locks() { return advisory_locks_; }
  WritePipeline& get_pipeline() { return pipeline_; }

 private:
  struct WriteOperation {
    GroupWrites* group = nullptr;
    BlockSet blocks;
    ByteRange range;
    const uint8_t* data = nullptr;
    Callback<Status> done;
    const Cancellation* cancellation = nullptr;
  };

  void take_write_credit(WriteOperation write);
  void load_last_block(WriteOperation write);
  void lock_for_write(WriteOperation write);
  void write_pinned(WriteOperation write, const CarriedRead& carried);
  void copy_to_cache(const WriteOperation& write);
  void write_direct(WriteOperation write);
  void cancel_reservation(uint64_t block_count);

  void on_session_start() override;
  bool is_valid_message(const PrimaryMessage& message) const override;
  void on_message(const PrimaryMessage& message) override;
  Ping make_ping() override { return delegate_.make_ping(); }
  bool is_idle() override { return !has_pending_requests() && !locks_.has_pending_recalls(); }

  LockClient::WritebackState write_back(const BlockSet& blocks) override;
  void drop_blocks(const BlockSet& blocks) override { cache_.drop_blocks(shard_, blocks); }
  BlockMask get_cached_blocks(ExtentIndex extent) const override {
    return loader_.get_cached_blocks(extent);
  }
  uint64_t allocate_request_id() override { return loader_.allocate_request_id(); }

  ShardId shard_;
  BlockCache& cache_;
  CrashLog& crash_log_;
  DirtyBudget& budget_;
  Delegate& delegate_;
  PrimarySession session_;
  CreditBalance credit_;
  WritePipeline pipeline_;
  LockClient locks_;
  AdvisoryClient advisory_locks_;
  DirectClient direct_;
  BlockLoader loader_;
  ShardReader reader_;
  MaskReader masks_{shard_, cache_, locks_, direct_};
  std::map<BlockIndex, Callback<bool>> space_requests_;
  std::set<BlockIndex> admitted_blocks_;  // A new primary must set their space aside again.
  // Set while the waiters of a grant with `is_extent_empty` run.
  std::optional<ExtentIndex> granted_empty_extent_;
  bool was_stalled_at_session_start_ = false;
  bool has_reply_ = false;  // To a read, a write or a direct operation, in this session.
};

}  // namespace fencevol
