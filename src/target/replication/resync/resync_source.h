// The copy phase of a resync, on the primary (I15).
//
// A cursor passes twice over the extents that changed after the base: it sends their discards, and
// then their data. Discards that commit meanwhile are forwarded, and so are writes to extents whose
// data the cursor has passed, so the copy ends under any load. The joiner thus receives data only
// while it has no block that the source lacks (I18). Only committed data is sent, so the next
// resync from the same base covers an interrupted one.
//
// If the store no longer tracks the discards, or the logs have no common base, the first pass
// compares the joiner's list of mapped blocks with its own. Between the two passes, a short one
// sends the stamps, so no data precedes its stamp (I23).
//
// The joiner keeps a ResyncCursor, from which a later session continues. If the joiner lags, the
// same session does so, which ends the forwarding. The next passes send, of the extents that were
// passed, only what has changed since.
//
// In an earlier session the joiner may have dropped an extent (restamped_extents.h) that the change
// tracking of another process had called rewritten. So a continued copy also sends, of each changed
// extent, the blocks that the joiner lacks.
//
// Release 0.1.0 reused extents without stamps, so order must replace them if the joiner's log ends
// before the upgrade. Its data shards first drop every extent that was rewritten completely, then
// it receives the metadata, and only then any data.
//
// A block that may still have a copy is never sent as lost: its read is repeated until it succeeds
// or the block is overwritten, unless the operator gives it up. The other extents are copied
// meanwhile.
#pragma once

#include <deque>
#include <list>

#include "target/replication/repair/block_repairer.h"
#include "target/replication/resync/backlog_limiter.h"
#include "target/replication/resync/copy_pacer.h"
#include "target/replication/resync/joiner_rate.h"

namespace fencevol {

class ResyncSource {
 public:
  // The joiner has what `cursor` states. `is_continued`: an earlier session has saved it.
  // `unstamped_joiner` is set if it may lack stamps.
  ResyncSource(ReplicaCore& core, BlockRepairer& repairer, BacklogLimiter& limiter,
               ResyncCursor cursor, std::optional<TargetId> unstamped_joiner, bool is_continued,
               Callback<const PeerRequest&> send_request);
  ~ResyncSource();

  // Call before the store has committed the record. It entitles the copy to its share.
  void count_appended_record(const RecordHeader& header);
  // Call in log order, once the store has committed the record.
  void forward_record(const RecordHeader& header, ByteView data);
  // Counts a record that is sent after the copy toward the backlog.
  void count_streamed_record(ByteView data);
  void on_progress(CopyProgress durable);
  void on_block_list(const BlockList& list);
  void on_mapped_blocks(const MappedBlocks& reply);

  // For the following three, every committed record must have been passed to forward_record().
  //
  // Call until the copy ends.
  void on_tick();
  void suspend_if_overflowing();
  void suspend_for_stalled_joiner();

  // Everything that is committed has been sent.
  bool is_complete() const;
  bool is_backlog_short() const { return limiter_.is_backlog_short(get_backlog()); }
  // Commits wait for the joiner; see BacklogLimiter.
  bool is_blocking_commits() const;
  // The rate that each disk is granted.
  BlockInterval get_block_interval() const;
  uint64_t get_sent_bytes() const { return sent_.copied_bytes + sent_.forwarded_bytes; }
  // An estimate that counts every live block as changed.
  uint64_t get_remaining_bytes() const;
  // An extent with a block that the copy waits for.
  std::optional<ExtentIndex> get_unreadable_extent() const { return unreadable_extent_; }
  // Returns the blocks that the copy waits for. Each is sent as lost if its next read fails too.
  std::vector<BlockSet> abandon_unreadable_blocks();

 private:
  enum class Pass : uint8_t { discards, stamps, data };

  // A record that commits during the read is forwarded first, so its blocks leave the mask.
  struct PendingRead {
    BlockSet blocks;
    uint64_t size = 0;
  };

  Lsn get_committed_lsn() const { return core_.store.get_committed_state().position.lsn; }
  uint64_t get_backlog() const { return sent_.forwarded_bytes - durable_.forwarded_bytes; }
  bool has_untracked_discards() const;
  // Sends nothing more, and lets commits pass, until the joiner has written its backlog.
  void rewind_cursor();
  void start_pass(Pass pass);
  void continue_copy();
  bool is_window_open(const CopyPacer::Limits& limits) const;
  bool is_pass_complete() const;
  // Also tells the metadata shard whether this one has dropped its rewritten extents.
  bool try_finish_stamp_pass();
  void finish_pass();
  void scan_extents();
  void request_mapped_blocks();
  void take_scanned_extent();
  Lsn get_base_lsn(ExtentIndex extent) const;
  ResyncCursor make_cursor() const;
  void save_cursor();
  ExtentIndex find_first_unsent_extent() const;
  void resume_if_due();
  void start_read(const BlockSet& blocks);
  void finish_read(std::list<PendingRead>::iterator read, const RepairedRead& result);
  // Returns the blocks of `unreadable` whose read must be repeated.
  BlockMask record_read_result(const BlockSet& blocks, BlockMask unreadable);
  // Whether the writes to `extent` are forwarded.
  bool is_before_cursor(ExtentIndex extent) const;
  // Whether a write of `block` is its first data, or adds it to those that the cursor has to send.
  bool is_new_block(BlockIndex block) const;
  void forward_blocks(CopyBlocks message);
  void send_blocks(CopyBlocks message, uint64_t& byte_count);

  ReplicaCore& core_;
  BlockRepairer& repairer_;
  BacklogLimiter& limiter_;
  Callback<const PeerRequest&> send_request_;
  ResyncCursor cursor_;  // At the start of the current passes.
  std::optional<TargetId> unstamped_joiner_;
  const bool is_continued_;
  TimePoint save_time_ = core_.get_time();
  uint64_t saved_bytes_ = 0;  // get_sent_bytes() at that time.
  bool is_suspended_ = false;
  bool is_joiner_stalled_ = false;
  Pass pass_{};
  CopyPacer pacer_;
  JoinerRate joiner_rate_{core_.context.loop};
  std::optional<ExtentIndex> next_scan_start_;
  std::deque<BlockSet> scanned_extents_;  // With the blocks that the pass considers.
  bool is_comparing_lists_ = false;       // In the current pass.
  bool is_list_requested_ = false;
  uint64_t mapped_request_id_ = 0;
  bool is_awaiting_mapped_blocks_ = false;  // Those of scanned_extents_.
  BlockSet unread_blocks_;  // Of the extent that was last taken from scanned_extents_.
  std::list<PendingRead> reads_;
  std::map<ExtentIndex, BlockMask> unreadable_blocks_;  // To be read again at the end of the pass.
  std::optional<ExtentIndex> unreadable_extent_;        // Kept while those reads are repeated.
  std::map<BlockIndex, bool> failed_reads_;  // Also kept. The value is true if it is abandoned.
  uint64_t reading_bytes_ = 0;
  CopyProgress sent_;
  CopyProgress durable_;
  std::unique_ptr<Timer> copy_timer_;
  LifetimeToken lifetime_;
};

}  // namespace fencevol
