// The protocol on a shard's replication channel. The first request of a connection is PeerHello,
// which opens a session of the primary, or a single PeerProbe, FetchBlocks or FetchChecksums.
#pragma once

#include <variant>

#include "base/time.h"
#include "cluster/view.h"
#include "protocol/connection.h"

namespace fencevol {

// What a target knows about its copy of a shard (I16).
enum class DiskState : uint8_t {
  absent,    // No usable store.
  stale,     // Lacks a record that it once had.
  unproven,  // May be an old copy.
  proven,    // Has every record that it acknowledged since it last joined the in-sync set.
};

// `view` is committed, so a receiver that has an older one adopts it at once.
struct Sender {
  TargetId target{};
  Incarnation incarnation{};
  View view;
};

// Answered by ReplicaStatus. The primary continues with ResumeStreaming or BeginResync.
struct PeerHello {
  Sender sender;
  uint64_t data_capacity = 0;     // Of the sender's store, which a replacement must match.
  bool is_copy_verified = false;  // See ReplicaStatus::has_damaged_store.
};

// Answered by ReplicaStatus.
struct PeerProbe {
  Sender sender;
};

// Answered by FetchedBlocks.
struct FetchBlocks {
  BlockSet blocks;
  LogPosition position;  // Of the sender's last committed record.
  std::vector<LogPosition> epoch_starts;
};

// From a joiner to its source. Answered by FetchedChecksums.
struct FetchChecksums {
  static constexpr size_t max_extent_count = 64;

  std::vector<ExtentIndex> extents;
  RecordPosition position;  // In the receiver's committed log.
};

// For each requested extent. It omits the blocks that may have changed after the position.
struct FetchedChecksums {
  std::map<ExtentIndex, BlockChecksums> extents;
};

// The receiver has every committed record, and its log is a prefix of the primary's.
struct ResumeStreaming {};

// The receiver drops its records after `base_lsn`; with 0, its whole log. It keeps its blocks until
// the copy replaces or discards them.
struct BeginResync {
  Lsn base_lsn = 0;
  Lsn common_lsn = 0;  // At least `base_lsn`. The receiver first commits its records up to it.
};

// Instead of BeginResync. The copy continues from ReplicaStatus::resync_cursor.
struct ContinueResync {};

// Describes the receiver's copy after the preceding requests.
struct SaveCursor {
  ResyncCursor cursor;
};

// During a copy. Answered by BlockList, once the preceding requests are durable.
struct ListBlocks {
  ExtentIndex start = 0;
};

// During a copy. Answered by MappedBlocks, once the preceding requests are durable.
struct ListMappedBlocks {
  uint64_t id = 0;
  std::vector<ExtentIndex> extents;
};

struct MappedBlocks {
  uint64_t id = 0;
  std::vector<BlockSet> extents;  // Without the lost blocks.
};

// Cumulative within a session. The joiner returns the last value that is durable.
struct CopyProgress {
  uint64_t copied_bytes = 0;
  uint64_t forwarded_bytes = 0;
  bool operator==(const CopyProgress&) const = default;
};

// See ShardStore::install_blocks().
struct CopyBlocks {
  BlockSet blocks;
  BlockData contents;
  BlockMask lost;
  Lsn source_lsn = 0;
  uint64_t quota = 0;  // What the joiner must reserve before it stores a block.
  CopyProgress progress;
  std::vector<ExtentIndex> rewritten_extents;  // For stamp blocks: see restamped_extents.h.
  BlockMask reserved;  // A subset of `blocks`, without contents. Only in a data shard.
};

// Ends the copy. The records after `state` follow.
struct InstallState {
  ShardState state;
};

struct AppendRecord {
  RecordHeader header;
  ByteView data;
  Lsn committed_lsn = 0;
};

// Sent at every tick and when a quota record commits. Answered by Acknowledgement.
struct Keepalive {
  Lsn committed_lsn = 0;
  uint64_t resync_remaining_bytes = 0;
  // A joiner that lacks space will have it once its other shards have caught up.
  bool does_copy_fit = false;
  // ShardStore::get_metadata_overflow() of the sender, or 0 if the receiver's store is smaller.
  uint64_t metadata_overflow = 0;
};

// Answered by ReplicaDigest, computed with exactly the records up to `committed_lsn` committed.
struct CompareDigest {
  Lsn committed_lsn = 0;
};

struct ReplicaStatus {
  Incarnation incarnation{};
  uint64_t revision = 0;
  DiskState disk{};
  LogPosition position;  // Of the last appended record.
  std::vector<LogPosition> epoch_starts;
  Lsn durable_lsn = 0;
  Lsn committed_lsn = 0;
  std::optional<ResyncCursor> resync_cursor;
  bool needs_full_copy = false;  // See StagedCopy.
  bool may_lack_stamps = false;  // The log may end before the upgrade from release 0.1.0.
  uint64_t data_capacity = 0;    // See ShardStore.
  // With DiskState::absent: the store is formatted once the primary has verified its own blocks.
  bool has_damaged_store = false;
};

// The mapped blocks of a bounded part of the index. The first part also has the staged blocks.
struct BlockList {
  ExtentIndex start = 0;
  std::vector<BlockSet> blocks;
  std::optional<ExtentIndex> next;  // Where to continue, unless the listing is complete.
};

// Cumulative.
struct Acknowledgement {
  Lsn durable_lsn = 0;  // Zero until the sender's log is a durable prefix of the primary's.
  CopyProgress progress;
  uint64_t quota_limit = 0;  // See ShardStore.
  Duration disk_stall{};
  std::optional<Duration> space_stall;  // See ShardStore.
  // See ShardStore. Set only while records of this shard wait in that log.
  std::optional<uint64_t> log_sequence;
  bool is_stopping = false;
  // The sender has reached the primary on a connection of its own, as it must once it is the
  // primary, and does not decline because of slow reads.
  bool accepts_hand_over = false;
};

// The sender's committed versions, and what identifies them (block_versions.h).
struct FetchedBlocks {
  BlockMask mapped;  // The intact blocks.
  Bytes data;
  BlockMask unreadable;  // See StoreReadResult.
  LogPosition position;  // Of the sender's last committed record.
  Lsn common_lsn = 0;    // Of the last record that both have committed.
  BlockMask changed;     // A superset of the blocks that the sender has changed after it.
  // The sender may have the requested version in its tail, or from an unfinished resync.
  BlockMask pending;
};

struct ReplicaDigest {
  LogPosition position;
  std::optional<uint64_t> block_digest;  // See ShardStore::get_digest().
  uint64_t state_checksum = 0;
  bool is_converted = true;  // See ShardStore::is_converted().
  uint64_t checksum_key = 0;
  bool operator==(const ReplicaDigest& other) const {
    return position == other.position && block_digest == other.block_digest &&
           state_checksum == other.state_checksum;
  }
};

using PeerRequest =
    std::variant<PeerHello, PeerProbe, FetchBlocks, ResumeStreaming, BeginResync, CopyBlocks,
                 InstallState, AppendRecord, Keepalive, CompareDigest, ContinueResync, SaveCursor,
                 ListBlocks, ListMappedBlocks, FetchChecksums>;
using PeerReply = std::variant<ReplicaStatus, Acknowledgement, FetchedBlocks, ReplicaDigest,
                               BlockList, MappedBlocks, FetchedChecksums>;

}  // namespace fencevol
