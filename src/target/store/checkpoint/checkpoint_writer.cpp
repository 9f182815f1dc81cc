#include "target/store/checkpoint/checkpoint_writer.h"

#include "base/counters.h"
#include "target/store/checksummed_value.h"

namespace fencevol {
namespace {

// Bytes of snapshots for each byte of other operations. The higher value costs write bandwidth, and
// bounds the stream that a restart reads and that StoreLayout::get_checkpoint_budget() must hold.
constexpr int64_t long_stream_sweep_ratio = 4;
constexpr int64_t short_stream_sweep_ratio = 1;
constexpr uint64_t max_short_stream_size = 128 * mebibyte;
// The entries and blocks in one uninterrupted part of a sweep: at most 13 KiB, about 20 us.
constexpr size_t sweep_slice_cost = 512;
constexpr Duration max_sweep_slice_delay = 200us;

constexpr uint32_t pages_per_write = 64;
// One write also holds the parity, and the last operation of the chunk, which ends beyond this
// size.
constexpr size_t full_chunk_size = (pages_per_write - 2) * page_payload_size;

// In bytes of snapshots.
uint64_t get_max_sweep_backlog(const StoreLayout& layout) {
  return std::min(layout.get_block_count() / 4, mebibyte);
}

// A checkpoint is due when a restart would replay this much of the log.
uint64_t get_max_replay_block_count(const StoreLayout& layout) {
  return std::min(layout.get_block_count() / 32, 512 * mebibyte / block_size);
}

}  // namespace

CheckpointWriter::CheckpointWriter(GroupContext& context, GroupContents& contents,
                                   Function<WritePositions()> get_positions)
    : context_(context),
      contents_(contents),
      get_positions_(std::move(get_positions)),
      page_buffer_(context.allocate_buffer(pages_per_write)),
      timer_(context.loop.create_timer([this] { on_timer(); })) {}

void CheckpointWriter::resume_stream(const CheckpointRoot& root) {
  context_.started_generation = root.generation;
  begin_ = root.begin;
  sealed_end_ = root.end;
  sweep_ = root.sweep;
  segments_.assign(root.segments.begin(), root.segments.end());
  first_segment_number_ = root.begin / context_.layout.segment_block_count;
  // A process that writes only one checkpoint must advance a sweep too, or the stream only grows.
  if (!sweep_.is_active) {
    begin_sweep();
  }
}

Task<> CheckpointWriter::start() {
  is_started_ = true;
  tasks_.spawn(write_chunks());
  while (is_sweep_due()) {
    advance_sweep();
  }
  begin_checkpoint();
  co_await is_finished_.wait();
}

void CheckpointWriter::record_operation(const CheckpointOperation& operation) {
  const size_t size = append_operation(operation);
  sweep_.due_bytes += get_sweep_ratio() * static_cast<int64_t>(size);
  operation_bytes_ += size;
  // Only a checkpoint trims the stream.
  if (operation_bytes_ >= context_.layout.get_size() / 1024) {
    request_checkpoint();
  }
  if (!is_sweep_due()) {
    return;
  }
  // I18: the timer sweeps between commits, but must not fall behind without a bound.
  if (!is_started_ || std::cmp_greater(sweep_.due_bytes, get_max_sweep_backlog(context_.layout))) {
    advance_sweep();
  } else {
    schedule_sweep();
  }
}

void CheckpointWriter::on_log_growth(uint32_t block_count) {
  log_block_count_ += block_count;
  if (log_block_count_ >= get_max_replay_block_count(context_.layout)) {
    request_checkpoint();
  }
}

void CheckpointWriter::request_checkpoint() {
  is_requested_ = true;
  if (is_started_ && !is_in_progress_) {
    timer_->start_unless_pending(0ns);
  }
}

Task<> CheckpointWriter::write_checkpoint() {
  const uint64_t old_generation = context_.started_generation;
  request_checkpoint();
  while (context_.durable_generation <= old_generation) {
    co_await is_finished_.wait();
  }
}

Task<> CheckpointWriter::rewrite_stream() {
  constexpr Duration poll_interval = 2ms;
  for (const StreamPosition old_end = sealed_end_; durable_begin_ < old_end;) {
    const bool needs_sweep = sweep_.is_active && begin_ < old_end;
    if (!needs_sweep && !is_in_progress_) {
      request_checkpoint();
    } else if (needs_sweep && !is_sweep_due() && sealed_chunks_.empty() && !is_in_progress_) {
      sweep_.due_bytes = static_cast<int64_t>(get_max_sweep_backlog(context_.layout));
      schedule_sweep();
    }
    co_await sleep_for(context_.loop, poll_interval);
  }
}

size_t CheckpointWriter::append_operation(const CheckpointOperation& operation) {
  if (open_chunk_.size() >= full_chunk_size) {
    seal_chunk();
    has_work_.notify_all();
  }
  const size_t offset = open_chunk_.size();
  const size_t size = get_encoded_size(operation);
  open_chunk_.resize(offset + size);
  encode_into(open_chunk_.data() + offset, operation);
  return size;
}

CheckpointWriter::Chunk& CheckpointWriter::seal_chunk() {
  Chunk& chunk = sealed_chunks_.emplace_back(sealed_end_, std::exchange(open_chunk_, {}));
  sealed_end_ += count_chunk_pages(chunk.bytes.size());
  open_chunk_.reserve(pages_per_write * page_payload_size);
  return chunk;
}

void CheckpointWriter::schedule_sweep() {
  if (!timer_->is_pending()) {
    timer_->start_when_idle(max_sweep_slice_delay);
  }
}

void CheckpointWriter::on_timer() {
  if (is_sweep_due()) {
    advance_sweep();
  }
  if (is_requested_ && !is_in_progress_) {
    begin_checkpoint();
  }
  if (is_sweep_due()) {
    schedule_sweep();
  }
}

// Called at the start of a chunk, so that the stream can later begin here.
void CheckpointWriter::begin_sweep() {
  sweep_ = {.is_active = true, .start = sealed_end_};
  for (const ShardContents& shard : contents_) {
    sweep_.due_bytes -=
        static_cast<int64_t>(append_operation({shard.get_shard(), shard.get_committed_state()}));
  }
}

// I18: beside short streams, the budget has room for a whole sweep at the higher ratio.
int64_t CheckpointWriter::get_sweep_ratio() const {
  const StoreLayout& layout = context_.layout;
  const uint64_t size = (sealed_end_ - begin_) * block_size;
  return size < max_short_stream_size && size * layout.group_count < layout.get_size() / 72
             ? short_stream_sweep_ratio
             : long_stream_sweep_ratio;
}

bool CheckpointWriter::is_sweep_due() const {
  return sweep_.is_active && sweep_.due_bytes > 0;
}

void CheckpointWriter::advance_sweep() {
  if (sweep_.shard_index >= contents_.size()) {
    increment_counter<"store.sweep_finished">();
    sweep_.is_active = false;
    begin_ = sweep_.start;
    previous_marks_ = std::exchange(marks_, {});
    return;
  }
  ShardContents& shard = contents_[sweep_.shard_index];
  std::vector<ExtentIndex> dropped_extents;
  const auto write_snapshot = [&](ExtentIndex extent, const ExtentEntry& entry) {
    EncodedMasks masks;
    ExtentSnapshot snapshot{extent};
    if (should_drop_tombstone(shard, entry)) {
      dropped_extents.push_back(extent);
    } else {
      snapshot = make_extent_snapshot(extent, entry, masks);
    }
    sweep_.due_bytes -= static_cast<int64_t>(append_operation({shard.get_shard(), snapshot}));
  };
  const auto next =
      shard.get_index().visit_extents(sweep_.next_extent, sweep_slice_cost, write_snapshot);
  for (const ExtentIndex extent : dropped_extents) {
    shard.drop_tombstone(extent);
  }
  sweep_.next_extent = next.value_or(0);
  sweep_.shard_index += next ? 0 : 1;
}

// The stream can begin at a mark that the active sweep has passed. That sweep has a snapshot of
// each extent before the mark, and the previous sweep visited the others after it.
void CheckpointWriter::trim_previous_sweep() {
  while (!previous_marks_.empty() &&
         std::pair(previous_marks_.front().shard_index, previous_marks_.front().next_extent) <=
             std::pair(sweep_.shard_index, sweep_.next_extent)) {
    increment_counter<"store.previous_sweep_trimmed">();
    begin_ = previous_marks_.front().position;
    previous_marks_.pop_front();
  }
}

// A tombstone at or below the change floor serves only a replica that returns with an old disk.
// Dropping any other costs an absent replica a full resync, so that happens at a higher count.
bool CheckpointWriter::should_drop_tombstone(const ShardContents& shard,
                                             const ExtentEntry& entry) const {
  if (!entry.is_tombstone()) {
    return false;
  }
  const StoreLayout& layout = context_.layout;
  const uint64_t max_count = layout.get_block_count() / 8 / layout.group_count / contents_.size();
  const bool is_below_floor = entry.get_max_lsn() <= shard.get_change_floor();
  return shard.get_index().get_tombstone_count() > (is_below_floor ? max_count / 4 : max_count);
}

void CheckpointWriter::begin_checkpoint() {
  for (const ShardContents& shard : contents_) {
    size_t size = append_operation({shard.get_shard(), shard.make_summary()});
    size += append_operation({shard.get_shard(), shard.get_flags()});
    size += append_operation({shard.get_shard(), shard.get_checksum_keys()});
    if (const std::optional<CrcBound>& bound = shard.get_crc_bound()) {
      size += append_operation({shard.get_shard(), *bound});
    }
    sweep_.due_bytes += get_sweep_ratio() * static_cast<int64_t>(size);
  }
  Chunk& chunk = seal_chunk();
  sweep_.due_bytes += get_sweep_ratio() * 2 * block_size;  // For the padding and the parity.
  if (sweep_.is_active) {
    marks_.push_back({sealed_end_, sweep_.shard_index, sweep_.next_extent});
    trim_previous_sweep();
  }

  const WritePositions positions = get_positions_();
  Checkpoint& checkpoint = chunk.checkpoint.emplace();
  checkpoint.root = {.nonce = context_.nonce,
                     .group = context_.group,
                     .generation = ++context_.started_generation,
                     .begin = begin_,
                     .end = sealed_end_,
                     .sweep = sweep_,
                     .log = positions.log,
                     .compaction_location = positions.compaction_location};
  // I17: neither the state that this checkpoint stores nor the log after it refers to these.
  checkpoint.unreferenced_segments = context_.segments.begin_release();
  is_requested_ = false;
  is_in_progress_ = true;
  log_block_count_ = 0;
  operation_bytes_ = 0;
  if (!sweep_.is_active) {
    begin_sweep();
  }
  has_work_.notify_all();
}

Task<> CheckpointWriter::write_chunks() {
  while (true) {
    while (sealed_chunks_.empty()) {
      co_await has_work_.wait();
    }
    Chunk chunk = std::move(sealed_chunks_.front());
    sealed_chunks_.pop_front();
    co_await write_chunk(chunk);
    if (chunk.checkpoint) {
      co_await finish_checkpoint(std::move(*chunk.checkpoint));
    }
  }
}

Task<> CheckpointWriter::write_chunk(const Chunk& chunk) {
  const StoreLayout& layout = context_.layout;
  const StreamPosition end = chunk.position + count_chunk_pages(chunk.bytes.size());
  for (StreamPosition position = chunk.position; position < end;) {
    const uint64_t segment_index = position / layout.segment_block_count - first_segment_number_;
    while (segment_index >= segments_.size()) {
      const auto allocated = context_.pool.allocate_segments(SegmentUse::checkpoint, 1);
      if (allocated.empty()) {
        increment_counter<"store.checkpoint_waits_for_space">();
        co_await has_work_.wait();
      } else {
        segments_.push_back(allocated.front());
      }
    }
    const Location location =
        layout.get_start(segments_[segment_index]) + position % layout.segment_block_count;
    const uint32_t max_count = std::min(pages_per_write, layout.count_remaining_blocks(location));
    uint32_t count = 0;
    for (; count < max_count && position < end; ++count, ++position) {
      encode_chunk_page(chunk.bytes, position - chunk.position,
                        {context_.nonce, context_.group, chunk.position},
                        get_blocks(page_buffer_, count, 1));
    }
    context_.statistics.checkpoint_bytes += count * block_size;
    co_await context_.file->write_blocks(location, get_blocks(page_buffer_, 0, count),
                                         WriteMode::unsynced);
  }
}

Task<> CheckpointWriter::finish_checkpoint(Checkpoint checkpoint) {
  const StoreLayout& layout = context_.layout;
  const uint64_t first_needed_number = checkpoint.root.begin / layout.segment_block_count;
  const auto first_needed =
      segments_.begin() + static_cast<ptrdiff_t>(first_needed_number - first_segment_number_);
  const std::vector<SegmentIndex> trimmed_segments(segments_.begin(), first_needed);
  segments_.erase(segments_.begin(), first_needed);
  first_segment_number_ = first_needed_number;
  checkpoint.root.segments.assign(segments_.begin(), segments_.end());

  // I17: the root refers to pages and to copied blocks that were written without a sync.
  co_await context_.file->sync();
  // One copy at a time, so that a power loss leaves one intact; both before any segment is reused,
  // so that either copy suffices if the other is damaged later.
  const AlignedBuffer root = encode_checksummed(checkpoint.root);
  for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
    context_.statistics.checkpoint_bytes += root.get_bytes().size();
    co_await context_.file->write_blocks(layout.get_root_location(context_.group, copy),
                                         root.get_bytes());
  }
  context_.durable_generation = checkpoint.root.generation;
  durable_begin_ = checkpoint.root.begin;
  std::vector<SegmentIndex> young_segments;
  std::vector<SegmentIndex> old_segments;
  for (const SegmentIndex segment : checkpoint.unreferenced_segments) {
    const bool is_young = context_.segments.get_generation(segment) == SegmentGeneration::young;
    (is_young ? young_segments : old_segments).push_back(segment);
    context_.segments.finish_release(segment);
    context_.summaries.drop_summary(segment);
  }
  context_.pool.release_segments(trimmed_segments, SegmentUse::checkpoint);
  context_.pool.release_segments(young_segments, SegmentUse::log);
  context_.pool.release_segments(old_segments, SegmentUse::compaction);
  ++context_.statistics.checkpoint_count;
  is_in_progress_ = false;
  timer_->start_unless_pending(0ns);
  is_finished_.notify_all();
}

}  // namespace fencevol
