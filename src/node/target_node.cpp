#include "base/counters.h"
#include "node/node.h"
#include "node/node_statistics.h"
#include "node/target_admin.h"
#include "replication/replica_set.h"
#include "shard/shard_server.h"
#include "transaction/replay.h"

namespace fencevol {
namespace {

// The versions of metadata blocks only increase, and are read after the journal, so a host that
// works during the replay cannot make it fail (I19).
class ReadOnlyReplayStorage final : public ReplayStorage {
 public:
  explicit ReadOnlyReplayStorage(ReplicaSet& replicas) : replicas_(replicas) {}

  Task<Result<Bytes>> read_blocks(BlockSet blocks) override {
    return replicas_.read_metadata_blocks(blocks);
  }
  void write_block(BlockIndex /*block*/, ByteView /*data*/) override {}

 private:
  ReplicaSet& replicas_;
};

class TargetNode final : public Node {
 public:
  explicit TargetNode(const NodeContext& context)
      : context_(context),
        replicas_(context, create_shard_server),
        admin_server_([this](TargetAdminRequest request) {
          return std::visit([this](auto typed) { return answer_request(typed); }, request);
        }) {
    if (const Status status =
            admin_server_.listen(context.loop, {context.node.address, admin_channel});
        !status) {
      context.runtime.exit_with_error(status.error());
    }
  }

  void shut_down(Callback<> done) override { replicas_.shut_down(std::move(done)); }

  Task<Result<NodeStatistics>> collect_statistics() override {
    co_return (co_await answer_request(TargetStatisticsRequest{})).map([](const auto& response) {
      return NodeStatistics{std::get<TargetStatisticsResponse>(response)};
    });
  }

 private:
  using Answer = Task<Result<TargetAdminResponse>>;

  Answer answer_request(CompareReplicasRequest) {
    co_return (co_await replicas_.compare_replicas()).map([](auto shards) {
      return CompareReplicasResponse{std::move(shards)};
    });
  }

  Answer answer_request(ScrubRequest) {
    co_return (co_await replicas_.scrub_replicas()).map([](auto shards) {
      return ScrubResponse{std::move(shards)};
    });
  }

  Answer answer_request(CheckJournalRequest request) {
    ReadOnlyReplayStorage storage(replicas_);
    co_return (co_await replay_journal(storage, request.host)).map([](ReplaySummary summary) {
      return CheckJournalResponse{summary.transaction_count};
    });
  }

  Answer answer_request(TargetEventsRequest) {
    co_return TargetEventsResponse{context_.events.get_events()};
  }

  Answer answer_request(TargetStatisticsRequest) {
    co_return (co_await replicas_.collect_statistics()).map([this](auto shards) {
      return TargetStatisticsResponse{std::move(shards), get_counters(),
                                      *replicas_.get_store_statistics()};
    });
  }

  Answer answer_request(LockReportRequest request) {
    if (request.sample_time < 0ns || request.sample_time > max_lock_sample_time) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the interval is {} ms; the maximum is {} ms", request.sample_time / 1ms,
                           max_lock_sample_time / 1ms);
    }
    co_return (co_await replicas_.sample_locks(request.sample_time)).map([](auto shards) {
      return LockReportResponse{std::move(shards)};
    });
  }

  NodeContext context_;
  ReplicaSet replicas_;
  RpcServer<TargetAdminRequest, TargetAdminResponse> admin_server_;
};

}  // namespace

std::unique_ptr<Node> start_target_node(const NodeContext& context) {
  return std::make_unique<TargetNode>(context);
}

Task<Status> format_target_node(NodeContext context) {
  return format_replicas(context);
}

}  // namespace fencevol
