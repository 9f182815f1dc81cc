#include "target/replication/recovery/store_opener.h"

#include "base/counters.h"
#include "base/log.h"
#include "target/replication/recovery/position_marker.h"
#include "target/replication/repair/refused_store_server.h"
#include "target/replication/resync/staging_file.h"

namespace fencevol {
namespace {

constexpr Duration min_retry_delay = 500ms;
// Failing recoveries of a large store take at most this fraction of the time.
constexpr int retry_delay_factor = 10;
// A damaged store or end of a log is read for this long before the peer's data replaces it.
constexpr Duration min_retry_time = 5s;
constexpr Duration probe_timeout = 1s;
constexpr Duration hello_poll_interval = 5ms;
constexpr std::string_view damage_remedy =
    "it is replaced once another target serves every shard and has verified its own blocks. If an "
    "in-sync one waits for it after a reboot, or this error keeps changing, move this store aside";

// Each attempt claims the device exclusively, which would disturb the owner of another device.
bool is_fatal(ErrorCode code) {
  return code == ErrorCode::already_exists || code == ErrorCode::invalid_argument ||
         code == ErrorCode::busy;
}

}  // namespace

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

StoreOpener::StoreOpener(const NodeContext& context, TargetMember& member)
    : context_(context),
      member_(member),
      link_(context),
      copy_detector_(context),
      retry_timer_(context.loop.create_timer([this] { is_attempt_due_.notify_all(); })) {
  member_.subscribe_without_store(context_.loop, [this](ViewPointer view) {
    if (!std::exchange(view_, std::move(view))) {
      request_attempt();
      membership_changed_.notify_all();
    }
  });
  member_.wait_for_acceptance(context_.loop, [this] {
    is_accepted_ = true;
    membership_changed_.notify_all();
  });
  member_.wait_for_rejection(context_.loop, [this] {
    was_rejected_ = true;
    membership_changed_.notify_all();
  });
}

void StoreOpener::request_attempt() {
  is_attempt_requested_ = true;
  retry_timer_->start({});
}

Task<StoreOpener::OpenResult> StoreOpener::wait_for_store() {
  report_opening(StoreState::unavailable);
  while (true) {
    const TimePoint start_time = context_.loop.get_time();
    is_attempt_requested_ = false;
    link_.retire_last_link();
    // The operator has not seen the result of the first attempt, so that one drops nothing.
    const bool is_first_attempt = !first_failure_time_;
    const bool accepts_data_loss = !salvage_requests_.empty() && !is_first_attempt;
    OpenResult store = co_await open_existing_store(accepts_data_loss);
    bool is_final = store || is_fatal(store.error().code);
    if (!is_final) {
      first_failure_time_ = first_failure_time_.value_or(start_time);
      report_failure(store.error());
      copy_detector_.record_attempt(fault_ == Fault::blank);
      const bool is_format_due = is_replaceable() && !may_be_misread(start_time);
      if (is_format_due) {
        co_await confirm_serving_peers();
      }
      if ((is_format_due && is_replaceable()) || is_reset_ordered()) {
        store = co_await replace_store(store.error());
        if (!store && store.error().code == ErrorCode::no_space &&
            !link_.list_deleted_stores().empty() &&
            !std::exchange(lacks_space_beside_deleted_stores_, true)) {
          continue;
        }
        // Once the format has succeeded, the store is an existing one.
        is_final =
            store || (fault_ == Fault::unavailable ? is_fatal(store.error().code)
                                                   : store.error().code != ErrorCode::io_error);
        if (!is_final) {
          report_failure(store.error());
        }
      }
    }
    if (accepts_data_loss || is_final || is_first_attempt) {
      for (Callback<Status>& done : std::exchange(salvage_requests_, {})) {
        done(store ? Status() : forward_error(store));
      }
    }
    if (is_final) {
      stall_watch_.reset();
      absent_replicas_.clear();
      co_return store;
    }
    if (const Status status = start_absent_replicas(); !status) {
      co_return forward_error(status);
    }
    const Duration delay = retry_delay_factor * (context_.loop.get_time() - start_time);
    retry_timer_->start(is_attempt_requested_ ? Duration{} : std::max(delay, min_retry_delay));
    co_await is_attempt_due_.wait();
  }
}

Task<Status> StoreOpener::salvage_store() {
  request_attempt();
  is_forced_ = true;
  membership_changed_.notify_all();
  const std::string problem = problem_;
  const Status status = co_await await_callback<Status>(
      [this](auto done) { salvage_requests_.emplace_back(std::move(done)); });
  if (status && !problem.empty()) {
    context_.events.record_event("store_salvaged", context_.node.name, problem);
  }
  co_return problem.empty()
      ? add_error_context("a repeated command drops what it cannot recover", status)
      : status;
}

// The configuration's data_shard_count counts only at the format of the cluster.
StoreParameters StoreOpener::make_own_parameters() const {
  return make_store_parameters(
      context_.cluster, member_.get_target_id(),
      view_ ? static_cast<uint32_t>(view_->shards.size() - 1) : context_.cluster.data_shard_count);
}

Task<Status> StoreOpener::load_parameters(bool accepts_data_loss) {
  Result<StoreParameters> parameters = co_await read_store_parameters(context_);
  if (!parameters && accepts_data_loss && !is_fatal(parameters.error().code) &&
      parameters.error().code != ErrorCode::not_found) {
    Status status = copy_detector_.check_copy_is_complete();
    if (status) {
      status = co_await restore_superblock(context_, make_own_parameters());
      copy_detector_.forget_attempts();
    }
    parameters = status ? co_await read_store_parameters(context_) : forward_error(status);
  }
  co_return parameters.map([this](const StoreParameters& value) { parameters_ = value; });
}

// An open store is written to, and that of a refused target must stay as it is.
Task<> StoreOpener::wait_for_admission() {
  std::optional<RefusedStoreServer> server;
  if (!is_accepted_ && !is_forced_) {
    log_info("the opening of the store waits until the monitors accept this target");
  }
  while (!is_accepted_ && !is_forced_) {
    if (was_rejected_ && !server) {
      server.emplace(context_, get_shard_count());
    }
    co_await membership_changed_.wait();
  }
}

Task<StoreOpener::OpenResult> StoreOpener::open_existing_store(bool accepts_data_loss) {
  if (const Status status = co_await load_parameters(accepts_data_loss); !status) {
    co_return forward_error(status);
  }
  copy_detector_.record_attempt(false);
  co_await wait_for_admission();
  if (const Status status = copy_detector_.check_copy_is_complete(); !status) {
    co_return forward_error(status);
  }
  if (fault_ == Fault::blank) {
    fault_ = Fault::unavailable;
    absent_replicas_.clear();
    report_opening(StoreState::unavailable);
  }
  // Without a spare CPU, a thread that polls delays the one that would end its wait.
  const Duration poll_time = parameters_.get_group_count() < context_.runtime.get_cpu_count()
                                 ? context_.node.settings.target.poll_time
                                 : Duration::zero();
  while (group_loops_.size() < parameters_.get_group_count()) {
    EventLoop& loop =
        context_.runtime.create_loop(fmt::format("shard-group-{}", group_loops_.size()));
    loop.post([&loop, poll_time] {
      loop.claim_cpu();
      loop.set_poll_time(poll_time);
    });
    group_loops_.push_back(&loop);
  }
  std::vector<EventLoop*> loops(group_loops_.begin(),
                                group_loops_.begin() + parameters_.get_group_count());
  const DurablePositionQuery query_positions = [this](Callback<KnownPositions> done) {
    tasks_.spawn(find_durable_positions(), std::move(done));
  };
  const auto check_before_writes = [this] {
    return copy_detector_.check_is_unwritten().map([this] { copy_detector_.forget_attempts(); });
  };
  const StoreRecoveryOptions options{.query_positions = query_positions,
                                     .accepts_data_loss = accepts_data_loss,
                                     .read_counter = read_counter_,
                                     .check_before_writes = check_before_writes};
  co_return co_await open_store(context_, member_.get_target_id(), std::move(loops), options);
}

// A marker is written before its position is acknowledged, but another machine may have used the
// disk since. A committed record has been durable on every target that is in sync (I12), and the
// floor covers every commit of a target that is the only one (I22).
Task<KnownPositions> StoreOpener::find_durable_positions() {
  if (!view_ && !is_forced_) {
    log_info("the end of the log is torn or damaged; waiting for the monitors' view");
  }
  while (!view_ && !is_forced_) {
    co_await membership_changed_.wait();
  }
  if (!view_) {
    co_return KnownPositions{};  // The monitors send a replaced target no view.
  }
  const bool has_retried =
      first_failure_time_ && context_.loop.get_time() - *first_failure_time_ >= min_retry_time;
  if (has_retried) {
    co_await confirm_serving_peers();
  }
  const ViewPointer view = view_;
  const TargetId self = member_.get_target_id();
  KnownPositions known{.positions = DurablePositions(get_shard_count()),
                       .is_view_unconfirmed = member_.is_view_unconfirmed(),
                       .has_retried = has_retried};
  for (uint32_t index = 0; index < std::min(get_shard_count(), view->shards.size()); ++index) {
    const ShardId shard{index};
    const ShardEntry& entry = view->get_shard(shard);
    const Result<PositionMarker> marker = PositionMarker::open_marker(context_, shard);
    const auto marked = marker ? marker->read_position() : std::nullopt;
    const bool is_sole_copy =
        entry.in_sync == std::vector{self} && entry.unconfirmed_exclusions.empty();
    const bool is_covered = !entry.is_replica(self) || (has_retried && is_served_by_peer(shard));
    if (!is_covered) {
      known.positions[index] =
          std::max(marked ? marked->position : LogPosition{},
                   entry.is_in_sync(self) ? entry.committed_floor : LogPosition{});
    }
    if (is_covered || is_sole_copy ||
        (marked && marked->generation == view->get_target(self).generation)) {
      known.exact_shards.insert(shard);
    }
  }
  co_return known;
}

// A primary repeats its hello at each tick, which is at most heartbeat_interval.
Task<> StoreOpener::confirm_serving_peers() {
  const Duration timeout = probe_timeout + 2 * context_.node.settings.heartbeat_interval;
  const TimePoint start_time = context_.loop.get_time();
  const auto is_unconfirmed = [start_time](const auto& replica) {
    return replica->is_hello_older_than(start_time);
  };
  while (std::ranges::any_of(absent_replicas_, is_unconfirmed) &&
         context_.loop.get_time() - start_time < timeout) {
    co_await sleep_for(context_.loop, hello_poll_interval);
  }
  // A hello may have been in the receive buffer for all of a pause of this process.
  const bool was_paused = context_.loop.get_time() - start_time > timeout + probe_timeout;
  for (const auto& replica : absent_replicas_) {
    if (was_paused || is_unconfirmed(replica)) {
      replica->discard_hello();
    }
  }
}

bool StoreOpener::is_served_by_peer(ShardId shard) const {
  return std::ranges::any_of(absent_replicas_, [&](const auto& replica) {
    return replica->get_shard() == shard && replica->is_replaceable();
  });
}

// A missing file is a lost store only in an empty data directory.
Status StoreOpener::check_may_create_file() const {
  const std::string& path = context_.node.store_path;
  const std::string mount_point =
      view_ ? view_->get_target(member_.get_target_id()).store_mount_point : "";
  return context_.runtime.check_file_location(path, mount_point).and_then([&]() -> Status {
    if (!view_ || !path.starts_with(context_.node.data_directory + "/")) {
      return make_error(ErrorCode::unavailable, "{} does not exist", path);
    }
    return {};
  });
}

void StoreOpener::report_failure(const Error& cause) {
  if (cause.code == ErrorCode::corruption) {
    report_fault(Fault::damaged, cause.message, damage_remedy);
  } else if (cause.code == ErrorCode::unavailable) {
    report_fault(Fault::unavailable, cause.message,
                 "check store_path, and erase the store if another target serves every shard");
  } else if (cause.code == ErrorCode::inconclusive || cause.code == ErrorCode::io_error) {
    report_fault(Fault::unavailable, cause.message,
                 "it is read again until it opens. If the fault lasts, and an in-sync peer has "
                 "opened a store that is no old copy, stop this target, move this store aside, and "
                 "start it. If neither target opens its store, keep both, and force one. Otherwise "
                 "put its current disk back, or force this target first");
  } else if (cause.code == ErrorCode::outdated) {
    report_fault(Fault::unavailable, cause.message, "it is left unchanged");
  } else if (cause.code != ErrorCode::not_found) {
    report_fault(Fault::unavailable, cause.message, "correct that, and the target opens it");
  } else {
    report_missing_store(cause);
  }
}

// I3: a device that returns only zeros is new only if it is known to be another one.
bool StoreOpener::is_registered_device() const {
  const StoreRegistration& registered =
      view_->get_target(member_.get_target_id()).store_registration;
  const Result<FileAttributes> file = context_.runtime.inspect_file(context_.node.store_path);
  return registered.store_id != StoreId{} && file && !file->is_empty &&
         (file->device_id == registered.device_id || file->device_id == 0 ||
          registered.device_id == 0);
}

void StoreOpener::report_missing_store(const Error& cause) {
  const bool has_file = context_.loop.open_file(context_.node.store_path).has_value();
  if (const Status status = check_may_create_file(); !status && !has_file) {
    report_fault(
        Fault::unavailable, status.error().message,
        "attach or mount it, and the target opens it. Only if it is lost for good, provide "
        "a blank device or an empty file instead");
  } else if (!view_) {
    report_fault(Fault::unavailable, cause.message, "it waits for the monitors' view");
  } else if (is_registered_device()) {
    report_fault(Fault::damaged, cause.message + ", but it is the device that held the store",
                 damage_remedy);
  } else if (lacks_space_beside_deleted_stores_) {
    report_fault(Fault::damaged,
                 cause.message + ", and a new store needs the space of the deleted one",
                 damage_remedy);
  } else {
    report_fault(Fault::blank, cause.message,
                 "stop the target and restore it, or else an empty one is created once another "
                 "target serves every shard");
  }
}

void StoreOpener::report_fault(Fault fault, const std::string& cause, std::string_view remedy) {
  stall_watch_.reset();
  if (std::exchange(fault_, fault) != fault) {
    absent_replicas_.clear();
  }
  std::string problem = fmt::format("no usable store ({}); {}", cause, remedy);
  const std::vector<std::string> deleted_paths = link_.list_deleted_stores();
  for (const std::string& path : deleted_paths) {
    problem += fmt::format(". A deleted store is kept as {}; rename it to restore it", path);
  }
  if (std::exchange(problem_, problem) != problem) {
    problem_time_ = context_.loop.get_time();
    log_warning("{}", problem);
  }
  member_.set_store_report(
      {.state = fault == Fault::blank ? StoreState::blank : StoreState::unavailable,
       .problem = problem,
       .has_deleted_store = !deleted_paths.empty()});
}

// No spare replaces a target that reports no problem, so a stall must become one.
void StoreOpener::report_opening(StoreState state) {
  member_.set_store_report(
      {.state = state, .has_deleted_store = !link_.list_deleted_stores().empty()});
  stall_watch_.emplace().spawn(report_stalled_opening(state));
}

Task<> StoreOpener::report_stalled_opening(StoreState state) {
  const Duration timeout = std::max(min_reported_disk_stall, context_.node.settings.spare_delay);
  bool is_stalled = false;
  while (true) {
    const uint64_t read_count = *read_counter_;
    const bool had_view = view_ != nullptr;  // The recovery can wait for one.
    co_await sleep_for(context_.loop, is_stalled ? min_retry_delay : timeout);
    if (is_stalled != (had_view && *read_counter_ == read_count)) {
      is_stalled = !is_stalled;
      member_.set_store_report(
          {.state = state,
           .problem = is_stalled ? fmt::format("no usable store (its opening has read nothing for "
                                               "{} s); check its disk",
                                               timeout / 1s)
                                 : "",
           .has_deleted_store = !link_.list_deleted_stores().empty()});
    }
  }
}

Status StoreOpener::start_absent_replicas() {
  if (!view_ || !absent_replicas_.empty()) {
    return {};
  }
  const auto on_replaceable = [this] {
    if (is_replaceable()) {
      request_attempt();
    }
  };
  for (uint32_t shard = 0; shard < view_->shards.size(); ++shard) {
    if (!view_->shards[shard].is_replica(member_.get_target_id())) {
      continue;
    }
    absent_replicas_.push_back(
        std::make_unique<AbsentReplica>(context_, ShardId{shard}, member_, fault_, on_replaceable));
    if (Status status = absent_replicas_.back()->start_listening(); !status) {
      return status;
    }
  }
  return {};
}

bool StoreOpener::is_replaceable() const {
  const auto is_own_shard = [this](const ShardEntry& entry) {
    return entry.is_replica(member_.get_target_id());
  };
  return fault_ != Fault::unavailable && view_ &&
         (fault_ == Fault::blank ||
          std::ranges::all_of(absent_replicas_, &AbsentReplica::is_peer_verified)) &&
         std::ranges::count_if(absent_replicas_, &AbsentReplica::is_replaceable) ==
             std::ranges::count_if(view_->shards, is_own_shard);
}

// Only decide_volume_reset() forces a process that has not opened a store.
bool StoreOpener::is_reset_ordered() const {
  const auto is_forced = [this](const ShardEntry& entry) {
    return entry.primary_incarnation == member_.get_incarnation() &&
           entry.epoch == entry.override_epoch;
  };
  return fault_ == Fault::blank && view_ && view_->unconfirmed_overrides.empty() &&
         std::ranges::all_of(view_->shards, is_forced);
}

// The error names a checksum of the damaged bytes, so it changes if they differ between reads.
bool StoreOpener::may_be_misread(TimePoint attempt_time) const {
  return fault_ == Fault::damaged && attempt_time - problem_time_ < min_retry_time;
}

// I3: an empty store is created only once another target serves every shard, or after a reset.
Task<StoreOpener::OpenResult> StoreOpener::replace_store(Error cause) {
  uint64_t peer_data_capacity = 0;
  for (const auto& replica : absent_replicas_) {
    peer_data_capacity = std::max(peer_data_capacity, replica->get_peer_capacity());
  }
  if (lacks_space_beside_deleted_stores_) {
    link_.remove_deleted_stores();
  }
  report_opening(fault_ == Fault::blank ? StoreState::blank : StoreState::unavailable);
  const Status status = co_await format_store(
      context_, make_own_parameters(),
      fault_ == Fault::damaged ? FormatMode::reinitialize : FormatMode::preserve_data,
      peer_data_capacity, view_->checksum_key, read_counter_);
  copy_detector_.forget_attempts();
  if (!status) {
    co_return forward_error(status);
  }
  remove_staging_file(context_);
  increment_counter<"replication.store_replaced">();
  context_.events.record_event("store_replaced", context_.node.name, cause.message);
  fault_ = Fault::unavailable;
  co_return co_await open_existing_store(false);
}

}  // namespace fencevol
