// The administration protocol of a host: protocol/rpc.h on admin_channel.
//
// A disk request waits up to 10 s for its pair. If the epoch ends while it runs, it fails with
// ErrorCode::unavailable, and may or may not have taken effect. A change of a disk does not start
// once its caller has timed out or disconnected.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "host/disk/access/traffic.h"
#include "host/disk/move/move_record.h"
#include "protocol/attachment_wire.h"
#include "protocol/channels.h"
#include "protocol/rpc.h"
#include "runtime/event_log.h"

namespace fencevol {

// Each request names the alternative of HostAdminResponse that answers it. Those for snapshots are
// in host/disk/catalog/snapshot_requests.h.

struct CreateDisksRequest {
  using Response = std::monostate;
  std::vector<std::string> names;
  uint64_t size = 0;
  DiskPolicy policy{};
};

struct DeleteDisksRequest {
  using Response = std::monostate;
  std::vector<std::string> names;
};

struct ResizeDiskRequest {
  using Response = std::monostate;
  std::string name;
  uint64_t size = 0;
  bool may_shrink = false;
};

struct RenameDiskRequest {
  using Response = std::monostate;
  std::string name;
  std::string new_name;
};

struct SetDiskPolicyRequest {
  using Response = std::monostate;
  std::string name;
  DiskSettings settings;
};

struct SetDiskLimitsRequest {
  using Response = std::monostate;
  std::string name;
  DiskLimitsChange change;
};

struct DescribeDiskRequest {
  using Response = DiskDescription;
  std::string name;
};

struct ListDisksRequest {
  using Response = std::vector<DiskInfo>;
};

struct CheckMetadataRequest {
  using Response = DiskCheckReport;
};

struct LocateDataBlocksRequest {
  using Response = std::vector<LostData>;
  std::vector<DataBlocks> blocks;
};

struct RepairMetadataRequest {
  using Response = RepairReport;
  RepairOptions options;
};

struct LocateExtentsRequest {
  using Response = ExtentSearchResult;
  std::vector<ExtentAddress> extents;
};

struct HostReadiness {
  // The host has an epoch and a lease, its NBD socket accepts connections, and it is not stopping.
  bool is_ready = false;
  std::string waiting_reason;  // Empty if `is_ready`.
  HostEpoch epoch{};           // Zero while there is none.
  uint64_t connection_count = 0;
  uint64_t stale_client_count = 0;
  bool is_held = false;
  // Their primaries do not answer this host. The fault may be theirs, so `is_ready` ignores it.
  std::vector<ShardId> unreachable_shards;
};

// Answered at once, in every state.
struct HostReadinessRequest {
  using Response = HostReadiness;
};

// Answered at once, in every state.
struct HostEventsRequest {
  using Response = std::vector<Event>;
};

struct HostStatistics {
  Duration uptime{};
  HostReadiness readiness;
  HostReport report;  // Empty while there is no epoch.
  TrafficTable traffic;
  std::vector<std::pair<ClientToken, AttachmentStatus>> attachments;
};

// The content of NodeStatistics. It is never sent.
struct HostMetrics {
  HostStatistics total;
  std::vector<HostReport> pair_reports;  // Indexed by PairIndex; empty for a pair without an epoch.
};

// Answered at once, in every state.
struct HostStatisticsRequest {
  using Response = HostStatistics;
};

// Closes the disk for the clients that have not reconnected since a clean restart. Answered in
// every state, after a probe of the caller.
struct ReleaseDiskRequest {
  using Response = std::vector<uint32_t>;  // Their pids.
  std::string name;
};

// In a cluster with one pair, it does not check that the disk exists.
struct FindDiskPairRequest {
  using Response = PairIndex;
  std::string name;
};

// To the host that has the disk open, if any. Answered when the move has ended.
struct MoveDiskRequest {
  using Response = MoveProgress;
  std::string name;
  PairIndex destination{};
};

// Answered at once. Fails with ErrorCode::not_found unless the host is moving the disk.
struct MoveProgressRequest {
  using Response = MoveProgress;
  std::string name;
};

using HostAdminRequest =
    std::variant<CreateDisksRequest, DeleteDisksRequest, ResizeDiskRequest, ListDisksRequest,
                 CheckMetadataRequest, HostReadinessRequest, HostEventsRequest,
                 LocateExtentsRequest, RenameDiskRequest, SetDiskPolicyRequest, DescribeDiskRequest,
                 HostStatisticsRequest, ReleaseDiskRequest, RepairMetadataRequest,
                 FindDiskPairRequest, CreateSnapshotsRequest, DeleteSnapshotsRequest,
                 RollBackRequest, CloneRequest, ListSnapshotsRequest, ImportDifferenceRequest,
                 SetDiskLimitsRequest, MoveDiskRequest, MoveProgressRequest, ListDiskUsageRequest,
                 LocateDataBlocksRequest>;
using HostAdminResponse =
    std::variant<std::monostate, std::vector<DiskInfo>, DiskCheckReport, HostReadiness,
                 std::vector<Event>, ExtentSearchResult, DiskDescription, HostStatistics,
                 ReleaseDiskRequest::Response, RepairReport, RpcProbe, PairIndex, SnapshotCreation,
                 std::vector<SnapshotInfo>, MoveProgress, std::vector<DiskUsage>,
                 std::vector<LostData>>;

struct HostAdminCall {
  Duration
      timeout{};  // The caller's. It applies even if the end of the connection does not arrive.
  HostAdminRequest request;
  // Restricts the request to one pair. By default, a request for an existing disk goes to that
  // disk's pair; lists, readiness and statistics cover all pairs; and the rest goes to pair 0.
  std::optional<PairIndex> pair;
};

// Sends `request` to the host at `address` (HOST:PORT) and returns its answer.
template <class Request>
Task<Result<typename Request::Response>> call_host(EventLoop& loop, std::string address,
                                                   Request request, Duration timeout,
                                                   std::optional<PairIndex> pair = {},
                                                   ProbeHandler on_probe = {}) {
  const HostAdminCall call{timeout, std::move(request), pair};
  co_return take_alternative<typename Request::Response>(
      co_await call_remote<HostAdminResponse>(loop.get_pair_loop(PairIndex{}),
                                              Endpoint{address, admin_channel}, call, timeout,
                                              std::move(on_probe)),
      address);
}

}  // namespace fencevol
