#include "target/service/shard_server.h"

#include "base/check.h"
#include "base/counters.h"
#include "base/overloaded.h"
#include "protocol/channels.h"
#include "target/fencing/blocker_tracker.h"
#include "target/fencing/host_fencer.h"
#include "target/fencing/log_verifier.h"
#include "target/fencing/stall_detector.h"
#include "target/locks/advisory_master.h"
#include "target/service/cached_io.h"
#include "target/service/direct_executor.h"
#include "target/service/host_sessions.h"
#include "target/space/metadata_space.h"

namespace fencevol {
namespace {

constexpr Duration tick_interval = 50ms;
constexpr Duration lease_poll_interval = 2ms;
constexpr Duration silent_connection_timeout = 60s;

// A running command renews its DeclareBlocksLostRequest every second.
constexpr Duration abandonment_timeout = 5s;

class ShardServer final : public ShardService, HostSessions::Delegate, LockMaster::Delegate {
 public:
  ShardServer(const NodeContext& context, ShardId shard, HostListener& listener, PrimaryLog& log,
              const Lease& lease, ViewPointer view)
      : context_(context),
        shard_(shard),
        log_(log),
        lease_(lease),
        view_(std::move(view)),
        verifier_(shard, log, *view_),
        sessions_(context.loop, listener, *this),
        locks_(context.loop, sessions_, *this,
               {.widens_grants = is_data_shard(),
                .uses_direct_mode = is_data_shard() && context.node.settings.target.direct_mode}),
        advisory_locks_(context.loop, sessions_),
        space_(context.loop, log, sessions_),
        metadata_space_(log, locks_, sessions_),
        cached_io_(context.loop, log, locks_, is_data_shard() ? &space_ : nullptr, sessions_),
        direct_(context.loop, log, locks_, space_, sessions_),
        fencer_(
            context, shard, log, [this] { append_batches(); },
            [this] { report_timer_->start(0ns); },
            [this](HostId host, BlockIndex block) { return may_hold_exclusive_lock(host, block); }),
        blockers_(context.node.settings.fence_timeout, context.node.settings.stall_timeout),
        stalls_(context.node.settings.stall_timeout),
        start_timer_(context.loop.create_timer([this] { start_serving(); })),
        tick_timer_(context.loop.create_timer([this] { run_tick(); })),
        report_timer_(context.loop.create_timer([this] { send_report(); })),
        resume_timer_(context.loop.create_timer([this] { resume_input(); })),
        abandonment_timer_(context.loop.create_timer([this] { end_abandonment(); })) {
    // I10: any host of the view may hold locks that an earlier primary granted.
    for (uint32_t index = 0; index < view_->hosts.size(); ++index) {
      const HostEntry& entry = view_->hosts[index];
      if (entry.state == HostState::active || entry.state == HostState::fencing) {
        host_epochs_[HostId{index}] = entry.epoch;
        unreclaimed_hosts_.insert(HostId{index});
      }
    }
    start_timer_->start(0ns);
  }

  void on_commit() override {
    cached_io_.on_commit();
    direct_.on_commit();
    fencer_.on_commit();
  }

  void on_quota_answer(bool is_refused) override {
    if (is_data_shard()) {
      space_.on_quota_answer(is_refused);
    } else {
      metadata_space_.on_quota_answer(is_refused);
    }
  }

  void on_view(ViewPointer view) override {
    const bool is_rollback = view->volume_epoch != view_->volume_epoch;
    view_ = std::move(view);
    // I23: nothing is granted until the journal of every host is replayed.
    for (uint32_t index = 0; is_rollback && index < view_->hosts.size(); ++index) {
      if (view_->hosts[index].state == HostState::fencing) {
        unreplayed_hosts_.insert({HostId{index}, view_->hosts[index].epoch});
      }
    }
    std::erase_if(unreplayed_hosts_, [this](HostIdentity host) {
      return view_->find_host(host.host)->epoch > host.epoch;
    });
    for (auto next = host_epochs_.begin(); next != host_epochs_.end();) {
      const auto [host, epoch] = *next++;
      // I5: only the end of its epoch takes a host's locks away.
      if (view_->find_host(host)->epoch > epoch) {
        drop_host({host, epoch});
      }
    }
    for (uint32_t index = 0; index < view_->hosts.size(); ++index) {
      const HostEntry& entry = view_->hosts[index];
      if (entry.state == HostState::fencing) {
        host_epochs_[HostId{index}] = entry.epoch;
        sessions_.close_session(HostId{index});
        fencer_.start_fencing({HostId{index}, entry.epoch}, entry.name);
      }
    }
    update_suspension();
    report_timer_->start(0ns);
  }

  bool abandon_unavailable_blocks(std::span<const BlockIndex> blocks) override {
    abandonment_timer_->start(abandonment_timeout);
    cached_io_.abandon_unavailable_blocks(blocks);
    fencer_.discard_obsolete_ring_blocks(*view_, blocks);
    return fencer_.abandon_unavailable_blocks();
  }

  Result<bool> abandon_corrupt_blocks() override { return fencer_.abandon_corrupt_blocks(); }

  void end_abandonment() override {
    cached_io_.end_abandonment();
    fencer_.end_abandonment();
  }

  void set_paused(bool is_paused) override {
    is_paused_ = is_paused;
    cached_io_.set_paused(is_paused);
    direct_.set_paused(is_paused);
    fencer_.set_paused(is_paused);
    update_suspension();
  }

  void start_lock_sample() override { locks_.start_sample(); }

  ShardLockReport finish_lock_sample() override {
    ShardLockReport report{.shard = shard_, .epoch = view_->get_shard(shard_).epoch};
    for (const HostEntry& entry : view_->hosts) {
      report.host_names.push_back(entry.name);
    }
    report.unreclaimed_hosts.assign(unreclaimed_hosts_.begin(), unreclaimed_hosts_.end());
    locks_.finish_sample(report);
    advisory_locks_.report_application_locks(report);
    return report;
  }

 private:
  bool is_data_shard() const { return shard_ != metadata_shard; }

  void append_batches() {
    cached_io_.append_batch();
    direct_.append_batch();
  }

  bool may_hold_exclusive_lock(HostId host, BlockIndex block) const {
    const BlockSet blocks = BlockSet::make_single(block);
    const auto holds_lock = [&](const auto& other) {
      return locks_.holds_lock(other.first, blocks, LockMode::shared);
    };
    const bool are_locks_unknown =
        unreclaimed_hosts_.contains(host) ||
        std::ranges::count(unreplayed_hosts_, host, &HostIdentity::host) != 0;
    return locks_.holds_lock(host, blocks, LockMode::exclusive) ||
           (are_locks_unknown && std::ranges::none_of(host_epochs_, holds_lock));
  }

  void start_serving() {
    sessions_.start_accepting();
    on_view(view_);
    last_tick_time_ = context_.loop.get_time();
    run_tick();
  }

  // I10: nothing is granted until every host has reclaimed its locks or lost its epoch.
  void update_suspension() {
    const bool is_recovering = !unreclaimed_hosts_.empty() || !unreplayed_hosts_.empty();
    if (!is_recovering && is_data_shard()) {
      space_.finish_recovery();
    } else if (!is_recovering) {
      metadata_space_.finish_recovery();
    }
    locks_.set_suspended(is_recovering || is_paused_);
    advisory_locks_.set_suspended(is_recovering || is_paused_);
  }

  void end_wait_for_reclaim(HostId host) {
    if (unreclaimed_hosts_.erase(host) != 0 && unreclaimed_hosts_.empty()) {
      context_.events.record_event(
          "reclaimed", context_.node.name,
          fmt::format("shard {} epoch {}: grants resume; the last wait was for {}", shard_,
                      view_->get_shard(shard_).epoch, view_->find_host(host)->name));
    }
  }

  uint64_t get_served_count() const {
    return locks_.get_served_count() + advisory_locks_.get_served_count();
  }

  void drop_host(HostIdentity host) {
    const uint64_t served_count = get_served_count();
    host_epochs_.erase(host.host);
    end_wait_for_reclaim(host.host);
    sessions_.close_session(host.host);
    fencer_.forget_host(host.host);
    stalls_.forget_host(host.host);
    space_.set_credit(host.host, 0);
    locks_.drop_host(host.host);
    advisory_locks_.drop_host(host.host);
    update_suspension();
    if (get_served_count() != served_count && log_.get_state().is_fenced(host.host, host.epoch)) {
      increment_counter<"shard.grant_after_fence">();
      context_.events.record_event("first_grant", view_->find_host(host.host)->name,
                                   fmt::format("shard {} served the requests that waited for "
                                               "epoch {}",
                                               shard_, host.epoch));
    }
  }

  // I1: a primary without a lease handles no message.
  bool is_accepting_messages() override {
    if (!is_paused_ && lease_.is_held(context_.loop.get_time())) {
      return true;
    }
    resume_timer_->start_unless_pending(lease_poll_interval);
    return false;
  }

  void restart_host_timers() {
    blockers_.restart_timers();
    stalls_.restart_timers();
  }

  void resume_input() {
    restart_host_timers();
    if (is_accepting_messages()) {
      sessions_.resume_input();
    }
  }

  // I4: the host's epoch must be active and have no fence record in the log.
  Status check_epochs(HostIdentity host, ShardEpoch shard_epoch) const override {
    const HostEntry* entry = view_->find_host(host.host);
    if (entry == nullptr || entry->state != HostState::active || entry->epoch != host.epoch ||
        log_.get_state().is_fenced(host.host, host.epoch)) {
      increment_counter<"shard.reject_host_epoch">();
      return make_error(ErrorCode::stale, "host {} is not active in epoch {}", host.host,
                        host.epoch);
    }
    if (shard_epoch != view_->get_shard(shard_).epoch) {
      increment_counter<"shard.reject_shard_epoch">();
      return make_error(ErrorCode::stale, "shard {} is not in epoch {}", shard_, shard_epoch);
    }
    return {};
  }

  Status check_hello(HostIdentity host, const Hello& hello) override {
    if (hello.cluster != view_->cluster_id || hello.shard != shard_) {
      return make_error(ErrorCode::protocol_violation,
                        "a host addressed shard {} of cluster {} at shard {} of cluster {}",
                        hello.shard, hello.cluster, shard_, view_->cluster_id);
    }
    append_batches();  // The Welcome and the duplicate check must reflect the last session.
    return verifier_.check_position(*view_, host, hello.committed_position);
  }

  LogPosition get_committed_position() const override { return log_.get_committed_position(); }

  uint64_t get_data_capacity() const override { return log_.get_data_capacity(); }

  uint64_t get_last_write_sequence(HostIdentity host) const override {
    const SlotState* slot =
        log_.get_state().find_duplicate({host.host, host.epoch, cached_write_slot, /*sequence=*/0});
    return slot != nullptr ? slot->sequence : 0;
  }

  bool is_stalled(HostId host) const override { return stalls_.is_stalled(host); }

  void on_session_start(HostIdentity host) override {
    stalls_.start_session(host.host, context_.loop.get_time());
    host_epochs_[host.host] = host.epoch;
    locks_.start_reclaim(host.host);
  }

  void on_session_end(HostId host) override {
    stalls_.end_session(host, host_epochs_.size(), cached_io_.has_pending_read(host),
                        context_.loop.get_time());
    cached_io_.cancel_requests(host);
    direct_.cancel_requests(host);
    space_.cancel_requests(host);
    metadata_space_.cancel_requests(host);
    locks_.cancel_requests(host);
    advisory_locks_.cancel_requests(host);
  }

  void on_partial_message(HostId host) override {
    stalls_.record_partial_message(host, context_.loop.get_time());
    record_input(host);
  }

  // Input that only repeats a stalled transfer does not keep the host's last ping valid.
  void record_input(HostId host) {
    if (!stalls_.is_resend_stalled(host)) {
      blockers_.record_message(host);
    }
  }

  Status on_message(HostIdentity identity, HostMessageBody& body) override {
    const HostId host = identity.host;
    stalls_.record_message(host, body);
    record_input(host);
    Status status;
    std::visit(
        Overloaded{
            [&](const Hello&) {
              status = make_error(ErrorCode::protocol_violation, "host {} repeats Hello", host);
            },
            [&](const Ping& ping) {
              blockers_.record_ping(host, ping, context_.loop.get_time());
              sessions_.send_message(host, Pong{});
            },
            [&](const LargePing& ping) { sessions_.send_message(host, ping); },
            [&](ReclaimLocks& reclaim) { status = reclaim_locks(host, reclaim); },
            [&](const ReclaimAdvisoryLocks& reclaim) {
              record_reclaim(host);
              advisory_locks_.reclaim_locks(host, reclaim.locks);
            },
            [&](const ReclaimDone& reclaim) { finish_reclaim(host, reclaim); },
            [&](const LockRequest& request) { status = request_lock(host, request); },
            [&](const PromoteLockRequest& promotion) { locks_.promote_request(host, promotion); },
            [&](const LockRelease& release) { locks_.release_lock(host, release.lock); },
            [&](const ReadRequest& request) { status = cached_io_.handle_read(host, request); },
            [&](WriteRequest& request) {
              fencer_.on_host_write(request.blocks);
              status = cached_io_.handle_write(identity, request);
            },
            [&](const ZeroRequest& request) { status = cached_io_.handle_zero(identity, request); },
            [&](const CreditRequest& request) { space_.request_credit(host, request.block_count); },
            [&](const CreditReturn& credit) { space_.return_credit(host, credit.block_count); },
            [&](const MetadataSpaceRequest& request) { status = request_space(host, request); },
            [&](DirectRequest& request) { status = submit_direct(identity, request); },
            [&](const AdvisoryRequest& request) { advisory_locks_.request_lock(host, request); },
            [&](const AdvisoryRelease& release) { advisory_locks_.release_lock(host, release.id); },
            [&](const Probe& probe) { advisory_locks_.start_probe(host, probe); },
            [&](const ProbeAnswer& answer) {
              advisory_locks_.record_probe_answer(host, answer.id);
            }},
        body);
    return status;
  }

  void record_reclaim(HostId host) {
    if (!stalls_.is_stalled(host)) {
      blockers_.record_reclaim(host, context_.loop.get_time());
    }
  }

  Status reclaim_locks(HostId host, ReclaimLocks& reclaim) {
    record_reclaim(host);
    for (RegionLock& lock : reclaim.locks) {
      const RegionIndex region = lock.region;
      if (region >= max_region_count || !lock.rights.is_valid() ||
          !locks_.reclaim_region(host, std::move(lock))) {
        return make_error(ErrorCode::protocol_violation,
                          "the reclaim of host {} for region {} of shard {} is malformed, or "
                          "conflicts with a lock of another host",
                          host, region, shard_);
      }
    }
    return {};
  }

  void finish_reclaim(HostId host, const ReclaimDone& reclaim) {
    const uint64_t served_count = get_served_count();
    space_.set_credit(host, reclaim.credit);
    direct_.reclaim_writes(reclaim.direct_writes);
    locks_.finish_reclaim(host);
    metadata_space_.reclaim_blocks(host, reclaim.admitted_blocks);
    advisory_locks_.finish_reclaim(host);
    end_wait_for_reclaim(host);
    update_suspension();
    // A reclaim releases the locks that it omits.
    if (get_served_count() != served_count) {
      stalls_.record_progress(host);
      record_input(host);
    }
  }

  Status request_lock(HostId host, const LockRequest& request) {
    if (request.blocks.mask.is_empty() || request.blocks.extent >= max_extent_count ||
        request.mode > LockMode::exclusive || request.priority > LockPriority::optional ||
        !request.blocks.mask.contains(request.read_blocks)) {
      return make_error(ErrorCode::protocol_violation, "lock request {} of host {} is malformed",
                        request.id, host);
    }
    locks_.request_lock(host, request);
    return {};
  }

  Status request_space(HostId host, const MetadataSpaceRequest& request) {
    const BlockIndex block = request.block;
    if (is_data_shard() ||
        !locks_.holds_lock(host, BlockSet::make_single(block), LockMode::exclusive)) {
      return make_error(ErrorCode::protocol_violation,
                        "host {} requests space for block {} of shard {} without a metadata lock",
                        host, block, shard_);
    }
    metadata_space_.request_block(host, block);
    return {};
  }

  Status submit_direct(HostIdentity host, DirectRequest& request) {
    const bool is_permitted =
        is_data_shard() || std::holds_alternative<ReadBlockMask>(request.operation);
    if (!is_permitted || !is_valid_request(request)) {
      return make_error(ErrorCode::protocol_violation, "direct request {} of host {} is malformed",
                        request.sequence, host.host);
    }
    direct_.submit_request(host, std::move(request));
    return {};
  }

  BlockMask get_uncommitted_blocks(ExtentIndex extent) const override {
    return direct_.get_withheld_blocks(extent);
  }

  bool has_mapped_blocks(ExtentIndex extent) const override {
    return !log_.get_mapped_blocks(extent).is_empty();
  }

  void on_grant(HostId host, const LockRequest& request, const LockRights& added) override {
    const ExtentIndex extent = request.blocks.extent;
    direct_.drop_images({extent, added.exclusive});
    if (!request.read_blocks.is_empty()) {
      const Status status =
          cached_io_.handle_read(host, {request.id, {extent, request.read_blocks}});
      FENCEVOL_CHECK(status.has_value(), "{}", status.error().message);
    }
  }

  void run_tick() {
    const TimePoint now = context_.loop.get_time();
    const bool was_delayed = now - std::exchange(last_tick_time_, now) > 5 * tick_interval;
    if (was_delayed || !is_accepting_messages()) {
      restart_host_timers();
    } else {
      sessions_.check_connections(silent_connection_timeout);
    }
    if (is_data_shard()) {
      space_.rebalance_quota();
      direct_.drop_cold_images();
    } else {
      metadata_space_.run_maintenance();
    }
    fencer_.append_missing_records(*view_);
    send_report();
    tick_timer_->start(tick_interval);
  }

  void send_report() {
    const TimePoint now = context_.loop.get_time();
    std::set<HostId> awaited =
        blockers_.find_awaited_reclaims(unreclaimed_hosts_, host_epochs_, now);
    const auto add_blocker = [&](HostId waiter, HostId holder) {
      if (waiter != holder && !awaited.contains(holder) && blockers_.is_established(waiter, now)) {
        awaited.insert(holder);
      }
    };
    locks_.for_each_blocker(add_blocker, context_.node.settings.stall_timeout);
    advisory_locks_.for_each_blocker(add_blocker);
    const BlockerTracker::Blockers blockers = blockers_.classify_hosts(std::move(awaited), now);
    FencingReport report{fencer_.list_fenced_hosts(), get_identities(blockers.awaited),
                         get_identities(blockers.unresponsive)};
    report.waiting_reason = fencer_.get_waiting_reason();
    verifier_.fill_report(*view_, report);
    log_.set_fencing_report(std::move(report));
  }

  std::vector<HostIdentity> get_identities(const std::set<HostId>& hosts) const {
    std::vector<HostIdentity> identities;
    identities.reserve(hosts.size());
    for (const HostId host : hosts) {
      identities.push_back({host, host_epochs_.at(host)});
    }
    return identities;
  }

  NodeContext context_;
  ShardId shard_;
  PrimaryLog& log_;
  const Lease& lease_;
  ViewPointer view_;
  bool is_paused_ = false;
  std::map<HostId, HostEpoch> host_epochs_;  // The hosts that have, or may have, state here.
  std::set<HostId> unreclaimed_hosts_;
  std::set<HostIdentity> unreplayed_hosts_;  // Those that a rollback is fencing.
  TimePoint last_tick_time_;
  LogVerifier verifier_;
  HostSessions sessions_;
  LockMaster locks_;
  AdvisoryMaster advisory_locks_;
  SpaceAccount space_;
  MetadataSpace metadata_space_;
  CachedIo cached_io_;
  DirectExecutor direct_;
  HostFencer fencer_;
  BlockerTracker blockers_;
  StallDetector stalls_;
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> report_timer_;
  std::unique_ptr<Timer> resume_timer_;
  std::unique_ptr<Timer> abandonment_timer_;
};

}  // namespace

Result<ShardServiceFactory> create_shard_server_factory(const NodeContext& context, ShardId shard) {
  auto listener = std::make_unique<HostListener>();
  const Status status =
      listener->listen(context.loop, {context.node.address, get_shard_channel(shard)});
  if (!status) {
    return forward_error(status);
  }
  return [context, shard, listener = std::move(listener)](PrimaryLog& log, const Lease& lease,
                                                          ViewPointer view) {
    return std::make_unique<ShardServer>(context, shard, *listener, log, lease, std::move(view));
  };
}

}  // namespace fencevol
