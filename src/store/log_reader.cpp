#include "store/log_reader.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/counters.h"
#include "store/recovery_validation.h"

namespace fencevol {
namespace {

// The blocks of a segment in which a batch that starts it has its two headers.
constexpr uint32_t header_copy_count = 2;

struct StoredBatch {
  BatchHeader header;
  BatchPlacement placement;
  BatchMetadata metadata;
};

bool is_known_durable(const LogEntry& entry, const DurablePositions& positions) {
  LogPosition position;
  if (const auto* record = std::get_if<RecordHeader>(&entry.body)) {
    position = record->position;
  } else if (const auto* state = std::get_if<ShardState>(&entry.body)) {
    position = state->position;
  }
  const size_t index = to_integer(entry.shard);
  return position.lsn != 0 && index < positions.size() && position <= positions[index];
}

class LogReader {
 public:
  LogReader(GroupContext& context, GroupContents& contents, LogSegments log_segments,
            DurablePositionQuery query_positions)
      : context_(context),
        layout_(context.layout),
        contents_(contents),
        log_segments_(std::move(log_segments)),
        query_positions_(std::move(query_positions)) {}

  Task<Result<uint64_t>> replay(LogCursor cursor) {
    std::optional<StoredBatch> batch = co_await read_batch(cursor);
    while (batch) {
      const LogCursor next_cursor{
          cursor.sequence + 1,
          batch->placement.get_next_location(layout_, batch->header.get_block_count())};
      std::optional<StoredBatch> next_batch = co_await read_batch(next_cursor);
      // Damaged data of a complete batch is found, block by block, when it is read.
      if (!next_batch && !co_await has_batch_from(next_cursor) && co_await is_torn(*batch)) {
        increment_counter<"store.torn_batch">();
        co_return cursor.sequence;
      }
      if (const Status status = apply_batch(std::move(*batch)); !status) {
        co_return forward_error(status);
      }
      batch = std::move(next_batch);
      cursor = next_cursor;
    }
    if (co_await has_batch_after(cursor)) {
      // I17: only the last batch can be torn.
      increment_counter<"store.corrupt_log">();
      co_return make_error(ErrorCode::corruption,
                           "batch {} of the log of group {} is damaged, but a later batch exists",
                           cursor.sequence, context_.group);
    }
    co_return cursor.sequence;
  }

 private:
  // Returns the blocks from `location` to the end of its segment, valid until the next call.
  Task<ByteView> read_to_segment_end(Location location) {
    const SegmentIndex segment = layout_.get_segment(location);
    if (segment != buffered_segment_) {
      buffer_ = co_await context_.file->read_blocks(layout_.get_start(segment),
                                                    layout_.segment_block_count);
      buffered_segment_ = segment;
    }
    co_return get_blocks(buffer_, location - layout_.get_start(segment),
                         layout_.count_remaining_blocks(location));
  }

  std::optional<BatchHeader> decode_own_header(ByteView block) const {
    const auto header = decode_batch_header(block, context_.nonce);
    return header && header->group == context_.group ? header : std::nullopt;
  }

  // Returns where the batch at `cursor` can be.
  std::vector<Location> get_possible_starts(LogCursor cursor) const {
    std::vector<Location> starts;
    if (cursor.location != no_location) {
      starts.push_back(cursor.location);
    }
    if (const auto found = log_segments_.find(cursor.sequence); found != log_segments_.end()) {
      starts.push_back(layout_.get_start(found->second) + 1);
    }
    return starts;
  }

  // Returns the batch if its header and metadata are intact.
  Task<std::optional<StoredBatch>> read_batch(LogCursor cursor) {
    for (const Location start : get_possible_starts(cursor)) {
      const auto header = decode_own_header(co_await read_to_segment_end(start));
      if (header && header->sequence == cursor.sequence) {
        co_return co_await read_metadata({*header, {start}});
      }
    }
    co_return std::nullopt;
  }

  Task<std::optional<StoredBatch>> read_metadata(StoredBatch batch) {
    const ByteView first_block = co_await read_to_segment_end(batch.placement.start);
    Decoder decoder(first_block.first(block_size).subspan(batch_header_size));
    for (uint32_t index = 0; index < batch.header.continuation_count; ++index) {
      SegmentIndex& segment = batch.placement.continuations.emplace_back();
      if (!decoder.read(segment) || segment >= layout_.segment_count) {
        co_return std::nullopt;
      }
    }
    if (!is_valid_placement(batch.placement, batch.header, layout_)) {
      co_return std::nullopt;
    }
    Bytes bytes;
    for (uint32_t index = 0; index < batch.header.get_metadata_block_count(); ++index) {
      const ByteView block =
          co_await read_to_segment_end(batch.placement.get_location(layout_, index));
      bytes.insert(bytes.end(), block.begin(), block.begin() + block_size);
    }
    const size_t list_size = batch.header.continuation_count * sizeof(SegmentIndex);
    const ByteView covered =
        ByteView(bytes).subspan(batch_header_size, list_size + batch.header.metadata_size);
    if (compute_crc32c(covered) != batch.header.metadata_checksum ||
        !Decoder(covered.subspan(list_size)).read(batch.metadata) ||
        !is_valid_metadata(batch.metadata, batch.header)) {
      co_return std::nullopt;
    }
    co_return batch;
  }

  // I17: no entry counts as durable before its whole batch is, so one such entry proves the batch.
  Task<bool> is_torn(const StoredBatch& batch) {
    if (co_await has_intact_data(batch)) {
      co_return false;
    }
    const DurablePositions positions = co_await await_callback<DurablePositions>(
        [this](auto done) { query_positions_(std::move(done)); });
    const bool was_durable = std::ranges::any_of(
        batch.metadata.entries,
        [&](const LogEntry& entry) { return is_known_durable(entry, positions); });
    if (was_durable) {
      increment_counter<"store.damaged_last_batch_kept">();
    }
    co_return !was_durable;
  }

  Task<bool> has_intact_data(const StoredBatch& batch) {
    for (const auto& blocks :
         batch.placement.locate_blocks(layout_, batch.header, batch.metadata)) {
      for (const StoredBlock& block : blocks) {
        const ByteView bytes = co_await read_to_segment_end(block.location);
        if (compute_crc32c(bytes.first(block_size)) != block.checksum) {
          co_return false;
        }
      }
    }
    co_return true;
  }

  // Whether any header shows that the batch at `cursor`, or a later one, was started.
  Task<bool> has_batch_from(LogCursor cursor) { return find_header(cursor, cursor.sequence); }
  Task<bool> has_batch_after(LogCursor cursor) { return find_header(cursor, cursor.sequence + 1); }

  Task<bool> find_header(LogCursor cursor, uint64_t min_sequence) {
    if (log_segments_.lower_bound(min_sequence) != log_segments_.end()) {
      co_return true;
    }
    for (const Location start : get_possible_starts(cursor)) {
      const ByteView bytes = co_await read_to_segment_end(start);
      for (size_t offset = 0; offset < bytes.size(); offset += block_size) {
        const auto header = decode_own_header(bytes.subspan(offset));
        if (header && header->sequence >= min_sequence) {
          co_return true;
        }
      }
    }
    co_return false;
  }

  Status apply_batch(StoredBatch batch) {
    increment_counter<"store.batch_replayed">();
    const auto make_mismatch_error = [&](ShardId shard) {
      return make_error(ErrorCode::corruption,
                        "batch {} of the log of group {} does not follow the state of shard {}",
                        batch.header.sequence, context_.group, shard);
    };
    for (const CommitMark& mark : batch.metadata.marks) {
      ShardContents* shard = find_shard_contents(contents_, mark.shard);
      if (shard == nullptr || !can_commit(*shard, mark.committed_lsn)) {
        return make_mismatch_error(mark.shard);
      }
      shard->commit(mark.committed_lsn);
      shard->set_change_floor(mark.change_floor);
    }
    auto entry_blocks = batch.placement.locate_blocks(layout_, batch.header, batch.metadata);
    for (size_t index = 0; index < entry_blocks.size(); ++index) {
      LogEntry& entry = batch.metadata.entries[index];
      ShardContents* shard = find_shard_contents(contents_, entry.shard);
      if (shard == nullptr) {
        return make_mismatch_error(entry.shard);
      }
      shard->apply_entry(std::move(entry.body), std::move(entry_blocks[index]));
    }
    context_.segments.close_segment(layout_.get_segment(batch.placement.start), 0);
    for (const SegmentIndex continuation : batch.placement.continuations) {
      context_.segments.close_segment(continuation, 0);
    }
    return {};
  }

  GroupContext& context_;
  const StoreLayout& layout_;
  GroupContents& contents_;
  const LogSegments log_segments_;
  const DurablePositionQuery query_positions_;
  AlignedBuffer buffer_;
  std::optional<SegmentIndex> buffered_segment_;
};

}  // namespace

Task<Result<std::vector<LogSegments>>> find_log_segments(StoreFile& file,
                                                         const Superblock& superblock) {
  constexpr uint32_t segments_per_read = 128;
  const StoreLayout& layout = superblock.layout;
  std::vector<LogSegments> groups(layout.group_count);
  AlignedBuffer buffer(segments_per_read * header_copy_count * block_size);
  for (SegmentIndex first = layout.get_first_segment(); first < layout.segment_count;
       first += segments_per_read) {
    const uint32_t block_count =
        std::min(segments_per_read, layout.segment_count - first) * header_copy_count;
    ReadPlan plan;
    for (uint32_t index = 0; index < block_count; ++index) {
      plan.add_block(layout.get_start(first + index / header_copy_count) +
                     index % header_copy_count);
    }
    const uint64_t unreadable_count = file.get_unreadable_block_count();
    buffer = co_await await_callback<AlignedBuffer>(
        [&](auto done) { file.read(plan, std::move(buffer), std::move(done)); });
    if (file.get_unreadable_block_count() - unreadable_count >= header_copy_count) {
      co_return file.make_read_error();
    }
    for (uint32_t index = 0; index < block_count; ++index) {
      const auto header = decode_batch_header(get_blocks(buffer, index, 1), superblock.nonce);
      if (header && header->group < layout.group_count) {
        groups[header->group][header->sequence] = first + index / header_copy_count;
      }
    }
  }
  co_return groups;
}

Task<Result<uint64_t>> replay_log(GroupContext& context, GroupContents& contents, LogCursor cursor,
                                  LogSegments log_segments, DurablePositionQuery query_positions) {
  LogReader reader(context, contents, std::move(log_segments), std::move(query_positions));
  const uint64_t unreadable_count = context.file->get_unreadable_block_count();
  const Result<uint64_t> sequence = co_await reader.replay(cursor);
  if (context.file->get_unreadable_block_count() > unreadable_count) {
    co_return context.file->make_read_error();
  }
  co_return sequence;
}

}  // namespace fencevol
