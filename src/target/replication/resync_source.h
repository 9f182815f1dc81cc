// The copy phase of a resync, on the primary (I15).
//
// A cursor passes twice over the extents that changed after the base: it sends their discards, and
// then their data. Discards that commit meanwhile are forwarded, and so are writes to extents whose
// data the cursor has passed, so the copy ends under any load. The joiner thus receives data only
// while it has no block that the source lacks (I18). Only committed data is sent, so the next
// resync from the same base covers an interrupted one.
//
// Between the two passes, a short one sends the stamps, so no data precedes its stamp (I23).
//
// If the joiner stalls, the cursor returns to the start, which ends the forwarding. The next passes
// send, of the extents that were passed, only what has changed since.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "target/replication/block_repairer.h"
#include "target/replication/copy_pacer.h"

namespace fencevol {

class ResyncSource {
 public:
  ResyncSource(ReplicaCore& core, BlockRepairer& repairer, Lsn base_lsn,
               Callback<const PeerRequest&> send_request);

  // Call in log order, once the store has committed the record.
  void forward_record(const RecordHeader& header, ByteView data);
  // Counts a record that is sent after the copy toward the backlog.
  void count_streamed_record(ByteView data);
  void on_progress(CopyProgress durable);
  // Sends nothing more, and lets commits pass, until the joiner has written its backlog. Every
  // committed record must have been passed to forward_record().
  void rewind_cursor();

  // Everything that is committed has been sent.
  bool is_complete() const;
  // The store has forgotten discards after the base, so the copy may be incomplete.
  bool has_lost_base() const;
  // The joiner is so far behind the foreground that commits must wait for it.
  bool is_backlog_full() const;
  uint64_t get_sent_bytes() const { return sent_.copied_bytes + sent_.forwarded_bytes; }
  // An estimate that counts every live block as changed.
  uint64_t get_remaining_bytes() const;

 private:
  enum class Pass : uint8_t { discards, stamps, data };

  // A record that commits during the read is forwarded first, so its blocks leave the mask.
  struct PendingRead {
    BlockSet blocks;
    uint64_t size = 0;
  };

  void start_pass(Pass pass);
  void continue_copy();
  bool is_window_open(const CopyPacer::Limits& limits) const;
  void take_scanned_extent();
  Lsn get_base_lsn(ExtentIndex extent) const;
  ExtentIndex find_first_unsent_extent() const;
  void start_read(const BlockSet& blocks);
  void finish_read(std::list<PendingRead>::iterator read, const RepairedRead& result);
  void forward_blocks(const BlockSet& blocks, const BlockData& contents, Lsn lsn);
  void send_blocks(CopyBlocks message, uint64_t& byte_count);

  ReplicaCore& core_;
  BlockRepairer& repairer_;
  const Lsn base_lsn_;
  Callback<const PeerRequest&> send_request_;
  // By the end of a range of extents: the LSN up to which a rewound pass has sent its changes.
  std::map<ExtentIndex, Lsn> passed_ranges_;
  Lsn oldest_discard_lsn_;  // The joiner may lack the discards after it. Zero if it lacks none.
  bool is_suspended_ = false;
  Pass pass_{};
  CopyPacer pacer_;
  std::optional<ExtentIndex> next_scan_start_;
  std::deque<ExtentIndex> scanned_extents_;
  BlockSet unread_blocks_;  // Of the extent that was last taken from scanned_extents_.
  std::list<PendingRead> reads_;
  uint64_t reading_bytes_ = 0;
  CopyProgress sent_;
  CopyProgress durable_;
  std::unique_ptr<Timer> copy_timer_;
  LifetimeToken lifetime_;
};

}  // namespace fencevol
