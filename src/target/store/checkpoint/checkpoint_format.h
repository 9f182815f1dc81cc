// The stored form of a group's checkpoints: a stream of operations, and a root that delimits it.
//
// The stream records every change to the committed state, in order. Interleaved with those, a sweep
// writes a snapshot of each shard's state and of each extent. A sweep makes the part of the
// previous one that it has passed redundant. A checkpoint appends a summary and moves the end of
// the root.
#pragma once

#include "target/store/index/extent_entry.h"
#include "target/store/log/log_format.h"

namespace fencevol {

struct TailRecord {
  RecordHeader header;
  std::vector<StoredBlock> blocks;
};

struct MapBlock {
  BlockIndex block = 0;
  StoredBlock stored;
  Lsn lsn = 0;
};

struct UnmapBlocks {
  BlockSet blocks;
  Lsn lsn = 0;
};

struct MoveBlock {
  BlockIndex block = 0;
  Location location = no_location;
};

// Gives the same version of a mapped block another location or checksum.
struct ReplaceCopy {
  BlockIndex block = 0;
  StoredBlock stored;
};

// Advances the shard's state. The record's effect on blocks is in other operations.
struct CommitRecord {
  RecordHeader header;
};

struct ClearShard {};

// See ShardStore::drop_history().
struct DropHistory {};

// Removes the staging extents, and leaves no tombstones.
struct DropStagedBlocks {};

// Only the sweep writes these: recovery infers its progress from them.
// A mask is its 32 bytes, or the offsets of its blocks if those are fewer.
struct ExtentSnapshot {
  ExtentIndex extent = 0;
  Lsn base_lsn = 0;
  Lsn max_lsn = 0;  // 0 removes the entry.
  ByteView mapped;
  ByteView changed;
  ByteView blocks;  // An array of StoredBlock.
};

// What a checkpoint stores in full, because it is small and changes often.
struct ShardSummary {
  Lsn change_floor = 0;
  Lsn oldest_tracked_lsn = 0;
  std::vector<TailRecord> tail;
};

// Follows each ShardSummary, from format version 3 on.
struct ShardFlags {
  LogEnd log_end{};
  // The blocks from this extent on may have a checksum with an earlier key, or a CRC32C.
  std::optional<ExtentIndex> first_unconverted_extent = 0;
};

// Follows each ShardFlags. No block that has a CRC32C was written after `lsn`.
struct CrcBound {
  Lsn lsn = 0;
};

// Follows each ShardFlags, from format version 4 on. See BlockChecksum::get_keys().
struct ChecksumKeys {
  std::vector<uint64_t> keys;
};

struct CheckpointOperation {
  ShardId shard{};
  std::variant<MapBlock, UnmapBlocks, MoveBlock, CommitRecord, ClearShard, ExtentSnapshot,
               ShardStateVersion1, ShardSummary, ShardStateVersion2, DropStagedBlocks,
               ShardStateVersion3, ShardFlags, ReplaceCopy, DropHistory, CrcBound, ShardState,
               ChecksumKeys>
      body;
};

// Returns the extent that `operation` changes, if it concerns only one.
std::optional<ExtentIndex> find_extent(const CheckpointOperation& operation);

// The storage that the masks of an ExtentSnapshot point to.
using EncodedMasks = std::array<std::array<uint8_t, sizeof(BlockMask)>, 2>;

ExtentSnapshot make_extent_snapshot(ExtentIndex extent, const ExtentEntry& entry,
                                    EncodedMasks& masks);
size_t count_mapped_blocks(const ExtentSnapshot& snapshot);
ExtentEntry restore_extent_entry(const ExtentSnapshot& snapshot);

// Counts the pages of a stream since format. Position p is in its segment number
// p / segment_block_count.
using StreamPosition = uint64_t;

struct SweepState {
  bool is_active = false;
  StreamPosition start = 0;  // Of the current sweep or, if none is active, of the last one.
  uint32_t shard_index = 0;  // Among the shards of the group.
  ExtentIndex next_extent = 0;
  int64_t due_bytes = 0;  // The bytes of snapshots that are due.
};

struct CheckpointRoot {
  Location locate_page(const StoreLayout& layout, StreamPosition position) const;

  StoreNonce nonce{};
  uint32_t group = 0;
  uint64_t generation = 0;
  StreamPosition begin = 0;  // In the last complete sweep.
  StreamPosition end = 0;
  std::vector<SegmentIndex> segments;  // Of the stream, from the one that holds `begin`.
  SweepState sweep;
  LogCursor log;                               // The first batch that the stream does not reflect.
  Location compaction_location = no_location;  // Where compaction continues to write.
};

// The stream is written in chunks of whole operations. Each is divided into pages of one block,
// followed by their parity.
enum class ChunkPageKind : uint16_t {
  inner,
  last_without_parity,  // Of format version 1.
  last,
  parity,
};

struct ChunkPage {
  ByteView payload;
  ChunkPageKind kind{};
  size_t last_payload_size = 0;  // Of a parity page: the payload size of the page before it.
};

inline constexpr size_t page_payload_size = block_size - 8;

// Identifies a page; its checksum covers this. A parity page has the address of its chunk's first
// page, so it is never applied to other pages.
struct PageAddress {
  StoreNonce nonce{};
  uint32_t group = 0;
  StreamPosition position = 0;
};

uint32_t count_chunk_pages(size_t chunk_size);
// Encodes the page with `index` of the chunk whose first page has the address `start`.
void encode_chunk_page(ByteView chunk, uint32_t index, PageAddress start, MutableByteView block);
void encode_page(const ChunkPage& page, const PageAddress& address, MutableByteView block);
std::optional<ChunkPage> decode_page(ByteView block, const PageAddress& address);

}  // namespace fencevol
