// Group commit: gathers the entries of all shards of a group, and writes one batch at a time.
#pragma once

#include <deque>

#include "target/store/log/batch_buffer_pool.h"
#include "target/store/log/log_format.h"

namespace fencevol {

class LogWriterHandler {
 public:
  virtual ~LogWriterHandler() = default;

  // Replaces the content of `marks` by one mark for each shard of the group.
  virtual void fill_commit_marks(std::vector<CommitMark>& marks) const = 0;
  // Called for each entry of a durable batch, in order.
  virtual void on_entry_durable(LogEntry entry, std::vector<StoredBlock> blocks) = 0;
  // Called after that, once the cursor has passed the batch.
  virtual void on_batch_durable(uint32_t block_count) = 0;
};

// A batch is written only after its predecessor is durable. Only the last batch can therefore be
// torn, and any batch proves that those before it were durable (I17).
//
// A torn write must leave no zeros, so the log normally uses prewritten segments. That doubles the
// writes of a new store, so a large batch may start a raw segment instead. Each batch in it, and
// the one that leaves it, is then written in two steps: its body, and then its header. The previous
// end marker thus proves the end of the log until the batch is complete. The rest of that segment
// is filled if the log becomes idle there (journal/disk-overload.md).
class LogWriter {
 public:
  LogWriter(GroupContext& context, LogWriterHandler& handler);

  // Sets the sequence number of the first batch. Marks the end of the log unless the store is full.
  Task<> start(uint64_t sequence);
  // Waits for a new segment, and marks the end of the log there.
  Task<> mark_end();
  // Called once a checkpoint names that marker. No batch is written before.
  void enable_writes();
  // The position after the last durable batch.
  LogCursor get_cursor() const { return cursor_; }
  Duration get_write_stall() const;
  bool has_active_write() const { return active_write_count_ > 0; }

  void append_entry(ShardId shard, LogEntryBody body, ByteView data);
  // Calls `done` once the entries so far, and the current commit marks, are durable.
  void wait_until_durable(Callback<> done);
  // Makes sure that a batch carries the commit marks soon, even if nothing more is appended.
  void on_commit();
  void on_pool_change();

  // Calls `visit` with each entry that is not durable yet, in order.
  template <class Visitor>
  void for_each_pending_entry(Visitor visit) const {
    for (const Batch& batch : batches_) {
      std::ranges::for_each(batch.metadata.entries, visit);
    }
  }

 private:
  struct Batch {
    BatchBuffer buffer;
    BatchHeader header;
    BatchMetadata metadata;
    Bytes previous_parity;  // An encoded BatchParity.
    BatchPlacement placement;
    bool is_segment_raw = false;
    uint32_t marker_block_count = 0;  // With both parities.
    uint32_t cached_block_count = 0;
    std::vector<Callback<>> waiters;
  };

  Batch& get_open_batch(size_t entry_size, uint32_t data_block_count);
  Task<bool> try_mark_end();
  void write_next_batch();
  bool assign_batch_position(Batch& batch);
  // Writes `bytes` of the first batch, and the marker that names its segment if that is a new one.
  void write_batch(Location location, MutableByteView bytes);
  void write_batch_in_steps(Location location, MutableByteView bytes);
  // Fills the open segment from `raw_start_` on.
  void fill_raw_blocks(Callback<> done);
  // Returns an end marker for the cursor, without a parity, and with its copy if it names a
  // segment. Valid until the next call.
  MutableByteView encode_cursor_marker(SegmentIndex next_segment);
  void close_segment(SegmentIndex segment, bool has_room_for_summary);
  // Returns the index in the batch's buffer of the header block.
  uint32_t encode_batch(Batch& batch);
  // Encodes the end marker and the parities of `batch`, which follow its data.
  void encode_batch_end(Batch& batch) const;
  // Closes the segments that the durable `batch` has left or filled.
  void advance_cursor(const Batch& batch);
  // Counts as a write of the first batch, but calls `done` instead of finishing it.
  void write_step(Location location, MutableByteView data, Callback<> done);
  void write_range(Location location, MutableByteView data);
  void cache_next_blocks_when_idle();
  void cache_next_blocks();
  void cache_blocks(Batch& batch, uint32_t count);
  void finish_batch();
  void on_mark_timeout();

  GroupContext& context_;
  LogWriterHandler& handler_;
  BatchBufferPool buffers_;
  AlignedBuffer marker_buffer_;
  LogCursor cursor_;  // Its segment is open.
  // A continuation segment has no header by which recovery could find later batches in it.
  bool is_cursor_in_continuation_ = false;
  Location raw_start_ = no_location;       // From here on, the open segment may have zeros.
  uint32_t segment_data_block_count_ = 0;  // In the open segment.
  Bytes last_parity_;  // Of the last batch that was written, until the next one takes it.
  std::deque<Batch> batches_;
  BatchMetadata spare_metadata_;     // Has no entries. The next batch reuses its capacity.
  uint32_t active_write_count_ = 0;  // For the first batch.
  TimePoint write_start_time_;
  TimePoint progress_time_;
  bool are_writes_enabled_ = false;
  Condition pool_changed_;
  uint64_t prewrite_count_ = 0;  // At the last change of the pool.
  bool has_unwritten_marks_ = false;
  uint64_t mark_timer_sequence_ = 0;
  std::unique_ptr<Timer> write_timer_;
  std::unique_ptr<Timer> cache_timer_;
  std::unique_ptr<Timer> mark_timer_;
};

}  // namespace fencevol
