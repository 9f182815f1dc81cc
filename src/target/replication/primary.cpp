#include "target/replication/primary.h"

#include "base/check.h"
#include "base/counters.h"
#include "target/replication/log_history.h"

namespace fencevol {
namespace {

constexpr int slow_commit_timeout_count = 3;
// A shorter log that commits slowly shows the latency of a disk or link, which no limit lowers.
constexpr uint64_t min_queue_bytes = 256 * kibibyte;

bool has_exclusion_or_move(const View& previous, const View& view) {
  for (size_t index = 0; index < view.shards.size(); ++index) {
    if (!std::ranges::all_of(previous.shards[index].in_sync, [&](TargetId target) {
          return view.shards[index].is_in_sync(target);
        })) {
      return true;
    }
  }
  return view.last_move != previous.last_move;
}

}  // namespace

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
      links_.push_back(std::make_unique<BackupLink>(core_, repairer_, shipping_, peer,
                                                    [this] { on_durable(); }));
    }
  }
  update_floor_client();
  find_fully_synced_targets();
  if (const ShardQuota& quota = get_state().quota; quota.reserved_count > quota.granted_count) {
    increment_counter<"replication.quota_request_resumed">();
    requested_quota_ = quota.reserved_count;
  }
  start_lsn_ = append(
      {}, StartEpoch{EpochId{core_.context.loop.get_random()}, core_.view->make_record()}, {});
  advance_commit();
}

Primary::~Primary() {
  service_lifetime_.reset();
  service_.reset();
}

Lsn Primary::append(std::vector<AppliedRequest> requests, RecordBody body, Bytes data) {
  FENCEVOL_CHECK(!is_paused_, "shard={}", core_.shard);
  const Lsn lsn = store_.get_appended_state().position.lsn + 1;
  UncommittedRecord& record = shipping_.records.emplace_back();
  record.data = std::move(data);
  const AppendRecord& message = record.message.emplace<AppendRecord>(AppendRecord{
      {{epoch_, lsn}, std::move(requests), std::move(body)}, record.data, get_store_commit().lsn});
  core_.append_record(message.header, message.data);
  for (const auto& link : links_) {
    link->ship_record(record);
  }
  uncommitted_bytes_ += message.data.size();
  return lsn;
}

Duration Primary::get_block_interval() const {
  Duration interval = is_draining_log_ ? lowest_rate_block_interval : Duration{};
  for (const auto& link : links_) {
    interval = std::max(interval, link->get_block_interval());
  }
  return interval;
}

void Primary::on_durable() {
  advance_commit();
  continue_quota_request();
}

void Primary::advance_commit() {
  // I12: durable here and on every target that is or may be in sync.
  Lsn lsn = store_.get_durable_lsn();
  for (const auto& link : links_) {
    lsn = std::min(lsn, link->get_commit_limit());
  }
  // I22. A commit without the floor would make a peer that lacks it look like an old copy. A floor
  // ends that peer's chance to take over, so the tail of an earlier epoch gets its own only if
  // StartEpoch waits for its space.
  if (floor_client_) {
    const bool is_start_blocked = lsn < start_lsn_ && lsn > get_store_commit().lsn &&
                                  store_.get_space_stall() >= core_.timeouts.get_tick_interval();
    if (is_start_blocked) {
      increment_counter<"replication.tail_floor_requested">();
    }
    if (lsn >= start_lsn_ || is_start_blocked) {
      core_.proof.record_durable_lsn(lsn);  // I17: the marker covers every floor.
      floor_client_->request_floor(get_position_at(get_state(), lsn));
    }
    lsn = std::min(lsn, floor_client_->get_saved_lsn());
  }
  if (lsn <= get_store_commit().lsn) {
    return;
  }
  core_.proof.record_durable_lsn(lsn);
  core_.commit_records(lsn);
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
  is_only_store_lost_ = floor_client_ && !store_.is_present();
  if (!has_min_copies()) {
    increment_counter<"replication.commit_withheld">();
    return;
  }
  acknowledged_position_ = get_store_commit();
  if (service_) {
    service_->on_commit();
  }
}

std::vector<BlockSet> Primary::list_mapped_blocks() const {
  std::vector<BlockSet> blocks;
  for (std::optional<ExtentIndex> start = 0; start;) {
    const ChangedExtents changed = store_.scan_changed_extents(0, *start);
    for (const ExtentIndex extent : changed.extents) {
      if (const BlockMask mask = get_mapped_blocks(extent); !mask.is_empty()) {
        blocks.push_back({extent, mask});
      }
    }
    start = changed.next;
  }
  return blocks;
}

void Primary::read(const BlockSet& blocks, Callback<const Result<BlockData>&> done) {
  repairer_.read_blocks(
      blocks, [this, extent = blocks.extent, done = std::move(done),
               lifetime = service_lifetime_->get_observer()](const RepairedRead& result) mutable {
        if (lifetime.expired()) {
          return;
        }
        if (const Status status = result.get_status(core_.shard, extent); status) {
          core_.statistics.read_bytes += result.blocks.data.size();
          done(result.blocks);
        } else {
          done(forward_error(status));
        }
      });
}

std::vector<BlockSet> Primary::abandon_resync_blocks() {
  std::vector<BlockSet> abandoned;
  // A repair of the metadata overwrites its unavailable blocks instead, if it can commit.
  if (core_.shard == metadata_shard && core_.get_entry().in_sync.size() >= core_.view->min_copies) {
    return abandoned;
  }
  for (const auto& link : links_) {
    for (const BlockSet& blocks : link->abandon_unreadable_blocks()) {
      core_.record_event(
          "corruption", link->get_peer(),
          fmt::format(
              "by the operator's order, {} unreadable blocks of extent {} are copied as lost",
              blocks.mask.count_blocks(), blocks.extent));
      abandoned.push_back(blocks);
    }
  }
  return abandoned;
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
    floor_client_.emplace(core_.context.loop, core_.view, core_.shard, epoch_,
                          [this] { on_durable(); });
  }
}

void Primary::on_view() {
  update_floor_client();
  log_view_if_due();
  find_fully_synced_targets();
  if (const uint64_t revision = core_.get_entry().revision; revision != revision_) {
    revision_ = revision;
    for (const auto& link : links_) {
      link->on_revision_change();
    }
    end_hand_over();
  }
  allow_hand_over_after_fence();
  if (service_) {
    service_->on_view(core_.view);
  }
  acknowledge_commit();
}

void Primary::on_tick() {
  if (shipping_.is_log_committed) {
    core_.raise_change_floor();  // An idle shard has no commit after a resync.
  }
  if (shipping_.records.empty()) {
    commit_stall_start_.reset();
  } else if (!commit_stall_start_) {
    commit_stall_start_ = core_.get_time();
  }
  if (get_store_commit().lsn >= delay_sample_lsn_) {
    delay_sample_lsn_ = get_state().position.lsn;
    sampled_commit_delay_ = core_.get_time() - std::exchange(delay_sample_time_, core_.get_time());
  }
  if (floor_client_) {
    floor_client_->maintain_links(core_.timeouts.get_timeout(),
                                  core_.context.node.settings.lease_timeout);
  }
  if (is_only_store_lost_) {
    acknowledge_commit();  // The store may be back before any view has shown its loss.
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

// I14: the service starts only after the whole log is committed.
void Primary::update_state() {
  advance_commit();
  if (!service_ && shipping_.is_log_committed) {
    start_service();
  }
  for (const auto& link : links_) {
    link->update_copy();
  }
  if (service_) {
    continue_quota_request();
    start_hand_over_if_due();
    update_pause();
    log_operator_settings();
    continue_hand_over();
  }
}

// I22: an exclusion or a move can keep the shard epoch. A view from before it would accept a store
// on which only some shards have advanced, so every shard records it, and a resync copies that.
void Primary::log_view_if_due() {
  if (service_ && !is_paused_ &&
      has_exclusion_or_move(*std::exchange(compared_view_, core_.view), *core_.view)) {
    append({}, AdoptView{core_.view->make_record()}, {});
  }
}

// I22: the record exposes monitors whose disks lack the change.
void Primary::log_operator_settings() {
  if (core_.shard == metadata_shard && !is_paused_ &&
      get_state().settings.revision != core_.view->settings_revision) {
    append({}, core_.view->get_operator_settings(), {});
  }
}

void Primary::start_service() {
  core_.record_event(
      "serving", core_.get_self(),
      fmt::format("primary from {}; in-sync targets: {}", format_position(get_store_commit()),
                  core_.get_entry().in_sync.size()));
  service_ = create_service_(*this, core_.member.get_lease(), core_.view);
  log_view_if_due();
}

// Only a primary reads for the hosts, so a disk that is slow in its reads alone can stay in sync.
bool Primary::is_better_primary(TargetId peer) const {
  return peer == core_.view->get_preferred_primary(core_.shard) ||
         (core_.read_speed.get_speed().is_slow && core_.disk_speed.get_speed().is_fast &&
          !core_.view->is_leaving(peer) && is_fully_synced(peer));
}

bool Primary::has_long_commit_queue() const {
  return uncommitted_bytes_ > min_queue_bytes &&
         std::max(sampled_commit_delay_, core_.get_time() - delay_sample_time_) >
             core_.timeouts.get_timeout() / 2;
}

void Primary::start_hand_over_if_due() {
  is_draining_log_ = false;
  const TimePoint now = core_.get_time();
  const bool is_urgent = core_.is_stopping || is_quota_limited_by_own_resync();
  if (hand_over_ || has_tried_final_hand_over_) {
    return;
  }
  // The monitors may refuse again. The shard serves meanwhile, so their fence timers run.
  if (!core_.is_stopping && now < next_hand_over_time_) {
    return;
  }
  const Duration lease_duration = core_.member.get_lease().get_held_duration(now);
  for (const auto& link : links_) {
    const std::optional<TimePoint> stable_since = link->get_stable_since();
    if (!stable_since || !link->accepts_hand_over() || lease_duration == Duration::zero()) {
      continue;
    }
    const bool is_due = is_better_primary(link->get_peer()) &&
                        fail_back_.is_due(now, std::max(*stable_since, now - lease_duration));
    // The pause would stop reads and lock grants too, and expire before the log has committed.
    is_draining_log_ = !is_urgent && is_due && has_long_commit_queue() &&
                       !core_.view->is_leaving(core_.get_self());
    if (is_urgent || (is_due && !is_draining_log_ && fail_back_.try_start(now))) {
      hand_over_ = {link.get(), link->get_peer_incarnation(), now};
      has_tried_final_hand_over_ = core_.is_stopping;
      return;
    }
  }
}

// A drain ends with this target's exclusion anyway, so it need not wait for a log that commits
// slowly. The hosts resend the uncommitted records, as after a failover.
bool Primary::may_leave_in_sync_set() const {
  const View& view = *core_.view;
  const TargetId peer = hand_over_->link->get_peer();
  return view.get_target(core_.get_self()).is_drained && view.min_copies == 1 &&
         !view.is_leaving(peer) && is_fully_synced(peer);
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
  const bool has_expired = core_.timeouts.has_elapsed(hand_over_->start_time);
  const bool skips_commit = has_expired && !hand_over_->is_requested && may_leave_in_sync_set();
  if ((has_expired && !skips_commit) ||
      (is_link_lost && (!hand_over_->is_requested || core_.is_stopping))) {
    increment_counter<"replication.hand_over_abandoned">();
    end_hand_over();
  } else if (skips_commit || (!hand_over_->is_requested && shipping_.records.empty())) {
    increment_counter<"replication.hand_over_requested">();
    hand_over_->is_requested = true;
    hand_over_->start_time = core_.get_time();
  }
}

void Primary::end_hand_over() {
  if (hand_over_) {
    next_hand_over_time_ = core_.get_time() + core_.timeouts.get_timeout();
  }
  hand_over_.reset();
  update_pause();
}

// The monitors may have refused the last hand-over for that host.
void Primary::allow_hand_over_after_fence() {
  uint64_t sum = 0;
  for (const HostEntry& host : core_.view->hosts) {
    sum += to_integer(host.epoch);
  }
  if (std::exchange(host_epoch_sum_, sum) == sum) {
    return;
  }
  next_hand_over_time_ = {};
  if (core_.view->is_leaving(core_.get_self())) {
    fail_back_.reset_backoff();
  }
}

void Primary::update_pause() {
  const bool is_paused = hand_over_ || core_.is_stopping;
  if (service_ && is_paused != is_paused_) {
    is_paused_ = is_paused;
    log_view_if_due();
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

// Names a target that is slow, but not so slow that it is excluded.
std::string Primary::describe_commit_delay() const {
  const Duration threshold = slow_commit_timeout_count * core_.timeouts.get_timeout();
  if (core_.get_time() - delay_sample_time_ < threshold) {
    return {};
  }
  if (store_.get_durable_lsn() < delay_sample_lsn_) {
    return "commits are slow: they wait for this target's disk";
  }
  for (const auto& link : links_) {
    if (link->get_commit_limit() < delay_sample_lsn_) {
      return fmt::format("commits are slow: they wait for the disk of {}, or for the link to it",
                         core_.get_target_name(link->get_peer()));
    }
  }
  return {};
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
  } else if (core_.view->is_awaiting_in_sync_target()) {
    report.waiting_reason = fmt::format(
        "writes wait for another in-sync target, because min_copies is {}", core_.view->min_copies);
    for (const auto& link : links_) {
      if (const std::string reason = link->describe_wait(); !reason.empty()) {
        report.waiting_reason += "; " + reason;
      }
    }
  } else if (core_.view->is_awaiting_move_record(core_.shard)) {
    report.waiting_reason =
        "writes wait until its peer or most hosts have recorded its move; start them, or run "
        "`fencevol config apply --accept-data-loss`";
  } else if (!fencing_report_.waiting_reason.empty()) {
    report.waiting_reason = fencing_report_.waiting_reason;
  } else if (fully_synced_targets_.empty()) {
    report.waiting_reason =
        "writes of new blocks beyond the quota wait until one target is in sync for every shard";
  } else {
    report.waiting_reason = describe_commit_delay();
  }
  for (const auto& link : links_) {
    report.is_preparing_resync = link->get_erase_guard().is_preparing_resync();
    report.is_copy_verified = link->get_erase_guard().may_replace_peer();
    if (report.waiting_reason.empty()) {
      report.waiting_reason = link->describe_wait();
    }
  }
}

}  // namespace fencevol
