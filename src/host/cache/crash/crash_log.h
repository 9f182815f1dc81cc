// A copy of a host's uncommitted writes in one pair, in memory that outlives the process.
// The next process commits them under the same epoch; see crash_drain.h and models/crash_drain.pml.
//
// I8, I9: an entry is published before its write is acknowledged, and freed before its lock is
// released. The process may die between any two stores.
#pragma once

#include <deque>

#include "cluster/runtime_versions.h"
#include "host/cache/block_cache.h"
#include "host/cache/crash/crash_log_format.h"

namespace fencevol {

// If the runtime directory has no space for an entry, the log is suspended: it is invalid, and only
// counts its entries, until none is left.
class CrashLog {
 public:
  // Replaces the log of an earlier epoch.
  CrashLog(const NodeContext& context, HostIdentity identity, size_t shard_count);

  // From now on it has the writes to data shards too. Only an attachment can outlive a crash.
  void activate();
  // For the end of the epoch, before the cache drops its dirty blocks.
  void discard();
  // Precedes the session's reclaim.
  void record_session(ShardId shard, ShardEpoch epoch, std::string_view address);
  // Returns the memory of chunks that are no longer needed, and permits the end of a
  // suspension. Call it periodically.
  void release_idle_chunks();

  // Copies a data block or a journal block that has just been modified.
  void record_block(CachedBlock& block) {
    if (is_active_ || block.shard == metadata_shard) {
      replace_block_entry(block);
    }
  }
  // The block is committed, or a recorded write or zero supersedes it.
  void forget_block(CachedBlock& block) { free_slot(std::exchange(block.crash_log_slot, 0)); }
  // These two precede the sending of the request.
  void record_write(ShardId shard, uint64_t sequence, std::span<CachedBlock* const> blocks);
  void record_zero(ShardId shard, uint64_t sequence, const BlockSet& blocks);
  // Precedes forget_block() for the blocks that have committed.
  void record_commit(ShardId shard, uint64_t sequence);

 private:
  // One more than the chunk's index times max_chunk_slot_count, plus the slot's. Zero is none.
  using SlotId = uint32_t;
  static constexpr SlotId unstored_slot = UINT32_MAX;  // Of an entry of a suspended log.

  struct Chunk {
    crash_log::Chunk mapping;
    std::vector<uint16_t> free_slots;  // The most recently freed last.
    uint32_t idle_tick_count = 0;
  };

  struct SentEntry {
    uint64_t sequence = 0;
    SlotId slot = 0;
  };

  void replace_block_entry(CachedBlock& block);
  // `data` has block_size bytes.
  SlotId publish_entry(ShardId shard, crash_log::Entry entry, ByteView data);
  void free_slot(SlotId slot);
  // Publishes `entry`, or frees it if `serial` is zero.
  void store_serial(crash_log::Entry& entry, uint64_t serial);
  bool add_chunk();
  void abandon_log(const Error& error);
  void suspend_log(const Error& error);
  void resume_log_if_empty();
  // Makes the log valid. Requires that it has no entry and no chunk.
  void start_log();
  crash_log::ShardRecord& get_shard_record(ShardId shard) const {
    return crash_log::get_shard_record(*head_, to_integer(shard));
  }

  NodeContext context_;
  std::optional<crash_log::MappedFile> head_;  // Empty once the log is discarded.
  std::optional<MappedVersions> versions_;     // Present with `head_`.
  bool is_active_ = false;
  bool is_suspended_ = false;
  bool may_resume_ = false;  // It limits the attempts to add a chunk to one for each period.
  bool was_ever_suspended_ = false;
  size_t entry_count_ = 0;
  uint64_t last_serial_ = 0;
  std::vector<Chunk> chunks_;
  uint32_t first_free_chunk_ = 0;                    // The chunks before it are full.
  std::vector<std::deque<SentEntry>> sent_entries_;  // By shard: zeros, and metadata writes.
};

}  // namespace fencevol
