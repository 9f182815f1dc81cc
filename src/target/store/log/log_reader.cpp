#include "target/store/log/log_reader.h"

#include "base/codec.h"
#include "base/counters.h"
#include "target/store/log/log_end_decision.h"
#include "target/store/parity.h"
#include "target/store/recovery_validation.h"

namespace fencevol {
namespace {

struct StoredBatch {
  BatchHeader header;
  BatchPlacement placement;
  BatchMetadata metadata;
  std::optional<BatchParity> previous_parity;
};

// `bytes` are verified, and start with the header.
std::optional<StoredBatch> decode_metadata(StoredBatch batch, ByteView bytes) {
  Decoder decoder(bytes.subspan(batch.placement.get_metadata_offset()));
  if (!decoder.read(batch.metadata) || !is_valid_metadata(batch.metadata, batch.header)) {
    return std::nullopt;
  }
  if (BatchParity parity; decoder.read(parity)) {
    batch.previous_parity = std::move(parity);
  }
  return batch;
}

RecordPosition get_durable_position(const DurablePositions& positions, ShardId shard) {
  return to_integer(shard) < positions.size() ? positions[to_integer(shard)].get_record_position()
                                              : RecordPosition{};
}

// I17: no entry counts as durable before its whole batch is, so one such entry proves the batch. A
// known position beyond the last batch shows an old copy, which may have been made during its
// write.
bool is_last_batch_known_durable(const std::vector<LogEntry>& entries,
                                 const DurablePositions& positions) {
  std::map<ShardId, RecordPosition> last_positions;
  bool has_durable_entry = false;
  for (const LogEntry& entry : entries) {
    RecordPosition position;
    if (const auto* record = std::get_if<RecordHeader>(&entry.body)) {
      position = record->position;
    } else if (const auto* state = std::get_if<ShardState>(&entry.body)) {
      position = state->position.get_record_position();
    } else if (const auto* old_state = std::get_if<ShardStateVersion2>(&entry.body)) {
      position = old_state->state.position;
    } else if (const auto* publication = std::get_if<StagedPublication>(&entry.body)) {
      position = publication->state.position.get_record_position();
    } else if (const auto* state_3 = std::get_if<ShardStateVersion3>(&entry.body)) {
      position = state_3->position;
    } else if (const auto* publication_3 = std::get_if<StagedPublicationVersion3>(&entry.body)) {
      position = publication_3->state.position;
    }
    if (position.lsn != 0) {
      last_positions[entry.shard] = position;
      has_durable_entry |= position <= get_durable_position(positions, entry.shard);
    }
  }
  return has_durable_entry && std::ranges::all_of(last_positions, [&](const auto& last) {
           return get_durable_position(positions, last.first) <= last.second;
         });
}

RecordPosition get_last_position(const ShardContents& shard) {
  return shard.get_tail().empty() ? shard.get_committed_state().position.get_record_position()
                                  : shard.get_tail().back().header.position;
}

bool has_known_records(const ShardContents& shard, const KnownPositions& known) {
  return get_last_position(shard) >= get_durable_position(known.positions, shard.get_shard());
}

bool is_complete(const ShardContents& shard, const KnownPositions& known) {
  return known.exact_shards.contains(shard.get_shard()) && has_known_records(shard, known);
}

class LogReader {
 public:
  LogReader(GroupContext& context, GroupContents& contents, LogSegments log_segments,
            StoreRecoveryOptions options)
      : context_(context),
        layout_(context.layout),
        contents_(contents),
        log_segments_(std::move(log_segments)),
        options_(std::move(options)) {}

  Task<Result<uint64_t>> replay(LogCursor cursor) {
    are_zeros_unreadable_ = cursor.is_marked();
    std::optional<StoredBatch> batch = co_await read_batch(cursor);
    std::optional<LogCursor> torn_batch_end;
    while (batch) {
      const LogCursor next_cursor = batch->placement.get_next_cursor(layout_, batch->header);
      std::optional<StoredBatch> next_batch = co_await read_batch(next_cursor);
      // Damaged data of a complete batch is found, block by block, when it is read.
      if (!next_batch && !co_await has_batch_from(next_cursor)) {
        const Result<bool> is_intact = co_await rewrite_intact_data(*batch, next_cursor);
        if (!is_intact) {
          co_return forward_error(is_intact);
        }
        if (!*is_intact && !co_await is_known_durable(*batch)) {
          increment_counter<"store.torn_batch">();
          torn_batch_end = next_cursor;
          break;
        }
      }
      if (cursor.location != no_location) {
        replayed_segments_.insert(layout_.get_segment(cursor.location));
      }
      replayed_segments_.insert(layout_.get_segment(batch->placement.start));
      replayed_segments_.insert(batch->placement.continuations.begin(),
                                batch->placement.continuations.end());
      if (const Status status = apply_batch(std::move(*batch)); !status) {
        co_return forward_error(status);
      }
      batch = std::move(next_batch);
      cursor = next_cursor;
    }
    if (cursor.is_marked() && cursor.location != no_location) {
      // Another start needs the marker if this one is interrupted.
      context_.segments.close_segment(layout_.get_segment(cursor.location), 0);
    }
    const Status status = co_await check_log_end(cursor, torn_batch_end);
    if (!status && !options_.accepts_data_loss) {
      co_return forward_error(status);
    }
    if (!status) {
      co_await mark_incomplete_shards(LogEnd::salvaged);
    } else if (co_await may_lack_batch(cursor)) {
      co_await mark_incomplete_shards(LogEnd::torn);
    }
    co_return cursor.sequence;
  }

 private:
  tl::unexpected<Error> make_damage_error(LogCursor cursor, ErrorCode code,
                                          std::string_view reason) const {
    return has_read_error_ ? context_.file->make_read_error()
                           : make_error(code, "batch {} of the log of group {} is damaged, but {}",
                                        cursor.sequence, context_.group, reason);
  }

  // I17: only the last batch can be torn, and the one at `cursor` is not the last.
  Task<Status> describe_corrupt_batch(LogCursor cursor) {
    increment_counter<"store.corrupt_log">();
    // Segment headers that stay damaged are no read error, so the store can be replaced.
    const Status& read_status = log_segments_.read_status;
    if (!read_status && (read_status.error().code != ErrorCode::inconclusive ||
                         !(co_await query_positions()).has_retried)) {
      co_return read_status;
    }
    std::string reason = "a later batch exists";
    for (const Location start : get_possible_starts(cursor)) {
      reason += ", " + describe_read(co_await read_to_segment_end(start));
    }
    co_return make_damage_error(cursor, ErrorCode::corruption, reason);
  }

  // Each read can fail, so it collects no fact that classify_log_end() would ignore.
  Task<LogEndFacts> collect_end_facts(LogCursor cursor, std::optional<LogCursor> torn_batch_end) {
    LogEndFacts facts{.has_marker_copy = cursor.has_marker_copy(),
                      .is_marked = cursor.is_marked(),
                      .is_torn = torn_batch_end.has_value()};
    facts.has_later_batch = co_await has_batch_after(cursor);
    facts.is_end_proven = !facts.has_later_batch && co_await is_end_proven(cursor);
    if (facts.has_later_batch || facts.is_end_proven) {
      co_return facts;
    }
    facts.is_started = co_await has_batch_from(cursor);
    facts.has_several_bad_blocks = co_await count_damaged_blocks(cursor) > 1;
    std::optional<LogCursor> batch_end = torn_batch_end;
    if (!batch_end) {
      batch_end = co_await find_batch_end(cursor);
    }
    facts.has_bad_start = facts.may_lack_witnesses() && co_await has_bad_start(cursor);
    facts.has_unreadable_end = has_unreadable_end(cursor, batch_end);
    facts.has_unreadable_segment = has_unreadable_segment();
    if (facts.may_hide_batch() || facts.has_unreadable_segment) {
      co_return facts;
    }
    if (torn_batch_end) {
      facts.is_torn_end_proven = facts.is_marked && co_await is_end_proven(*torn_batch_end);
    } else if (facts.is_marked) {
      facts.has_header = (co_await find_header_block(cursor, cursor.sequence)).has_value();
    } else {
      facts.has_header = co_await has_batch_from(cursor);
    }
    co_return facts;
  }

  // The start checkpoint makes this end permanent, so no acknowledged record may follow it (I17).
  Task<Status> check_log_end(LogCursor cursor, std::optional<LogCursor> torn_batch_end) {
    const LogEndKind kind = classify_log_end(co_await collect_end_facts(cursor, torn_batch_end));
    if (kind == LogEndKind::corrupt) {
      co_return co_await describe_corrupt_batch(cursor);
    }
    if (kind == LogEndKind::complete) {
      co_return {};
    }
    const KnownPositions known = co_await query_positions();
    for (const ShardContents& shard : contents_) {
      const ShardVerdict verdict = decide_shard_end(
          kind, {.has_known_records = has_known_records(shard, known),
                 .is_position_exact = known.exact_shards.contains(shard.get_shard()),
                 .is_view_unconfirmed = known.is_view_unconfirmed});
      if (verdict == ShardVerdict::unknown) {
        increment_counter<"store.log_end_unknown">();
      }
      if (verdict != ShardVerdict::accepted) {
        co_return describe_refused_end(cursor, kind);
      }
    }
    if (kind == LogEndKind::hidden_batch || kind == LogEndKind::hidden_segment) {
      increment_counter<"store.unreadable_block_ignored">();
    }
    co_return {};
  }

  Status describe_refused_end(LogCursor cursor, LogEndKind kind) const {
    if (kind == LogEndKind::hidden_segment) {
      return log_segments_.read_status;
    }
    std::string_view reason = "has been durable";
    if (kind == LogEndKind::hidden_batch) {
      reason = zero_locations_.empty() ? "may have been acknowledged"
                                       : "may have been acknowledged: the log has sectors of zeros";
    } else if (kind == LogEndKind::interrupted) {
      reason = "has been durable, so its disk is stale or misreads it";
    }
    return make_damage_error(cursor, ErrorCode::inconclusive, reason);
  }

  // Returns the cursor after the batch at `cursor`, if its header alone tells that.
  Task<std::optional<LogCursor>> find_batch_end(LogCursor cursor) {
    for (const Location start : get_possible_starts(cursor)) {
      const std::optional<BatchHeader> header =
          decode_own_header(co_await read_to_segment_end(start));
      if (header && header->sequence == cursor.sequence && header->continuation_count == 0) {
        co_return BatchPlacement{start}.get_next_cursor(layout_, *header);
      }
    }
    co_return std::nullopt;
  }

  // Whether an unreadable block can belong to the batch at `cursor`, or hide the next one.
  bool has_unreadable_end(LogCursor cursor, std::optional<LogCursor> torn_batch_end) const {
    return std::ranges::any_of(unreadable_locations_, [&](Location location) {
      const SegmentIndex segment = layout_.get_segment(location);
      const auto is_in_segment = [&](LogCursor other) {
        return other.location != no_location && layout_.get_segment(other.location) == segment;
      };
      if (torn_batch_end && is_in_segment(*torn_batch_end) &&
          location >= torn_batch_end->location + max_end_marker_block_count) {
        return false;
      }
      return is_in_segment(cursor) ? location >= cursor.location
                                   : !replayed_segments_.contains(segment);
    });
  }

  // Returns the end marker that the batch at `cursor` replaces, or the one that names its segment.
  Task<std::optional<EndMarker>> read_end_marker(LogCursor cursor) {
    if (cursor.location == no_location) {
      co_return std::nullopt;
    }
    const ByteView bytes = co_await read_to_segment_end(cursor.location);
    if (const auto marker = decode_own_marker(bytes);
        marker && marker->sequence == cursor.sequence) {
      co_return marker;
    }
    const auto copy = cursor.has_marker_copy() && bytes.size() > block_size
                          ? decode_own_marker(bytes.subspan(block_size))
                          : std::nullopt;
    co_return copy && copy->sequence == cursor.sequence && copy->next_segment != 0 ? copy
                                                                                   : std::nullopt;
  }

  // Whether the batch at `cursor` has certainly never counted as durable.
  Task<bool> is_end_proven(LogCursor cursor) {
    const std::optional<EndMarker> marker = co_await read_end_marker(cursor);
    co_return marker && marker->next_segment == 0;
  }

  // Whether a batch at `cursor` may have been written. Without end markers only its header tells.
  Task<bool> may_lack_batch(LogCursor cursor) {
    if (cursor.is_marked()) {
      co_return !co_await is_end_proven(cursor);
    }
    co_return co_await has_batch_from(cursor);
  }

  // Whether the log can continue in a segment whose headers are both unreadable.
  bool has_unreadable_segment() const {
    return std::ranges::any_of(log_segments_.unreadable_segments, [&](SegmentIndex segment) {
      return context_.segments.get_state(segment) == SegmentState::unowned;
    });
  }

  // Counts the blocks from `cursor` on that are unreadable or hold a header with flipped bits.
  Task<size_t> count_damaged_blocks(LogCursor cursor) {
    size_t count = 0;
    for (const Location start : get_possible_starts(cursor)) {
      const ByteView bytes = co_await read_to_segment_end(start);
      for (size_t offset = 0; offset < bytes.size(); offset += block_size) {
        if (unreadable_locations_.contains(start + offset / block_size) ||
            has_damaged_batch_header(bytes.subspan(offset), context_.nonce)) {
          ++count;
        }
      }
    }
    co_return count;
  }

  Task<bool> has_bad_start(LogCursor cursor) {
    if (std::ranges::any_of(get_possible_starts(cursor), [this](Location start) {
          return unreadable_locations_.contains(start);
        })) {
      co_return true;
    }
    for (const Location start : get_possible_starts(cursor)) {
      if (has_damaged_batch_header(co_await read_to_segment_end(start), context_.nonce)) {
        co_return true;
      }
    }
    co_return false;
  }

  Task<KnownPositions> query_positions() {
    if (!known_positions_) {
      known_positions_ = co_await await_callback<KnownPositions>(
          [this](auto done) { options_.query_positions(std::move(done)); });
    }
    co_return *known_positions_;
  }

  Task<> mark_incomplete_shards(LogEnd log_end) {
    const KnownPositions known = co_await query_positions();
    for (ShardContents& shard : contents_) {
      if (!is_complete(shard, known)) {
        shard.raise_log_end(log_end);
      }
    }
  }

  // Returns the blocks from `location` to the end of its segment, valid until the next call.
  Task<ByteView> read_to_segment_end(Location location) {
    const SegmentIndex segment = layout_.get_segment(location);
    if (segment != buffered_segment_) {
      const Location start = layout_.get_start(segment);
      segment_read_ = co_await context_.file->try_read_blocks(start, layout_.segment_block_count);
      buffered_segment_ = segment;
      has_read_error_ |= !segment_read_.unreadable_indexes.empty();
      for (uint32_t index = 0; index < layout_.segment_block_count; ++index) {
        if (segment_read_.is_unreadable(index)) {
          unreadable_locations_.insert(start + index);
        } else if (are_zeros_unreadable_ && segment_read_.zero_sectors.contains(index)) {
          unreadable_locations_.insert(start + index);
          zero_locations_.insert(start + index);
        }
      }
    }
    co_return get_blocks(segment_read_.buffer, location - layout_.get_start(segment),
                         layout_.count_remaining_blocks(location));
  }

  std::optional<BatchHeader> decode_own_header(ByteView block) const {
    const auto header = decode_batch_header(block, context_.nonce);
    return header && header->group == context_.group ? header : std::nullopt;
  }

  std::optional<EndMarker> decode_own_marker(ByteView block) const {
    const auto marker = decode_end_marker(block, context_.nonce);
    return marker && marker->group == context_.group && marker->next_segment < layout_.segment_count
               ? marker
               : std::nullopt;
  }

  // Returns where the batch at `cursor` can be.
  std::vector<Location> get_possible_starts(LogCursor cursor) const {
    std::vector<Location> starts;
    if (cursor.location != no_location) {
      starts.push_back(cursor.location);
    }
    if (const auto found = log_segments_.by_sequence.find(cursor.sequence);
        found != log_segments_.by_sequence.end() &&
        layout_.get_start(found->second) + 1 != cursor.location) {
      starts.push_back(layout_.get_start(found->second) + 1);
    }
    return starts;
  }

  // Returns the batch if its description is intact, or can be restored from the next batch or from
  // its end marker.
  Task<std::optional<StoredBatch>> read_batch(LogCursor cursor) {
    const std::optional<EndMarker> marker = co_await read_end_marker(cursor);
    if (marker && marker->next_segment != 0) {
      log_segments_.by_sequence[cursor.sequence] = marker->next_segment;
    }
    for (const Location start : get_possible_starts(cursor)) {
      if (auto batch = co_await read_intact_batch(start, cursor.sequence)) {
        co_return batch;
      }
    }
    const std::optional<Location> next_start = co_await find_header(cursor, cursor.sequence + 1);
    const auto next =
        next_start ? co_await read_intact_batch(*next_start, cursor.sequence + 1) : std::nullopt;
    const std::optional<BatchParity> parity =
        next ? next->previous_parity : co_await read_marker_parity(cursor);
    co_return parity ? co_await restore_batch(*parity) : std::nullopt;
  }

  // Returns the parity that follows the end marker of the batch at `cursor`.
  Task<std::optional<BatchParity>> read_marker_parity(LogCursor cursor) {
    std::optional<Location> location = co_await find_end_marker(cursor, cursor.sequence + 1);
    if (!location) {
      location = co_await find_continuation_marker(cursor);
    }
    if (!location) {
      co_return std::nullopt;
    }
    const ByteView first_block = (co_await read_to_segment_end(*location)).first(block_size);
    const std::optional<EndMarker> marker = decode_own_marker(first_block);
    BatchPlacement placement;  // The parity starts with it.
    if (!marker || marker->sequence != cursor.sequence + 1 ||
        marker->get_block_count() >= max_end_marker_block_count ||
        !Decoder(first_block.subspan(batch_header_size)).read(placement)) {
      co_return std::nullopt;
    }
    BatchPlacement marker_placement{*location};
    if (marker->get_block_count() > layout_.count_remaining_blocks(*location)) {
      if (placement.continuations.empty() ||
          placement.continuations.back() >= layout_.segment_count) {
        co_return std::nullopt;
      }
      marker_placement.continuations = {placement.continuations.back()};
    }
    const Bytes bytes =
        co_await read_batch_prefix(marker_placement, batch_header_size + marker->parity_size);
    co_return decode<BatchParity>(ByteView(bytes).subspan(batch_header_size));
  }

  // Only its description names the segments in which the batch at `cursor` continues. The copy of
  // its header gives the offset of its end marker within one of them.
  Task<std::optional<Location>> find_continuation_marker(LogCursor cursor) {
    const auto first_segment = log_segments_.by_sequence.find(cursor.sequence);
    if (first_segment == log_segments_.by_sequence.end()) {
      co_return std::nullopt;
    }
    const std::optional<BatchHeader> header =
        decode_own_header(co_await read_to_segment_end(layout_.get_start(first_segment->second)));
    if (!header || header->sequence != cursor.sequence || header->continuation_count == 0) {
      co_return std::nullopt;
    }
    const uint32_t offset = (1 + header->get_block_count()) % layout_.segment_block_count;
    for (SegmentIndex segment = layout_.get_first_segment(); segment < layout_.segment_count;
         ++segment) {
      const Location location = layout_.get_start(segment) + offset;
      const TransferResult result = co_await context_.file->try_read_blocks(location, 1);
      if (result.is_unreadable(0)) {
        unreadable_locations_.insert(location);
        has_read_error_ = true;
      }
      const std::optional<EndMarker> marker = decode_own_marker(result.buffer.get_bytes());
      if (marker && marker->sequence == cursor.sequence + 1) {
        co_return location;
      }
    }
    co_return std::nullopt;
  }

  Task<std::optional<StoredBatch>> restore_batch(const BatchParity& parity) {
    if (!is_valid_parity(parity, layout_)) {
      co_return std::nullopt;
    }
    const Bytes damaged = co_await read_batch_prefix(parity.placement, parity.description_size);
    for (size_t offset = 0; offset < damaged.size(); offset += block_size) {
      Bytes description = damaged;
      restore_piece(description, offset, parity.parity);
      const std::optional<BatchHeader> header = decode_own_header(description);
      if (header && context_.checksums.is_intact(description, parity.description_checksum) &&
          header->continuation_count == parity.placement.continuations.size() &&
          is_valid_placement(parity.placement, *header, layout_)) {
        increment_counter<"store.batch_restored">();
        co_return decode_metadata({*header, parity.placement}, description);
      }
    }
    co_return std::nullopt;
  }

  Task<Bytes> read_batch_prefix(const BatchPlacement& placement, size_t size) {
    Bytes bytes;
    for (uint32_t index = 0; bytes.size() < size; ++index) {
      const ByteView block = co_await read_to_segment_end(placement.get_location(layout_, index));
      bytes.insert(bytes.end(), block.begin(), block.begin() + block_size);
    }
    bytes.resize(size);
    co_return bytes;
  }

  Task<std::optional<StoredBatch>> read_intact_batch(Location start, uint64_t sequence) {
    const ByteView first_block = co_await read_to_segment_end(start);
    const std::optional<BatchHeader> header = decode_own_header(first_block);
    if (!header || header->sequence != sequence) {
      co_return std::nullopt;
    }
    StoredBatch batch{*header, {start}};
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
    const Bytes bytes = co_await read_batch_prefix(
        batch.placement, batch.placement.get_metadata_offset() + header->metadata_size);
    if (!context_.checksums.is_intact(ByteView(bytes).subspan(batch_header_size),
                                      header->metadata_checksum)) {
      co_return std::nullopt;
    }
    co_return decode_metadata(std::move(batch), bytes);
  }

  Task<bool> is_known_durable(const StoredBatch& batch) {
    const KnownPositions known = co_await query_positions();
    const bool was_durable = is_last_batch_known_durable(batch.metadata.entries, known.positions);
    if (was_durable) {
      increment_counter<"store.damaged_last_batch_kept">();
    }
    co_return was_durable;
  }

  // Returns where the data parity of `batch` can be, because its end marker may be damaged too.
  std::vector<Location> list_parity_locations(const StoredBatch& batch) const {
    std::vector<Location> locations;
    const uint64_t block_count = layout_.count_remaining_blocks(batch.placement.start) +
                                 batch.placement.continuations.size() * layout_.segment_block_count;
    for (uint32_t marker_count = 1; marker_count < max_end_marker_block_count; ++marker_count) {
      if (const uint32_t index = batch.header.get_block_count() + marker_count;
          index < block_count) {
        locations.push_back(batch.placement.get_location(layout_, index));
      }
    }
    return locations;
  }

  // The write of the last batch may have failed, and a cache can keep its data readable without
  // ever writing it. Returns whether all data blocks are intact.
  Task<Result<bool>> rewrite_intact_data(const StoredBatch& batch, LogCursor end) {
    TransferPlan plan;
    std::vector<StoredBlock> damaged_blocks;
    const AlignedBuffer data(size_t{batch.header.data_block_count} * block_size);
    for (const auto& blocks :
         batch.placement.locate_blocks(layout_, batch.header, batch.metadata)) {
      for (const StoredBlock& block : blocks) {
        const ByteView bytes = (co_await read_to_segment_end(block.location)).first(block_size);
        context_.resolve_zero_sectors(segment_read_, block.location % layout_.segment_block_count,
                                      block.checksum);
        if (context_.checksums.is_intact(bytes, block.checksum)) {
          copy_bytes(bytes, get_blocks(data, plan.add_block(block.location), 1).data());
        } else {
          damaged_blocks.push_back(block);
        }
      }
    }
    // Whether it was torn or damaged later, the parity restores one block.
    for (const Location location : list_parity_locations(batch)) {
      if (!end.is_marked() || plan.get_block_count() + 1 != batch.header.data_block_count) {
        break;
      }
      const MutableByteView last_block = get_blocks(data, plan.get_block_count(), 1);
      copy_bytes((co_await read_to_segment_end(location)).first(block_size), last_block.data());
      const AlignedBuffer restored(block_size);
      compute_data_parity(data.get_bytes(), restored.get_bytes());
      copy_bytes(restored.get_bytes(), last_block.data());
      if (context_.checksums.is_intact(last_block, damaged_blocks.front().checksum)) {
        increment_counter<"store.data_block_restored">();
        plan.add_block(damaged_blocks.front().location);
      }
    }
    uint32_t index = 0;
    for (const auto [location, block_count] : plan.get_ranges()) {
      AlignedBuffer range(size_t{block_count} * block_size);
      copy_bytes(get_blocks(data, index, block_count), range.get_bytes().data());
      index += block_count;
      if (const Status status =
              co_await context_.file->try_write_blocks(location, std::move(range));
          !status) {
        co_return forward_error(status);
      }
    }
    co_return plan.get_block_count() == batch.header.data_block_count;
  }

  // Whether a header or an end marker shows that the batch at `cursor`, or a later one, was
  // started.
  Task<bool> has_batch_from(LogCursor cursor) { return has_batch(cursor, cursor.sequence); }
  Task<bool> has_batch_after(LogCursor cursor) { return has_batch(cursor, cursor.sequence + 1); }
  Task<bool> has_batch(LogCursor cursor, uint64_t min_sequence) {
    if (co_await find_header(cursor, min_sequence)) {
      co_return true;
    }
    co_return (co_await find_end_marker(cursor, min_sequence + 1)).has_value();
  }

  // Returns the first block from `cursor` on, in the segments of its batch, that `is_match`.
  Task<std::optional<Location>> find_block(LogCursor cursor, Function<bool(ByteView)> is_match) {
    for (const Location start : get_possible_starts(cursor)) {
      const ByteView bytes = co_await read_to_segment_end(start);
      for (size_t offset = 0; offset < bytes.size(); offset += block_size) {
        if (is_match(bytes.subspan(offset))) {
          co_return start + offset / block_size;
        }
      }
    }
    co_return std::nullopt;
  }

  Task<std::optional<Location>> find_end_marker(LogCursor cursor, uint64_t min_sequence) {
    return find_block(cursor, [this, min_sequence](ByteView block) {
      const auto marker = decode_own_marker(block);
      // The marker that a start writes follows no batch.
      return marker && marker->sequence >= min_sequence &&
             (marker->parity_size != 0 || marker->next_segment != 0);
    });
  }

  Task<std::optional<Location>> find_header_block(LogCursor cursor, uint64_t min_sequence) {
    return find_block(cursor, [this, min_sequence](ByteView block) {
      const auto header = decode_own_header(block);
      return header && header->sequence >= min_sequence;
    });
  }

  // Returns the start of the first batch from `cursor` on that has at least `min_sequence`.
  Task<std::optional<Location>> find_header(LogCursor cursor, uint64_t min_sequence) {
    if (const auto location = co_await find_header_block(cursor, min_sequence)) {
      co_return location;
    }
    const auto found = log_segments_.by_sequence.lower_bound(min_sequence);
    if (found == log_segments_.by_sequence.end()) {
      co_return std::nullopt;
    }
    co_return layout_.get_start(found->second) + 1;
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
  LogSegments log_segments_;
  std::set<Location> unreadable_locations_;  // In any read of the replay.
  std::set<Location> zero_locations_;        // The subset that has a sector of zeros.
  bool has_read_error_ = false;
  // Format version 3 stores zeros, so its log has an unverified end unless a marker proves it.
  // Earlier versions have no markers.
  bool are_zeros_unreadable_ = false;
  std::set<SegmentIndex> replayed_segments_;
  std::optional<KnownPositions> known_positions_;
  const StoreRecoveryOptions options_;
  TransferResult segment_read_;
  std::optional<SegmentIndex> buffered_segment_;
};

}  // namespace

Task<Result<uint64_t>> replay_log(GroupContext& context, GroupContents& contents, LogCursor cursor,
                                  LogSegments log_segments, StoreRecoveryOptions options) {
  LogReader reader(context, contents, std::move(log_segments), std::move(options));
  co_return co_await reader.replay(cursor);
}

}  // namespace fencevol
