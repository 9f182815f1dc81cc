#include "target/target_admin_service.h"

#include "base/counters.h"
#include "base/overloaded.h"
#include "target/fencing/replay.h"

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

using Answer = Task<Result<TargetAdminResponse>>;

Answer answer_request(ReplicaSet& replicas, CompareReplicasRequest /*request*/) {
  co_return (co_await replicas.compare_replicas()).map([](auto shards) {
    return CompareReplicasResponse{std::move(shards)};
  });
}

Answer answer_request(ReplicaSet& replicas, ScrubRequest /*request*/) {
  co_return (co_await replicas.scrub_replicas()).map([](auto shards) {
    return ScrubResponse{std::move(shards)};
  });
}

Answer answer_request(ReplicaSet& replicas, CheckJournalRequest request) {
  ReadOnlyReplayStorage storage(replicas);
  co_return (co_await replay_journal(storage, request.host)).map([](const ReplaySummary& summary) {
    return CheckJournalResponse{summary.transaction_count, summary.is_truncated};
  });
}

Answer answer_request(ReplicaSet& replicas, FindDamagedBlocksRequest /*request*/) {
  Result<std::vector<BlockSet>> blocks = co_await replicas.list_metadata_blocks();
  if (!blocks) {
    co_return forward_error(blocks);
  }
  ReadOnlyReplayStorage storage(replicas);
  co_return co_await find_damaged_blocks(storage, std::move(*blocks));
}

DeclareBlocksLostResponse make_fence_response(bool is_fence_waiting) {
  return {is_fence_waiting};
}

Answer answer_request(ReplicaSet& replicas, DeclareBlocksLostRequest request) {
  const Result<bool> result = co_await replicas.abandon_metadata_blocks(std::move(request.blocks));
  co_return result.map(make_fence_response);
}

Answer answer_request(ReplicaSet& replicas, AbandonCorruptBlocksRequest /*request*/) {
  co_return (co_await replicas.abandon_corrupt_blocks()).map(make_fence_response);
}

Answer answer_request(ReplicaSet& replicas, EndAbandonmentRequest /*request*/) {
  co_return (co_await replicas.end_abandonment()).map([] { return EndAbandonmentResponse{}; });
}

Answer answer_request(ReplicaSet& replicas, ListUnreadableDataRequest /*request*/) {
  co_return (co_await replicas.list_unreadable_data()).map([](auto shards) {
    return ListUnreadableDataRequest::Response{std::move(shards)};
  });
}

Answer answer_request(ReplicaSet& replicas, AbandonResyncBlocksRequest /*request*/) {
  co_return (co_await replicas.abandon_resync_blocks()).map([](auto shards) {
    return AbandonResyncBlocksResponse{std::move(shards)};
  });
}

Answer answer_request(ReplicaSet& replicas, TargetStatisticsRequest /*request*/) {
  co_return co_await collect_target_statistics(replicas);
}

Answer answer_request(ReplicaSet& replicas, LockReportRequest request) {
  if (request.sample_time < 0ns || request.sample_time > max_lock_sample_time) {
    co_return make_error(ErrorCode::invalid_argument, "the interval is {} ms; the maximum is {} ms",
                         request.sample_time / 1ms, max_lock_sample_time / 1ms);
  }
  co_return (co_await replicas.sample_locks(request.sample_time)).map([](auto shards) {
    return LockReportResponse{std::move(shards)};
  });
}

Answer answer_request(ReplicaSet& replicas, SalvageStoreRequest /*request*/) {
  co_return (co_await replicas.salvage_store()).map([] { return SalvageStoreResponse{}; });
}

Answer list_events(const EventLog& events) {
  co_return TargetEventsResponse{events.get_events()};
}

}  // namespace

Task<Result<TargetAdminResponse>> answer_target_request(const EventLog& events,
                                                        ReplicaSet& replicas,
                                                        TargetAdminRequest request) {
  return std::visit(Overloaded{[&](TargetEventsRequest) { return list_events(events); },
                               [&](auto body) { return answer_request(replicas, body); }},
                    request);
}

Task<Result<TargetStatisticsResponse>> collect_target_statistics(ReplicaSet& replicas) {
  co_return (co_await replicas.collect_statistics()).map([&replicas](auto shards) {
    return TargetStatisticsResponse{std::move(shards), get_counters(),
                                    *replicas.get_store_statistics()};
  });
}

}  // namespace fencevol
