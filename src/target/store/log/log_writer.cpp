#include "target/store/log/log_writer.h"
#include "base/experiment.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/counters.h"
#include "target/store/parity.h"

namespace fencevol {
namespace {

// A batch takes no further entry beyond these sizes. Four full batches fit in a segment of 4 MiB.
constexpr uint32_t max_shared_block_count = 252;
constexpr size_t max_shared_metadata_size = 48 * kibibyte;
constexpr Duration idle_mark_delay = 20ms;
// A batch of this size shows that the bandwidth of the disk matters more than a second sync.
constexpr uint32_t min_raw_batch_block_count = 128;
// An acknowledgement can wait for the fill of a raw segment, so larger ones are always prewritten.
constexpr uint32_t max_raw_segment_block_count = 4096;
// One step of the copy to the cache, about 5 us.
constexpr uint32_t cache_slice_block_count = 16;

std::atomic<int> round_write_count;
std::atomic<int64_t> round_start_time;
thread_local bool is_in_round = false;

// Whether the block before `start` is for the copy of the batch's header.
bool is_segment_start(const StoreLayout& layout, Location start) {
  return start % layout.segment_block_count == 1;
}

uint32_t count_marker_blocks(const BatchHeader& header, size_t previous_parity_size) {
  const size_t continuation_size = header.continuation_count * sizeof(SegmentIndex);
  const size_t description_size =
      batch_header_size + continuation_size + header.metadata_size - previous_parity_size;
  const size_t parity_size = get_encoded_size(BatchParity{}) + continuation_size +
                             std::min<size_t>(description_size, block_size);
  return EndMarker{.parity_size = static_cast<uint32_t>(parity_size)}.get_block_count() + 1;
}

}  // namespace

LogWriter::LogWriter(GroupContext& context, LogWriterHandler& handler)
    : context_(context),
      handler_(handler),
      buffers_(context),
      marker_buffer_(marker_copy_count * block_size),
      write_timer_(context.loop.create_timer([this] { write_next_batch(); })),
      cache_timer_(context.loop.create_timer([this] { cache_next_blocks(); })),
      mark_timer_(context.loop.create_timer([this] { on_mark_timeout(); })) {}

Task<> LogWriter::start(uint64_t sequence) {
  cursor_ = {sequence | marked_sequence_bit | full_parity_sequence_bit | marker_copy_sequence_bit,
             no_location};
  while (context_.pool.can_allocate_segment(SegmentUse::log) && !co_await try_mark_end()) {
    co_await pool_changed_.wait();
  }
}

Task<> LogWriter::mark_end() {
  while (!co_await try_mark_end()) {
    co_await pool_changed_.wait();
  }
}

void LogWriter::enable_writes() {
  are_writes_enabled_ = true;
  on_pool_change();
}

Task<bool> LogWriter::try_mark_end() {
  const std::vector<SegmentIndex> segments = context_.pool.allocate_segments(SegmentUse::log, 1);
  if (segments.empty()) {
    co_return false;
  }
  context_.segments.open_segment(segments.front(), SegmentGeneration::young);
  const Location location = context_.layout.get_start(segments.front()) + 1;
  co_await context_.file->write_blocks(location, encode_cursor_marker(0));
  cursor_.location = location;
  co_return true;
}

MutableByteView LogWriter::encode_cursor_marker(SegmentIndex next_segment) {
  const uint32_t block_count = next_segment == 0 ? 1 : marker_copy_count;
  for (uint32_t index = 0; index < block_count; ++index) {
    encode_end_marker({context_.nonce, context_.group, cursor_.sequence, next_segment}, {},
                      get_blocks(marker_buffer_, index, 1));
  }
  return get_blocks(marker_buffer_, 0, block_count);
}

Duration LogWriter::get_write_stall() const {
  const TimePoint start = std::max(progress_time_, context_.file->get_last_write_time());
  return batches_.empty() ? Duration::zero() : context_.loop.get_time() - start;
}

void LogWriter::append_entry(ShardId shard, LogEntryBody body, ByteView data) {
  const auto block_count = static_cast<uint32_t>(data.size() / block_size);
  FENCEVOL_CHECK(block_count <= max_record_block_count, "size={}", data.size());
  LogEntry entry{shard, std::move(body), std::vector<uint32_t>(block_count)};
  for (size_t index = 0; index < block_count; ++index) {
    entry.checksums[index] =
        context_.checksums.compute_checksum(data.subspan(index * block_size, block_size));
  }
  const size_t entry_size = get_encoded_size(entry);
  Batch& batch = get_open_batch(entry_size, block_count);
  copy_bytes(data, get_blocks(batch.buffer.memory,
                              batch.buffer.data_start + batch.header.data_block_count, block_count)
                       .data());
  batch.header.data_block_count += block_count;
  batch.header.metadata_size += entry_size;
  batch.metadata.entries.push_back(std::move(entry));
  context_.statistics.appended_bytes += data.size();
}

void LogWriter::wait_until_durable(Callback<> done) {
  get_open_batch(0, 0).waiters.push_back(std::move(done));
}

void LogWriter::on_commit() {
  has_unwritten_marks_ = true;
  if (!mark_timer_->is_pending()) {
    mark_timer_sequence_ = cursor_.sequence;
    mark_timer_->start(idle_mark_delay);
  }
}

void LogWriter::on_mark_timeout() {
  if (!has_unwritten_marks_) {
    return;
  }
  if (mark_timer_sequence_ == cursor_.sequence) {
    get_open_batch(0, 0);
  } else {
    on_commit();  // The log is busy, so a later batch will probably carry the marks.
  }
}

void LogWriter::on_pool_change() {
  pool_changed_.notify_all();
  if (const uint64_t count = context_.pool.get_prewrite_count();
      count != std::exchange(prewrite_count_, count) && active_write_count_ == 0) {
    progress_time_ = context_.loop.get_time();
  }
  if (!batches_.empty()) {
    write_timer_->start_unless_pending(0ns);
  }
}

LogWriter::Batch& LogWriter::get_open_batch(size_t entry_size, uint32_t data_block_count) {
  if (batches_.size() > (active_write_count_ > 0 ? 1 : 0)) {
    const BatchHeader& header = batches_.back().header;
    // In a small store, a batch that fits in one segment wastes less space.
    const StoreLayout& layout = context_.layout;
    const uint32_t max_block_count = std::min(
        max_shared_block_count, layout.segment_block_count - layout.get_summary_block_count() - 4);
    const bool is_data_fitting =
        data_block_count == 0 || header.data_block_count + data_block_count <= max_block_count;
    if (is_data_fitting && header.metadata_size + entry_size <= max_shared_metadata_size) {
      return batches_.back();
    }
  }
  if (batches_.empty()) {
    progress_time_ = context_.loop.get_time();
    write_timer_->start_unless_pending(0ns);
  }
  Batch& batch = batches_.emplace_back();
  batch.buffer = batches_.size() <= BatchBufferPool::contiguous_count ? buffers_.take_contiguous()
                                                                      : buffers_.take_overflow();
  batch.metadata = std::exchange(spare_metadata_, {});
  handler_.fill_commit_marks(batch.metadata.marks);
  batch.header.metadata_size = get_encoded_size(batch.metadata);
  return batch;
}

void LogWriter::write_next_batch() {
  if (active_write_count_ > 0 || batches_.empty()) {
    return;
  }
  if (const Duration rest = write_start_time_ + experiment_switches[10] * 1us - context_.loop.get_time(); rest > 0ns) {
    write_timer_->start(rest);
    return;
  }
  if (experiment_switches[11] != 0 && !is_in_round) {
    const int64_t now = context_.loop.get_time().time_since_epoch().count();
    if (round_write_count == 0) {
      round_start_time = now;
    } else if (now - round_start_time > experiment_switches[11] * 1000) {
      write_timer_->start(3us);
      return;
    }
    ++round_write_count;
    is_in_round = true;
  }
  Batch& batch = batches_.front();
  if (!last_parity_.empty()) {
    batch.previous_parity = std::exchange(last_parity_, {});
    batch.header.metadata_size += batch.previous_parity.size();
  }
  if (!are_writes_enabled_ || !assign_batch_position(batch)) {
    increment_counter<"store.log_waits_for_space">();
    if (std::exchange(is_in_round, false)) {
      --round_write_count;
    }
    context_.reduce_reserve_if_overcommitted();
    if (raw_start_ != no_location) {
      fill_raw_blocks([this] { write_next_batch(); });
    }
    return;
  }
  handler_.fill_commit_marks(batch.metadata.marks);
  has_unwritten_marks_ = false;
  write_start_time_ = context_.loop.get_time();

  const StoreLayout& layout = context_.layout;
  const uint32_t header_index = encode_batch(batch);
  const uint32_t copy_count = is_segment_start(layout, batch.placement.start) ? 1 : 0;
  const MutableByteView bytes =
      get_blocks(batch.buffer.memory, header_index - copy_count,
                 copy_count + batch.header.get_block_count() + batch.marker_block_count);
  context_.statistics.log_bytes += bytes.size();
  if (batch.is_segment_raw || raw_start_ != no_location) {
    write_batch_in_steps(batch.placement.start - copy_count, bytes);
  } else {
    write_batch(batch.placement.start - copy_count, bytes);
  }
  cache_next_blocks_when_idle();
}

void LogWriter::write_batch(Location location, MutableByteView bytes) {
  const Batch& batch = batches_.front();
  const StoreLayout& layout = context_.layout;
  if (cursor_.location != no_location && cursor_.location != batch.placement.start) {
    context_.statistics.log_bytes += marker_buffer_.get_bytes().size();
    write_range(cursor_.location, encode_cursor_marker(layout.get_segment(batch.placement.start)));
  }
  for (const SegmentIndex continuation : batch.placement.continuations) {
    const size_t size = size_t{layout.segment_block_count} * block_size;
    write_range(location, bytes.first(size));
    bytes = bytes.subspan(size);
    location = layout.get_start(continuation);
  }
  write_range(location, bytes);
}

void LogWriter::write_batch_in_steps(Location location, MutableByteView bytes) {
  increment_counter<"store.raw_batch">();
  const Batch& batch = batches_.front();
  const Location body_start = batch.placement.start + 1;
  const MutableByteView header = bytes.first(size_t{body_start - location} * block_size);
  const Location end = location + bytes.size() / block_size;
  raw_start_ =
      batch.is_segment_raw && end % context_.layout.segment_block_count != 0 ? end : no_location;
  if (batch.is_segment_raw) {
    context_.pool.record_filled_blocks(
        context_.layout.get_segment(location),
        end - context_.layout.get_start(context_.layout.get_segment(location)));
  }
  write_step(body_start, bytes.subspan(header.size()), [this, location, header] {
    // Recovery can do without a damaged end marker only if no zeros follow it.
    if (raw_start_ != no_location && batches_.size() == 1) {
      fill_raw_blocks([this, location, header] { write_batch(location, header); });
    } else {
      write_batch(location, header);
    }
  });
}

void LogWriter::fill_raw_blocks(Callback<> done) {
  const Location location = std::exchange(raw_start_, no_location);
  AlignedBuffer buffer(size_t{context_.layout.count_remaining_blocks(location)} * block_size);
  const MutableByteView zeros = buffer.get_bytes();
  std::ranges::fill(zeros, 0);  // The file stores the pattern for them.
  context_.statistics.log_bytes += zeros.size();
  context_.pool.record_filled_blocks(context_.layout.get_segment(location),
                                     context_.layout.segment_block_count);
  write_step(location, zeros,
             [buffer = std::move(buffer), done = std::move(done)]() mutable { done(); });
}

// The copy to the cache uses the time of the write, so that it delays no acknowledgement.
void LogWriter::cache_next_blocks_when_idle() {
  const Batch& batch = batches_.front();
  if (batch.cached_block_count < batch.header.data_block_count) {
    cache_timer_->start_when_idle(idle_mark_delay);
  }
}

void LogWriter::cache_next_blocks() {
  Batch& batch = batches_.front();
  const uint32_t count =
      std::min(cache_slice_block_count, batch.header.data_block_count - batch.cached_block_count);
  // The buffer has its stored form until the write completes.
  if (context_.file->is_stored_unchanged(get_blocks(
          batch.buffer.memory, batch.buffer.data_start + batch.cached_block_count, count))) {
    cache_blocks(batch, count);
    cache_next_blocks_when_idle();
  }
}

void LogWriter::cache_blocks(Batch& batch, uint32_t count) {
  const uint32_t first_data_index = batch.header.get_metadata_block_count();
  const uint32_t end = batch.cached_block_count + count;
  for (uint32_t& index = batch.cached_block_count; index < end; ++index) {
    context_.cache.insert_block(
        batch.placement.get_location(context_.layout, first_data_index + index),
        get_blocks(batch.buffer.memory, batch.buffer.data_start + index, 1));
  }
}

bool LogWriter::assign_batch_position(Batch& batch) {
  const StoreLayout& layout = context_.layout;
  BatchHeader& header = batch.header;
  header.continuation_count = 0;
  const auto count_blocks = [&] {
    batch.marker_block_count = count_marker_blocks(header, batch.previous_parity.size());
    return header.get_block_count() + batch.marker_block_count;
  };
  if (cursor_.location != no_location && !is_cursor_in_continuation_ &&
      count_blocks() <= layout.count_blocks_before_summary(cursor_.location)) {
    batch.placement = {cursor_.location};
    batch.is_segment_raw = raw_start_ != no_location;
    return true;
  }
  while (1 + count_blocks() > (1 + header.continuation_count) * layout.segment_block_count) {
    ++header.continuation_count;
  }
  FENCEVOL_CHECK(batch_header_size + header.continuation_count * sizeof(SegmentIndex) <= block_size,
                 "metadata_size={}", header.metadata_size);
  if (header.continuation_count > 0 && raw_start_ != no_location) {
    return false;  // Such a batch is written in one step, so the open segment is filled first.
  }
  const bool may_use_raw_segment = header.data_block_count >= min_raw_batch_block_count &&
                                   header.continuation_count == 0 &&
                                   layout.segment_block_count <= max_raw_segment_block_count;
  const std::optional<SegmentIndex> raw_segment =
      may_use_raw_segment ? context_.pool.allocate_raw_segment() : std::nullopt;
  batch.is_segment_raw = raw_segment.has_value();
  const std::vector<SegmentIndex> segments =
      raw_segment ? std::vector{*raw_segment}
                  : context_.pool.allocate_segments(SegmentUse::log, 1 + header.continuation_count);
  if (segments.empty()) {
    return false;
  }
  if ((1 + header.get_block_count() + 1) % layout.segment_block_count == 0) {
    // The end marker would be the last block of a segment, without room for its copy. The padding
    // moves it to the next segment, which the parities behind it have already made necessary.
    batch.previous_parity.resize(batch.previous_parity.size() + block_size);
    header.metadata_size += block_size;
  }
  for (const SegmentIndex segment : segments) {
    context_.segments.open_segment(segment, SegmentGeneration::young);
  }
  batch.placement = {layout.get_start(segments.front()) + 1,
                     {segments.begin() + 1, segments.end()}};
  return true;
}

void LogWriter::close_segment(SegmentIndex segment, bool has_room_for_summary) {
  context_.segments.close_segment(segment, context_.pool.get_clock());
  context_.summaries.set_writable(segment, has_room_for_summary);
  context_.young.add_segment(segment, std::exchange(segment_data_block_count_, 0));
}

uint32_t LogWriter::encode_batch(Batch& batch) {
  BatchHeader& header = batch.header;
  const uint32_t metadata_block_count = header.get_metadata_block_count();
  if (metadata_block_count >= batch.buffer.data_start) {
    increment_counter<"store.large_batch_metadata">();
    buffers_.move_data(batch.buffer,
                       BatchBuffer::make_exact(1 + metadata_block_count, header.data_block_count),
                       header.data_block_count);
  } else if (batch.buffer.kind == BatchBuffer::Kind::overflow) {
    buffers_.move_data(batch.buffer, buffers_.take_contiguous(), header.data_block_count);
  }
  const uint32_t header_index = batch.buffer.data_start - metadata_block_count;
  const MutableByteView output =
      get_blocks(batch.buffer.memory, header_index, metadata_block_count);
  uint8_t* const begin = output.data() + batch_header_size;
  uint8_t* end = begin;
  for (const SegmentIndex continuation : batch.placement.continuations) {
    end = encode_into(end, continuation);
  }
  end = encode_into(end, batch.metadata);
  const ByteView description(output.data(), end);
  end = copy_bytes(batch.previous_parity, end);
  std::fill(end, output.data() + output.size(), 0);

  header.nonce = context_.nonce;
  header.group = context_.group;
  header.sequence = cursor_.sequence;
  header.metadata_checksum = context_.checksums.compute_checksum({begin, end});
  encode_batch_header(header, output);
  last_parity_ = encode(BatchParity{batch.placement, static_cast<uint32_t>(description.size()),
                                    context_.checksums.compute_checksum(description),
                                    compute_parity(description, block_size)});
  encode_batch_end(batch);
  if (is_segment_start(context_.layout, batch.placement.start)) {
    const MutableByteView copy = get_blocks(batch.buffer.memory, header_index - 1, 1);
    std::ranges::fill(copy, 0);
    encode_batch_header(header, copy);
  }
  return header_index;
}

void LogWriter::encode_batch_end(Batch& batch) const {
  const EndMarker marker{.nonce = context_.nonce,
                         .group = context_.group,
                         .sequence = batch.header.sequence + 1,
                         .parity_size = static_cast<uint32_t>(last_parity_.size())};
  const AlignedBuffer& memory = batch.buffer.memory;
  const uint32_t data_block_count = batch.header.data_block_count;
  const uint32_t marker_index = batch.buffer.data_start + data_block_count;
  FENCEVOL_CHECK(marker.get_block_count() + 1 == batch.marker_block_count, "parity_size={}",
                 marker.parity_size);
  encode_end_marker(marker, last_parity_,
                    get_blocks(memory, marker_index, marker.get_block_count()));
  compute_data_parity(get_blocks(memory, batch.buffer.data_start, data_block_count),
                      get_blocks(memory, marker_index + marker.get_block_count(), 1));
}

void LogWriter::advance_cursor(const Batch& batch) {
  const StoreLayout& layout = context_.layout;
  if (cursor_.location != no_location && cursor_.location != batch.placement.start) {
    // The summary must not overwrite the marker that names the next segment.
    close_segment(layout.get_segment(cursor_.location),
                  !is_cursor_in_continuation_ &&
                      layout.count_blocks_before_summary(cursor_.location) >= marker_copy_count);
  }
  segment_data_block_count_ = std::min(segment_data_block_count_ + batch.header.data_block_count,
                                       layout.segment_block_count);
  cursor_ = batch.placement.get_next_cursor(layout, batch.header);
  const SegmentIndex first_segment = layout.get_segment(batch.placement.start);
  const SegmentIndex open_segment = layout.get_segment(cursor_.location);
  is_cursor_in_continuation_ = open_segment != first_segment;
  if (is_cursor_in_continuation_) {
    close_segment(first_segment, false);
  }
  for (const SegmentIndex continuation : batch.placement.continuations) {
    if (continuation != open_segment) {
      close_segment(continuation, false);
    }
  }
}

void LogWriter::write_step(Location location, MutableByteView data, Callback<> done) {
  ++active_write_count_;
  context_.file->write(location, data, WriteMode::durable,
                       [this, done = std::move(done)]() mutable {
                         --active_write_count_;
                         done();
                       });
}

void LogWriter::write_range(Location location, MutableByteView data) {
  ++active_write_count_;
  context_.file->write(location, data, WriteMode::durable, [this] {
    if (--active_write_count_ == 0) {
      finish_batch();
    }
  });
}

void LogWriter::finish_batch() {
  if (std::exchange(is_in_round, false)) {
    --round_write_count;
  }
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  progress_time_ = context_.loop.get_time();
  GroupStatistics& statistics = context_.statistics;
  const Duration::rep ticks = (progress_time_ - write_start_time_).count();
  ++statistics.log_write_count;
  trace_event(TraceKind::file_io, 0, batch.header.get_block_count(), ticks);
  statistics.total_log_write_ticks += ticks;
  statistics.max_log_write_ticks = std::max(statistics.max_log_write_ticks.load(), ticks);

  const StoreLayout& layout = context_.layout;
  auto entry_blocks = batch.placement.locate_blocks(layout, batch.header, batch.metadata);
  cache_timer_->cancel();
  cache_blocks(batch, batch.header.data_block_count - batch.cached_block_count);
  for (size_t index = 0; index < entry_blocks.size(); ++index) {
    handler_.on_entry_durable(std::move(batch.metadata.entries[index]),
                              std::move(entry_blocks[index]));
  }
  const uint32_t block_count = batch.header.get_block_count();
  advance_cursor(batch);
  buffers_.return_buffer(std::move(batch.buffer));
  batch.metadata.entries.clear();
  spare_metadata_ = std::move(batch.metadata);
  if (!batches_.empty()) {
    write_timer_->start_unless_pending(0ns);
  }
  handler_.on_batch_durable(block_count);
  for (Callback<>& waiter : batch.waiters) {
    waiter();
  }
}

}  // namespace fencevol
