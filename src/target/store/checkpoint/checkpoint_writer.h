// Writes a group's checkpoint stream, and frees the segments that a checkpoint makes redundant.
#pragma once

#include <deque>

#include "target/store/group_context.h"
#include "target/store/index/shard_contents.h"

namespace fencevol {

// The write positions of the group's other components, which a root records.
struct WritePositions {
  LogCursor log;
  Location compaction_location = no_location;
};

class CheckpointWriter {
 public:
  CheckpointWriter(GroupContext& context, GroupContents& contents,
                   Function<WritePositions()> get_positions);

  // Continues the stream that ends at `root`. Operations stay in memory until start().
  void resume_stream(const CheckpointRoot& root);
  // Starts writing, and returns once a first checkpoint is durable.
  Task<> start();

  void record_operation(const CheckpointOperation& operation);
  // Counts log blocks that a restart would have to replay.
  void on_log_growth(uint32_t block_count);
  // Starts a checkpoint from the event loop, after the one in progress.
  void request_checkpoint();
  // Returns once a checkpoint that began after the call is durable.
  Task<> write_checkpoint();
  // Completes once a restart needs no page, root or batch header that was written before the call.
  Task<> rewrite_stream();
  void on_pool_change() { has_work_.notify_all(); }

 private:
  struct Checkpoint {
    CheckpointRoot root;
    std::vector<SegmentIndex> unreferenced_segments;
  };

  struct Chunk {
    StreamPosition position = 0;
    Bytes bytes;
    std::optional<Checkpoint> checkpoint;  // Set if the chunk is the last one of a checkpoint.
  };

  // The state of a sweep at the start of a chunk.
  struct SweepMark {
    StreamPosition position = 0;
    uint32_t shard_index = 0;
    ExtentIndex next_extent = 0;
  };

  // Returns the size of the encoded operation.
  size_t append_operation(const CheckpointOperation& operation);
  Chunk& seal_chunk();
  void schedule_sweep();
  void on_timer();

  void begin_sweep();
  int64_t get_sweep_ratio() const;
  bool is_sweep_due() const;
  void advance_sweep();
  void trim_previous_sweep();
  bool should_drop_tombstone(const ShardContents& shard, const ExtentEntry& entry) const;

  void begin_checkpoint();
  Task<> write_chunks();
  Task<> write_chunk(const Chunk& chunk);
  Task<> finish_checkpoint(Checkpoint checkpoint);

  GroupContext& context_;
  GroupContents& contents_;
  Function<WritePositions()> get_positions_;

  Bytes open_chunk_;
  std::deque<Chunk> sealed_chunks_;
  StreamPosition begin_ = 0;
  StreamPosition durable_begin_ = 0;  // Of the last root that this process has written.
  StreamPosition sealed_end_ = 0;
  SweepState sweep_;
  // One for each checkpoint of the active and of the previous sweep, since this process started.
  std::deque<SweepMark> marks_;
  std::deque<SweepMark> previous_marks_;

  uint64_t log_block_count_ = 0;  // Since the last checkpoint.
  uint64_t operation_bytes_ = 0;  // Since the last checkpoint.
  bool is_started_ = false;
  bool is_requested_ = false;
  bool is_in_progress_ = false;

  std::deque<SegmentIndex> segments_;
  uint64_t first_segment_number_ = 0;
  AlignedBuffer page_buffer_;
  Condition has_work_;
  Condition is_finished_;
  std::unique_ptr<Timer> timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
