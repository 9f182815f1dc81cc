#include "target/replication/backup_link.h"

#include "base/counters.h"
#include "base/log.h"
#include "target/replication/log_history.h"
#include "target/replication/peer_channel.h"

namespace fencevol {
namespace {

constexpr Duration fail_back_turn_duration = 3s;

}  // namespace

BackupLink::BackupLink(ReplicaCore& core, BlockRepairer& repairer, const ShippingState& shipping,
                       TargetId peer, Callback<> on_acknowledgement)
    : core_(core),
      repairer_(repairer),
      shipping_(shipping),
      peer_(peer),
      on_acknowledgement_(std::move(on_acknowledgement)),
      health_(core),
      erase_guard_(core, repairer, peer),
      planner_(core, erase_guard_, peer),
      is_required_(core.get_entry().is_in_sync(peer)),
      stable_since_(core.get_time()) {
  open_connection();
}

BackupLink::~BackupLink() {
  fail_digest_requests({ErrorCode::unavailable, "the shard's primary has changed"});
}

void BackupLink::fail_digest_requests(const Error& error) {
  for (auto& handler : std::exchange(digest_handlers_, {})) {
    handler(tl::unexpected(error));
  }
}

Lsn BackupLink::get_commit_limit() const {
  if (is_required_) {
    return acknowledged_lsn_;
  }
  return resync_ && resync_->is_blocking_commits() && !is_rejoin_deferred() ? 0 : UINT64_MAX;
}

std::optional<TimePoint> BackupLink::get_stable_since() const {
  if (state_ != State::streaming || is_peer_stopping_ || health_.get_failure() ||
      core_.should_exclude_slow_peer(peer_) || !core_.get_entry().is_in_sync(peer_)) {
    return std::nullopt;
  }
  return stable_since_;
}

std::optional<ShardChange> BackupLink::get_change() const {
  if (!is_required_) {
    return std::nullopt;
  }
  if (const std::optional<ExclusionReason> reason = health_.get_failure()) {
    return core_.make_exclusion(peer_, *reason);
  }
  if (core_.should_exclude_slow_peer(peer_)) {
    return core_.make_exclusion(peer_, ExclusionReason::peer_slow);
  }
  if (core_.view->is_out_of_service(peer_)) {
    if (!erase_guard_.may_exclude_drained_peer()) {
      return std::nullopt;
    }
    return core_.make_exclusion(peer_, ExclusionReason::peer_drained);
  }
  if (!core_.get_entry().is_in_sync(peer_) &&
      acknowledged_lsn_ >= std::max(get_committed_lsn(), join_lsn_)) {
    return ShardChange{.kind = ShardChangeKind::add_peer,
                       .revision = core_.get_entry().revision,
                       .peer = peer_,
                       .peer_incarnation = peer_incarnation_};
  }
  return std::nullopt;
}

std::string BackupLink::describe_wait() const {
  if (std::string reason = erase_guard_.describe_wait(); !reason.empty()) {
    return reason;
  }
  const std::string& name = core_.get_target_name(peer_);
  if (state_ == State::copying && resync_->get_unreadable_extent()) {
    return fmt::format(
        "the resync of {} waits until extent {} is readable or overwritten; keep this target's "
        "disk, or give the blocks up with `fencevol check --repair --allow-degraded`",
        name, *resync_->get_unreadable_extent());
  }
  if (is_rejoin_deferred()) {
    return fmt::format("{} stays out of sync until it is no longer slow", name);
  }
  return {};
}

void BackupLink::open_connection() {
  state_ = State::greeting;
  peer_generation_ = core_.view->get_target(peer_).generation;
  connect_time_ = core_.get_time();
  std::unique_ptr<Stream> stream =
      core_.context.loop.connect(get_peer_endpoint(*core_.view, core_.shard, peer_));
  // A turn behind hundreds of hosts that write would take so long that the peer seemed silent.
  stream->prioritize_traffic();
  connection_ = std::make_unique<Connection<Result<PeerReply>, PeerRequest>>(
      std::move(stream),
      [this](Result<PeerReply>& reply) {
        if (reply) {
          on_reply(*reply);
        } else {
          if (is_required_ && reply.error().code == ErrorCode::no_space) {
            health_.record_full_store();
          }
          on_connection_failure(reply.error());
        }
      },
      [this](const Error& error) { on_connection_failure(error); });
  connection_->send(PeerHello{core_.make_sender(), core_.store.get_data_capacity(),
                              erase_guard_.may_format_store()});
}

void BackupLink::close_connection(const Error& error) {
  if (state_ == State::copying || state_ == State::streaming) {
    log_info("shard {}: session with {} ended: {}", core_.shard, core_.get_target_name(peer_),
             error.message);
  }
  if (resync_) {
    planner_.record_interruption(error.code != ErrorCode::no_space &&
                                 acknowledged_progress_.copied_bytes != 0);
  }
  erase_guard_.expire_full_copy_verification();
  state_ = State::disconnected;
  connection_.reset();
  resync_.reset();
  limiter_.reset();
  health_.record_disconnect();
  core_.schedule_update();
  fail_digest_requests(error);
}

void BackupLink::on_connection_failure(const Error& error) {
  close_connection(error);
  health_.record_connection_failure();
  if (is_required_ && !health_.is_unreachable()) {
    open_connection();
  }
}

void BackupLink::on_reply(const PeerReply& reply) {
  health_.record_contact();
  const auto* acknowledgement = std::get_if<Acknowledgement>(&reply);
  const auto* status = std::get_if<ReplicaStatus>(&reply);
  const auto* list = std::get_if<BlockList>(&reply);
  const auto* mapped = std::get_if<MappedBlocks>(&reply);
  const auto* digest = std::get_if<ReplicaDigest>(&reply);
  if (acknowledgement && state_ != State::greeting &&
      acknowledgement->durable_lsn <= core_.store.get_appended_state().position.lsn) {
    on_acknowledgement(*acknowledgement);
  } else if (status && state_ == State::greeting) {
    on_status(*status);
  } else if (list && state_ == State::copying) {
    resync_->on_block_list(*list);
  } else if (mapped && state_ == State::copying) {
    resync_->on_mapped_blocks(*mapped);
  } else if (digest && !digest_handlers_.empty()) {
    Callback<Result<ReplicaDigest>> handler = std::move(digest_handlers_.front());
    digest_handlers_.pop_front();
    handler(*digest);
  } else {
    on_connection_failure(
        {ErrorCode::protocol_violation, fmt::format("unexpected reply of type {} in link state {}",
                                                    reply.index(), to_integer(state_))});
  }
}

bool BackupLink::can_resume(const ReplicaStatus& status) const {
  const ShardState& state = core_.store.get_appended_state();
  return status.disk != DiskState::absent && contains_position(state, status.position) &&
         status.position.lsn + shipping_.records.size() >= state.position.lsn &&
         status.durable_lsn <= status.position.lsn && status.durable_lsn >= get_committed_lsn();
}

void BackupLink::on_status(const ReplicaStatus& status) {
  erase_guard_.update_format_verification(status, status.incarnation != peer_incarnation_,
                                          shipping_.is_log_committed);
  peer_incarnation_ = status.incarnation;
  data_capacity_ = status.data_capacity;
  accepts_hand_over_ = false;
  core_.schedule_update();
  if (!is_required_) {
    // Until the log is committed, the peer's committed prefix may be longer than this one.
    const bool may_start = status.disk != DiskState::absent && shipping_.is_log_committed;
    if (std::optional<ResyncPlan> plan = may_start ? planner_.plan_resync(status) : std::nullopt) {
      start_copy(status, std::move(*plan));
    } else {
      close_connection({ErrorCode::unavailable, "the resync cannot start yet"});
    }
    return;
  }
  const bool is_log_incompatible = !can_resume(status);
  health_.set_log_incompatible(is_log_incompatible);
  if (is_log_incompatible) {
    increment_counter<"replication.backup_log_incompatible">();
    // A peer that lost records must not count with its earlier acknowledgements.
    acknowledged_lsn_ = 0;
    close_connection({ErrorCode::outdated, "the peer's log cannot be continued"});
    return;
  }
  if (acknowledged_lsn_ != 0) {
    increment_counter<"replication.link_resumed">();
  }
  // A status acknowledges nothing: the peer's marker may not cover it.
  acknowledged_lsn_ = std::min(acknowledged_lsn_, status.durable_lsn);
  connection_->send(ResumeStreaming{});
  start_streaming(status.position.lsn);
}

void BackupLink::start_copy(const ReplicaStatus& status, ResyncPlan plan) {
  state_ = State::copying;
  erase_guard_.expire_full_copy_verification();
  acknowledged_lsn_ = 0;
  acknowledged_progress_ = {};
  health_.record_progress();
  connection_->send(plan.order);
  // Only a host reuses extents.
  const bool is_unstamped = status.may_lack_stamps && !core_.view->hosts.empty();
  resync_ = std::make_unique<ResyncSource>(
      core_, repairer_, limiter_.emplace(core_), std::move(plan.cursor),
      is_unstamped ? std::optional(peer_) : std::nullopt,
      std::holds_alternative<ContinueResync>(plan.order),
      [this](const PeerRequest& request) { connection_->send(request); });
  send_keepalive();
}

void BackupLink::update_copy() {
  if (state_ != State::copying) {
    return;
  }
  resync_->suspend_if_overflowing();
  if (!resync_->is_complete() || !resync_->is_backlog_short() || is_rejoin_deferred()) {
    return;
  }
  connection_->send(InstallState{core_.store.get_committed_state()});
  start_streaming(get_committed_lsn());
}

void BackupLink::start_streaming(Lsn peer_lsn) {
  state_ = State::streaming;
  stable_since_ = core_.get_time();
  send_keepalive();
  for (const UncommittedRecord& record : shipping_.records) {
    if (std::get<AppendRecord>(record.message).header.position.lsn > peer_lsn) {
      ship_record(record);
    }
  }
}

void BackupLink::on_acknowledgement(const Acknowledgement& acknowledgement) {
  if (acknowledgement.is_stopping != is_peer_stopping_ || !core_.get_entry().is_in_sync(peer_)) {
    core_.schedule_update();
  }
  health_.record_acknowledgement(acknowledgement, is_required_, !shipping_.records.empty());
  is_peer_stopping_ = acknowledgement.is_stopping;
  accepts_hand_over_ = acknowledgement.accepts_hand_over;
  quota_limit_ = acknowledgement.quota_limit;
  if (resync_ && acknowledgement.progress != acknowledged_progress_) {
    acknowledged_progress_ = acknowledgement.progress;
    health_.record_progress();
    resync_->on_progress(acknowledgement.progress);
  }
  if (state_ == State::streaming && acknowledgement.durable_lsn > acknowledged_lsn_) {
    acknowledged_lsn_ = acknowledgement.durable_lsn;
    health_.record_progress();
    if (resync_) {
      // I15: commits wait for the joiner from here on, before it is proposed.
      increment_counter<"replication.resync_completed">();
      core_.record_event("resynced", peer_, fmt::format("{} bytes", resync_->get_sent_bytes()));
      resync_.reset();
      planner_.record_completion();
      is_required_ = true;
      join_lsn_ = core_.store.get_durable_lsn();
    }
  }
  on_acknowledgement_();
}

void BackupLink::ship_record(const UncommittedRecord& record) {
  if (state_ == State::copying) {
    resync_->count_appended_record(std::get<AppendRecord>(record.message).header);
  }
  if (state_ != State::streaming) {
    return;
  }
  connection_->send(record.message);
  if (resync_) {
    resync_->count_streamed_record(record.data);
  }
}

void BackupLink::on_record_committed(const AppendRecord& record) {
  if (state_ == State::copying) {
    resync_->forward_record(record.header, record.data);
    if (resync_->is_blocking_commits()) {
      core_.schedule_update();
    }
  } else if (std::holds_alternative<ShardQuota>(record.header.body)) {
    send_keepalive();  // The backup frees space only when it learns of the commit.
  }
}

bool BackupLink::is_rejoin_deferred() const {
  return state_ == State::copying && core_.should_exclude_slow_peer(peer_);
}

std::vector<BlockSet> BackupLink::abandon_unreadable_blocks() {
  return state_ == State::copying ? resync_->abandon_unreadable_blocks()
                                  : erase_guard_.abandon_unreadable_blocks();
}

void BackupLink::send_keepalive() {
  if (state_ == State::copying || state_ == State::streaming) {
    connection_->send(
        Keepalive{.committed_lsn = get_committed_lsn(),
                  .resync_remaining_bytes = resync_ ? resync_->get_remaining_bytes() : 0,
                  .does_copy_fit = planner_.does_copy_fit(data_capacity_.value_or(0)),
                  .metadata_overflow = planner_.get_metadata_overflow(data_capacity_.value_or(0))});
  }
}

void BackupLink::on_revision_change() {
  const bool is_peer_in_sync = core_.get_entry().is_in_sync(peer_);
  // The new revision voids every earlier add_peer request, so the peer need not be awaited.
  if (is_required_ && !is_peer_in_sync) {
    core_.record_event("exclusion", peer_, "the primary continues without it");
    close_connection({ErrorCode::outdated, "the peer is not in sync"});
    health_.record_exclusion();
  }
  // I16: the acknowledgements of a replaced machine say nothing about its successor's disk.
  if (state_ != State::disconnected &&
      core_.view->get_target(peer_).generation != peer_generation_) {
    close_connection({ErrorCode::outdated, "another machine has become the peer"});
  }
  is_required_ = is_peer_in_sync;
  stable_since_ = core_.get_time();
}

void BackupLink::on_tick() {
  erase_guard_.update_exit_verification();
  if (shipping_.is_log_committed) {
    erase_guard_.update_replacement_verification();
  }
  planner_.end_backoff_if_a_replica_joined();
  const TimePoint now = core_.get_time();
  if (!is_required_ && core_.view->is_out_of_service(peer_)) {
    erase_guard_.cancel_format_verification();
    if (state_ != State::disconnected) {
      close_connection({ErrorCode::unavailable, "the peer is drained"});
    }
    return;
  }
  if (get_commit_limit() >= core_.store.get_durable_lsn()) {
    health_.record_idle_time(now);
  }
  if (state_ != State::disconnected &&
      core_.timeouts.has_elapsed(std::max(health_.get_last_contact(), connect_time_))) {
    increment_counter<"replication.link_silent">();
    close_connection({ErrorCode::timeout, "no message within target_timeout"});
  } else if (resync_ && core_.timeouts.has_elapsed(health_.get_last_progress())) {
    if (state_ == State::copying) {
      resync_->suspend_for_stalled_joiner();
    } else {
      close_connection({ErrorCode::timeout, "the joiner made no progress within target_timeout"});
    }
  }
  if (is_rejoin_deferred() && resync_->is_blocking_commits()) {
    close_connection({ErrorCode::timeout, "the joiner is too slow"});
    planner_.postpone_attempt();
  }
  // The lag behind a slow peer says nothing about the recovered one.
  if (const bool is_peer_slow = core_.should_exclude_slow_peer(peer_);
      std::exchange(was_peer_slow_, is_peer_slow) && !is_peer_slow) {
    planner_.end_backoff();
    if (limiter_) {
      limiter_->set_lagging(false);
    }
  }
  // The next shard's copy would keep this log from draining for the hand-over.
  if (!resync_ && (core_.view->get_preferred_primary(core_.shard) != peer_ ||
                   now - stable_since_ >= fail_back_turn_duration)) {
    limiter_.reset();
  }
  if (state_ == State::copying) {
    resync_->on_tick();
    core_.schedule_update();
  }
  if (state_ != State::disconnected) {
    send_keepalive();
  } else if (is_required_ || planner_.is_attempt_due(now)) {
    open_connection();
  }
}

void BackupLink::request_digest(Callback<Result<ReplicaDigest>> done) {
  if (state_ != State::streaming || !is_required_ || acknowledged_lsn_ < get_committed_lsn()) {
    done(make_error(ErrorCode::unavailable, "{} is not connected", core_.get_target_name(peer_)));
    return;
  }
  connection_->send(CompareDigest{get_committed_lsn()});
  digest_handlers_.push_back(std::move(done));
}

}  // namespace fencevol
