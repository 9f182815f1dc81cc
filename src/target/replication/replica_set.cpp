#include "target/replication/replica_set.h"

namespace fencevol {
namespace {

constexpr Duration shutdown_timeout = 2s;

template <class Value>
std::vector<Value> collect_present_values(std::vector<std::optional<Value>> results) {
  std::vector<Value> values;
  for (std::optional<Value>& result : results) {
    if (result) {
      values.push_back(std::move(*result));
    }
  }
  return values;
}

}  // namespace

Task<Status> format_replicas(NodeContext context) {
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  const auto node = std::ranges::find(targets, context.node.name, &NodeConfig::name);
  if (node == targets.end()) {
    co_return make_error(ErrorCode::not_found, "{} is not a target", context.node.name);
  }
  const StoreParameters parameters =
      make_store_parameters(context.cluster, static_cast<TargetId>(node - targets.begin()),
                            context.cluster.data_shard_count);
  if (Status status = co_await format_store(context, parameters, FormatMode::preserve_data);
      !status) {
    co_return status;
  }
  for (uint32_t shard = 0; shard < parameters.shard_groups.size(); ++shard) {
    Result<PositionMarker> marker = PositionMarker::open_marker(context, ShardId{shard});
    if (!marker) {
      co_return forward_error(marker);
    }
    marker->erase_position();
  }
  co_return {};
}

ReplicaSet::ReplicaSet(const NodeContext& context, ShardServiceConstructor create_factory)
    : context_(context),
      create_factory_(std::move(create_factory)),
      member_(create_target_member(context)),
      opener_(context, *member_),
      stop_timer_(context.loop.create_timer([this] {
        if (on_stopped_) {
          std::exchange(on_stopped_, nullptr)();
        }
      })) {
  tasks_.spawn(start_replicas(), [this](const Status& status) {
    if (!status) {
      context_.runtime.exit_with_error(status.error());
    }
  });
}

Task<Status> ReplicaSet::start_replicas() {
  Result<std::unique_ptr<Store>> store = co_await opener_.wait_for_store();
  if (!store) {
    co_return forward_error(store);
  }
  store_ = std::move(*store);
  watcher_.emplace(context_, *member_, *store_);
  replicas_.resize(opener_.get_shard_count());
  shard_conditions_.emplace(replicas_.size(), store_->get_identity().store_id);
  for (uint32_t index = 0; index < replicas_.size(); ++index) {
    const ShardId shard{index};
    get_loop(shard).post([this, shard] {
      if (const Status result = start_replica(shard, get_loop(shard)); !result) {
        context_.runtime.exit_with_error(result.error());
      }
    });
  }
  co_return {};
}

Task<Status> ReplicaSet::salvage_store() {
  co_return store_ ? Status() : co_await opener_.salvage_store();
}

Status ReplicaSet::start_replica(ShardId shard, EventLoop& loop) {
  const NodeContext context = context_.with_loop(loop);
  Result<PositionMarker> marker = PositionMarker::open_marker(context, shard);
  if (!marker) {
    return forward_error(marker);
  }
  Result<ShardServiceFactory> create_service = create_factory_(context, shard);
  if (!create_service) {
    return forward_error(create_service);
  }
  std::unique_ptr<Replica>& replica = replicas_[to_integer(shard)];
  replica = std::make_unique<Replica>(context, shard, store_->get_shard(shard), std::move(*marker),
                                      *member_, *shard_conditions_, fail_back_gate_,
                                      std::move(*create_service));
  member_->subscribe(loop, [this, shard](ViewPointer view) {
    if (const Status status = adopt_view(shard, std::move(view)); !status) {
      context_.runtime.exit_with_error(status.error());
    }
  });
  return replica->start_listening();
}

Status ReplicaSet::adopt_view(ShardId shard, ViewPointer view) {
  if (view->shards.size() != replicas_.size()) {
    return make_error(ErrorCode::invalid_argument, "{} has {} shards, but the monitors have {}",
                      context_.node.store_path, replicas_.size(), view->shards.size());
  }
  replicas_[to_integer(shard)]->adopt_view(std::move(view));
  return {};
}

template <class Value, class Operation>
Task<Result<std::vector<Value>>> ReplicaSet::call_replicas(Operation operation) {
  if (replicas_.empty()) {
    co_return make_error(ErrorCode::unavailable, "{} has not opened its store", context_.node.name);
  }
  struct Collection {
    std::vector<Value> values;
    size_t pending_count = 0;
    Condition completed;
  };
  const auto collection = std::make_shared<Collection>(
      Collection{std::vector<Value>(replicas_.size()), replicas_.size()});
  for (uint32_t index = 0; index < replicas_.size(); ++index) {
    auto deliver_value = [this, collection, index](Value value) {
      context_.loop.post([collection, index, value = std::move(value)]() mutable {
        collection->values[index] = std::move(value);
        --collection->pending_count;
        collection->completed.notify_all();
      });
    };
    get_loop(ShardId{index}).post([this, index, operation, deliver_value] {
      operation(*replicas_[index], deliver_value);
    });
  }
  while (collection->pending_count != 0) {
    co_await collection->completed.wait();
  }
  co_return std::move(collection->values);
}

Task<Result<std::vector<ReplicaComparison>>> ReplicaSet::compare_replicas() {
  if (const Status status = add_error_context(context_.node.name, check_store()); !status) {
    std::vector<ReplicaComparison> comparisons(replicas_.size());
    for (uint32_t index = 0; index < comparisons.size(); ++index) {
      comparisons[index] = {
          ShardId{index}, ComparisonOutcome::different, {}, status.error().message};
    }
    co_return comparisons;
  }
  const auto results = co_await call_replicas<std::optional<ReplicaComparison>>(
      [](Replica& replica, auto done) { replica.compare_replicas(std::move(done)); });
  co_return results.map(collect_present_values<ReplicaComparison>);
}

Task<Result<std::vector<ScrubReport>>> ReplicaSet::scrub_replicas() {
  if (const Status status = check_store(); !status) {
    co_return forward_error(status);
  }
  auto reports = co_await call_replicas<ScrubReport>(
      [](Replica& replica, auto done) { replica.scrub_now(std::move(done)); });
  Status status = check_store();
  if (status && reports) {
    status = co_await store_->scrub_superblocks();
  }
  co_return status.and_then([&] { return std::move(reports); });
}

Task<Result<std::vector<ReplicaStatistics>>> ReplicaSet::collect_statistics() {
  return call_replicas<ReplicaStatistics>(
      [](Replica& replica, auto done) { done(replica.get_statistics()); });
}

Task<Result<std::vector<ShardLockReport>>> ReplicaSet::sample_locks(Duration sample_time) {
  const auto started = co_await call_replicas<std::monostate>([](Replica& replica, auto done) {
    if (ShardService* service = replica.get_service()) {
      service->start_lock_sample();
    }
    done({});
  });
  if (!started) {
    co_return forward_error(started);
  }
  co_await sleep_for(context_.loop, sample_time);
  auto reports =
      co_await call_replicas<std::optional<ShardLockReport>>([](Replica& replica, auto done) {
        ShardService* service = replica.get_service();
        done(service == nullptr ? std::nullopt : std::optional(service->finish_lock_sample()));
      });
  co_return std::move(reports).map(collect_present_values<ShardLockReport>);
}

Task<Result<std::vector<BlockSet>>> ReplicaSet::list_metadata_blocks() {
  using Listing = Result<std::vector<BlockSet>>;
  auto results = co_await call_replicas<Listing>([](Replica& replica, auto done) {
    done(replica.get_shard() == metadata_shard ? replica.list_blocks_as_primary() : Listing());
  });
  co_return results ? std::move(results->at(to_integer(metadata_shard))) : forward_error(results);
}

Task<Result<Bytes>> ReplicaSet::read_metadata_blocks(BlockSet blocks) {
  auto results = co_await call_replicas<Result<Bytes>>([blocks](Replica& replica, auto done) {
    if (replica.get_shard() == metadata_shard) {
      replica.read_as_primary(blocks, std::move(done));
    } else {
      done(Bytes());
    }
  });
  co_return results ? std::move(results->at(to_integer(metadata_shard))) : forward_error(results);
}

template <class Value, class Operation>
Task<Result<Value>> ReplicaSet::call_metadata_service(Operation operation) {
  const auto call_service = [operation = std::move(operation)](Replica& replica, auto done) {
    ShardService* service = replica.get_service();
    if (service == nullptr || replica.get_shard() != metadata_shard) {
      done(make_error(ErrorCode::unavailable, "the target does not serve the metadata shard"));
    } else {
      done(operation(*service));
    }
  };
  auto results = co_await call_replicas<Result<Value>>(call_service);
  co_return results ? std::move(results->at(to_integer(metadata_shard))) : forward_error(results);
}

Task<Result<bool>> ReplicaSet::abandon_metadata_blocks(std::vector<BlockIndex> blocks) {
  return call_metadata_service<bool>([blocks = std::move(blocks)](ShardService& service) {
    return service.abandon_unavailable_blocks(blocks);
  });
}

Task<Result<bool>> ReplicaSet::abandon_corrupt_blocks() {
  return call_metadata_service<bool>(
      [](ShardService& service) { return service.abandon_corrupt_blocks(); });
}

Task<Status> ReplicaSet::end_abandonment() {
  return call_metadata_service<void>([](ShardService& service) {
    service.end_abandonment();
    return Status{};
  });
}

Task<Result<std::vector<std::vector<BlockSet>>>> ReplicaSet::abandon_resync_blocks() {
  return call_replicas<std::vector<BlockSet>>(
      [](Replica& replica, auto done) { done(replica.abandon_resync_blocks()); });
}

Task<Result<std::vector<std::vector<BlockSet>>>> ReplicaSet::list_unreadable_data() {
  return call_replicas<std::vector<BlockSet>>(
      [](Replica& replica, auto done) { replica.list_unreadable_data(std::move(done)); });
}

std::optional<StoreStatistics> ReplicaSet::get_store_statistics() const {
  return store_ ? std::optional(store_->get_statistics()) : std::nullopt;
}

void ReplicaSet::shut_down(Callback<> done) {
  on_stopped_ = std::move(done);
  stop_timer_->start(shutdown_timeout);
  tasks_.spawn(call_replicas<std::monostate>([](Replica& replica, auto on_stopped) {
                 replica.shut_down([on_stopped] { on_stopped({}); });
               }),
               [this](const auto&) { stop_timer_->start({}); });
}

}  // namespace fencevol
