#include "monitor/monitor_admin_service.h"

#include "monitor/monitor_status.h"
#include "monitor/policy/monitor_count_rules.h"
#include "monitor/policy/move_proof.h"
#include "monitor/policy/name_filter_rules.h"
#include "monitor/policy/spare_rules.h"
#include "monitor/policy/view_proof.h"
#include "monitor/upgrade.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 5ms;

// The order of the targets in the command's configuration may differ from that in the view.
Result<TargetId> find_target(const View& view, const std::string& name) {
  const auto entry = std::ranges::find(view.targets, name, &TargetEntry::name);
  if (entry == view.targets.end()) {
    return make_error(ErrorCode::not_found, "the cluster has no target named {}", name);
  }
  return static_cast<TargetId>(entry - view.targets.begin());
}

// A failed connection has ErrorCode::unavailable too, and leaves the outcome of an override open.
Error mark_as_refusal(Error error) {
  error.code = error.code == ErrorCode::unavailable ? ErrorCode::busy : error.code;
  return error;
}

class RequestHandler {
 public:
  using Response = Task<Result<MonitorResponse>>;

  RequestHandler(const NodeContext& context, Monitor& monitor)
      : context_(context), monitor_(&monitor) {}

  Response dispatch_request(const MonitorRequest& request) {
    return std::visit([this](auto body) { return handle_request(body); }, request);
  }

  Task<Status> change_name_filter(const NameFilterRequest& request) {
    if (Status status = co_await wait_for_confirmed_view(); !status) {
      co_return status;
    }
    Result<Decision> decision =
        decide_filter_change(monitor_->get_view(), context_.cluster.pair, request);
    if (!decision) {
      co_return forward_error(decision);
    }
    raise_floors_to_reports(monitor_->get_view(), monitor_->collect_current_evidence(),
                            decision->view);
    co_return co_await commit_decision(std::move(*decision));
  }

  Task<Result<SpareOfferReply>> answer_offer(const SpareOffer& offer) {
    if (offer.cluster_id != context_.cluster.cluster_id || offer.name.size() > max_name_size ||
        offer.address.size() > max_name_size) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the spare has another cluster_id, or a name or address over {} bytes",
                           max_name_size);
    }
    Status status = co_await wait_as_leader([this] { return can_propose(); });
    const auto make_reply = [&] {
      return make_offer_reply(monitor_->get_view(), monitor_->collect_current_evidence(), offer);
    };
    // A cold start waits for the assigned spare.
    if (!status || make_reply().assignment) {
      co_return status.map(make_reply);
    }
    monitor_->record_spare_offer(offer);
    status = co_await wait_for_confirmed_view();
    if (status && offer.claim &&
        offer.claim->operator_revision == monitor_->get_view().operator_revision) {
      status = co_await commit_decision(
          decide_spare_claim(monitor_->get_view(), monitor_->collect_current_evidence(), offer));
    }
    co_return status.map(make_reply);
  }

 private:
  // Fails if this monitor stops leading first, or after monitor_request_timeout.
  Task<Status> wait_as_leader(Function<bool()> is_done) {
    const Consensus& consensus = monitor_->get_consensus();
    const uint64_t term = consensus.get_term();
    const TimePoint deadline = context_.loop.get_time() + monitor_request_timeout;
    while (consensus.is_leader() && consensus.get_term() == term) {
      if (consensus.has_quorum(context_.loop.get_time()) && is_done()) {
        co_return Status{};
      }
      if (context_.loop.get_time() >= deadline) {
        co_return make_error(ErrorCode::timeout, "{} has not committed the change within {} ms",
                             context_.node.name, monitor_request_timeout / 1ms);
      }
      co_await sleep_for(context_.loop, poll_interval);
    }
    co_return make_error(ErrorCode::unavailable, "{} is not the leader", context_.node.name);
  }

  // I22: a change to a view that may be old would let it be misidentified as a newer one.
  Task<Status> wait_for_confirmed_view() {
    const Status status = co_await wait_as_leader([this] { return can_propose(); });
    const View& view = monitor_->get_view();
    if (status && monitor_->get_consensus().is_view_unconfirmed()) {
      const Evidence evidence = monitor_->collect_current_evidence();
      const std::optional<ShardId> shard = find_shard_without_copy(view, evidence);
      // A lost view needs an operator, so the command is not repeated.
      co_return make_error(
          find_lost_view(view, evidence) ? ErrorCode::busy : ErrorCode::unavailable,
          "the cold start has not ended: {}",
          shard ? describe_shard_wait(view, evidence, *shard)
                : find_view_wait_reason(view, evidence).value_or("the view is being confirmed"));
    }
    co_return status;
  }

  // A failover does not count: either no target is heard, or a shard has not served for long.
  bool is_outage(const Evidence& evidence) const {
    const View& view = monitor_->get_view();
    const auto is_absent = [this](const TargetEvidence& target) {
      return target.presence.is_disconnected ||
             target.presence.silence >= context_.node.settings.target_timeout;
    };
    for (uint32_t index = 0; index < view.shards.size(); ++index) {
      if (!is_shard_serving(view, evidence, ShardId{index})) {
        return std::ranges::all_of(evidence.targets, is_absent) ||
               evidence.now - start_time_ >= monitor_request_timeout * 9 / 10;
      }
    }
    return false;
  }

  bool are_settings_logged(uint64_t revision) const {
    return monitor_->get_view().logged_settings_revision >= revision;
  }

  // I22: a command succeeds only once old disks of the monitors cannot undo it unnoticed.
  Task<Status> wait_for_logged_settings(bool accepts_outage) {
    const uint64_t revision = monitor_->get_view().settings_revision;
    const Status status = co_await wait_as_leader([this, revision, accepts_outage] {
      return are_settings_logged(revision) ||
             (accepts_outage && is_outage(monitor_->collect_current_evidence()));
    });
    if (!status && status.error().code == ErrorCode::timeout) {
      co_return make_error(ErrorCode::timeout,
                           "the change is in effect, but shard {} has not recorded it",
                           metadata_shard);
    }
    co_return status;
  }

  Response handle_request(GetClusterStatus /*request*/) {
    co_return make_cluster_status(context_, *monitor_);
  }

  Response handle_request(FormatPairsRequest /*request*/) const {
    co_return make_error(ErrorCode::invalid_argument, "pair {} cannot add pairs",
                         context_.cluster.pair);
  }

  Response handle_request(GetMonitorEvents /*request*/) { co_return context_.events.get_events(); }

  // Returns the revoked epoch. It is later than that of `host` if another command has revoked it.
  Task<Result<HostIdentity>> revoke_clients(HostIdentity host) {
    Status status = co_await wait_for_confirmed_view();
    if (!status) {
      co_return forward_error(status);
    }
    const HostEntry* entry = monitor_->get_view().find_host(host.host);
    if (entry == nullptr) {
      co_return make_error(ErrorCode::not_found, "no host has index {}", host.host);
    }
    if (entry->revoked_epoch >= host.epoch) {
      co_return HostIdentity{host.host, entry->revoked_epoch};
    }
    // The command may have failed long ago. One that still runs repeats its request for that epoch.
    if (const HostEpoch epoch = entry->get_last_started_epoch(); epoch != host.epoch) {
      co_return make_error(ErrorCode::outdated, "{} has started epoch {}; the request is for {}",
                           entry->name, epoch, host.epoch);
    }
    Decision decision = decide_client_revocation(monitor_->get_view(), host.host);
    status = co_await commit_decision(std::move(decision));
    co_return status.map([host] { return host; });
  }

  Response handle_request(FenceHostRequest request) {
    const Result<HostIdentity> revoked = co_await revoke_clients(request.host);
    if (!revoked) {
      co_return forward_error(revoked);
    }
    const HostIdentity host = *revoked;
    const auto has_epoch_ended = [this, host] {
      const HostEntry* entry = monitor_->get_view().find_host(host.host);
      return entry != nullptr && entry->epoch > host.epoch;
    };
    const auto is_in_effect_despite_outage = [this, host] {
      const Evidence evidence = monitor_->collect_current_evidence();
      return is_outage(evidence) && is_fence_in_effect(monitor_->get_view(), evidence, host.host);
    };
    Status status = co_await wait_as_leader([&] {
      monitor_->request_fence(host);
      return has_epoch_ended() || (request.accepts_outage && is_in_effect_despite_outage());
    });
    const uint64_t revision = monitor_->get_view().settings_revision;
    if (status) {
      status = co_await wait_for_logged_settings(request.accepts_outage);
    }
    co_return status.map([&] {
      return MonitorResponse{
          FenceOutcome{get_next(host.epoch), has_epoch_ended() && are_settings_logged(revision)}};
    });
  }

  Response handle_request(GetOverrideTicket /*request*/) {
    co_return OverrideTicket{monitor_->get_consensus().get_process(),
                             context_.loop.get_time().time_since_epoch() + override_ticket_lifetime,
                             monitor_->get_consensus().get_term()};
  }

  Status check_ticket(const OverrideTicket& ticket) const {
    if (ticket.process != monitor_->get_consensus().get_process() ||
        context_.loop.get_time() >= TimePoint{ticket.expiry_time}) {
      return make_error(ErrorCode::outdated, "{} could not begin the override within {} ms",
                        context_.node.name, override_ticket_lifetime / 1ms);
    }
    return {};
  }

  Response handle_request(ForceMonitorRequest request) {
    // An earlier override would take an old disk's view although a member has a newer one.
    Status status = check_ticket(request.ticket);
    while (status && context_.loop.get_time() < monitor_->get_view_collection_time()) {
      co_await sleep_for(context_.loop, poll_interval);
      status = check_ticket(request.ticket);
    }
    co_return status.and_then([this] { return monitor_->force_recovery(); })
        .map_error(mark_as_refusal)
        .map([] { return MonitorResponse{}; });
  }

  // A spare that a lost view has assigned is no target of this view. It is heard in a target's
  // place only after it has opened its store, so the command repeats its request until then.
  Result<TargetId> find_unheard_target(const std::string& name, const Evidence& evidence) const {
    const View& view = monitor_->get_view();
    Result<TargetId> target = find_target(view, name);
    if (target) {
      return target;
    }
    const auto spare = std::ranges::find(evidence.unnamed_targets, name, &TargetHeartbeat::name);
    if (spare != evidence.unnamed_targets.end()) {
      return make_error(ErrorCode::outdated, "{} is not heard in place of {}; see its log", name,
                        view.get_target((*spare)->target).name);
    }
    if (std::ranges::count(context_.cluster.spares, name, &NodeConfig::name) != 0) {
      return make_error(ErrorCode::outdated, "{} sends no heartbeats", name);
    }
    return target;
  }

  // I23: only an override readmits a replaced target. The monitors hear it while that is requested.
  Result<TargetId> find_forced_target(const std::string& name, const Evidence& evidence) {
    const View& view = monitor_->get_view();
    if (std::ranges::any_of(evidence.unnamed_targets, [&](const TargetHeartbeat* spare) {
          return spare->name == name && is_opening_assigned_store(view, *spare);
        })) {
      return make_error(ErrorCode::outdated, "{} has yet to open its store; see its log", name);
    }
    for (uint32_t index = 0; index < view.targets.size(); ++index) {
      const TargetEntry& entry = view.targets[index];
      const TargetEvidence& target = evidence.targets[index];
      const bool is_replaced = std::ranges::count(entry.replaced_names, name) != 0;
      if (target.is_recent && target.find_heartbeat()->name == name) {
        monitor_->readmit_target(is_replaced ? name : "");
        if (is_replaced && target.get_reports().size() < view.shards.size()) {
          return make_error(ErrorCode::outdated, "{} has yet to open its store; see its log", name);
        }
        return TargetId{index};
      }
      if (target.is_recent && (is_replaced || (entry.name == name &&
                                               target.find_heartbeat()->replacement_count != 0))) {
        return make_error(ErrorCode::busy, "{} has replaced {}, and is running; stop it first",
                          target.find_heartbeat()->name, name);
      }
      if (is_replaced) {
        monitor_->readmit_target(name);
        return make_error(ErrorCode::outdated, "{} sends no heartbeats", name);
      }
    }
    return find_unheard_target(name, evidence);
  }

  Response handle_request(ForcePrimaryRequest request) {
    Status status = co_await wait_as_leader([&] {
      return can_propose() &&
             !is_log_report_pending(monitor_->get_view(),
                                    monitor_->collect_current_evidence(request.target_name));
    });
    if (status) {
      status = check_ticket(request.ticket);
    }
    if (status && monitor_->get_view().get_id() != request.view_id) {
      status = make_error(ErrorCode::outdated, "the view has version {}; the request is for {}",
                          monitor_->get_view().version, request.view_id.version);
    }
    if (!status) {
      // Tells the command that nothing is proposed, so that it can repeat the request.
      status.error().code = ErrorCode::outdated;
      co_return forward_error(status);
    }
    const View& view = monitor_->get_view();
    const bool can_cancel = !monitor_->get_consensus().is_view_unconfirmed();
    if (request.step == OverrideStep::cancel ||
        (request.step == OverrideStep::cancel_or_commit && can_cancel)) {
      if (!can_cancel) {
        co_return make_error(
            ErrorCode::busy,
            "only the end of the cold start cancels the override, so start the other target");
      }
      Decision unchanged{view};
      ++unchanged.view.version;
      monitor_->propose_decision(std::move(unchanged));
      co_return make_error(ErrorCode::outdated, "the override is cancelled");
    }
    const Evidence evidence = monitor_->collect_current_evidence(request.target_name);
    const Result<TargetId> forced_target = find_forced_target(request.target_name, evidence);
    // Without its report, the logs of a running peer would be discarded like those of a stopped
    // one.
    if (const std::optional<TargetId> target =
            monitor_->find_target_with_pending_report(evidence)) {
      co_return make_error(ErrorCode::outdated,
                           "{} may be running, but {} has no report of its logs",
                           view.get_target(*target).name, context_.node.name);
    }
    Result<Decision> decision = forced_target.and_then([&](TargetId target) {
      return request.new_volume_id == VolumeId{}
                 ? decide_forced_primary(view, evidence, target)
                 : decide_volume_reset(view, evidence, target, request.new_volume_id);
    });
    if (!decision) {
      co_return tl::unexpected(mark_as_refusal(decision.error()));
    }
    if (request.step == OverrideStep::prepare) {
      monitor_->start_election();
      co_return make_error(ErrorCode::outdated, "the monitors have not completed their election");
    }
    ForcedShards forced = list_forced_shards(view, decision->view);
    status = co_await commit_decision(std::move(*decision));
    co_return status.map([&forced] { return MonitorResponse{std::move(forced)}; });
  }

  Response handle_request(ConfirmOverrideRequest request) {
    Status status = co_await wait_as_leader([this] { return can_propose(); });
    if (status && monitor_->get_consensus().is_view_unconfirmed()) {
      co_return make_error(ErrorCode::busy, "a cold start has followed the override");
    }
    std::optional<Decision> decision =
        status ? decide_override_confirmation(monitor_->get_view(), request.epochs) : std::nullopt;
    if (decision) {
      status = co_await commit_decision(std::move(*decision));
    }
    co_return status.map([] { return MonitorResponse{}; });
  }

  Result<Decision> decide_request(const ReconfigureRequest& request) {
    if (const uint64_t revision = monitor_->get_view().operator_revision;
        revision != request.operator_revision) {
      return make_error(ErrorCode::outdated, "operator_revision is {}; the request is for {}",
                        revision, request.operator_revision);
    }
    Result<Decision> decision =
        std::visit([this](const auto& change) { return decide_change(change); }, request.change);
    if (const auto* change = std::get_if<ConfigChange>(&request.change); decision && change) {
      monitor_->accept_target_addresses(
          apply_replacements(monitor_->get_view(), change->desired).targets);
    }
    return decision;
  }

  Response handle_request(ReconfigureRequest request) {
    if (const auto* change = std::get_if<ConfigChange>(&request.change);
        change != nullptr && change->desired.cluster_id == context_.cluster.cluster_id) {
      monitor_->accept_monitor_addresses(change->desired.monitors);
    }
    Status status = co_await wait_as_leader([this] { return can_propose(); });
    // The addresses of a valid file can end the cold start.
    if (status && monitor_->get_consensus().is_view_unconfirmed() &&
        std::holds_alternative<ConfigChange>(request.change)) {
      status = decide_request(request).map([](const Decision&) {});
    }
    if (status) {
      status = co_await wait_for_confirmed_view();
    }
    if (!status) {
      co_return forward_error(status);
    }
    Result<Decision> decision = decide_request(request);
    if (!decision) {
      co_return forward_error(decision);
    }
    std::vector<std::string> changes;
    for (const ViewEvent& event : decision->events) {
      changes.push_back(fmt::format("{}: {}", event.subject, event.detail));
    }
    status = co_await commit_decision(std::move(*decision));
    if (status) {
      status = co_await wait_for_logged_settings(request.accepts_outage);
    }
    co_return status.map([&changes] { return MonitorResponse{std::move(changes)}; });
  }

  Result<Decision> decide_change(const ConfigChange& change) {
    std::vector<bool> is_running;
    std::vector<bool> is_voting;
    for (const MonitorStatus& status : make_cluster_status(context_, *monitor_).monitors) {
      const auto index = static_cast<uint32_t>(is_running.size());
      // It can run at the new address before a view has that address.
      const bool has_moved = index < change.desired.monitors.size() &&
                             change.desired.monitors[index].address ==
                                 monitor_->get_observed_address(MonitorId{index});
      is_running.push_back(status.state != MonitorState::down && !has_moved);
      is_voting.push_back(status.state == MonitorState::leader ||
                          status.state == MonitorState::follower);
    }
    const View& view = monitor_->get_view();
    DesiredConfig desired = apply_replacements(view, change.desired);
    desired.monitors.resize(view.monitors.size());
    for (size_t index = change.desired.monitors.size(); index < view.monitors.size(); ++index) {
      desired.monitors[index] = view.monitors[index];
    }
    const Evidence evidence = monitor_->collect_current_evidence();
    Result<Decision> decision =
        decide_reconfiguration(view, evidence, is_running, desired, change.accepts_data_loss);
    if (!decision || change.desired.monitors.size() == view.monitors.size()) {
      return decision;
    }
    for (size_t index = view.monitors.size();
         index < std::min(change.desired.monitors.size(), max_monitor_count); ++index) {
      const auto added = static_cast<MonitorId>(index);
      const ConsensusStatus* status = monitor_->get_consensus().find_status(added, evidence.now);
      is_voting.push_back(status != nullptr && status->condition == DiskCondition::current &&
                          monitor_->get_observed_address(added) ==
                              change.desired.monitors[index].address);
    }
    // The other changes are valid, and follow the last addition or removal. Only a move precedes
    // it, because the change of the number needs the vote of the monitor that has moved.
    if (const Status status = check_monitor_count_change(view, change.desired, is_voting);
        !status) {
      const bool has_move = !std::ranges::equal(view.monitors, desired.monitors, {},
                                                &MonitorEntry::address, &MonitorEntry::address);
      return has_move && status.error().code == ErrorCode::unavailable
                 ? decide_monitor_moves(view, is_running, desired)
                 : forward_error(status);
    }
    if (to_integer(monitor_->get_id()) >= change.desired.monitors.size()) {
      monitor_->resign_leadership();
      return make_error(ErrorCode::unavailable, "{} is removed once another monitor leads",
                        context_.node.name);
    }
    return decide_monitor_count_change(view, evidence, change.desired,
                                       monitor_->get_stable_duration());
  }

  Result<Decision> decide_change(const DrainChange& change) {
    const View& view = monitor_->get_view();
    return find_target(view, change.target_name).and_then([&](TargetId target) {
      return decide_drain(view, monitor_->collect_current_evidence(), target, change.is_drained);
    });
  }

  Result<Decision> decide_change(const HoldChange& change) {
    return decide_hold(monitor_->get_view(), change);
  }

  Result<Decision> decide_change(WireLevelChange change) {
    return decide_finalization(monitor_->get_view(), make_cluster_status(context_, *monitor_),
                               change.level);
  }

  Result<Decision> decide_change(RevisionChange /*change*/) {
    Decision decision{monitor_->get_view()};
    ++decision.view.version;
    ++decision.view.operator_revision;
    return decision;
  }

  // Requires can_propose().
  Task<Status> commit_decision(Decision decision) {
    const uint64_t version = decision.view.version;
    monitor_->propose_decision(std::move(decision));
    co_return co_await wait_as_leader(
        [this, version] { return monitor_->get_view().version >= version; });
  }

  bool can_propose() const { return monitor_->get_consensus().can_propose(); }

  const NodeContext context_;
  Monitor* const monitor_;
  const TimePoint start_time_ = context_.loop.get_time();
};

}  // namespace

Task<Result<MonitorResponse>> answer_monitor_request(NodeContext context, Monitor& monitor,
                                                     MonitorRequest request) {
  RequestHandler handler(context, monitor);
  co_return co_await handler.dispatch_request(request);
}

Task<Result<SpareOfferReply>> answer_spare_offer(NodeContext context, Monitor& monitor,
                                                 SpareOffer offer) {
  RequestHandler handler(context, monitor);
  co_return co_await handler.answer_offer(offer);
}

Task<Result<std::monostate>> answer_filter_request(NodeContext context, Monitor& monitor,
                                                   NameFilterRequest request) {
  RequestHandler handler(context, monitor);
  co_return (co_await handler.change_name_filter(request)).map([] { return std::monostate{}; });
}

}  // namespace fencevol
