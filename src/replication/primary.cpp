#include "replication/primary.h"

#include "base/check.h"
#include "base/counters.h"
#include "replication/log_history.h"

namespace fencevol {

Primary::Primary(ReplicaCore& core, BlockRepairer& repairer, FailBackSchedule& fail_back,
                 ShardServiceFactory& create_service)
    : core_(core),
      store_(core.store),
      repairer_(repairer),
      fail_back_(fail_back),
      create_service_(create_service),
      epoch_(core.get_entry().epoch),
      revision_(core.get_entry().revision) {
  for (const TargetId peer : core_.get_entry().replicas) {
    if (peer != core_.get_self()) {
      links_.push_back(std::make_unique<BackupLink>(
          core_, repairer_, shipping_, peer,
          [this] {
            advance_commit();
            release_retained_quotas();
            deliver_quota_answer();
          },
          [this] { withdraw_raise_if_frozen(); }));
    }
  }
  // I18: the inherited quota is not raised to the live block count. That count includes blocks that
  // the log's tail discards, and their space may already belong to another shard.
  retained_quotas_.retain_quota(store_.get_quota(), shipping_.quota.sequence + 1);
  replace_quota(core_.reserved_quota);
  update_floor_client();
  start_lsn_ = append({}, StartEpoch{}, {});
  // A full store makes StartEpoch durable only after the recovered tail is committed.
  advance_commit();
}

Primary::~Primary() {
  service_lifetime_.reset();
  service_.reset();
  // I18: a later primary in this process must not inherit a request that no peer has agreed to.
  if (has_unagreed_quota_request()) {
    core_.reserved_quota = get_quota();
    core_.set_quota_restored(false);  // The request may have been for reclaimed credit.
  }
}

Lsn Primary::append(std::vector<AppliedRequest> requests, RecordBody body, Bytes data) {
  FENCEVOL_CHECK(!is_paused_, "shard={}", core_.shard);
  const Lsn lsn = store_.get_appended_state().position.lsn + 1;
  UncommittedRecord& record = shipping_.records.emplace_back();
  record.data = std::move(data);
  const AppendRecord& message = record.message.emplace<AppendRecord>(AppendRecord{
      {{epoch_, lsn}, std::move(requests), std::move(body)}, record.data, get_store_commit().lsn});
  store_.append(message.header, message.data);
  for (const auto& link : links_) {
    link->ship_record(record);
  }
  uncommitted_bytes_ += message.data.size();
  ++core_.statistics.appended_record_count;
  core_.statistics.appended_bytes += message.data.size();
  return lsn;
}

void Primary::advance_commit() {
  // I12: durable here and on every target that is or may be in sync.
  Lsn lsn = store_.get_durable_lsn();
  for (const auto& link : links_) {
    lsn = std::min(lsn, link->get_commit_limit());
  }
  // I22. No host learns of the commits before StartEpoch until that is committed too.
  if (floor_client_) {
    if (lsn >= start_lsn_) {
      floor_client_->request_floor(lsn);
    }
    lsn = std::min(lsn, std::max(floor_client_->get_saved_lsn(), start_lsn_ - 1));
  }
  if (lsn <= get_store_commit().lsn) {
    return;
  }
  core_.proof.record_durable_lsn(lsn);
  store_.commit(lsn);
  commit_stall_start_.reset();
  while (!shipping_.records.empty()) {
    const AppendRecord& record = shipping_.records.front().get_append();
    if (record.header.position.lsn > lsn) {
      break;
    }
    for (const auto& link : links_) {
      link->on_record_committed(record);
    }
    uncommitted_bytes_ -= record.data.size();
    shipping_.records.pop_front();
  }
  shipping_.is_log_committed = lsn >= start_lsn_;
  if (!service_ || is_paused_) {
    core_.schedule_update();
  }
  acknowledge_commit();
}

// Once StartEpoch is committed, every in-sync target has all that the store has committed (I15).
void Primary::acknowledge_commit() {
  if (!shipping_.is_log_committed || acknowledged_position_ == get_store_commit()) {
    return;
  }
  if (!has_min_copies()) {
    increment_counter<"replication.commit_withheld">();
    return;
  }
  acknowledged_position_ = get_store_commit();
  if (service_) {
    service_->on_commit();
  }
}

void Primary::read(const BlockSet& blocks, Callback<const Result<BlockData>&> done) {
  repairer_.read_blocks(blocks, [this, extent = blocks.extent, done = std::move(done),
                                 lifetime = service_lifetime_->get_observer()](
                                    const StoreReadResult& result) mutable {
    if (lifetime.expired()) {
      return;
    }
    if (result.corrupt.is_empty()) {
      core_.statistics.read_bytes += result.blocks.data.size();
      done(result.blocks);
    } else {
      done(make_error(ErrorCode::corruption,
                      "{} blocks in extent {} of shard {} have no readable copy",
                      result.corrupt.count_blocks(), extent, core_.shard));
    }
  });
}

uint64_t Primary::get_quota() const {
  uint64_t quota = shipping_.quota.block_count;
  for (const auto& link : links_) {
    if (link->shares_quota()) {
      quota = std::min(quota, link->get_quota_answer().block_count);
    }
  }
  return quota;
}

uint64_t Primary::get_unassigned_block_count() const {
  uint64_t block_count = store_.get_unassigned_block_count();
  for (const auto& link : links_) {
    if (link->shares_quota()) {
      block_count = std::min(block_count, link->get_unassigned_block_count());
    }
  }
  return block_count;
}

void Primary::set_desired_quota(uint64_t block_count) {
  const uint64_t previous_quota = get_quota();
  is_quota_request_optional_ = may_raise_quota();
  reserve_quota(block_count);
  // One outstanding wait serves every request that precedes the next answer.
  if (awaited_quota_sequences_.size() == 2) {
    awaited_quota_sequences_.pop_back();
  }
  awaited_quota_sequences_.push_back(shipping_.quota.sequence);
  const bool awaits_peer =
      std::ranges::any_of(links_, [](const auto& link) { return link->shares_quota(); });
  if (!awaits_peer || block_count <= previous_quota) {
    core_.schedule_update();
  }
}

void Primary::mark_quota_restored() {
  core_.set_quota_restored(true);
  for (const auto& link : links_) {
    link->send_quota_request();
  }
}

// I18: only a target that is in sync for every shard knows all quotas. Without its agreement, the
// sole copies on two targets could together outgrow one store, and neither resync would fit.
bool Primary::has_fully_synced_target() const {
  return std::ranges::any_of(core_.get_entry().in_sync, [this](TargetId target) {
    return core_.view->is_fully_in_sync(target) &&
           (target != core_.get_self() || core_.conditions.out_of_sync.is_empty());
  });
}

bool Primary::may_raise_quota() const {
  return core_.conditions.unrestored.is_empty() && has_fully_synced_target() &&
         std::ranges::all_of(links_, [](const auto& link) {
           return !link->shares_quota() || link->are_all_quotas_known();
         });
}

// An inherited quota is not a request: it stays, although the peer may not have answered yet.
bool Primary::has_unagreed_quota_request() const {
  return !awaited_quota_sequences_.empty() && get_quota() < shipping_.quota.block_count;
}

// I18: the peer of the next connection may have restarted, and would grant the request from space
// that it had promised to the hosts of another shard. The service is answered while the quota is
// frozen, so that it does not conclude that the store is full.
void Primary::withdraw_raise_if_frozen() {
  if (is_quota_request_optional_ && has_unagreed_quota_request() && !may_raise_quota()) {
    increment_counter<"replication.quota_raise_interrupted">();
    reserve_quota(get_quota());
    awaited_quota_sequences_.clear();
    service_->on_quota_answer();
  }
}

void Primary::reserve_quota(uint64_t block_count) {
  replace_quota(std::max(block_count, store_.get_min_quota()));
}

// Peers are asked for what the local store granted, so that the stores divide their space alike.
void Primary::replace_quota(uint64_t block_count) {
  const uint64_t sequence = shipping_.quota.sequence + 1;
  retained_quotas_.retain_quota(shipping_.quota.block_count, sequence);
  const uint64_t store_quota =
      store_.request_quota(std::max(block_count, retained_quotas_.get_max_block_count()));
  core_.reserved_quota = std::min(block_count, store_quota);
  shipping_.quota = {sequence, core_.reserved_quota};
  for (const auto& link : links_) {
    link->send_quota_request();
  }
  release_retained_quotas();
}

// I18: a peer that has not answered a lowering would take the shard over with the earlier quota, so
// the local store gives that space to no other shard until then.
void Primary::release_retained_quotas() {
  const uint64_t retained_count = retained_quotas_.get_max_block_count();
  uint64_t answered_sequence = shipping_.quota.sequence;
  for (const auto& link : links_) {
    if (link->may_inherit_quota()) {
      answered_sequence = std::min(answered_sequence, link->get_quota_answer().sequence);
    }
  }
  retained_quotas_.release_quotas(answered_sequence);
  const uint64_t needed_count =
      std::max(shipping_.quota.block_count, retained_quotas_.get_max_block_count());
  if (needed_count < retained_count) {
    store_.request_quota(needed_count);
  }
}

void Primary::deliver_quota_answer() {
  if (awaited_quota_sequences_.empty() || !service_) {
    return;
  }
  uint64_t answered_sequence = shipping_.quota.sequence;
  for (const auto& link : links_) {
    if (link->shares_quota()) {
      answered_sequence = std::min(answered_sequence, link->get_quota_answer().sequence);
    }
  }
  if (std::erase_if(awaited_quota_sequences_,
                    [&](uint64_t sequence) { return sequence <= answered_sequence; }) == 0) {
    return;
  }
  if (answered_sequence == shipping_.quota.sequence && get_quota() < shipping_.quota.block_count) {
    increment_counter<"replication.quota_limited_by_peer">();
    reserve_quota(get_quota());
  }
  service_->on_quota_answer();
}

bool Primary::has_changes_after(Lsn lsn) const {
  ChangedExtents part{.next = 0};
  while (part.extents.empty() && part.next) {
    part = store_.scan_changed_extents(lsn, *part.next);
  }
  return !part.extents.empty();
}

void Primary::set_fencing_report(FencingReport report) {
  if (report != fencing_report_) {
    fencing_report_ = std::move(report);
    core_.schedule_update();
  }
}

// A joiner does not replace the floor: until it is in sync, nobody would ask for its log.
void Primary::update_floor_client() {
  if (core_.get_entry().in_sync.size() > 1) {
    floor_client_.reset();
  } else if (!floor_client_) {
    floor_client_.emplace(core_.context.loop, core_.view, core_.shard,
                          [this] { advance_commit(); });
  }
}

void Primary::on_view() {
  update_floor_client();
  if (const uint64_t revision = core_.get_entry().revision; revision != revision_) {
    revision_ = revision;
    // I18: the exclusion of a peer must not grant a request that only this peer could agree to.
    if (has_unagreed_quota_request() && !has_fully_synced_target()) {
      increment_counter<"replication.quota_request_withdrawn">();
      reserve_quota(get_quota());
    }
    for (const auto& link : links_) {
      link->on_revision_change();
    }
    end_hand_over();
  }
  if (service_) {
    service_->on_view(core_.view);
  }
  acknowledge_commit();
}

void Primary::on_tick() {
  if (shipping_.records.empty()) {
    commit_stall_start_.reset();
  } else if (!commit_stall_start_) {
    commit_stall_start_ = core_.get_time();
  }
  advance_change_floor();
  if (floor_client_) {
    floor_client_->maintain_links(core_.timeouts.get_timeout());
  }
  for (const auto& link : links_) {
    link->on_tick();
  }
}

TimePoint Primary::get_oldest_contact() const {
  TimePoint oldest = core_.get_time();
  for (const auto& link : links_) {
    if (link->is_required()) {
      oldest = std::min(oldest, link->get_last_contact());
    }
  }
  return oldest;
}

void Primary::advance_change_floor() {
  const ShardEntry& entry = core_.get_entry();
  if (shipping_.is_log_committed && entry.in_sync.size() == entry.replicas.size()) {
    shipping_.change_floor = get_store_commit().lsn;
    store_.set_change_floor(shipping_.change_floor);
  }
}

// I14: the service starts only after the whole log is committed.
void Primary::update_state() {
  advance_commit();
  release_retained_quotas();
  if (!service_ && shipping_.is_log_committed) {
    start_service();
  }
  for (const auto& link : links_) {
    link->finish_copy_if_complete();
  }
  if (service_) {
    deliver_quota_answer();
    start_hand_over_if_due();
    update_pause();
    continue_hand_over();
  }
}

void Primary::start_service() {
  core_.record_event(
      "serving", core_.get_self(),
      fmt::format("primary from {}; in-sync targets: {}", format_position(get_store_commit()),
                  core_.get_entry().in_sync.size()));
  service_ = create_service_(*this, core_.member.get_lease(), core_.view);
}

void Primary::start_hand_over_if_due() {
  const TimePoint now = core_.get_time();
  const TargetId preferred = core_.view->get_preferred_primary(core_.shard);
  if (hand_over_ || has_tried_final_hand_over_ ||
      (!core_.is_stopping && preferred == core_.get_self())) {
    return;
  }
  const Duration lease_duration = core_.member.get_lease().get_held_duration(now);
  for (const auto& link : links_) {
    const std::optional<TimePoint> stable_since = link->get_stable_since();
    if (!stable_since || lease_duration == Duration::zero()) {
      continue;
    }
    if (core_.is_stopping ||
        (link->get_peer() == preferred &&
         fail_back_.try_start(now, std::max(*stable_since, now - lease_duration)))) {
      hand_over_ = {link.get(), link->get_peer_incarnation(), now};
      has_tried_final_hand_over_ = core_.is_stopping;
      return;
    }
  }
}

void Primary::continue_hand_over() {
  if (!hand_over_) {
    return;
  }
  // Resuming is safe even if the request is granted later: the peer acknowledges nothing after it
  // adopts the new epoch, and has everything that committed before. But one more record would
  // exclude this target from the in-sync set, and the peer closes the link when it adopts the
  // epoch, so a lost link does not end the wait for the monitors' answer.
  const bool is_link_lost = !hand_over_->link->get_stable_since();
  const bool has_timed_out = core_.timeouts.has_elapsed(hand_over_->start_time);
  if (hand_over_->is_requested ? is_link_lost && (has_timed_out || core_.is_stopping)
                               : is_link_lost || has_timed_out) {
    increment_counter<"replication.hand_over_abandoned">();
    end_hand_over();
  } else if (!hand_over_->is_requested && shipping_.records.empty()) {
    increment_counter<"replication.hand_over_requested">();
    hand_over_->is_requested = true;
  }
}

void Primary::end_hand_over() {
  hand_over_.reset();
  update_pause();
}

void Primary::update_pause() {
  const bool is_paused = hand_over_ || core_.is_stopping;
  if (service_ && is_paused != is_paused_) {
    is_paused_ = is_paused;
    service_->set_paused(is_paused);
  }
}

bool Primary::is_ready_to_stop() const {
  const auto is_failed = [](const auto& link) {
    const std::optional<ShardChange> change = link->get_change();
    return change && change->kind == ShardChangeKind::exclude_peer;
  };
  return !hand_over_ &&
         ((is_paused_ && shipping_.records.empty()) || std::ranges::any_of(links_, is_failed));
}

std::optional<ShardChange> Primary::get_change() const {
  if (hand_over_ && hand_over_->is_requested) {
    return ShardChange{.kind = ShardChangeKind::hand_over,
                       .revision = revision_,
                       .peer = hand_over_->link->get_peer(),
                       .peer_incarnation = hand_over_->peer_incarnation};
  }
  for (const auto& link : links_) {
    if (std::optional<ShardChange> change = link->get_change()) {
      return change;
    }
  }
  return std::nullopt;
}

void Primary::fill_report(ShardReport& report) const {
  report.role = service_ ? ReplicaRole::primary : ReplicaRole::waiting;
  report.change = get_change();
  report.fencing = fencing_report_;
  report.uncommitted_bytes = uncommitted_bytes_;
  if (commit_stall_start_) {
    report.commit_stall = core_.get_time() - *commit_stall_start_;
  }
  if (report.change && report.change->kind == ShardChangeKind::exclude_peer) {
    report.waiting_reason = fmt::format("waiting for the monitors to exclude {}",
                                        core_.get_target_name(report.change->peer));
  } else if (!service_) {
    report.waiting_reason = fmt::format("committing the log of shard epoch {}", epoch_);
  } else if (!has_min_copies()) {
    report.waiting_reason = fmt::format(
        "writes wait for another in-sync target, because min_copies is {}", core_.view->min_copies);
  } else if (!has_fully_synced_target()) {
    report.waiting_reason =
        "writes of new blocks beyond the quota wait until one target is in sync for every shard";
  }
}

}  // namespace fencevol
