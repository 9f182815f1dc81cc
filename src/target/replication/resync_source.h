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
// A block that may still have a copy is never sent as lost: its read is repeated until it succeeds
// or the block is overwritten. The other extents are copied meanwhile.
#pragma once

#include <deque>
#include <list>

#include "target/replication/backlog_limiter.h"
#include "target/replication/block_repairer.h"
#include "target/replication/copy_pacer.h"

namespace fencevol {

class ResyncSource {
 public:
  // The joiner has what `cursor` states.
  ResyncSource(ReplicaCore& core, BlockRepairer& repairer, BacklogLimiter& limiter,
               ResyncCursor cursor, Callback<const PeerRequest&> send_request);

  // Call in log order, once the store has committed the record.
  void forward_record(const RecordHeader& header, ByteView data);
  // Counts a record that is sent after the copy toward the backlog.
  void count_streamed_record(ByteView data);
  void on_progress(CopyProgress durable);
  void on_block_list(const BlockList& list);

  // For the following two, every committed record must have been passed to forward_record().
  //
  // Call until the copy ends.
  void on_tick();
  // Sends nothing more, and lets commits pass, until the joiner has written its backlog.
  void rewind_cursor();

  // Everything that is committed has been sent.
  bool is_complete() const;
  // Commits wait for the joiner; see BacklogLimiter.
  bool is_blocking_commits() const;
  uint64_t get_sent_bytes() const { return sent_.copied_bytes + sent_.forwarded_bytes; }
  // An estimate that counts every live block as changed.
  uint64_t get_remaining_bytes() const;
  // An extent with a block that the copy waits for.
  std::optional<ExtentIndex> get_unreadable_extent() const { return unreadable_extent_; }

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
  void start_pass(Pass pass);
  void continue_copy();
  bool is_window_open(const CopyPacer::Limits& limits) const;
  bool is_pass_complete() const;
  void finish_pass();
  void scan_extents();
  void take_scanned_extent();
  Lsn get_base_lsn(ExtentIndex extent) const;
  ResyncCursor make_cursor() const;
  void save_cursor();
  ExtentIndex find_first_unsent_extent() const;
  void resume_if_due();
  void start_read(const BlockSet& blocks);
  void finish_read(std::list<PendingRead>::iterator read, const RepairedRead& result);
  void forward_blocks(const BlockSet& blocks, const BlockData& contents, Lsn lsn);
  void send_blocks(CopyBlocks message, uint64_t& byte_count);

  ReplicaCore& core_;
  BlockRepairer& repairer_;
  BacklogLimiter& limiter_;
  Callback<const PeerRequest&> send_request_;
  ResyncCursor cursor_;  // At the start of the current passes.
  TimePoint save_time_ = core_.get_time();
  uint64_t saved_bytes_ = 0;  // get_sent_bytes() at that time.
  bool is_suspended_ = false;
  Pass pass_{};
  CopyPacer pacer_;
  std::optional<ExtentIndex> next_scan_start_;
  std::deque<BlockSet> scanned_extents_;  // With the blocks that the pass considers.
  bool is_comparing_lists_ = false;       // In the current pass.
  bool is_list_requested_ = false;
  BlockSet unread_blocks_;  // Of the extent that was last taken from scanned_extents_.
  std::list<PendingRead> reads_;
  std::map<ExtentIndex, BlockMask> unreadable_blocks_;  // To be read again at the end of the pass.
  std::optional<ExtentIndex> unreadable_extent_;        // Kept while those reads are repeated.
  uint64_t reading_bytes_ = 0;
  CopyProgress sent_;
  CopyProgress durable_;
  std::unique_ptr<Timer> copy_timer_;
  LifetimeToken lifetime_;
};

}  // namespace fencevol
