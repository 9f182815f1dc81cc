#include "target/fencing/replay.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "base/counters.h"
#include "cluster/journal_format.h"
#include "cluster/metadata_block.h"

namespace fencevol {
namespace {

constexpr size_t read_concurrency = 256;

using Record = std::vector<BlockDelta>;

// Some blocks of the metadata shard, read with one request per extent.
class BlockImages {
 public:
  void add_block(BlockIndex block) {
    extents_[block / blocks_per_extent].mask.set(block % blocks_per_extent);
  }

  Task<Status> read_blocks(ReplayStorage& storage) {
    std::vector<Task<Status>> reads;
    reads.reserve(extents_.size());
    for (auto& [extent, image] : extents_) {
      reads.push_back(read_extent(storage, extent, image));
    }
    return run_concurrently(std::move(reads), read_concurrency);
  }

  MutableByteView get_block(BlockIndex block) {
    ExtentImage& image = extents_.at(block / blocks_per_extent);
    const BlockMask preceding = image.mask & BlockMask::make_range(0, block % blocks_per_extent);
    return MutableByteView(image.data).subspan(preceding.count_blocks() * block_size, block_size);
  }

 private:
  struct ExtentImage {
    BlockMask mask;
    Bytes data;
  };

  static Task<Status> read_extent(ReplayStorage& storage, ExtentIndex extent, ExtentImage& image) {
    Result<Bytes> data = co_await read_available_blocks(storage, {extent, image.mask});
    if (!data) {
      co_return forward_error(data);
    }
    FENCEVOL_CHECK(data->size() == image.mask.count_blocks() * block_size);
    image.data = std::move(*data);
    co_return {};
  }

  std::map<ExtentIndex, ExtentImage> extents_;
};

// The blocks of one host epoch in its ring.
struct RingContents {
  struct Block {
    uint32_t slot = 0;
    ByteView payload;
  };

  // Returns whether block `sequence`, which was not found, can be in an unreadable slot.
  bool may_be_unreadable(uint64_t sequence) const {
    if (sequence == 0) {
      return unreadable_slots.contains(0);
    }
    const auto previous = blocks.find(sequence - 1);
    if (previous == blocks.end()) {
      return !unreadable_slots.empty();
    }
    const uint32_t slot = previous->second.slot;
    // The ring size is not stored, so the highest slot in use can be the last one.
    return unreadable_slots.contains(slot + 1) ||
           (slot == highest_slot && unreadable_slots.contains(0));
  }

  std::map<uint64_t, Block> blocks;  // By sequence.
  std::set<uint32_t> unreadable_slots;
  bool has_unavailable_slot = false;  // Among `unreadable_slots`.
  uint32_t highest_slot = 0;
  JournalPosition replay_position = 0;  // The newest in `blocks`.
};

struct JournalStream {
  Bytes data;
  // As in ReplaySummary.
  bool is_truncated = false;
  bool is_journal_unavailable = false;
};

Result<RingContents> parse_ring(BlockImages& ring, HostIdentity host) {
  RingContents contents;
  for (uint32_t slot = 0; slot < max_ring_block_count; ++slot) {
    const ByteView block = ring.get_block(get_ring_begin(host.host) + slot);
    if (const BlockState state = get_block_state(block); is_content_missing(state)) {
      contents.unreadable_slots.insert(slot);
      contents.has_unavailable_slot |= state == BlockState::unavailable;
      continue;
    }
    const auto parsed = parse_journal_block(block);
    if (!parsed) {
      return make_error(ErrorCode::corruption, "journal of host {}, slot {}: {}", host.host, slot,
                        parsed.error().message);
    }
    if (const std::optional<JournalBlockHeader>& header = *parsed; header && header->host == host) {
      contents.blocks[header->sequence] = {slot,
                                           block.subspan(journal_header_size, header->used_size)};
      contents.highest_slot = slot;
      contents.replay_position = std::max(contents.replay_position, header->replay_position);
    }
  }
  return contents;
}

// Returns the stream from the replay position up to the first gap. I20: an unreadable block is not
// a gap.
JournalStream assemble_stream(const RingContents& ring) {
  JournalStream stream;
  size_t offset = ring.replay_position % journal_payload_size;
  for (uint64_t sequence = ring.replay_position / journal_payload_size;; ++sequence) {
    const auto block = ring.blocks.find(sequence);
    if (block == ring.blocks.end()) {
      stream.is_truncated = ring.may_be_unreadable(sequence);
      // Any newer block can have a replay position beyond the unreadable one.
      stream.is_journal_unavailable = stream.is_truncated && ring.has_unavailable_slot;
      return stream;
    }
    const ByteView payload = block->second.payload;
    const ByteView unread = payload.subspan(std::min(std::exchange(offset, 0), payload.size()));
    stream.data.insert(stream.data.end(), unread.begin(), unread.end());
    if (payload.size() < journal_payload_size) {
      return stream;
    }
  }
}

bool is_valid_delta(const BlockDelta& delta) {
  return delta.block < max_block_count && !is_journal_block(delta.block) && !delta.data.empty() &&
         delta.payload_offset + delta.data.size() <= metadata_payload_size;
}

// Ignores a last record whose end is beyond the gap. The result points into `stream`.
Result<std::vector<Record>> parse_records(ByteView stream, HostIdentity host) {
  std::vector<Record> records;
  Decoder stream_decoder(stream);
  for (ByteView body; stream_decoder.read(body);) {
    Record& record = records.emplace_back();
    for (Decoder decoder(body); !decoder.get_remaining().empty();) {
      BlockDelta& delta = record.emplace_back();
      if (!decoder.read(delta) || !is_valid_delta(delta)) {
        return make_error(ErrorCode::corruption, "journal of host {}: record {} is malformed",
                          host.host, records.size() - 1);
      }
    }
  }
  return records;
}

// I19: a block that still has a delta's predecessor version was never released by the fenced host,
// so no other host can write it before the replay ends.
Result<ReplaySummary> apply_records(const std::vector<Record>& records, BlockImages& images,
                                    ReplayStorage& storage) {
  ReplaySummary summary;
  absl::btree_map<BlockIndex, ByteView> changed_blocks;
  for (const Record& record : records) {
    bool is_applied = false;
    for (const BlockDelta& delta : record) {
      const MutableByteView block = images.get_block(delta.block);
      if (const BlockState state = get_block_state(block); is_content_missing(state)) {
        summary.skipped_blocks[delta.block] = state;
        continue;
      }
      const uint64_t version = get_block_version(block);
      if (version < delta.predecessor_version) {
        return make_error(ErrorCode::corruption,
                          "metadata block {} has version {}, but its next delta expects {}",
                          delta.block, version, delta.predecessor_version);
      }
      if (version > delta.predecessor_version) {
        increment_counter<"transaction.replay_skipped_delta">();
        continue;
      }
      increment_counter<"transaction.replay_applied_delta">();
      apply_delta(delta, block);
      changed_blocks.emplace(delta.block, block);
      is_applied = true;
    }
    summary.transaction_count += is_applied ? 1 : 0;
  }
  for (const auto& [block, data] : changed_blocks) {
    storage.write_block(block, data);
  }
  summary.written_block_count = changed_blocks.size();
  return summary;
}

}  // namespace

Task<Result<ReplaySummary>> replay_journal(ReplayStorage& storage, HostIdentity host) {
  if (to_integer(host.host) >= max_host_count) {
    co_return ReplaySummary{};  // Journal::open() refuses such a host.
  }
  BlockImages ring;
  for (uint32_t slot = 0; slot < max_ring_block_count; ++slot) {
    ring.add_block(get_ring_begin(host.host) + slot);
  }
  if (const Status status = co_await ring.read_blocks(storage); !status) {
    co_return forward_error(status);
  }
  const Result<JournalStream> stream = parse_ring(ring, host).map(assemble_stream);
  if (!stream) {
    co_return forward_error(stream);
  }
  const Result<std::vector<Record>> records = parse_records(stream->data, host);
  if (!records) {
    co_return forward_error(records);
  }

  BlockImages images;
  for (const Record& record : *records) {
    for (const BlockDelta& delta : record) {
      images.add_block(delta.block);
    }
  }
  if (const Status status = co_await images.read_blocks(storage); !status) {
    co_return forward_error(status);
  }
  Result<ReplaySummary> summary = apply_records(*records, images, storage);
  if (summary) {
    summary->is_truncated = stream->is_truncated;
    summary->is_journal_unavailable = stream->is_journal_unavailable;
  }
  co_return summary;
}

}  // namespace fencevol
