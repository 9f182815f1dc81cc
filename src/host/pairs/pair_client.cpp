#include "host/pairs/pair_client.h"

#include <cmath>

#include "base/counters.h"
#include "base/log.h"
#include "host/cache/crash/crash_drain.h"
#include "host/disk/move/move_table.h"

namespace fencevol {
namespace {

constexpr Duration leave_poll_interval = 2ms;

}  // namespace

PairClient::PairClient(const NodeContext& context, nbd::PairServer& server, Delegate& delegate)
    : context_(context),
      server_(server),
      delegate_(delegate),
      log_name_(get_index() == PairIndex{}
                    ? context.node.name
                    : fmt::format("pair {}: {}", get_index(), context.node.name)),
      report_timer_(context.loop.create_timer([this] { publish_report(); })) {
  server_.set_use_handler([this] { join_pair(); });
  tasks_.spawn(drain_crash_log(context, drain_view_),
               [this](std::optional<HostEpoch> epoch) { finish_crash_drain(epoch); });
}

void PairClient::finish_crash_drain(std::optional<HostEpoch> drained_epoch) {
  is_draining_ = false;
  server_.get_registry().finish_crash_recovery(drained_epoch);
  drain_view_.reset();
  if (member_ && !is_stopping_ && !is_leaving_) {
    last_use_time_ = context_.loop.get_time();
    member_->start_joining();
  }
}

void PairClient::join_pair() {
  last_use_time_ = context_.loop.get_time();
  if (!member_ && !is_stopping_) {
    HostMemberOptions options = delegate_.get_member_options();
    options.is_join_deferred = is_draining_;
    member_ = create_host_member(context_, *this, options);
  }
}

void PairClient::leave_if_idle(Duration idle_timeout) {
  if (!member_ || is_leaving_ || is_stopping_ || is_draining_) {
    return;
  }
  const TimePoint now = context_.loop.get_time();
  // Only the heartbeats of a member name its stale attachments.
  if (server_.is_in_use() || server_.is_reopening_disks() ||
      server_.get_stale_reporter().has_stale_attachments()) {
    last_use_time_ = now;
  } else if (now - last_use_time_ >= idle_timeout &&
             !(disks_ && disks_->get_moves()->has_running_tasks())) {
    tasks_.spawn(leave_idle_pair());
  }
}

Task<> PairClient::leave_idle_pair() {
  increment_counter<"host.idle_pair_left">();
  log_info("{} leaves, because it is idle", log_name_);
  server_.on_epoch_end();  // New requests wait for the next membership.
  co_await leave_pair();
  co_await await_callback([this](auto done) { member_->stop_heartbeats(std::move(done)); });
  member_.reset();
  is_leaving_ = false;
  on_hold_state(false);
  if (server_.is_in_use()) {
    increment_counter<"host.pair_used_during_leave">();
    join_pair();
  }
}

Task<Status> PairClient::shut_down(bool may_skip_leave) {
  is_stopping_ = true;
  may_skip_leave_ = may_skip_leave && server_.get_traffic().disks.empty() &&
                    !server_.get_registry().has_suspended_clients();
  while (is_leaving_) {
    co_await sleep_for(context_.loop, leave_poll_interval);
  }
  if (member_) {
    member_->stop_joining();
    do {
      co_await sleep_for(context_.loop, leave_poll_interval);
    } while (server_.is_in_use());
    server_.save_files();
    co_await leave_pair();
  }
  co_return Status();
}

// Fencing may end the epoch during any step; the remaining steps then have nothing to commit.
Task<> PairClient::leave_pair() {
  is_leaving_ = true;
  member_->stop_joining();
  are_disks_shut_down_ = false;
  if (disks_) {
    disks_->shut_down([this] { are_disks_shut_down_ = true; });
  }
  while (disks_ && !are_disks_shut_down_) {
    if (may_skip_leave_ && !server_.is_reachable()) {
      increment_counter<"host.leave_of_unreachable_pair_skipped">();
      log_warning("{} stops without leaving, because the pair is unreachable", log_name_);
      destroy_epoch();
      co_return;
    }
    co_await sleep_for(context_.loop, leave_poll_interval);
  }
  if (volume_) {
    publish_report();
    destroy_epoch();
  }
  const Status status =
      co_await await_callback<Status>([this](auto left) { member_->leave(std::move(left)); });
  if (!status) {
    increment_counter<"host.leave_ended_by_fencing">();
    log_warning("{} did not leave cleanly: {}", log_name_, status.error().message);
  }
}

void PairClient::close_volume() {
  if (volume_) {
    volume_->close();
  }
}

void PairClient::on_epoch_start(HostIdentity identity, std::shared_ptr<const Lease> lease,
                                ViewPointer view) {
  log_info("{} is active under epoch {}", log_name_, identity.epoch);
  delegate_.on_epoch_start();
  server_.get_registry().confirm_file(identity.epoch, /*is_own_epoch=*/true);
  volume_ = create_volume(context_, identity, std::move(lease), std::move(view));
  disks_ = create_disk_manager(context_, *volume_,
                               std::bind_front(&Delegate::claim_names, &delegate_, get_index()));
  server_.on_epoch_start(*disks_);
  publish_report();
}

void PairClient::on_view(ViewPointer view) {
  if (volume_) {
    volume_->set_view(std::move(view));
    publish_report();
  }
}

void PairClient::on_epoch_end() {
  if (!volume_) {
    return;
  }
  increment_counter<"host.epoch_ended_by_fencing">();
  log_warning("{} is being fenced under epoch {} and drops {} dirty bytes", log_name_,
              volume_->get_identity().epoch, volume_->get_report().dirty_bytes);
  if (delegate_.on_fence()) {
    // The next epoch finds a revocation that this view lacks.
    const auto [host, epoch] = volume_->get_identity();
    if (!is_held_ && volume_->get_view().find_host(host)->revoked_epoch < epoch) {
      server_.suspend_attachments();
    }
    destroy_epoch();
    member_->set_report({});
  } else {
    close_volume();
  }
}

void PairClient::on_any_view(const ViewPointer& view) {
  drain_view_ = is_draining_ ? view : nullptr;
  if (const auto entry = std::ranges::find(view->hosts, context_.node.name, &HostEntry::name);
      !volume_ && entry != view->hosts.end()) {
    server_.get_registry().confirm_file(entry->get_last_started_epoch(), /*is_own_epoch=*/false);
  }
  on_hold_state(view->is_host_held(context_.node.name));
}

void PairClient::on_hold_state(bool is_held) {
  if (std::exchange(is_held_, is_held) == is_held) {
    return;
  }
  std::optional<Error> refusal;
  if (is_held) {
    refusal = Error{ErrorCode::stale, describe_hold(context_.node.name)};
    log_warning("{}", refusal->message);
  }
  server_.set_refusal(std::move(refusal));
}

void PairClient::destroy_epoch() {
  report_timer_->cancel();
  volume_->close();
  server_.on_epoch_end();
  delegate_.on_epoch_end(get_index());
  disks_.reset();
  volume_.reset();
}

void PairClient::publish_report() {
  HostReport report = volume_->get_report();
  server_.set_reachable(report.shards.at(to_integer(metadata_shard)).is_reachable);
  const View& view = volume_->get_view();
  const std::optional<NameFilterVersion>& rebuilt = view.name_filter.rebuilt_version;
  server_.set_has_unchecked_names(view.volume_epoch != (rebuilt ? rebuilt->volume_epoch : 0));
  report.journal_transaction_count = disks_->get_journal_transaction_count();
  report.is_volume_full = disks_->is_volume_full();
  server_.get_stale_reporter().add_to_report(report);
  report.request_rate = update_request_rate();
  member_->set_report(std::move(report));
  report_timer_->start(context_.node.settings.heartbeat_interval / 2);
}

// Each request's contribution decays exponentially.
uint64_t PairClient::update_request_rate() {
  constexpr std::chrono::duration<double> decay_time = 30s;
  uint64_t request_count = 0;
  for (const RequestStatistics& statistics : server_.get_traffic().total) {
    request_count += statistics.count;
  }
  const TimePoint now = context_.loop.get_time();
  request_rate_ *= std::exp((std::exchange(rate_time_, now) - now) / decay_time);
  request_rate_ +=
      static_cast<double>(request_count - std::exchange(request_count_, request_count)) /
      decay_time.count();
  return static_cast<uint64_t>(request_rate_);
}

HostReadiness PairClient::get_readiness() const {
  HostReadiness readiness{.epoch = volume_ ? volume_->get_identity().epoch : HostEpoch{},
                          .stale_client_count = server_.count_stale_clients(),
                          .is_held = is_held_};
  if (is_stopping_) {
    readiness.waiting_reason = "the host is stopping";
  } else if (is_draining_) {
    readiness.waiting_reason = "the host is committing the writes of its previous process";
  } else if (!member_ || is_leaving_) {
    readiness.waiting_reason = "the host does not use the pair";
  } else if (is_held_) {
    readiness.waiting_reason = describe_hold(context_.node.name);
  } else if (!volume_) {
    readiness.waiting_reason = "the host waits for the monitors to grant an epoch";
  } else if (!volume_->is_lease_held()) {
    readiness.waiting_reason = "the host has no lease from a majority of the monitors";
  }
  const HostReport report = volume_ ? volume_->get_report() : HostReport{};
  for (size_t shard = 0; shard < report.shards.size(); ++shard) {
    // A new epoch counts every primary as reachable at first.
    const bool is_unproven = static_cast<ShardId>(shard) == metadata_shard && !server_.is_serving();
    if (!report.shards[shard].is_reachable || is_unproven) {
      readiness.unreachable_shards.push_back(static_cast<ShardId>(shard));
    }
  }
  // Without the metadata shard no other host can open a disk either.
  if (readiness.waiting_reason.empty() && server_.is_reopening_disks() && is_reachable()) {
    readiness.waiting_reason = "the host is reopening the disks of its clients";
  }
  readiness.is_ready = readiness.waiting_reason.empty();
  return readiness;
}

}  // namespace fencevol
