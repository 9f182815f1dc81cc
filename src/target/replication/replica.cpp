#include "target/replication/replica.h"

#include "base/counters.h"
#include "base/log.h"
#include "protocol/byte_range.h"
#include "target/replication/log_history.h"

namespace fencevol {
namespace {

// Of target_timeout: 7 ms by default, which is below every threshold of the slow-target rules.
constexpr int probed_write_divisor = 100;

// I26: a move requests views that change nothing else until the floors have reached its commits.
// They follow only the primaries' reports, which must not wait for the next heartbeat_interval.
bool may_be_floor_request(const View& previous, const View& next, PairIndex pair) {
  const bool has_other_pairs = pair != PairIndex{} || !next.added_targets.empty();
  return has_other_pairs &&
         std::ranges::equal(previous.shards, next.shards, {}, &ShardEntry::revision,
                            &ShardEntry::revision) &&
         previous.hosts == next.hosts;
}

}  // namespace

Replica::Replica(const NodeContext& context, ShardId shard, ShardStore& store,
                 PositionMarker marker, TargetMember& member, ShardConditions& conditions,
                 FailBackGate& fail_back_gate, ShardServiceFactory create_service)
    : core_{.context = context,
            .shard = shard,
            .store = store,
            .member = member,
            .conditions = conditions,
            .proof = DiskProof(store, std::move(marker)),
            .timeouts = PeerTimeouts(context, member),
            .update_timer = context.loop.create_timer([this] { update_state(); })},
      create_service_(std::move(create_service)),
      repairer_(core_),
      scrubber_(core_, repairer_),
      fail_back_(fail_back_gate),
      server_([this](PeerConnectionId id, PeerRequest& request) { on_request(id, request); },
              [this](PeerConnectionId id) { on_partial_request(id); },
              [this](PeerConnectionId id) {
                if (session_ && session_->get_connection_id() == id) {
                  end_session();
                }
              }),
      tick_timer_(context.loop.create_timer([this] { on_tick(); })),
      loop_delay_(context.loop),
      last_primary_contact_(core_.get_time()) {
  store.set_durable_handler([this] {
    if (primary_) {
      primary_->on_durable();
    } else if (session_) {
      session_->on_durable();
    }
  });
  tick_timer_->start({});
  if (shard == metadata_shard) {
    core_.is_truncating = true;
    Task<Status> resumption = resume_replacement(
        context, store, [this] { return std::exchange(has_resync_request_, false); });
    core_.tasks.spawn(std::move(resumption), [this](const Status& status) {
      if (!status) {
        log_warning("cannot resume the replacement of the metadata: {}", status.error().message);
      }
      core_.is_truncating = false;
    });
  }
}

Status Replica::start_listening() {
  return server_.listen(core_.context.loop,
                        {core_.context.node.address, get_replication_channel(core_.shard)});
}

// I16: whether both views name the same machines as this target and as `peer`.
bool Replica::has_same_generations(const View& first, const View& second, TargetId peer) const {
  return std::ranges::all_of(std::array{core_.get_self(), peer}, [&](TargetId target) {
    return first.get_target(target).generation == second.get_target(target).generation;
  });
}

void Replica::adopt_view(ViewPointer view) {
  const ShardEntry& entry = view->get_shard(core_.shard);
  if (core_.view && view->get_id() <= core_.view->get_id()) {
    return;
  }
  // A replica without a view takes no role, and refuses its peer.
  const ShardState& state = core_.store.get_appended_state();
  const bool is_foreign =
      state.position.lsn != 0 &&
      view->is_foreign_log(state.view.volume_id, core_.get_self(), core_.conditions.store_id);
  core_.conditions.foreign.set_membership(core_.shard, is_foreign);
  if (is_foreign) {
    return;
  }
  const ViewPointer previous_view = std::exchange(core_.view, std::move(view));
  has_floor_request_ |= previous_view && may_be_floor_request(*previous_view, *core_.view,
                                                              core_.context.cluster.pair);
  const ShardEntry* previous = previous_view ? &previous_view->get_shard(core_.shard) : nullptr;
  if (previous_view && previous_view->get_preferred_primary(core_.shard) !=
                           core_.view->get_preferred_primary(core_.shard)) {
    fail_back_.reset_backoff();
  }
  core_.proof.adopt_generation(core_.view->get_target(core_.get_self()).generation);
  if (previous == nullptr || previous->epoch != entry.epoch ||
      previous->primary_incarnation != entry.primary_incarnation) {
    primary_.reset();
    end_session();
    last_primary_contact_ = core_.get_time();
  } else if (primary_) {
    core_.proof.mark_proven();  // No other machine has served this shard epoch.
    primary_->on_view();
  } else if (!has_same_generations(*previous_view, *core_.view, entry.primary)) {
    end_session();
  }
  update_role();
  core_.schedule_update();
}

void Replica::update_role() {
  if (session_ && session_->get_error()) {
    const std::string& message = session_->get_error()->message;
    if (message != last_session_error_) {
      log_warning("shard {}: ending the session with the primary: {}", core_.shard, message);
    }
    last_session_error_ = message;
    is_last_error_no_space_ = session_->lacks_space();
    if (!session_->lacks_space()) {
      end_session();
    }
  } else if (session_ && session_->has_reserved_quota() && is_last_error_no_space_) {
    last_session_error_.clear();
  }
  if (!core_.view) {
    return;
  }
  const ShardEntry& entry = core_.get_entry();
  const bool is_named = entry.primary == core_.get_self() &&
                        entry.primary_incarnation == core_.member.get_incarnation();
  if (is_named && !primary_ && !core_.is_truncating &&
      !core_.view->is_override_unconfirmed(core_.shard)) {
    // The monitors name only a proven target, unless they checked its position or were overridden.
    core_.proof.mark_proven();
    primary_ = std::make_unique<Primary>(core_, repairer_, fail_back_, create_service_);
  }
  if (is_named || !core_.is_self_in_sync() || (session_ && session_->is_streaming())) {
    recovery_.reset();
  } else if (!recovery_ || recovery_->get_revision() != entry.revision) {
    recovery_ = std::make_unique<Recovery>(core_, had_session_);
  }
}

void Replica::end_session() {
  if (session_) {
    had_session_ = had_session_ || session_->is_streaming();
    session_.reset();
    core_.schedule_update();
  }
}

// On a saturated link, the other connections can leave a record less than it needs to arrive within
// the timeout. A link that is as slow without that load has failed.
void Replica::on_partial_request(PeerConnectionId id) {
  if (session_ && session_->get_connection_id() == id &&
      core_.member.get_pair_overload().is_saturated &&
      core_.get_time() - last_primary_contact_ >= 2 * core_.timeouts.get_tick_interval()) {
    last_primary_contact_ = core_.get_time();
    session_->acknowledge_backlog();
  }
}

void Replica::on_request(PeerConnectionId id, PeerRequest& request) {
  if (session_ && session_->get_connection_id() == id) {
    last_primary_contact_ = core_.get_time();
    session_->on_request(request);
    return;
  }
  Status status;
  if (auto* hello = std::get_if<PeerHello>(&request)) {
    status = on_hello(id, hello->sender);
  } else if (auto* probe = std::get_if<PeerProbe>(&request)) {
    status = on_probe(id, probe->sender);
  } else if (const auto* fetch = std::get_if<FetchBlocks>(&request)) {
    on_fetch(id, *fetch);
  } else if (const auto* checksums = std::get_if<FetchChecksums>(&request)) {
    server_.send_reply(id, list_unchanged_checksums(core_.store, *checksums));
  } else {
    server_.close_connection(id);
  }
  if (!status) {
    server_.send_reply(id, forward_error(status));
  }
}

Status Replica::adopt_sender_view(Sender& sender) {
  if (Status status = validate_sender(sender, core_.context.cluster.cluster_id, core_.shard);
      !status) {
    return status;
  }
  // I16: a peer's view may be older than one that an earlier process of this target acted on, and
  // the peer could then validate an old copy of this disk. The monitors' first view never is.
  if (!core_.view) {
    return make_error(ErrorCode::unavailable, "no view from the monitors yet");
  }
  const auto view = std::make_shared<const View>(std::move(sender.view));
  if (view->targets.size() != core_.view->targets.size() || !core_.member.is_named_in(*view)) {
    return make_error(ErrorCode::outdated, "view {} names another machine as this target",
                      view->version);
  }
  // I22: only the monitors know which of two cold starts they have abandoned.
  if (view->confirmed_cold_start != core_.view->confirmed_cold_start) {
    return make_error(ErrorCode::outdated, "view {} follows another cold start than view {}",
                      view->version, core_.view->version);
  }
  adopt_view(view);
  if (!has_same_generations(*view, *core_.view, sender.target)) {
    return make_error(ErrorCode::outdated, "view {} names another machine than view {}",
                      view->version, core_.view->version);
  }
  return {};
}

Status Replica::on_hello(PeerConnectionId id, Sender& sender) {
  const ShardEpoch epoch = to_integer(core_.shard) < sender.view.shards.size()
                               ? sender.view.get_shard(core_.shard).epoch
                               : ShardEpoch{};
  if (Status status = adopt_sender_view(sender); !status) {
    return status;
  }
  const ShardEntry& entry = core_.get_entry();
  if (epoch != entry.epoch || sender.target != entry.primary || sender.target == core_.get_self() ||
      sender.incarnation != entry.primary_incarnation) {
    increment_counter<"replication.stale_primary_rejected">();
    return make_error(ErrorCode::outdated,
                      "target {} of shard epoch {} is not the primary of epoch {}", sender.target,
                      epoch, entry.epoch);
  }
  // I22: the view is an old copy, and a resync would discard commits.
  if (const LogPosition position = core_.store.get_appended_state().position;
      position.epoch > epoch) {
    return make_error(ErrorCode::outdated, "the log ends at {}, after shard epoch {}",
                      format_position(position), epoch);
  }
  if (!core_.is_self_in_sync() && !core_.conditions.foreign.is_empty()) {
    return make_error(ErrorCode::unavailable, "the store may belong to another volume");
  }
  if (core_.is_truncating) {
    has_resync_request_ = !core_.is_self_in_sync();
    return make_error(ErrorCode::busy, "the log is being truncated");
  }
  end_session();
  last_primary_contact_ = core_.get_time();
  session_ = std::make_unique<BackupSession>(core_, server_, id);
  return {};
}

Status Replica::on_probe(PeerConnectionId id, Sender& sender) {
  if (Status status = adopt_sender_view(sender); !status) {
    return status;
  }
  // The primary has restarted; after a power loss its old connection stays open.
  const ShardEntry& entry = core_.get_entry();
  if (sender.target == entry.primary && sender.incarnation != entry.primary_incarnation) {
    end_session();
  }
  server_.send_reply(id, core_.make_status());
  return {};
}

// A staged block can be the only intact copy, and a resync that continues may ask for it again.
void Replica::on_fetch(PeerConnectionId id, const FetchBlocks& request) {
  auto send_reply = [this, id, request](MemoryBlocks staged_blocks) {
    if (const Status status = send_blocks(id, request, std::move(staged_blocks)); !status) {
      server_.send_reply(id, forward_error(status));
    }
  };
  if (core_.staged_copy && !core_.is_self_in_sync()) {
    core_.staged_copy->read_blocks(request.blocks, std::move(send_reply));
  } else {
    send_reply({});
  }
}

Status Replica::send_blocks(PeerConnectionId id, const FetchBlocks& request,
                            MemoryBlocks staged_blocks) {
  ShardStore& store = core_.store;
  if (core_.is_truncating || store.get_durable_lsn() < store.get_committed_state().position.lsn) {
    return make_error(ErrorCode::busy, "a resync is replacing the log");
  }
  // Without a session, no commit mark would ever make the tail readable.
  if (!primary_ && !session_) {
    const Lsn common_lsn =
        find_common_lsn(store.get_appended_state(), request.epoch_starts, request.position);
    store.commit(std::min(common_lsn, store.get_durable_lsn()));
  }
  const BlockMask staged = core_.staged_copy && !core_.is_self_in_sync()
                               ? core_.staged_copy->get_staged_blocks(request.blocks.extent)
                               : BlockMask{};
  store.read(
      request.blocks,
      [this, id, staged, extent = request.blocks.extent, staged_blocks = std::move(staged_blocks),
       reply = describe_versions(store, request)](const StoreReadResult& result) mutable {
        reply.mapped = result.blocks.mapped;
        reply.data.assign(result.blocks.data.begin(), result.blocks.data.end());
        reply.unreadable = result.unreadable | result.unstable;
        // A staged block becomes readable when the resync ends, even if its old copy is corrupt.
        reply.pending |= staged;
        reply.changed |= staged - reply.mapped;
        add_staged_blocks(reply, extent, staged_blocks);
        server_.send_reply(id, std::move(reply));
      });
  return {};
}

// Unlike the time until a commit, a write's duration does not include the wait behind others.
void Replica::sample_log_writes() {
  const TimePoint now = core_.get_time();
  const std::optional<Duration> mean_duration = core_.disk_speed.record_sample(
      core_.store.get_log_sequence(), core_.store.get_log_write_time(), now);
  const Duration stall = core_.store.get_write_stall();
  if (!core_.view || !core_.view->is_speed_comparable()) {
    core_.write_latencies.clear_samples();
  } else if (mean_duration || stall > Duration::zero()) {
    core_.write_latencies.record_sample(mean_duration.value_or(stall), now);
    if (mean_duration.value_or(stall) >= core_.timeouts.get_timeout() / probed_write_divisor) {
      loop_delay_.start_sample();
    }
  }
  write_latency_ = core_.write_latencies.compute_range(now);
  // I24: the duration includes the wait for this thread, and a backlog is no fault of the disk.
  if (loop_delay_.can_explain_latency(write_latency_.low)) {
    write_latency_.low = {};
  }
}

void Replica::on_tick() {
  core_.timeouts.record_tick(core_.store.get_write_stall());
  sample_log_writes();
  const ReadTotals reads = core_.store.get_read_totals();
  core_.read_speed.record_sample(reads.count, reads.duration, core_.get_time());
  if (core_.read_speed.get_speed().was_slow) {
    core_.store.probe_read_speed();
  }
  tick_timer_->start(core_.timeouts.get_tick_delay(primary_ ? primary_->get_oldest_contact()
                                                            : last_primary_contact_));
  if (primary_) {
    primary_->on_tick();
  }
  update_state();
}

void Replica::update_state() {
  update_role();
  if (primary_) {
    primary_->update_state();
  }
  publish_report();
  if (on_stopped_ && (!primary_ || primary_->is_ready_to_stop())) {
    core_.store.wait_until_durable(std::exchange(on_stopped_, nullptr));
  }
}

void Replica::fill_backup_report(ShardReport& report) {
  const TargetId primary = core_.get_entry().primary;
  if (!core_.get_entry().is_replica(core_.get_self())) {
    return;
  }
  if (!core_.is_self_in_sync()) {
    report.role = session_ ? ReplicaRole::resyncing : ReplicaRole::waiting;
    report.resync_remaining_bytes = session_ ? session_->get_resync_remaining_bytes() : 0;
    report.resync_duration = session_ ? core_.get_time() - core_.resync_start_time : Duration{};
    if (core_.view->is_out_of_service(core_.get_self())) {
      report.waiting_reason = "drained; `fencevol target undrain` resyncs it";
    } else if (!last_session_error_.empty()) {
      report.waiting_reason = fmt::format("the last resync from {} failed: {}",
                                          core_.get_target_name(primary), last_session_error_);
    } else if (!session_) {
      report.waiting_reason =
          fmt::format("not in sync, so it is never promoted; waiting to catch up from {}",
                      core_.get_target_name(primary));
    }
  } else if (recovery_) {
    recovery_->decide_recovery_action(last_primary_contact_, report);
  } else if (session_) {
    report.role = ReplicaRole::backup;
    last_session_error_.clear();
    if (session_->has_connection_failed()) {
      report.waiting_reason =
          fmt::format("cannot connect to {}, so no shard is handed over to this target",
                      core_.get_target_name(primary));
    } else if (core_.should_decline_hand_over() && !core_.disk_speed.has_slow_writes()) {
      report.waiting_reason =
          fmt::format("its disk's reads take over {} ms, so its peer serves the shard",
                      core_.read_speed.get_slow_write_duration() / 1ms);
    }
    if (core_.timeouts.is_peer_silent(last_primary_contact_)) {
      report.change = core_.make_exclusion(primary, ExclusionReason::peer_silent);
    } else if (core_.should_exclude_slow_peer(primary)) {
      report.change = core_.make_exclusion(primary, ExclusionReason::peer_slow);
    }
  } else if (core_.view->is_override_unconfirmed(core_.shard)) {
    report.waiting_reason = "waiting for `force` to confirm its override";
  } else {
    report.waiting_reason = "truncating the log";
  }
}

void Replica::publish_report() {
  core_.conditions.stale.set_membership(
      core_.shard,
      !core_.view || (core_.is_self_in_sync() && core_.get_disk_state() == DiskState::stale));
  core_.conditions.live_block_counts[to_integer(core_.shard)] = core_.store.get_live_block_count();
  core_.conditions.unused_quotas[to_integer(core_.shard)] =
      core_.view && core_.is_self_in_sync()
          ? subtract_saturating(core_.store.get_committed_state().quota.granted_count,
                                core_.store.get_live_block_count())
          : 0;
  const ShardState& state = core_.store.get_appended_state();
  const uint64_t data_block_count =
      core_.store.get_live_block_count() - core_.store.get_stamp_block_count();
  ShardReport report{.shard = core_.shard,
                     .revision = core_.view ? core_.get_entry().revision : 0,
                     .last_position = get_position_at(
                         state, std::min(core_.store.get_durable_lsn(), state.position.lsn)),
                     .committed_position = core_.store.get_committed_state().position,
                     .has_dropped_batch = core_.store.get_log_end() == LogEnd::torn,
                     .disk_stall = core_.store.get_disk_stall(),
                     .live_bytes = data_block_count * block_size,
                     .data_capacity_bytes = core_.store.get_data_capacity() * block_size,
                     .resync_copied_bytes = core_.resync_copied_bytes};
  if (state.resync_cursor) {
    report.committed_position = std::max(report.committed_position, state.resync_cursor->position);
  }
  report.is_old_copy = core_.proof.get_state() == DiskState::stale;
  report.write_latency = write_latency_;
  report.logged_view = state.view;
  if (core_.store.get_durable_lsn() < state.position.lsn) {
    report.logged_view.id = core_.store.get_committed_state().view.id;  // The tail's may be lost.
  }
  report.settings_revision = core_.store.get_committed_state().settings.revision;
  report.omits_logged_hosts = !core_.member.is_view_unconfirmed();
  if (!report.omits_logged_hosts) {
    report.logged_settings = state.settings;
    report.epoch_starts = state.epoch_starts;
    for (const auto& [host, record] : state.hosts) {
      report.logged_hosts.push_back({host, record.slot_epoch, record.fenced_epoch});
    }
  }
  if (primary_) {
    primary_->fill_report(report);
  } else if (core_.view) {
    fill_backup_report(report);
  } else if (core_.member.is_view_unconfirmed()) {
    report.waiting_reason = "the monitors give no view until they have compared all targets' logs";
  } else {
    report.waiting_reason = "waiting for a view from a majority of the monitors";
  }
  if (report.waiting_reason.empty() && core_.disk_speed.has_slow_writes()) {
    report.waiting_reason = fmt::format("its disk is slow: each write of its log takes over {} ms",
                                        core_.disk_speed.get_slow_write_duration() / 1ms);
  }
  // When all targets stop together, they all stay in sync.
  if (core_.is_stopping && report.change && report.change->kind != ShardChangeKind::hand_over) {
    report.change.reset();
  }
  const bool is_floor_behind = std::exchange(has_floor_request_, false) && primary_ &&
                               report.committed_position > core_.get_entry().committed_floor;
  core_.statistics.report = report;
  core_.member.set_shard_report(std::move(report));
  if (is_floor_behind) {
    core_.member.get_lease().request_heartbeat();
  }
}

void Replica::shut_down(Callback<> done) {
  core_.is_stopping = true;
  on_stopped_ = std::move(done);
  if (session_) {
    session_->on_durable();  // Tells the primary not to hand over.
  }
  core_.schedule_update();
}

Status Replica::check_is_serving() const {
  if (!is_serving()) {
    return make_error(ErrorCode::unavailable, "{} does not serve shard {}", core_.context.node.name,
                      core_.shard);
  }
  return {};
}

Result<std::vector<BlockSet>> Replica::list_blocks_as_primary() const {
  return check_is_serving().map([this] { return primary_->list_mapped_blocks(); });
}

void Replica::read_as_primary(const BlockSet& blocks, Callback<Result<Bytes>> done) {
  if (const Status status = check_is_serving(); !status) {
    // ErrorCode::unavailable would describe the blocks.
    done(make_error(ErrorCode::outdated, "{}", status.error().message));
    return;
  }
  repairer_.read_blocks(blocks, [shard = core_.shard, blocks,
                                 done = std::move(done)](const RepairedRead& result) mutable {
    done(result.get_status(shard, blocks.extent).map([&] {
      return expand_blocks(result.blocks, blocks.mask);
    }));
  });
}

void Replica::compare_replicas(Callback<std::optional<ReplicaComparison>> done) {
  if (is_serving()) {
    primary_->compare_replicas(std::move(done));
  } else {
    done(std::nullopt);
  }
}

}  // namespace fencevol
