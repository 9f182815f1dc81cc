// The administration protocol of a target: call_remote<TargetAdminResponse, TargetAdminRequest> on
// admin_channel. The response is the alternative with the same index as the request.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "protocol/lock_report.h"
#include "replication/replica_reports.h"
#include "runtime/event_log.h"
#include "store/store.h"

namespace fencevol {

// Compares the replicas of each shard that the target serves as primary; I/O continues. Ask every
// target to cover every shard.
struct CompareReplicasRequest {};
struct CompareReplicasResponse {
  std::vector<ReplicaComparison> shards;
};

// Verifies the checksum of every block on this target now, and repairs from the peer. Ask every
// target to cover every replica. The duration is proportional to the stored data.
struct ScrubRequest {};
struct ScrubResponse {
  std::vector<ScrubReport> shards;
};

struct TargetEventsRequest {};
struct TargetEventsResponse {
  std::vector<Event> events;
};

struct TargetStatisticsRequest {};
struct TargetStatisticsResponse {
  std::vector<ReplicaStatistics> shards;
  std::map<std::string, uint64_t> counters;  // See base/counters.h.
  StoreStatistics store;
};

inline constexpr Duration max_lock_sample_time = 60s;

// Answered after `sample_time`, for each shard that the target serves as primary.
struct LockReportRequest {
  Duration sample_time{};
};
struct LockReportResponse {
  std::vector<ShardLockReport> shards;
};

// To the primary of the metadata shard: replays the journal of `host` without writing anything, and
// fails with ErrorCode::corruption if a replay after a fence would. The host may keep working.
struct CheckJournalRequest {
  HostIdentity host;
};
struct CheckJournalResponse {
  uint64_t transaction_count = 0;  // Those that are not yet written in place.
};

using TargetAdminRequest =
    std::variant<CompareReplicasRequest, ScrubRequest, TargetEventsRequest, TargetStatisticsRequest,
                 LockReportRequest, CheckJournalRequest>;
using TargetAdminResponse =
    std::variant<CompareReplicasResponse, ScrubResponse, TargetEventsResponse,
                 TargetStatisticsResponse, LockReportResponse, CheckJournalResponse>;

}  // namespace fencevol
