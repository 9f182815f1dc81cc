// The records of a shard's replicated log, and the state that they build up besides the blocks.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/geometry.h"
#include "protocol/view_id.h"

namespace fencevol {

// Log sequence number. Consecutive within a shard, across shard epochs; the first record has 1.
using Lsn = uint64_t;

// A random value that the primary of a shard epoch draws. Monitors with old disks can issue an
// epoch's number twice, but not its id. Zero for the epochs of releases before 0.3.0.
enum class EpochId : uint64_t {};

// A position within one log.
struct RecordPosition {
  ShardEpoch epoch{};
  Lsn lsn = 0;
  auto operator<=>(const RecordPosition&) const = default;
};

// A position that identifies its record among all logs.
struct LogPosition {
  RecordPosition get_record_position() const { return {epoch, lsn}; }
  // Whether the positions belong to two histories that have used the same epoch.
  bool conflicts_with(const LogPosition& other) const {
    return epoch == other.epoch && epoch_id != other.epoch_id;
  }
  bool operator==(const LogPosition&) const = default;
  // Conflicting positions are unordered: neither reaches the other.
  std::partial_ordering operator<=>(const LogPosition& other) const {
    if (conflicts_with(other)) {
      return std::partial_ordering::unordered;
    }
    return get_record_position() <=> other.get_record_position();
  }
  bool reaches(const LogPosition& other) const { return *this >= other; }

  ShardEpoch epoch{};
  Lsn lsn = 0;
  EpochId epoch_id{};
};

inline constexpr uint32_t max_record_block_count = 256;
inline constexpr uint32_t request_slot_count = 1024;

// Identifies a host's request for the duplicate check (I13). Sequences start at 1, and the
// requests of one slot take effect in sequence order.
struct RequestId {
  HostId host{};
  HostEpoch epoch{};
  uint32_t slot = 0;  // Below request_slot_count.
  uint64_t sequence = 0;
};

struct AppliedRequest {
  RequestId id;
  uint64_t result = 0;  // What an atomic operation returned.
};

// Replaces 1 to max_record_block_count distinct blocks atomically. The record's data holds their
// contents in the same order.
struct WriteBlocks {
  std::vector<BlockIndex> blocks;
};

// Unmaps the blocks, so that they read as zeros.
struct ZeroBlocks {
  BlockSet blocks;
};

// Makes the blocks read as zeros and count as live, so that a later write of them needs no quota.
struct ReserveBlocks {
  BlockSet blocks;
};

// No later record originates from `epoch`, or an earlier epoch, of `host`.
struct FenceHost {
  HostId host{};
  HostEpoch epoch{};
};

// Changes only the position. In a log, it is the StartEpoch of a release before 0.3.0.
struct EmptyRecord {};

// The first record of every primary.
struct StartEpoch {
  EpochId epoch_id{};
  RecordedView view;
};

// I22: precedes every write that the primary appends after it has learned of an exclusion from any
// shard, or of a target's move.
struct AdoptView {
  RecordedView view;
};

// The shard's share of each store, in blocks (I18). As a record, it replaces ShardState::quota.
struct ShardQuota {
  // The limit for live blocks, uncommitted new blocks and the hosts' credit together.
  uint64_t granted_count = 0;
  // What the stores set aside. It exceeds granted_count while a raise is undecided.
  uint64_t reserved_count = 0;
};

// On the metadata shard: the journals of `epoch`, and of every earlier epoch of `host`, have been
// replayed, and are never replayed again.
struct FinishReplay {
  HostId host{};
  HostEpoch epoch{};
};

// The operator's decisions that old disks of the monitors must not undo (I22). As a record of the
// metadata shard, it replaces ShardState::settings.
struct OperatorSettings {
  uint64_t revision = 0;  // View::settings_revision.
  uint64_t volume_size = 0;
  uint32_t min_copies = 0;
  std::vector<std::string> held_host_names;
};

using RecordBody =
    std::variant<WriteBlocks, ZeroBlocks, FenceHost, EmptyRecord, ShardQuota, FinishReplay,
                 OperatorSettings, StartEpoch, AdoptView, ReserveBlocks>;

// Returns the blocks of a ZeroBlocks or ReserveBlocks, otherwise null.
inline const BlockSet* find_zeroed_blocks(const RecordBody& body) {
  if (const auto* zero = std::get_if<ZeroBlocks>(&body)) {
    return &zero->blocks;
  }
  const auto* reserve = std::get_if<ReserveBlocks>(&body);
  return reserve == nullptr ? nullptr : &reserve->blocks;
}

struct RecordHeader {
  RecordPosition position;
  std::vector<AppliedRequest> requests;  // The requests that this record carries out.
  RecordBody body;
};

// The stored checksums of the committed blocks of one extent, by offset. A lost block has none.
using BlockChecksums = std::map<uint8_t, uint32_t>;

struct SlotState {
  uint64_t sequence = 0;
  uint64_t result = 0;
};

struct HostRecord {
  HostEpoch fenced_epoch{};  // The highest fenced epoch. Host epochs start at 1.
  HostEpoch slot_epoch{};    // The epoch that `slots` belongs to.
  std::vector<SlotState> slots;
  HostEpoch replayed_epoch{};  // The highest of a FinishReplay record.
};

// How far a resync has copied a shard (I15). The LSNs belong to the log that ends at `position`.
struct ResyncCursor {
  LogPosition position;
  // The joiner has the blocks up to this LSN, or, by the end of a range of extents, a later one.
  Lsn base_lsn = 0;
  std::map<ExtentIndex, Lsn> passed_ranges;
  Lsn discard_lsn = 0;  // It has the discards of all extents up to this LSN.
  Lsn stamp_lsn = 0;    // It has the stamp blocks up to this LSN.
};

// The result of applying a prefix of a shard's log, except for the blocks.
struct ShardState {
  // `header.position.lsn` is position.lsn + 1.
  void apply_record(const RecordHeader& header);

  bool is_fenced(HostId host, HostEpoch epoch) const;
  bool is_replayed(HostId host, HostEpoch epoch) const;

  // Returns the state of the request's slot if the request has taken effect, otherwise null.
  const SlotState* find_duplicate(const RequestId& id) const;

  LogPosition position;                       // Of the last record.
  std::vector<LogPosition> epoch_starts;      // Of the first record of each shard epoch, ascending.
  std::optional<ResyncCursor> resync_cursor;  // Of an unfinished resync. A record drops it.
  std::map<HostId, HostRecord> hosts;
  ShardQuota quota;
  OperatorSettings settings;
  RecordedView view;  // Of the last StartEpoch or AdoptView.
};

}  // namespace fencevol
