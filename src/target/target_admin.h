// The administration protocol of a target: protocol/rpc.h on admin_channel.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "cluster/metadata_block.h"
#include "protocol/channels.h"
#include "protocol/lock_report.h"
#include "protocol/rpc.h"
#include "runtime/event_log.h"
#include "target/replication/replica_reports.h"
#include "target/store/store.h"

namespace fencevol {

struct CompareReplicasResponse {
  std::vector<ReplicaComparison> shards;
};
// Compares the replicas of each shard that the target serves as primary; I/O continues. Ask every
// target to cover every shard.
struct CompareReplicasRequest {
  using Response = CompareReplicasResponse;
};

struct ScrubResponse {
  std::vector<ScrubReport> shards;
};
// Verifies the checksum of every block on this target now, and repairs from the peer. Ask every
// target to cover every replica. The duration is proportional to the stored data.
struct ScrubRequest {
  using Response = ScrubResponse;
};

struct TargetEventsResponse {
  std::vector<Event> events;
};
struct TargetEventsRequest {
  using Response = TargetEventsResponse;
};

struct TargetStatisticsResponse {
  std::vector<ReplicaStatistics> shards;
  std::map<std::string, uint64_t> counters;  // See base/counters.h.
  StoreStatistics store;
};
struct TargetStatisticsRequest {
  using Response = TargetStatisticsResponse;
};

inline constexpr Duration max_lock_sample_time = 60s;

struct LockReportResponse {
  std::vector<ShardLockReport> shards;
};
// Answered after `sample_time`, for each shard that the target serves as primary.
struct LockReportRequest {
  using Response = LockReportResponse;
  Duration sample_time{};
};

struct CheckJournalResponse {
  uint64_t transaction_count = 0;  // Those that are not yet written in place.
  bool is_truncated = false;       // At an unreadable block that may hold transactions.
};
// To the primary of the metadata shard: replays the journal of `host` without writing anything, and
// fails with ErrorCode::corruption if it is malformed. The host may keep working.
struct CheckJournalRequest {
  using Response = CheckJournalResponse;
  HostIdentity host;
};

struct SalvageStoreResponse {};
// To a target without a usable store: opens what can be recovered, and discards the rest.
struct SalvageStoreRequest {
  using Response = SalvageStoreResponse;
};

// To the primary of the metadata shard: reads every stored block of that shard.
struct FindDamagedBlocksRequest {
  using Response = std::vector<DamagedBlock>;
};

struct DeclareBlocksLostResponse {
  bool is_fence_waiting = false;  // Repeat the request until it is false.
};
// To the primary of the metadata shard: `blocks`, and the blocks for which a fence waits, count as
// lost if they are still unavailable. A later primary knows nothing of it. Those in the journal of
// a host without an epoch are unmapped. The order expires unless requests, with any `blocks`,
// follow every few seconds.
struct DeclareBlocksLostRequest {
  using Response = DeclareBlocksLostResponse;
  std::vector<BlockIndex> blocks;
};

// To the primary of the metadata shard: the blocks for which a fence waits count as lost if its
// next replay finds them corrupt on every target. Fails while a fence waits for an unavailable
// block.
struct AbandonCorruptBlocksRequest {
  using Response = DeclareBlocksLostResponse;
};

struct EndAbandonmentResponse {};
// Revokes every DeclareBlocksLostRequest.
struct EndAbandonmentRequest {
  using Response = EndAbandonmentResponse;
};

struct AbandonResyncBlocksResponse {
  std::vector<std::vector<BlockSet>> shards;  // Indexed by ShardId.
};
// The unreadable data blocks for which a resync waits are copied as lost.
struct AbandonResyncBlocksRequest {
  using Response = AbandonResyncBlocksResponse;
};

// The data blocks that a read or a scrub of this process has found unreadable, and that still are.
struct ListUnreadableDataRequest {
  using Response = AbandonResyncBlocksResponse;
};

using TargetAdminRequest =
    std::variant<CompareReplicasRequest, ScrubRequest, TargetEventsRequest, TargetStatisticsRequest,
                 LockReportRequest, CheckJournalRequest, SalvageStoreRequest,
                 FindDamagedBlocksRequest, DeclareBlocksLostRequest, AbandonResyncBlocksRequest,
                 EndAbandonmentRequest, AbandonCorruptBlocksRequest, ListUnreadableDataRequest>;
using TargetAdminResponse =
    std::variant<CompareReplicasResponse, ScrubResponse, TargetEventsResponse,
                 TargetStatisticsResponse, LockReportResponse, CheckJournalResponse,
                 SalvageStoreResponse, FindDamagedBlocksRequest::Response,
                 DeclareBlocksLostResponse, AbandonResyncBlocksResponse, EndAbandonmentResponse>;

// Sends `request` to the target at `address` (HOST:PORT) and returns its answer.
template <class Request>
Task<Result<typename Request::Response>> call_target(EventLoop& loop, std::string address,
                                                     Request request, Duration timeout) {
  co_return take_alternative<typename Request::Response>(
      co_await call_remote<TargetAdminResponse>(loop, Endpoint{address, admin_channel},
                                                TargetAdminRequest(request), timeout),
      address);
}

}  // namespace fencevol
