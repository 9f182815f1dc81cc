// The stored form of a group's log: a sequence of batches, each written durably at once.
//
//   batch = BatchHeader, continuation segments, BatchMetadata, BatchParity, padding, data blocks
//
// A batch that starts a segment is preceded by a block with a second copy of its header. A batch
// that is larger than a segment starts one, and continues in the segments that it lists. The write
// of a batch ends with an EndMarker, the batch's own BatchParity, padding, and the parity of its
// data blocks. The next batch overwrites those.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "protocol/record.h"
#include "target/store/old_states.h"
#include "target/store/superblock.h"

namespace fencevol {

struct TruncateEntry {
  Lsn lsn = 0;
};

struct InstallEntry {
  BlockSet blocks;
  BlockMask mapped;  // The entry's data.
  BlockMask lost;
  Lsn source_lsn = 0;
};

// See ShardStore::install_reserved_blocks().
struct ReserveEntry {
  BlockSet blocks;
  Lsn source_lsn = 0;
};

struct ClearEntry {};

// See ShardStore::drop_history().
struct DropHistoryEntry {};

// Takes effect only if the block is still at `corrupt_location` with the checksum of the new copy.
// Format version 3 writes it only for a lost block.
struct RepairEntry {
  BlockIndex block = 0;
  Location corrupt_location = no_location;
};

// Takes effect if the block still has the checksum of the new copy, or `crc`, wherever it is. The
// log does not hold the moves of compaction, so a replay can find it at an earlier location.
struct VersionRepairEntry {
  BlockIndex block = 0;
  uint32_t crc = 0;  // The CRC32C of the new copy.
};

// Replaces VersionRepairEntry from format version 4 on.
struct ChecksumRepairEntry {
  BlockIndex block = 0;
  std::vector<uint32_t> checksums;  // BlockChecksum::list_checksums() of the new copy.
};

using LogEntryBody =
    std::variant<RecordHeader, TruncateEntry, InstallEntry, ShardStateVersion1, ClearEntry,
                 RepairEntry, ShardStateVersion2, StagedPublicationVersion2, ShardStateVersion3,
                 StagedPublicationVersion3, VersionRepairEntry, DropHistoryEntry, ShardState,
                 StagedPublication, ChecksumRepairEntry, ReserveEntry>;

struct LogEntry {
  ShardId shard{};
  LogEntryBody body;
  std::vector<uint32_t> checksums;  // One for each of the entry's data blocks.
};

// Calls `visit` with the index of each data block of the entry, in order.
template <class Visitor>
void for_each_entry_block(const LogEntryBody& body, Visitor visit) {
  if (const auto* header = std::get_if<RecordHeader>(&body)) {
    if (const auto* write = std::get_if<WriteBlocks>(&header->body)) {
      std::ranges::for_each(write->blocks, visit);
    }
  } else if (const auto* install = std::get_if<InstallEntry>(&body)) {
    install->mapped.for_each_block(
        [&](uint32_t offset) { visit(install->blocks.get_block(offset)); });
  } else if (const auto* repair = std::get_if<RepairEntry>(&body)) {
    visit(repair->block);
  } else if (const auto* version_repair = std::get_if<VersionRepairEntry>(&body)) {
    visit(version_repair->block);
  }
}

// The state of a shard before the entries of the batch.
struct CommitMark {
  ShardId shard{};
  Lsn committed_lsn = 0;
  Lsn change_floor = 0;
};

struct BatchMetadata {
  std::vector<CommitMark> marks;
  std::vector<LogEntry> entries;
};

struct BatchHeader {
  uint32_t get_metadata_block_count() const;
  uint32_t get_block_count() const { return get_metadata_block_count() + data_block_count; }
  bool has_data_parity() const;

  StoreNonce nonce{};
  uint32_t group = 0;
  uint64_t sequence = 0;
  uint32_t continuation_count = 0;
  uint32_t metadata_size = 0;  // Includes the BatchParity.
  uint32_t data_block_count = 0;
  uint32_t metadata_checksum = 0;  // Of the continuation segments and the metadata.
};

// The encoded header and its CRC32C.
inline constexpr size_t batch_header_size = 40;

void encode_batch_header(const BatchHeader& header, MutableByteView block);
// Returns the header at the start of `block` if it is intact and belongs to the store.
std::optional<BatchHeader> decode_batch_header(ByteView block, StoreNonce nonce);

// Is where the batch with `sequence` would be. That batch overwrites it before it counts as
// durable, with its header or with a marker that names its segment. A marker that names none
// therefore proves the end of the log (I17). It does not prove that the batch before it is durable.
struct EndMarker {
  // Without the parity of the data blocks, which follows them.
  uint32_t get_block_count() const {
    return count_blocks_for_bytes(batch_header_size + parity_size);
  }

  StoreNonce nonce{};
  uint32_t group = 0;
  uint64_t sequence = 0;
  SegmentIndex next_segment = 0;  // 0, which holds the superblock, names none.
  uint32_t parity_size = 0;       // Of the BatchParity that follows, if any.
};

// With both parities.
inline constexpr uint32_t max_end_marker_block_count = 3;
// Set in the sequence numbers of a log that has end markers.
inline constexpr uint64_t marked_sequence_bit = uint64_t{1} << 62;
// Set as well if a batch without data blocks has a data parity too. The end marker of a batch of
// one block then replaces a parity, so a torn write leaves no zeros at its location.
inline constexpr uint64_t full_parity_sequence_bit = uint64_t{1} << 61;
// Set as well if a marker that names a segment has a copy in the next block of its own segment. One
// bad block then cannot hide that the log continues.
inline constexpr uint64_t marker_copy_sequence_bit = uint64_t{1} << 60;
inline constexpr uint32_t marker_copy_count = 2;

// Fills `blocks`. A marker has batch_header_size bytes, and `parity` has marker.parity_size.
void encode_end_marker(const EndMarker& marker, ByteView parity, MutableByteView blocks);
std::optional<EndMarker> decode_end_marker(ByteView block, StoreNonce nonce);

// Computes the odd parity of `blocks`. For data blocks and their parity, with one block left out,
// that is the missing block. Both arguments are aligned to a block.
void compute_data_parity(ByteView blocks, MutableByteView parity);

// Whether `block` starts with a header or an end marker of the store in which some bits differ. A
// torn write leaves none, because each lies within one sector.
bool has_damaged_batch_header(ByteView block, StoreNonce nonce);

// Where the next batch is: at `location` if it fits there, or else at the start of a segment.
struct LogCursor {
  bool is_marked() const { return (sequence & marked_sequence_bit) != 0; }
  bool has_marker_copy() const { return (sequence & marker_copy_sequence_bit) != 0; }

  uint64_t sequence = 0;
  Location location = no_location;
};

// The locations of the blocks of one batch.
struct BatchPlacement {
  // Returns the offset of the BatchMetadata from the header.
  size_t get_metadata_offset() const {
    return batch_header_size + continuations.size() * sizeof(SegmentIndex);
  }
  Location get_location(const StoreLayout& layout, uint32_t block_index) const;
  // Returns the cursor after the batch. Its location is that of the end marker, if there is one.
  LogCursor get_next_cursor(const StoreLayout& layout, const BatchHeader& header) const;
  // Returns the data blocks of each entry of the batch.
  std::vector<std::vector<StoredBlock>> locate_blocks(const StoreLayout& layout,
                                                      const BatchHeader& header,
                                                      const BatchMetadata& metadata) const;

  Location start = no_location;
  std::vector<SegmentIndex> continuations;
};

// Restores any one block of the preceding batch's description: its bytes from the header to the end
// of the BatchMetadata. The first batch of a process, and those of format version 1, have none.
struct BatchParity {
  BatchPlacement placement;
  uint32_t description_size = 0;
  uint32_t description_checksum = 0;
  Bytes parity;  // Of the description's blocks.
};

}  // namespace fencevol
