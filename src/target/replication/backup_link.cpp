#include "target/replication/backup_link.h"

#include "base/backoff.h"
#include "base/counters.h"
#include "base/log.h"
#include "target/replication/log_history.h"
#include "target/replication/peer_channel.h"

namespace fencevol {
namespace {

// The lost connection and one immediate reconnect.
constexpr int unreachable_failure_count = 2;
// A peer whose disk works may delay commits for this many timeouts, while it compacts for example.
constexpr int busy_timeout_count = 10;
constexpr Duration fail_back_turn_duration = 3s;
constexpr Backoff resync_backoff{250ms, 8s};

}  // namespace

BackupLink::BackupLink(ReplicaCore& core, BlockRepairer& repairer, const ShippingState& shipping,
                       TargetId peer, Callback<> on_acknowledgement)
    : core_(core),
      repairer_(repairer),
      shipping_(shipping),
      peer_(peer),
      on_acknowledgement_(std::move(on_acknowledgement)),
      is_required_(is_in_sync(core.get_entry(), peer)),
      last_contact_(core.get_time()),
      last_progress_(last_contact_),
      stable_since_(last_contact_) {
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
  return resync_ && resync_->is_blocking_commits() ? 0 : UINT64_MAX;
}

// The peer's disk has completed no write for the timeout, or commits wait for the peer and for
// busy_timeout_count timeouts it has received no record or its log has completed no write.
bool BackupLink::is_peer_stalled() const {
  const PeerTimeouts& timeouts = core_.timeouts;
  return (peer_disk_stall_ >= timeouts.get_timeout() &&
          timeouts.is_peer_stalled(last_contact_ - peer_disk_stall_)) ||
         timeouts.is_peer_stalled(last_progress_ +
                                  (busy_timeout_count - 1) * timeouts.get_timeout());
}

// I18: each store is filled by records that the other has no room for. Only an exclusion lets them
// be committed or truncated.
bool BackupLink::are_both_stores_blocked(std::optional<Duration> peer_stall) const {
  if (!peer_stall || shipping_.records.empty()) {
    return false;
  }
  const std::optional<Duration> own_stall = core_.store.get_space_stall();
  return own_stall && std::max(*own_stall, *peer_stall) >= core_.timeouts.get_timeout();
}

std::optional<ExclusionReason> BackupLink::get_failure() const {
  if (is_peer_full_) {
    return ExclusionReason::peer_full;
  }
  if (is_log_incompatible_) {
    return ExclusionReason::peer_behind;
  }
  if (failure_count_ >= unreachable_failure_count) {
    return ExclusionReason::peer_unreachable;
  }
  if (core_.timeouts.is_peer_silent(last_contact_)) {
    return ExclusionReason::peer_silent;
  }
  if (is_peer_stalled() || core_.should_exclude_slow_peer(peer_disk_speed_)) {
    return ExclusionReason::peer_stalled;
  }
  return std::nullopt;
}

std::optional<TimePoint> BackupLink::get_stable_since() const {
  if (state_ != State::streaming || is_peer_stopping_ || get_failure() ||
      !is_in_sync(core_.get_entry(), peer_)) {
    return std::nullopt;
  }
  return stable_since_;
}

std::optional<ShardChange> BackupLink::get_change() const {
  if (!is_required_) {
    return std::nullopt;
  }
  if (const std::optional<ExclusionReason> reason = get_failure()) {
    return core_.make_exclusion(peer_, *reason);
  }
  if (core_.view->is_out_of_service(peer_)) {
    if (is_peer_closing_intact_store() &&
        !(exit_verification_ && exit_verification_->is_complete)) {
      return std::nullopt;
    }
    return core_.make_exclusion(peer_, ExclusionReason::peer_drained);
  }
  if (!is_in_sync(core_.get_entry(), peer_) &&
      acknowledged_lsn_ >= std::max(get_committed_lsn(), join_lsn_)) {
    return ShardChange{.kind = ShardChangeKind::add_peer,
                       .revision = core_.get_entry().revision,
                       .peer = peer_,
                       .peer_incarnation = peer_incarnation_};
  }
  return std::nullopt;
}

std::string BackupLink::describe_wait() const {
  const std::string& name = core_.get_target_name(peer_);
  if (exit_verification_ && !exit_verification_->is_complete) {
    return fmt::format("verifying its own copy before {} closes its lost store", name);
  }
  if (format_verification_ && !format_verification_->is_complete) {
    std::string reason =
        fmt::format("verifying its own copy before the damaged store of {} is formatted", name);
    if (const UnverifiedBlocks& blocks = format_verification_->unverified_blocks; !blocks.empty()) {
      reason += fmt::format(
          ", which waits until extent {} is readable or overwritten; repair that target's disk, "
          "move its store aside, or give the blocks up with `fencevol check --repair "
          "--allow-degraded`",
          blocks.begin()->first);
    }
    return reason;
  }
  if (verification_ == Verification::running) {
    std::string reason = fmt::format("verifying its own copy before {} is copied in full", name);
    if (!unverified_blocks_.empty()) {
      reason += fmt::format(
          ", which waits until extent {} is readable on either target; keep both running, or give "
          "the blocks up with `fencevol check --repair --allow-degraded`",
          unverified_blocks_.begin()->first);
    }
    return reason;
  }
  if (state_ == State::copying && resync_->get_unreadable_extent()) {
    return fmt::format(
        "the resync of {} waits until extent {} is readable or overwritten; keep this target's "
        "disk, or give the blocks up with `fencevol check --repair --allow-degraded`",
        name, *resync_->get_unreadable_extent());
  }
  if (is_rejoin_deferred()) {
    return fmt::format("{} stays out of sync until its disk is no longer slow", name);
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
          is_peer_full_ |= is_required_ && reply.error().code == ErrorCode::no_space;
          on_connection_failure(reply.error());
        }
      },
      [this](const Error& error) { on_connection_failure(error); });
  connection_->send(PeerHello{core_.make_sender(), core_.store.get_data_capacity(),
                              format_verification_ && format_verification_->is_complete});
}

void BackupLink::close_connection(const Error& error) {
  if (state_ == State::copying || state_ == State::streaming) {
    log_info("shard {}: session with {} ended: {}", core_.shard, core_.get_target_name(peer_),
             error.message);
  }
  if (resync_) {
    increment_counter<"replication.resync_interrupted">();
    const bool has_progressed =
        error.code != ErrorCode::no_space && acknowledged_progress_.copied_bytes != 0;
    if (has_progressed) {
      resync_retry_count_ = 0;
    }
    next_resync_time_ = core_.get_time() + resync_backoff.get_limit(resync_retry_count_++);
  }
  if (verification_ == Verification::complete) {
    verification_ = Verification::none;
  }
  state_ = State::disconnected;
  connection_.reset();
  resync_.reset();
  limiter_.reset();
  peer_disk_stall_ = {};
  peer_disk_speed_ = {};
  core_.schedule_update();
  fail_digest_requests(error);
}

void BackupLink::on_connection_failure(const Error& error) {
  close_connection(error);
  failure_count_ = std::min(failure_count_ + 1, unreachable_failure_count);
  if (is_required_ && failure_count_ < unreachable_failure_count) {
    open_connection();
  }
}

void BackupLink::on_reply(const PeerReply& reply) {
  last_contact_ = core_.get_time();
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

// I3: a store that only reads as damaged may have the last intact copy of a block. The hellos
// continue meanwhile, so the resync starts as soon as that store opens.
void BackupLink::update_format_verification(const ReplicaStatus& status) {
  if (!status.has_damaged_store || status.incarnation != peer_incarnation_) {
    format_verification_.reset();
  }
  if (status.has_damaged_store && shipping_.is_log_committed && !format_verification_) {
    format_verification_ = std::make_unique<CopyVerification>();
    format_verification_->tasks.spawn(verify_before_format(*format_verification_));
  }
}

Task<> BackupLink::verify_before_format(CopyVerification& verification) {
  co_await verify_all_blocks(core_, verification.unverified_blocks);
  verification.is_complete = true;
}

bool BackupLink::is_peer_closing_intact_store() const {
  return is_in_sync(core_.get_entry(), peer_) && core_.view->is_out_of_service(peer_) &&
         core_.view->get_target(peer_).store_condition == StoreCondition::lost;
}

// I3: the peer exits after its last exclusion. Until then it can supply blocks that are corrupt
// here.
void BackupLink::update_exit_verification() {
  if (!is_peer_closing_intact_store()) {
    exit_verification_.reset();
  } else if (!exit_verification_) {
    exit_verification_ = std::make_unique<CopyVerification>();
    exit_verification_->tasks.spawn(verify_before_exit(*exit_verification_));
  }
}

Task<> BackupLink::verify_before_exit(CopyVerification& verification) {
  co_await verify_common_blocks(core_, repairer_, get_committed_lsn(),
                                verification.unverified_blocks);
  verification.is_complete = true;
  core_.schedule_update();
}

void BackupLink::on_status(const ReplicaStatus& status) {
  update_format_verification(status);
  peer_incarnation_ = status.incarnation;
  data_capacity_ = status.data_capacity;
  peer_disk_speed_ = status.disk_speed;
  accepts_hand_over_ = false;
  core_.schedule_update();
  if (!is_required_) {
    // Until the log is committed, the peer's committed prefix may be longer than this one.
    if (status.disk == DiskState::absent || !shipping_.is_log_committed) {
      close_connection({ErrorCode::unavailable, "the resync cannot start yet"});
    } else {
      begin_resync(status);
    }
    return;
  }
  is_log_incompatible_ = !can_resume(status);
  if (is_log_incompatible_) {
    increment_counter<"replication.backup_log_incompatible">();
    // A peer that lost records must not count with its earlier acknowledgements.
    acknowledged_lsn_ = 0;
    close_connection({ErrorCode::stale, "the peer's log cannot be continued"});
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

// An override may have discarded records whose blocks an earlier resync copied to the peer.
bool BackupLink::can_continue(const ResyncCursor& cursor) const {
  return contains_position(core_.store.get_committed_state(), cursor.position) &&
         cursor.position.epoch >= core_.get_entry().override_epoch;
}

void BackupLink::begin_resync(const ReplicaStatus& status) {
  if (const auto& cursor = status.resync_cursor; cursor && can_continue(*cursor)) {
    core_.record_event(
        "resync", peer_,
        fmt::format("from LSN {} to {}; it continues the copy of {}", cursor->base_lsn,
                    get_committed_lsn(), format_position(cursor->position)));
    start_copy(ContinueResync{}, status, *cursor);
    return;
  }
  const Lsn common_lsn =
      find_common_lsn(core_.store.get_committed_state(), status.epoch_starts, status.position);
  const Lsn kept_lsn = std::min(common_lsn, std::max(status.durable_lsn, status.committed_lsn));
  Lsn base_lsn = kept_lsn;
  if (base_lsn < status.committed_lsn || status.resync_cursor || status.needs_full_copy ||
      get_position_at(core_.store.get_committed_state(), common_lsn).epoch <
          core_.get_entry().override_epoch) {
    // The metadata shard keeps its old blocks during the copy.
    if (common_lsn != 0 && core_.shard != metadata_shard &&
        verification_ != Verification::complete) {
      close_connection({ErrorCode::unavailable, "the resync cannot start yet"});
      tasks_.spawn(verify_own_copy(common_lsn));
      return;
    }
    increment_counter<"replication.resync_base_unusable">();
    base_lsn = 0;
  }
  core_.record_event("resync", peer_,
                     fmt::format("from LSN {} to {}; its log ends at {}", base_lsn,
                                 get_committed_lsn(), format_position(status.position)));
  // I15: a full copy of the metadata is staged from empty, so it lacks no discard.
  const bool begins_empty = base_lsn == 0 && core_.shard == metadata_shard;
  start_copy(BeginResync{base_lsn, kept_lsn}, status,
             {.base_lsn = base_lsn,
              .discard_lsn = begins_empty ? get_committed_lsn() : base_lsn,
              .stamp_lsn = base_lsn});
}

// The peer may have the only intact copy of a block.
Task<> BackupLink::verify_own_copy(Lsn common_lsn) {
  increment_counter<"replication.verified_before_full_copy">();
  verification_ = Verification::running;
  co_await verify_common_blocks(core_, repairer_, common_lsn, unverified_blocks_);
  verification_ = Verification::complete;
}

void BackupLink::start_copy(const PeerRequest& order, const ReplicaStatus& status,
                            ResyncCursor cursor) {
  state_ = State::copying;
  verification_ = Verification::none;
  acknowledged_lsn_ = 0;
  acknowledged_progress_ = {};
  last_progress_ = last_contact_;
  connection_->send(order);
  // Only a host reuses extents.
  const bool is_unstamped = status.may_lack_stamps && !core_.view->hosts.empty();
  resync_ = std::make_unique<ResyncSource>(
      core_, repairer_, limiter_.emplace(core_), std::move(cursor),
      is_unstamped ? std::optional(peer_) : std::nullopt,
      std::holds_alternative<ContinueResync>(order),
      [this](const PeerRequest& request) { connection_->send(request); });
  send_keepalive();
}

void BackupLink::finish_copy_if_complete() {
  if (state_ != State::copying || !resync_->is_complete() || is_rejoin_deferred()) {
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
  if (failure_count_ != 0 || acknowledgement.is_stopping != is_peer_stopping_ ||
      acknowledgement.disk_stall >= core_.timeouts.get_timeout() ||
      !is_in_sync(core_.get_entry(), peer_)) {
    core_.schedule_update();
  }
  failure_count_ = 0;
  is_peer_stopping_ = acknowledgement.is_stopping;
  accepts_hand_over_ = acknowledgement.accepts_hand_over;
  peer_disk_stall_ = acknowledgement.disk_stall;
  peer_disk_speed_ = acknowledgement.disk_speed;
  quota_limit_ = acknowledgement.quota_limit;
  if (is_required_ && are_both_stores_blocked(acknowledgement.space_stall)) {
    increment_counter<"replication.logs_blocked_by_tails">();
    is_peer_full_ = true;
    core_.schedule_update();
  }
  // This shard's records may be behind another shard's backlog in the peer's log.
  if (is_required_ && acknowledgement.log_sequence &&
      acknowledgement.log_sequence != peer_log_sequence_) {
    peer_log_sequence_ = *acknowledgement.log_sequence;
    last_progress_ = last_contact_;
  }
  if (resync_ && acknowledgement.progress != acknowledged_progress_) {
    acknowledged_progress_ = acknowledgement.progress;
    last_progress_ = last_contact_;
    resync_->on_progress(acknowledgement.progress);
  }
  if (state_ == State::streaming && acknowledgement.durable_lsn > acknowledged_lsn_) {
    acknowledged_lsn_ = acknowledgement.durable_lsn;
    last_progress_ = last_contact_;
    if (resync_) {
      // I15: commits wait for the joiner from here on, before it is proposed.
      increment_counter<"replication.resync_completed">();
      core_.record_event("resynced", peer_, fmt::format("{} bytes", resync_->get_sent_bytes()));
      resync_.reset();
      resync_retry_count_ = 0;
      is_required_ = true;
      join_lsn_ = core_.store.get_durable_lsn();
    }
  }
  on_acknowledgement_();
}

void BackupLink::ship_record(const UncommittedRecord& record) {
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
  } else if (std::holds_alternative<ShardQuota>(record.header.body)) {
    send_keepalive();  // The backup frees space only when it learns of the commit.
  }
}

bool BackupLink::is_rejoin_deferred() const {
  return state_ == State::copying && core_.should_keep_slow_peer_out(peer_disk_speed_);
}

// I18: an in-sync peer would have stored these blocks too, so they must not keep a joiner out.
uint64_t BackupLink::get_metadata_overflow() const {
  if (data_capacity_.value_or(0) < core_.store.get_data_capacity()) {
    return 0;
  }
  return core_.store.get_metadata_overflow(core_.conditions.count_granted_data_blocks());
}

// I18: the joiner will need what this store has reserved for all shards.
bool BackupLink::does_copy_fit() const {
  const ShardStore& store = core_.store;
  if (!core_.view->is_fully_in_sync(core_.get_self())) {
    return false;
  }
  const uint64_t deficit =
      subtract_saturating(store.get_data_capacity(), data_capacity_.value_or(0));
  if (deficit == 0) {
    return store.get_live_block_count() <= store.get_joiner_quota_limit() + get_metadata_overflow();
  }
  // A smaller store has a smaller reserve for the metadata, which therefore counts as data.
  const uint64_t needed_count =
      std::max(store.get_live_block_count(), store.get_committed_state().quota.granted_count) +
      core_.conditions.live_block_counts[to_integer(metadata_shard)];
  return core_.shard != metadata_shard && needed_count + deficit <= store.get_quota_limit();
}

std::vector<BlockSet> BackupLink::abandon_unreadable_blocks() {
  if (state_ == State::copying) {
    return resync_->abandon_unreadable_blocks();
  }
  std::vector<BlockSet> blocks;
  UnverifiedBlocks& unverified =
      format_verification_ ? format_verification_->unverified_blocks : unverified_blocks_;
  for (const auto& [extent, mask] : std::exchange(unverified, {})) {
    blocks.push_back({extent, mask});
  }
  return blocks;
}

void BackupLink::send_keepalive() {
  if (state_ == State::copying || state_ == State::streaming) {
    connection_->send(
        Keepalive{.committed_lsn = get_committed_lsn(),
                  .resync_remaining_bytes = resync_ ? resync_->get_remaining_bytes() : 0,
                  .disk_speed = core_.disk_speed.get_speed(),
                  .does_copy_fit = does_copy_fit(),
                  .metadata_overflow = get_metadata_overflow()});
  }
}

void BackupLink::on_revision_change() {
  const bool is_peer_in_sync = is_in_sync(core_.get_entry(), peer_);
  // The new revision voids every earlier add_peer request, so the peer need not be awaited.
  if (is_required_ && !is_peer_in_sync) {
    core_.record_event("exclusion", peer_, "the primary continues without it");
    close_connection({ErrorCode::stale, "the peer is not in sync"});
    is_log_incompatible_ = false;
    is_peer_full_ = false;
  }
  // I16: the acknowledgements of a replaced machine say nothing about its successor's disk.
  if (state_ != State::disconnected &&
      core_.view->get_target(peer_).generation != peer_generation_) {
    close_connection({ErrorCode::stale, "another machine has become the peer"});
  }
  is_required_ = is_peer_in_sync;
  stable_since_ = core_.get_time();
}

// A resync that did not fit beside another shard's only copy may fit once that shard is in sync.
void BackupLink::end_backoff_if_a_replica_joined() {
  size_t in_sync_count = 0;
  for (const ShardEntry& entry : core_.view->shards) {
    in_sync_count += entry.in_sync.size();
  }
  if (in_sync_count > std::exchange(in_sync_count_, in_sync_count)) {
    resync_retry_count_ = 0;
    next_resync_time_ = {};
  }
}

void BackupLink::on_tick() {
  update_exit_verification();
  end_backoff_if_a_replica_joined();
  const TimePoint now = core_.get_time();
  if (!is_required_ && core_.view->is_out_of_service(peer_)) {
    format_verification_.reset();
    if (state_ != State::disconnected) {
      close_connection({ErrorCode::unavailable, "the peer is drained"});
    }
    return;
  }
  if (get_commit_limit() >= core_.store.get_durable_lsn()) {
    last_progress_ = now;
  }
  if (state_ != State::disconnected &&
      core_.timeouts.has_elapsed(std::max(last_contact_, connect_time_))) {
    increment_counter<"replication.link_silent">();
    close_connection({ErrorCode::timeout, "no message within target_timeout"});
  } else if (resync_ && core_.timeouts.has_elapsed(last_progress_)) {
    if (state_ == State::copying) {
      resync_->rewind_cursor();
    } else {
      close_connection({ErrorCode::timeout, "the joiner made no progress within target_timeout"});
    }
  }
  if (is_rejoin_deferred() && resync_->is_blocking_commits()) {
    close_connection({ErrorCode::timeout, "the joiner's disk is too slow"});
    next_resync_time_ = now + resync_backoff.max_limit;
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
  } else if (is_required_ || (now >= next_resync_time_ && verification_ != Verification::running)) {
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
