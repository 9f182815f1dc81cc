#include "monitor/monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/counters.h"
#include "base/log.h"
#include "monitor/policy/reconfiguration.h"
#include "monitor/policy/view_proof.h"

namespace fencevol {
namespace {

constexpr Duration reload_interval = 200ms;
constexpr Duration spare_offer_lifetime = 3 * max_spare_offer_interval;
constexpr uint64_t cleanup_tick_count = 100;
constexpr uint64_t file_check_tick_count = 20;

Result<MonitorIdentity> find_identity(const NodeContext& context) {
  const std::vector<NodeConfig>& monitors = context.cluster.monitors;
  if (monitors.size() % 2 == 0 || monitors.size() > max_monitor_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster has {} monitors; expected an odd number up to {}",
                      monitors.size(), max_monitor_count);
  }
  const auto found = std::ranges::find(monitors, context.node.name, &NodeConfig::name);
  if (found == monitors.end()) {
    return make_error(ErrorCode::invalid_argument, "{} is not a monitor", context.node.name);
  }
  return MonitorIdentity{context.cluster.cluster_id,
                         static_cast<MonitorId>(found - monitors.begin())};
}

// Every monitor writes the same first view, so it must not depend on its own settings.
ViewPointer make_first_view(const ClusterConfig& cluster) {
  return std::make_shared<const View>(
      make_initial_view(cluster, cluster.monitors.front().settings.lease_timeout));
}

HostDemand get_host_demand(const View& view, PairIndex pair) {
  if (view.is_move_check_pending || !view.unrecorded_moves.empty()) {
    return HostDemand::all;
  }
  return view.can_have_name_filter(pair) && !view.is_name_filter_complete() &&
                 std::ranges::count(view.hosts, HostState::active, &HostEntry::state) == 0
             ? HostDemand::one
             : HostDemand::none;
}

Status check_own_release(const NodeContext& context, const View& view) {
  if (view.wire_level > get_own_release().newest_wire_version) {
    return make_error(ErrorCode::invalid_argument, "{}",
                      describe_old_release(context.node.name, get_own_release(), view.wire_level));
  }
  return {};
}

}  // namespace

Task<Status> Monitor::format(NodeContext context) {
  if (const Result<MonitorIdentity> identity = find_identity(context); !identity) {
    co_return forward_error(identity);
  }
  if (context.cluster.targets.empty()) {
    co_return make_error(ErrorCode::invalid_argument, "the cluster has no targets");
  }
  StateFile file(context);
  co_return co_await file.format({.view = make_first_view(context.cluster)});
}

Task<Result<std::unique_ptr<Monitor>>> Monitor::start(NodeContext context) {
  const Result<MonitorIdentity> identity = find_identity(context);
  if (!identity) {
    co_return forward_error(identity);
  }
  auto file = std::make_unique<StateFile>(context);
  Result<LoadedState> loaded = co_await file->load();
  if (!loaded) {
    co_return forward_error(loaded);
  }
  std::unique_ptr<Monitor> monitor(
      new Monitor(context, *identity, std::move(file), std::move(*loaded)));
  const Status status = check_own_release(context, monitor->get_accepted_view())
                            .and_then([&] { return monitor->server_.listen(); })
                            .and_then([&] { return monitor->links_.listen(); })
                            .and_then([&] { return monitor->locator_.listen(); })
                            .and_then([&] { return monitor->floors_.listen(); });
  if (!status) {
    co_return forward_error(status);
  }
  if (!monitor->consensus_.is_current()) {
    log_warning("waiting: {}", monitor->describe_wait());
  }
  monitor->run_tick();
  co_return monitor;
}

Monitor::Monitor(const NodeContext& context, MonitorIdentity identity,
                 std::unique_ptr<StateFile> file, LoadedState loaded)
    : context_(context),
      identity_(identity),
      file_(std::move(file)),
      disk_description_(loaded.description.empty() ? "another disk has been used in its name"
                                                   : std::move(loaded.description)),
      consensus_(identity.monitor, context.cluster.monitors.size(),
                 Incarnation{context.loop.get_random()}, std::move(loaded.state),
                 context.loop.get_time()),
      grantor_(context.node.settings.lease_timeout, context.loop.get_time()),
      registry_(context.node.settings, context.cluster.targets.size(), context.loop.get_time()),
      server_(context, identity, registry_, conflicts_, *this),
      links_(context, identity, conflicts_, *this),
      floors_(context, identity, consensus_, *file_, loaded.floors),
      peers_(max_monitor_count),
      member_views_(context.loop.get_time(), context.node.settings.lease_timeout),
      locator_(context),
      announcer_(context, identity, registry_, consensus_, locator_),
      tick_timer_(context.loop.create_timer([this] { run_tick(); })),
      step_timer_(context.loop.create_timer([this] { run_step(); })) {
  if (consensus_.get_condition() == DiskCondition::lost) {
    tasks_.spawn(reload_state(), [this](const Status& status) {
      if (!status) {
        context_.runtime.exit_with_error(status.error());
      }
    });
  }
}

// Repeats the reads until they find an intact state, or the monitor has recovered without one. A
// disk that returns wrong bytes without an error looks empty or old.
Task<Status> Monitor::reload_state() {
  const auto is_state_needed = [this] {
    return consensus_.get_condition() == DiskCondition::lost && !has_discarded_state_;
  };
  while (true) {
    co_await sleep_for(context_.loop, reload_interval);
    if (!is_state_needed()) {
      break;
    }
    is_reloading_ = true;
    Result<LoadedState> loaded = co_await file_->reload();
    is_reloading_ = false;
    if (!loaded) {
      co_return forward_error(loaded);
    }
    if (!loaded->is_unreadable && is_state_needed()) {
      disk_description_ = loaded->description.empty() ? "its disk was unreadable at its start"
                                                      : std::move(loaded->description);
      consensus_.add_own_report(loaded->state);
      floors_.merge_floors(loaded->floors);
    }
    schedule_step(false);
  }
  co_return {};
}

const View& Monitor::get_view() const {
  const ViewPointer& committed = consensus_.get_committed_view();
  return committed ? *committed : get_accepted_view();
}

std::string_view Monitor::get_observed_address(MonitorId monitor) const {
  return monitor == get_id() ? context_.node.address : links_.get_peer_address(monitor);
}

uint32_t Monitor::count_known_monitors() const {
  const uint32_t count = std::max(consensus_.get_monitor_count(), to_integer(get_id()) + 1);
  return consensus_.is_collecting_reports()
             ? std::max<uint32_t>(count, context_.cluster.monitors.size())
             : count;
}

const Release& Monitor::get_release(MonitorId monitor) const {
  return monitor == get_id() ? get_own_release() : peers_.at(to_integer(monitor)).release;
}

std::string Monitor::describe_wait() const {
  if (!consensus_.is_voter()) {
    return "it is not a monitor of the cluster; `fencevol config apply` adds it";
  }
  std::vector<std::string> missing;
  for (uint32_t index = 0; index < consensus_.get_monitor_count(); ++index) {
    if (MonitorId{index} != get_id() && !consensus_.has_reported(MonitorId{index})) {
      missing.emplace_back(get_name(MonitorId{index}));
    }
  }
  if (!missing.empty()) {
    return fmt::format("{}, so it needs the state of {}", disk_description_,
                       fmt::join(missing, ", "));
  }
  return fmt::format("{}, and {}", disk_description_,
                     member_views_.find_wait_reason(get_accepted_view(), context_.loop.get_time())
                         .value_or("no majority of the monitors has an intact disk"));
}

std::set<std::string> Monitor::list_conflicts(TimePoint now) const {
  const std::vector<std::string> own = conflicts_.list_conflicts(now);
  std::set<std::string> conflicts(own.begin(), own.end());
  for (const PeerRecord& peer : peers_) {
    conflicts.insert(peer.conflicts.begin(), peer.conflicts.end());
  }
  return conflicts;
}

void Monitor::request_fence(HostIdentity host) {
  if (leadership_ && leadership_->add_fence_request(host)) {
    schedule_step(true);
  }
}

void Monitor::accept_target_addresses(std::vector<TargetEntry> targets) {
  requested_targets_ = {consensus_.get_generations().cold_start, std::move(targets)};
}

void Monitor::accept_monitor_addresses(std::vector<MonitorEntry> monitors) {
  requested_monitors_ = std::move(monitors);
}

void Monitor::record_spare_offer(SpareOffer offer) {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(spare_offers_, [now](const auto& entry) {
    return now - entry.second.second >= spare_offer_lifetime;
  });
  const std::string name = offer.name;
  spare_offers_[name] = {std::move(offer), now};
}

void Monitor::propose_decision(Decision decision) {
  track_leadership();
  publish_committed_view();
  consensus_.propose(leadership_->make_proposal(std::move(decision)));
  schedule_step(false);
}

void Monitor::start_election() {
  publish_committed_view();
  consensus_.start_election();
  schedule_step(false);
}

void Monitor::resign_leadership() {
  consensus_.resign_leadership(context_.loop.get_time());
  schedule_step(false);
}

Status Monitor::force_recovery() {
  const Duration wall_time = context_.loop.get_wall_time();
  ViewPointer view = member_views_.get_offered_view();
  // The logs then expose it as old, and the override of a target restores the rest from them.
  if (!view && member_views_.has_used_log()) {
    view = make_first_view(context_.cluster);
  }
  return consensus_.force_recovery(view, wall_time).map([this] {
    increment_counter<"membership.monitor_forced">();
    context_.events.record_event(
        "override", context_.node.name,
        fmt::format("view version {} is taken as current", get_accepted_view().version));
    schedule_step(false);
  });
}

HeartbeatAcknowledgement Monitor::on_heartbeat(const Heartbeat& heartbeat) {
  const TimePoint now = context_.loop.get_time();
  relay_heartbeat(heartbeat, now);
  if (heartbeat.is_urgent && leadership_) {
    schedule_step(true);
  }
  HeartbeatAcknowledgement acknowledgement{
      .send_time = heartbeat.send_time,
      .heartbeat_interval = context_.node.settings.heartbeat_interval};
  if (const HostHeartbeat* host = heartbeat.find_host(); host != nullptr && host->identity) {
    acknowledgement.epoch = host->identity->epoch;
  }
  const View& accepted = get_accepted_view();
  acknowledgement.monitor_count = accepted.monitors.size();
  acknowledgement.first_pair_monitor_count = accepted.monitors.size();
  if (process_state_ != nullptr) {
    const MonitorProcessState::Counts counts = process_state_->counts;
    acknowledgement.pair_count = counts.pair_count;
    acknowledgement.first_pair_monitor_count = counts.monitor_count;
    // The monitors of this pair alone may be no majority of those that count the pairs.
    if (consensus_.is_current() && counts.monitor_count > accepted.monitors.size()) {
      acknowledgement.pairs_awaiting_hosts.push_back(PairIndex{});
    }
    for (uint32_t index = 0; index < std::min(acknowledgement.pair_count, max_pair_count);
         ++index) {
      // On average, one member of this pair is asked in each heartbeat_interval.
      if (const HostDemand demand = process_state_->host_demands[index];
          demand == HostDemand::all ||
          (demand == HostDemand::one &&
           context_.loop.get_random() % registry_.get_records().size() == 0)) {
        acknowledgement.pairs_awaiting_hosts.push_back(PairIndex{index});
      }
    }
  }
  member_views_.record_heartbeat(heartbeat);
  if (!consensus_.is_current()) {  // I16
    acknowledgement.is_view_requested = member_views_.is_offer_needed(heartbeat, accepted, now);
    return acknowledgement;
  }
  acknowledgement.accepted_version = accepted.version;
  acknowledgement.generations = consensus_.get_generations();
  acknowledgement.is_view_unconfirmed = consensus_.is_view_unconfirmed();
  if (heartbeat.find_target() != nullptr) {
    acknowledgement.floors = floors_.get_floors();
  } else if (acknowledgement.is_view_unconfirmed ||
             heartbeat.confirmed_cold_start != accepted.confirmed_cold_start) {
    return acknowledgement;  // I22: a lost view may have started or ended the host's epoch.
  }
  if (const ViewPointer& committed = consensus_.get_committed_view()) {
    acknowledgement.lease_duration = grantor_.grant_lease(heartbeat, accepted, *committed, now);
  }
  return acknowledgement;
}

void Monitor::relay_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const MonitorId peer{index};
    if ((heartbeat.unreachable_monitors >> index & 1) != 0) {
      const ConsensusStatus* status = consensus_.find_status(peer, now);
      if (status != nullptr && status->role == ConsensusRole::leader && links_.can_send(peer)) {
        increment_counter<"membership.heartbeat_relayed">();
        links_.send(peer, heartbeat);
      }
    }
  }
}

void Monitor::on_offered_view(View view) {
  if (!consensus_.is_current()) {
    view.name_filter = {};  // Members have no hashes.
    member_views_.record_offer(std::move(view));
  }
}

void Monitor::on_target_disconnect() {
  resend_peer_states();
  schedule_step(true);
}

void Monitor::on_peer_message(MonitorId peer, PeerPayload& payload) {
  const TimePoint now = context_.loop.get_time();
  if (const Heartbeat* heartbeat = std::get_if<Heartbeat>(&payload)) {
    if (server_.validate_heartbeat(*heartbeat) &&
        registry_.record_heartbeat(*heartbeat, false, now) && heartbeat->is_urgent) {
      schedule_step(true);
    }
    return;
  }
  auto& state = std::get<PeerState>(payload);
  if (const WireVersion level = get_accepted_view().wire_level;
      state.release.newest_wire_version < level) {
    const std::string name = get_name(peer);
    conflicts_.record_conflict(name, describe_old_release(name, state.release, level), now);
    return;
  }
  PeerRecord& record = peers_[to_integer(peer)];
  record.release = std::move(state.release);
  // The answer to a first status may carry a view.
  if (!std::exchange(record.is_heard, true)) {
    record.sent_status.reset();
  }
  record.observation = std::move(state.observation);
  record.conflicts = std::move(state.conflicts);
  consensus_.handle_message(peer, std::move(state.consensus), now);
  const Observation& observation = record.observation;
  if (consensus_.is_collecting_reports()) {
    floors_.merge_floors(observation.floors);
  }
  schedule_step(!observation.absent_hosts.empty() || !observation.expired_leases.empty() ||
                std::ranges::any_of(observation.targets, [](const TargetPresence& target) {
                  return target.presence.is_disconnected;
                }));
}

std::vector<std::string> Monitor::list_peer_addresses(MonitorId peer) const {
  if (to_integer(peer) >= count_known_monitors()) {
    return locator_.list_announced_addresses(peer);  // It is yet to be added, or has been removed.
  }
  // The view on an old disk can have an outdated address for every peer.
  return locator_.list_addresses(&get_accepted_view(), peer, consensus_.is_collecting_reports());
}

// A monitor is identified by its generation, so a monitor without a quorum admits the newest one at
// any address. A new generation supersedes the working machine, and is therefore admitted only
// where one is expected.
bool Monitor::is_peer_admitted(MonitorId peer, const std::string& address,
                               const ConsensusStatus& status) const {
  if (address != links_.get_peer_address(peer) && consensus_.has_quorum(context_.loop.get_time())) {
    return false;
  }
  const Generation known = consensus_.get_generations().get_generation(peer);
  const Generation generation = status.generations.get_generation(peer);
  if (generation == known || (generation > known && status.condition == DiskCondition::current)) {
    return true;
  }
  // This monitor's disk may be older than its file, and both may be older than the sender's view.
  const View& view = get_accepted_view();
  const auto has_address = [&](const auto& entries) {
    return to_integer(peer) < entries.size() && address == entries[to_integer(peer)].address;
  };
  return consensus_.is_collecting_reports() &&
         (has_address(context_.cluster.monitors) || has_address(requested_monitors_) ||
          (view.version != 0 && status.get_rank().view > view.get_id()));
}

void Monitor::on_peer_disconnect(MonitorId peer) {
  peers_[to_integer(peer)] = {};
  if (to_integer(peer) >= count_known_monitors()) {
    locator_.erase_announcement(peer);
  }
  consensus_.handle_disconnect(peer);
  schedule_step(false);
}

void Monitor::run_tick() {
  const TimePoint now = context_.loop.get_time();
  tick_timer_->start(min_tick_interval +
                     Duration(context_.loop.get_random() % tick_jitter.count()));
  registry_.advance_time(now);
  links_.run_tick(consensus_.get_longest_peer_timeout());
  consensus_.record_write_progress(file_->get_first_write_time());
  consensus_.set_floor_stall(floors_.get_save_stall(now));
  consensus_.run_tick(now);
  if (!consensus_.is_collecting_reports()) {
    requested_monitors_.clear();
  }
  if (tick_count_ % file_check_tick_count == 0) {
    if (const Status status = file_->check_identity(); !status) {
      conflicts_.record_conflict(
          context_.node.name,
          fmt::format(
              "{}: {}; restart it while the other monitors run, so that it recovers its state",
              context_.node.name, status.error().message),
          now);
    }
  }
  if (++tick_count_ % cleanup_tick_count == 0) {
    server_.close_idle_sessions();
    floors_.close_idle_sessions();
    registry_.remove_old_records(get_view(), now);
  }
  if (leadership_ && !consensus_.can_propose()) {
    leadership_->record_outages(get_view(), collect_current_evidence());
  }
  announcer_.run_tick(now);
  resend_peer_states();
  schedule_step(true);
}

void Monitor::resend_peer_states() {
  for (PeerRecord& peer : peers_) {
    peer.sent_status.reset();
  }
}

void Monitor::schedule_step(bool is_policy_due) {
  is_policy_due_ = is_policy_due_ || is_policy_due;
  step_timer_->start_unless_pending({});
}

void Monitor::run_step() {
  const TimePoint now = context_.loop.get_time();
  if (const Status status = check_own_release(context_, get_accepted_view()); !status) {
    context_.runtime.exit_with_error(status.error());
    return;
  }
  if (consensus_.discard_abandoned_state()) {
    has_discarded_state_ = true;
    floors_.discard_floors();
    disk_description_ = "its disk has views that the other monitors have abandoned";
  }
  consensus_.continue_recovery(member_views_.is_confirmed(get_accepted_view(), now),
                               context_.loop.get_wall_time());
  track_leadership();
  publish_committed_view();
  record_applied_file_addresses();
  // I22: a cold start exceeds its predecessor by override_generation_step, or the predecessor's
  // logs count as another history. A slow monitor may have chosen its number before it knew that
  // predecessor.
  if (consensus_.can_propose() && consensus_.is_view_unconfirmed() &&
      consensus_.get_generations().cold_start.number <
          get_view().confirmed_cold_start.number + override_generation_step) {
    increment_counter<"membership.cold_start_renumbered">();
    consensus_.revoke_view_confirmation(context_.loop.get_wall_time());
  }
  if (consensus_.can_propose() && std::exchange(is_policy_due_, false)) {
    Evidence evidence = collect_current_evidence();
    if (!consensus_.is_view_unconfirmed() && is_cold_start_needed(get_view(), evidence)) {
      consensus_.revoke_view_confirmation(evidence.wall_time);
    } else if (auto correction = find_address_correction(now)) {
      propose_decision(std::move(*correction));
    } else if (auto decision = leadership_->run_policy(get_view(), std::move(evidence))) {
      propose_decision(std::move(*decision));
    }
  }
  on_step_();
  save_state(now);
  send_peer_states(now);
}

void Monitor::record_applied_file_addresses() {
  if (!consensus_.get_committed_view() || consensus_.is_view_unconfirmed()) {
    return;
  }
  has_had_confirmed_view_ = true;
  const std::vector<TargetEntry>& targets = get_view().targets;
  for (size_t index = 0; index < std::min(targets.size(), context_.cluster.targets.size());
       ++index) {
    if (targets[index].address == get_file_address(context_.cluster, targets[index], index)) {
      applied_file_addresses_.insert(index);
    }
  }
}

std::optional<Decision> Monitor::find_address_correction(TimePoint now) const {
  const View& view = get_view();
  for (uint32_t index = 0; !consensus_.is_view_unconfirmed() && index < view.monitors.size();
       ++index) {
    const MonitorId monitor{index};
    const ConsensusStatus* status = consensus_.find_status(monitor, now);
    const std::string_view address = get_observed_address(monitor);
    if ((monitor == get_id() ||
         (status != nullptr && status->condition == DiskCondition::current)) &&
        !address.empty() && address != view.monitors[index].address) {
      return decide_found_monitor(view, monitor, std::string(address));
    }
  }
  return std::nullopt;
}

void Monitor::track_leadership() {
  if (const TimePoint now = context_.loop.get_time();
      !consensus_.is_leader() || !consensus_.has_quorum(now)) {
    stable_since_ = now;
  }
  if (!consensus_.is_leader()) {
    leadership_.reset();
  } else if (!leadership_ || leadership_->get_term() != consensus_.get_term()) {
    leadership_.emplace(context_, consensus_.get_term());
  }
}

void Monitor::publish_committed_view() {
  const ViewPointer& view = consensus_.get_committed_view();
  if (view == server_.get_published_view()) {
    return;
  }
  if (leadership_ && consensus_.can_propose()) {
    leadership_->record_committed_events();
  }
  if (const ViewPointer& previous = server_.get_published_view();
      !previous || previous->monitors.size() != view->monitors.size() ||
      previous->confirmed_cold_start != view->confirmed_cold_start) {
    stable_since_ = context_.loop.get_time();
  }
  server_.publish_view(view);
  if (process_state_ != nullptr) {
    process_state_->host_demands.at(to_integer(context_.cluster.pair)) =
        view ? get_host_demand(*view, context_.cluster.pair) : HostDemand::none;
  }
  is_policy_due_ = true;
}

Observation Monitor::make_observation(TimePoint now) {
  registry_.advance_time(now);
  const View& durable = *consensus_.get_durable_view();
  Observation observation = registry_.make_observation(durable, now);
  observation.expired_leases = grantor_.list_expired_leases(durable, now);
  observation.leased_view_ids = grantor_.list_leased_view_ids(durable, now);
  observation.view_version = durable.version;
  observation.floors = floors_.get_floors();
  return observation;
}

Evidence Monitor::collect_current_evidence(std::string_view readmitted_name) {
  const TimePoint now = context_.loop.get_time();
  const Observation own = make_observation(now);
  std::vector<const Observation*> observations{&own};
  const size_t monitor_count =
      get_view().monitors.empty() ? consensus_.get_monitor_count() : get_view().monitors.size();
  for (uint32_t index = 0; index < monitor_count; ++index) {
    // I2: a `fencing` that was accepted in an earlier term may have been overwritten since, and
    // the lease renewed. Only monitors that have accepted a view of this term count.
    const ConsensusStatus* status = consensus_.find_status(MonitorId{index}, now);
    if (status != nullptr && status->condition == DiskCondition::current &&
        status->accepted.term == consensus_.get_term()) {
      observations.push_back(&peers_[index].observation);
    }
  }
  Evidence evidence =
      collect_evidence(get_view(), registry_, observations, monitor_count, now, readmitted_name);
  for (const auto& [name, record] : spare_offers_) {
    if (now - record.second < spare_offer_lifetime &&
        std::ranges::count(get_view().targets, name, &TargetEntry::name) == 0) {
      evidence.spares.push_back(&record.first);
    }
  }
  evidence.unnamed_targets = server_.list_unnamed_targets(get_view());
  const bool is_request_current =
      requested_targets_.cold_start == consensus_.get_generations().cold_start &&
      requested_targets_.entries.size() == evidence.targets.size();
  for (size_t index = 0; index < evidence.targets.size(); ++index) {
    const TargetHeartbeat* target = evidence.targets[index].find_heartbeat();
    if (target == nullptr ||
        (is_request_current && target->address == requested_targets_.entries[index].address)) {
      continue;
    }
    // The view may be older than a move that the file has.
    const bool may_file_be_newer =
        !has_had_confirmed_view_ ||
        (target->store.state == StoreState::blank && !applied_file_addresses_.contains(index));
    evidence.targets[index].has_unknown_address =
        target->address != get_view().targets[index].address ||
        (may_file_be_newer &&
         target->address != get_file_address(context_.cluster, get_view().targets[index], index));
  }
  evidence.epoch_floor = consensus_.get_generations().get_epoch_floor();
  evidence.wall_time = context_.loop.get_wall_time();
  evidence.configured_hosts = context_.cluster.hosts;
  if (get_view().volume_id == VolumeId{}) {
    evidence.new_volume_id = VolumeId{context_.loop.get_random() | 1};
  }
  evidence.cold_start = consensus_.get_generations().cold_start;
  return evidence;
}

std::optional<TargetId> Monitor::find_target_with_pending_report(const Evidence& evidence) {
  const Observation own = make_observation(evidence.now);
  std::vector<const Observation*> observations{&own};
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (consensus_.find_status(MonitorId{index}, evidence.now) != nullptr) {
      observations.push_back(&peers_[index].observation);
    }
  }
  for (const Observation* observation : observations) {
    const std::vector<TargetPresence>& targets = observation->targets;
    for (uint32_t index = 0; index < std::min(targets.size(), evidence.targets.size()); ++index) {
      if (!evidence.targets[index].is_recent && !targets[index].is_absent) {
        return TargetId{index};
      }
    }
  }
  return std::nullopt;
}

void Monitor::save_state(TimePoint now) {
  if (is_reloading_) {
    return;
  }
  // I22: the disk becomes current only after it has the floors of the other monitors.
  if (!consensus_.is_current() && !consensus_.is_collecting_reports() && !floors_.is_durable()) {
    floors_.schedule_save();
    return;
  }
  std::optional<ConsensusState> state = consensus_.start_write(now);
  if (!state) {
    return;
  }
  tasks_.spawn(file_->save(std::move(*state)), [this](const Status& status) {
    if (!status) {
      context_.runtime.exit_with_error(status.error());
      return;
    }
    const bool was_current = consensus_.is_current();
    consensus_.finish_write(context_.loop.get_time());
    if (!was_current && consensus_.is_current()) {
      member_views_.discard_offer();
      // I2: the monitor that this one replaces may have granted leases until now.
      grantor_.assume_grants_at(context_.loop.get_time());
      context_.events.record_event(
          "monitor_recovery", context_.node.name,
          fmt::format("{}; it continues with view version {}", disk_description_,
                      consensus_.get_durable_view()->version));
    }
    schedule_step(false);
  });
}

void Monitor::send_peer_states(TimePoint now) {
  const ConsensusStatus status = consensus_.get_status(now);
  std::optional<Observation> observation;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const MonitorId peer{index};
    if (peers_[index].sent_status != status && links_.can_send(peer)) {
      if (!observation) {
        observation = make_observation(now);
      }
      peers_[index].sent_status = status;
      links_.send(peer, PeerState{consensus_.make_message(peer, now), *observation,
                                  conflicts_.list_conflicts(now)});
    }
  }
}

}  // namespace fencevol
