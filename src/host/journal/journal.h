// A host's metadata journal during one host epoch, and the transactions that append to it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <map>
#include <set>

#include "base/codec.h"
#include "cluster/journal_format.h"
#include "cluster/metadata_block.h"
#include "host/cache/volume.h"
#include "runtime/loop/task.h"

namespace fencevol {

class Journal;

// Returns the journal space that `write_count` writes of `byte_count` bytes in total can need.
constexpr uint32_t get_transaction_size(size_t write_count, size_t byte_count) {
  return static_cast<uint32_t>(record_overhead + write_count * delta_overhead + byte_count);
}

inline constexpr uint32_t max_transaction_size = 11 * kibibyte;

// Reserved journal space, and an atomic change of metadata blocks. Start it before taking any pin,
// so that no pin, and hence no callback, waits for journal space. From the first write to finish()
// the caller must not suspend, flush or unpin. A transaction without writes needs no finish().
//
// finish() also writes the changed blocks in place, in one record of the shard's log, so that the
// loss of a journal block cannot undo a committed transaction.
class Transaction {
 public:
  Transaction(Transaction&& other) noexcept;
  Transaction& operator=(Transaction&&) = delete;
  ~Transaction();

  // Leaves the blocks to the next checkpoint, except that a block is first written in place with
  // this host's WriteIntent, or without it if the block changes rarely. Only for blocks whose
  // readers tolerate BlockState::incomplete. Call it before the first write.
  void defer_write_back() { is_deferred_ = true; }

  // Changes the payload of the exclusively pinned block at once. Only differing bytes are logged.
  void write_bytes(BlockPin& pin, size_t payload_offset, ByteView data);

  template <class Value>
  void write_value(BlockPin& pin, const Value& value, size_t payload_offset = 0) {
    static_assert(std::is_trivially_copyable_v<Value>, "its size varies; use write_padded_value()");
    if constexpr (std::is_arithmetic_v<Value>) {
      write_bytes(pin, payload_offset, {reinterpret_cast<const uint8_t*>(&value), sizeof(value)});
    } else {
      write_bytes(pin, payload_offset, encode(value));
    }
  }

  // Writes `value` at the payload offset `begin`, and zeros up to `end`. A field that a later
  // release appends to `Value` then reads as zero, and not as the rest of a longer encoding.
  template <class Value>
  void write_padded_value(BlockPin& pin, const Value& value, size_t begin = 0,
                          size_t end = metadata_payload_size) {
    write_padded_bytes(pin, encode(value), begin, end);
  }

  // Appends the record, and returns the position that Journal::commit() needs to make it durable.
  JournalPosition finish();

 private:
  friend class Journal;
  Transaction(Journal& journal, uint32_t reserved_size);

  void write_padded_bytes(BlockPin& pin, Bytes data, size_t begin, size_t end);
  void write_delta(BlockPin& pin, size_t payload_offset, ByteView data);

  Journal* journal_;
  uint32_t reserved_size_;
  Bytes record_;
  bool is_deferred_ = false;
  boost::container::small_vector<BlockIndex, 4> changed_blocks_;
  std::vector<BlockIndex> write_through_blocks_;
};

class Journal {
 public:
  Journal(const NodeContext& context, Volume& volume);
  ~Journal();

  // Pins the ring for the epoch. It must succeed before any other call.
  Task<Status> open();

  // Waits, in FIFO order, for `size` <= max_transaction_size bytes of space.
  Task<Transaction> start_transaction(uint32_t size);
  // Returns nullopt unless start_transaction() would complete at once.
  std::optional<Transaction> try_start_transaction(uint32_t size);

  // Completes when every record that ends at or before `position` is committed.
  void commit(JournalPosition position, Callback<> done);
  Task<> commit(JournalPosition position);
  JournalPosition get_end_position() const { return end_position_; }
  bool is_committed(JournalPosition position) const { return position <= committed_position_; }
  // Returns the position whose commit() makes the cached content of the blocks from `first` to
  // `last` durable, whichever task has changed them.
  JournalPosition get_change_position(BlockIndex first, BlockIndex last) const;

  // Completes when every finished transaction is committed in place.
  Task<> write_in_place();

  // Replaces the exclusively pinned block by `payload` and zeros, without a journal record. The
  // write commits in order with the transactions; write_in_place() and get_change_position()
  // cover it.
  void replace_block(BlockPin& pin, ByteView payload, BlockState state = BlockState::intact);
  // For a block whose lock is about to be released, after which no checkpoint can clear its intent.
  void clear_write_intent(BlockIndex block);
  // Commits the cached contents of `block`, which is in this host's ring, again.
  Task<Status> rewrite_ring_block(BlockIndex block);

  // Counts the transactions since the last checkpoint. Checkpoints precede the volume's own
  // write-back, so only a lock callback or cache pressure writes one of them in place earlier.
  uint64_t get_transaction_count() const { return appended_count_ - checkpointed_count_; }

 private:
  friend class Transaction;

  struct SpaceWaiter {
    uint32_t size = 0;
    Callback<Transaction> done;
  };

  bool has_space(uint32_t size) const;
  void release_space(uint32_t size);
  void grant_space();
  // Returns whether the change is isolated, so that a write intent would save no write.
  bool record_deferrable_change(BlockIndex block);
  TimePoint get_recent_change_start() const;
  JournalPosition append_record(ByteView record);
  void record_commit(JournalPosition position);
  void schedule_checkpoint();
  bool is_checkpoint_urgent() const;
  void start_checkpoint();
  void continue_checkpoint(BlockIndex first_block);
  void record_checkpoint(JournalPosition position, uint64_t transaction_count);
  // Of the blocks whose last change precedes `end_time`.
  void clear_write_intents(TimePoint end_time = TimePoint::max());
  // Returns false if a later attempt may succeed.
  bool try_clear_write_intent(BlockIndex block, bool writes_through = false);
  Task<Status> pin_ring_block(BlockIndex block, BlockPin& output);
  Task<> flush_ring();

  NodeContext context_;
  Volume& volume_;
  std::unique_ptr<WriteGroup> journal_group_;
  std::unique_ptr<WriteGroup> metadata_group_;
  std::vector<BlockPin> ring_;
  WriteIntent intent_;
  std::set<BlockIndex> intent_blocks_;  // Those whose `intent_` the next checkpoint clears.
  boost::unordered_flat_map<BlockIndex, TimePoint> change_times_;  // Of deferrable changes.

  std::map<BlockIndex, JournalPosition> change_positions_;  // Each is beyond committed_position_.

  JournalPosition replay_position_ = 0;
  JournalPosition committed_position_ = 0;
  JournalPosition end_position_ = 0;
  uint64_t reserved_size_ = 0;
  uint64_t appended_count_ = 0;
  uint64_t checkpointed_count_ = 0;
  bool is_checkpoint_running_ = false;

  std::deque<SpaceWaiter> space_waiters_;
  std::unique_ptr<Timer> grant_timer_;
  std::unique_ptr<Timer> checkpoint_timer_;
  std::unique_ptr<Timer> commit_timer_;  // A write is not saved until its mapping is.
};

// Awaitable form of Volume::pin_block().
Task<Result<BlockPin>> pin_metadata_block(Volume& volume, BlockIndex block, LockMode mode,
                                          PinOptions options = {});

}  // namespace fencevol
