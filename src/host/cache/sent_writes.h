// The writes that one host has sent to the primary of one shard, until they commit.
//
// Writes are numbered in the order in which they are sent, commit in that order, and are kept for
// resending until they have (I13). A data write takes one number for each block and has the last of
// them, so that it can be split. It refers to the buffers of the cache, and copies only metadata.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/small_vector.hpp>

#include "host/cache/crash/crash_log.h"
#include "protocol/shard_messages.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class SentWrites {
 public:
  SentWrites(EventLoop& loop, ShardId shard, PrimarySender& sender, BlockCache& cache,
             CrashLog& crash_log)
      : loop_(loop), shard_(shard), sender_(sender), cache_(cache), crash_log_(crash_log) {}

  // Sends the current contents of `blocks`, which is not empty, as one write, and keeps the blocks
  // pinned until it commits. Returns its sequence.
  uint64_t send_blocks(std::span<CachedBlock* const> blocks, bool is_recalled);
  // Replaces the cached versions of `blocks`, none of which is dirty, by zeros.
  void send_zero(const BlockSet& blocks);
  // Forgets the writes up to `sequence`, and returns how many blocks they carried.
  uint64_t handle_commit(uint64_t sequence);
  void resend_writes();

  uint64_t get_sent_sequence() const { return sent_sequence_; }
  uint64_t get_committed_sequence() const { return committed_sequence_; }
  bool is_empty() const { return writes_.empty(); }
  uint64_t get_block_count() const { return block_count_; }
  // The part of get_block_count() that was sent with `is_recalled`.
  uint64_t get_recalled_block_count() const { return recalled_block_count_; }
  // Returns nothing unless the write numbered `sequence` is in flight, and was sent only once.
  std::optional<TimePoint> find_send_time(uint64_t sequence) const;

 private:
  // Most flushes carry no more, and then allocate nothing.
  static constexpr size_t inline_block_count = 8;

  struct Write {
    uint64_t sequence = 0;
    boost::container::small_vector<BlockIndex, inline_block_count> blocks;
    boost::container::small_vector<BlockBuffer, inline_block_count> buffers;
    BlockSet zeroed;                     // Used if `blocks` is empty.
    std::optional<TimePoint> send_time;  // Empty once it is resent.
    bool is_recalled = false;
  };

  Write& append_write(uint64_t sequence);
  BlockBuffer get_snapshot(const CachedBlock& block);
  void start_write(Write& write);
  void send_write(const Write& write);
  void split_writes(size_t max_block_count);

  EventLoop& loop_;
  ShardId shard_;
  PrimarySender& sender_;
  BlockCache& cache_;
  CrashLog& crash_log_;
  uint64_t sent_sequence_ = 0;
  uint64_t committed_sequence_ = 0;
  uint64_t first_resent_sequence_ = 0;  // Of the previous resend_writes().
  boost::circular_buffer<Write> writes_;
  uint64_t block_count_ = 0;
  uint64_t recalled_block_count_ = 0;
};

}  // namespace fencevol
