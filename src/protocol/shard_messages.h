// The messages between a host and the primary of one shard; see docs/internals/locks.md.
#pragma once

#include <algorithm>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "protocol/byte_range.h"
#include "protocol/lock_rights.h"
#include "protocol/operations.h"
#include "protocol/record.h"

namespace fencevol {

// Sessions

// A host reports its progress in pings, so fence_timeout must cover several.
constexpr Duration get_ping_interval(Duration fence_timeout) {
  return std::min<Duration>(200ms, fence_timeout / 3);
}

struct Hello {
  ClusterId cluster{};
  ShardId shard{};
  HostId host{};
  uint64_t session_number = 0;  // Increases, so that a delayed Hello cannot replace a newer one.
  LogPosition committed_position;
  bool has_lost_large_ping = false;  // The primary then asks the other hosts for one.
};

// The host answers with its ReclaimLocks, its ReclaimAdvisoryLocks and one ReclaimDone, resends,
// then sends new work (I10).
struct Welcome {
  LogPosition committed_position;
  uint64_t data_capacity = UINT64_MAX;  // Of the smaller store, in blocks.
  uint64_t last_write_sequence = 0;     // Of the host epoch's cached writes in the log.
};

// Precedes the Welcome if the host's sessions keep ending in the middle of the same transfer.
struct StallNotice {};

struct Ping {
  bool is_established = false;  // The host has held its lease for fence_timeout.
  bool is_progressing = false;  // Whatever it owes an answer for is moving, or waits for a primary.
};

struct Pong {};

// Tests a path that may deliver only small packets. The primary returns it.
struct LargePing {
  Bytes padding;
};
inline constexpr size_t large_ping_size = 10'000;  // More than a jumbo frame.

struct LargePingRequest {};

// Shows that the connection works, while the primary reads no message and so answers no Ping.
struct PauseNotice {};

// Cache locks

struct ExtentLock {
  ExtentIndex extent = 0;
  LockRights rights;
};

struct RegionLock {
  RegionIndex region = 0;
  RegionRights rights;
};

// I24: every request recalls the holders, but only a normal one gets a silent holder fenced.
enum class LockPriority : uint8_t {
  normal,
  passive,   // It waits for the holders.
  optional,  // If a recall stays unanswered, a grant that adds nothing refuses it.
};

struct LockRequest {
  uint64_t id = 0;
  BlockSet blocks;
  LockMode mode{};
  bool allows_direct = false;
  BlockMask read_blocks;  // If not empty, a ReadReply with the same `id` follows the grant.
  LockPriority priority{};
};

// The LockRequest with `id`, if it still waits, is no longer passive.
struct PromoteLockRequest {
  ExtentIndex extent = 0;
  uint64_t id = 0;
};

struct LockGrant {
  uint64_t id = 0;
  ExtentLock added;
  BlockMask direct_blocks;  // If not empty, nothing is granted: these blocks are in direct mode.
  // `added` is the exclusive lock on the whole extent, in which no block is mapped.
  bool is_extent_empty = false;
};

// The callback. The host answers with one or more LockRelease.
struct LockRecall {
  ExtentLock lock;
};

struct LockRelease {
  ExtentLock lock;
};

struct ReclaimLocks {
  std::vector<RegionLock> locks;  // A reclaim names each region at most once.
};

// Advisory locks, on the metadata shard

struct AdvisoryRequest {
  uint64_t id = 0;
  AdvisoryLock lock;
  bool wait = false;
};

struct AdvisoryReply {
  uint64_t id = 0;
  bool is_granted = false;
};

struct AdvisoryRelease {
  uint64_t id = 0;
};

// From the host that probes, and from the master to each other holder.
struct Probe {
  uint64_t id = 0;
  AdvisoryResource resource;
};

struct ProbeAnswer {
  uint64_t id = 0;
};

struct ReclaimAdvisoryLocks {
  std::vector<AdvisoryRequest> locks;
};

struct ReclaimDone {
  uint64_t credit = 0;                      // Unused, and used by dirty or uncommitted blocks.
  std::vector<BlockIndex> admitted_blocks;  // By MetadataSpaceReply, and perhaps not committed.
  std::vector<BlockSet> direct_writes;  // Of the unanswered direct writes and atomic operations.
};

// I/O under cache locks

struct ReadRequest {
  uint64_t id = 0;
  BlockSet blocks;
};

struct ReadReply {
  uint64_t id = 0;
  Result<BlockData> contents;
};

// The slot of RequestId that WriteRequest and ZeroRequest share. They commit in sequence order.
inline constexpr uint32_t cached_write_slot = 0;

// Uses one credit per block.
struct WriteRequest {
  uint64_t sequence = 0;
  std::vector<BlockIndex> blocks;
  ByteView data;  // The last field, for Connection::send_gathered().
};

struct ZeroRequest {
  uint64_t sequence = 0;
  BlockSet blocks;
};

// Acknowledges every sequence up to `sequence`.
struct CommitNotice {
  uint64_t sequence = 0;
  uint64_t credit = 0;  // Granted in place of the credit that the writes used.
  LogPosition position;
  Duration commit_delay{};    // From the arrival of the write numbered `sequence`.
  Duration block_interval{};  // The rate that each disk is granted; see RateController.
};

// Space credit, in blocks (I18)

struct CreditRequest {
  uint64_t block_count = 0;
};

struct CreditGrant {
  uint64_t block_count = 0;
};

struct CreditRecall {};

struct CreditReturn {
  uint64_t block_count = 0;
};

// Precedes the first write of a metadata block, on which the host holds the exclusive lock.
struct MetadataSpaceRequest {
  BlockIndex block = 0;
};

struct MetadataSpaceReply {
  BlockIndex block = 0;
  bool is_granted = false;
};

// Direct operations, which need no lock: the primary recalls whatever conflicts with them

struct DirectRead {};

struct DirectWrite {
  Bytes data;
};

// Returns a bit for each of extents_per_group extents, from the request's extent on: whether it has
// a committed block. The request's range is ignored.
struct ListOccupiedExtents {};

// Appends a ReserveBlocks record for the range, which consists of whole blocks.
struct DirectReserve {};

// Returns the BlockMask of the extent's committed blocks. It recalls no lock, so the answer is
// current only for blocks on which the host holds one. The request's range is ignored.
struct ReadBlockMask {};

// Returns the number of committed blocks in each of extents_per_group extents, from the request's
// extent on, as a std::vector<uint16_t>. It recalls no lock. The request's range is ignored.
struct CountMappedBlocks {};

// Writes the range, which is one whole block, unless that block is mapped.
struct WriteIfAbsent {
  Bytes data;
};

using DirectOperation =
    std::variant<DirectRead, DirectWrite, AtomicOperation, ListOccupiedExtents, DirectReserve,
                 ReadBlockMask, WriteIfAbsent, CountMappedBlocks>;

// A slot carries one request at a time.
struct DirectRequest {
  uint32_t slot = 0;
  uint64_t sequence = 0;
  ExtentIndex extent = 0;
  ByteRange range;
  DirectOperation operation;
};

struct DirectResult {
  uint64_t value = 0;  // Of an atomic operation.
  ByteView data;       // Of a read.
};

struct DirectReply {
  uint32_t slot = 0;
  Result<DirectResult> result;
  BlockMask direct_blocks;  // The extent's blocks that are now in direct mode.
  LogPosition position;
};

using HostMessageBody =
    std::variant<Hello, Ping, ReclaimLocks, ReclaimDone, LockRequest, LockRelease, ReadRequest,
                 WriteRequest, ZeroRequest, CreditRequest, CreditReturn, DirectRequest,
                 AdvisoryRequest, AdvisoryRelease, Probe, ProbeAnswer, MetadataSpaceRequest,
                 ReclaimAdvisoryLocks, PromoteLockRequest, LargePing>;

// I4: every request carries both epochs.
struct HostMessage {
  HostEpoch host_epoch{};
  ShardEpoch shard_epoch{};
  HostMessageBody body;
};

// A connection belongs to one shard epoch, so these need not name it.
using PrimaryMessage =
    std::variant<Welcome, Pong, LockGrant, LockRecall, ReadReply, CommitNotice, CreditGrant,
                 CreditRecall, DirectReply, AdvisoryReply, Probe, ProbeAnswer, MetadataSpaceReply,
                 StallNotice, PauseNotice, LargePing, LargePingRequest>;

// Whether `message` shows that the primary hears the host. Callbacks and grants go on while only
// the other direction of the connection works.
inline bool is_acknowledgement(const PrimaryMessage& message) {
  return std::holds_alternative<Pong>(message) || std::holds_alternative<Welcome>(message) ||
         std::holds_alternative<ReadReply>(message) ||
         std::holds_alternative<CommitNotice>(message) ||
         std::holds_alternative<DirectReply>(message);
}

// The host's end of a session. Messages are dropped while it is down; each sender repeats what it
// still needs when the next session starts.
class PrimarySender {
 public:
  virtual void send_message(HostMessageBody body) = 0;
  // Sends a WriteRequest whose data is the concatenation of `data`.
  virtual void send_write(uint64_t sequence, std::span<const BlockIndex> blocks,
                          std::span<const ByteView> data) = 0;

 protected:
  ~PrimarySender() = default;
};

// The primary's end of every session. A message to a host without a session is dropped.
class HostSender {
 public:
  virtual void send_message(HostId host, const PrimaryMessage& message) = 0;

 protected:
  ~HostSender() = default;
};

}  // namespace fencevol
