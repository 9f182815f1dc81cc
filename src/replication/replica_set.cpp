#include "replication/replica_set.h"

#include "base/counters.h"
#include "base/log.h"
#include "replication/absent_replica.h"

namespace fencevol {
namespace {

constexpr Duration shutdown_timeout = 2s;

// Consecutive data shards prefer different primaries, so each pair goes to one group: every thread
// then has as many primaries as backups.
StoreParameters make_store_parameters(const ClusterConfig& cluster, TargetId target,
                                      uint32_t data_shard_count) {
  const auto pair_count = static_cast<uint32_t>(divide_round_up(data_shard_count, 2));
  const uint32_t group_count = std::clamp(pair_count, 1U, std::max(cluster.shard_group_count, 1U));
  StoreParameters parameters{cluster.cluster_id, target, {group_count - 1}};
  for (uint32_t index = 0; index < data_shard_count; ++index) {
    parameters.shard_groups.push_back(index / 2 % group_count);
  }
  return parameters;
}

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

EventLoop& ReplicaSet::get_loop(ShardId shard) const {
  return *group_loops_[parameters_.shard_groups[to_integer(shard)]];
}

Task<Status> ReplicaSet::start_replicas() {
  Status status = co_await open_existing_store();
  if (!status && (status.error().code == ErrorCode::not_found ||
                  status.error().code == ErrorCode::corruption)) {
    status = co_await replace_store(status.error());
  }
  if (!status) {
    co_return status;
  }
  replicas_.resize(parameters_.shard_groups.size());
  shard_conditions_.emplace(replicas_.size());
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

Task<Status> ReplicaSet::open_existing_store() {
  Result<StoreParameters> parameters = co_await read_store_parameters(context_);
  if (!parameters) {
    co_return forward_error(parameters);
  }
  parameters_ = std::move(*parameters);
  while (group_loops_.size() < parameters_.get_group_count()) {
    EventLoop& loop =
        context_.runtime.create_loop(fmt::format("shard-group-{}", group_loops_.size()));
    loop.post([&loop, poll_time = context_.node.settings.target.poll_time] {
      loop.set_poll_time(poll_time);
    });
    group_loops_.push_back(&loop);
  }
  std::vector<EventLoop*> loops(group_loops_.begin(),
                                group_loops_.begin() + parameters_.get_group_count());
  const DurablePositionQuery query_positions = [this](Callback<DurablePositions> done) {
    tasks_.spawn(find_durable_positions(), std::move(done));
  };
  Result<std::unique_ptr<Store>> store =
      co_await open_store(context_, member_->get_target_id(), std::move(loops), query_positions);
  if (!store) {
    co_return forward_error(store);
  }
  store_ = std::move(*store);
  co_return {};
}

Task<> ReplicaSet::wait_for_first_view() {
  if (!std::exchange(is_subscribed_, true)) {
    member_->subscribe(context_.loop, [this](ViewPointer view) {
      if (!first_view_) {
        first_view_ = std::move(view);
        start_condition_.notify_all();
      }
    });
  }
  while (!first_view_) {
    co_await start_condition_.wait();
  }
}

// A marker is written before its position is acknowledged, so no committed floor is higher. A
// committed record has been durable on every target that is in sync (I12).
Task<DurablePositions> ReplicaSet::find_durable_positions() {
  DurablePositions positions(parameters_.shard_groups.size());
  for (uint32_t shard = 0; shard < positions.size(); ++shard) {
    const Result<PositionMarker> marker = PositionMarker::open_marker(context_, ShardId{shard});
    if (const auto marked = marker ? marker->read_position() : std::nullopt) {
      positions[shard] = marked->position;
      continue;
    }
    if (!first_view_) {
      log_info("the last batch of the log is torn or damaged; waiting for the monitors' view");
    }
    co_await wait_for_first_view();
    if (shard < first_view_->shards.size() &&
        first_view_->shards[shard].is_in_sync(member_->get_target_id())) {
      positions[shard] = first_view_->shards[shard].committed_floor;
    }
  }
  co_return positions;
}

// I3: an empty store is created only once another target serves every shard.
Task<Status> ReplicaSet::replace_store(Error cause) {
  log_warning("the store is unusable: {}; waiting until another target serves every shard",
              cause.message);
  co_await wait_for_first_view();
  const auto shard_count = static_cast<uint32_t>(first_view_->shards.size());
  std::vector<std::unique_ptr<AbsentReplica>> absent_replicas;
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    if (!is_replica(first_view_->shards[shard], member_->get_target_id())) {
      continue;
    }
    absent_replicas.push_back(std::make_unique<AbsentReplica>(
        context_, ShardId{shard}, *member_, cause.message,
        [this] { context_.loop.post([this] { start_condition_.notify_all(); }); }));
    if (Status status = absent_replicas.back()->start_listening(); !status) {
      co_return status;
    }
  }
  while (!std::ranges::all_of(absent_replicas, &AbsentReplica::is_replaceable)) {
    co_await start_condition_.wait();
  }
  absent_replicas.clear();

  increment_counter<"replication.store_replaced">();
  context_.events.record_event("store_replaced", context_.node.name, cause.message);
  const Status status = co_await format_store(
      context_, make_store_parameters(context_.cluster, member_->get_target_id(), shard_count - 1),
      FormatMode::reinitialize);
  co_return status ? co_await open_existing_store() : status;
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
  const auto results = co_await call_replicas<std::optional<ReplicaComparison>>(
      [](Replica& replica, auto done) { replica.compare_replicas(std::move(done)); });
  co_return results.map(collect_present_values<ReplicaComparison>);
}

Task<Result<std::vector<ScrubReport>>> ReplicaSet::scrub_replicas() {
  return call_replicas<ScrubReport>(
      [](Replica& replica, auto done) { replica.scrub_now(std::move(done)); });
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
