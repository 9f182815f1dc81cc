#include "cluster/heartbeat_client.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/counters.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

// A monitor that has been silent for this many ticks gets the heartbeats through the others.
constexpr uint32_t relay_tick_count = 2;
// The backoff of a link ends once its monitor has answered without a gap for this long.
constexpr Duration steady_duration = 3s;

}  // namespace

HeartbeatClient::HeartbeatClient(const NodeContext& context, Content content,
                                 const HostMemberOptions& options)
    : context_(context.with_loop(options.heartbeat_loop != nullptr
                                     ? *options.heartbeat_loop
                                     : context.runtime.create_loop("heartbeat"))),
      incarnation_(Incarnation{context.loop.get_random() | 1}),
      is_host_(std::holds_alternative<HostHeartbeat>(content.member)),
      multiplexers_(options.multiplexers),
      content_(std::move(content)),
      locator_(std::make_unique<MonitorLocator>(context_, options.known_monitors)),
      links_(locator_->count_listed_monitors()) {
  context_.loop.post([this] {
    // The node's other listeners have the same address, and end the process if it is in use.
    if (const Status status = locator_->listen(); !status) {
      log_warning("monitors cannot announce a new address: {}", status.error().message);
    }
    timer_ = context_.loop.create_timer([this] { run_tick(); });
    run_tick();
  });
}

void HeartbeatClient::stop(EventLoop& served_loop, Callback<> done) {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  context_.loop.post([this, &served_loop, done = std::move(done)]() mutable {
    timer_.reset();
    links_.clear();
    locator_.reset();
    served_loop.post(std::move(done));
  });
}

ReportedPairs HeartbeatClient::get_reported_pairs() {
  const std::scoped_lock lock(mutex_);
  return reported_pairs_;
}

void HeartbeatClient::request_heartbeat() {
  const std::scoped_lock lock(mutex_);
  if (!is_stopped_ && !std::exchange(is_heartbeat_requested_, true)) {
    context_.loop.post([this] { send_heartbeats(); });
  }
}

void HeartbeatClient::serve_loop(EventLoop& loop, Callback<ViewPointer> on_view,
                                 Function<bool(const View&)> is_usable) {
  const std::scoped_lock lock(mutex_);
  ServedLoop& served = served_loops_.emplace_back(loop, std::move(on_view), std::move(is_usable));
  if (is_view_fresh_) {
    post_view(served);
  }
}

void HeartbeatClient::wait_for_acceptance(Callback<> done) {
  const std::scoped_lock lock(mutex_);
  if (is_accepted_) {
    done();
  } else {
    on_acceptance_ = std::move(done);
  }
}

void HeartbeatClient::wait_for_rejection(Callback<> done) {
  const std::scoped_lock lock(mutex_);
  on_rejection_ = std::move(done);
}

void HeartbeatClient::post_view(ServedLoop& served) {
  if (!served.on_view || std::exchange(served.is_view_posted, true)) {
    return;
  }
  served.loop.post([this, &served] {
    std::unique_lock lock(mutex_);
    served.is_view_posted = false;
    ViewPointer view = view_;
    if (served.is_usable && !served.is_usable(*view)) {
      return;
    }
    const ViewId id = view->get_id();
    served.adopted_view_id = served.adopted_view_id.value_or(id);
    lock.unlock();
    served.on_view(std::move(view));
    lock.lock();
    served.adopted_view_id = id;
  });
}

ViewId HeartbeatClient::get_adopted_view_id() const {
  ViewId id = view_ ? view_->get_id() : ViewId{};
  for (const ServedLoop& served : served_loops_) {
    id = std::min(id, served.adopted_view_id.value_or(id));
  }
  return id;
}

Duration HeartbeatClient::get_tick_interval() const {
  Duration interval = context_.node.settings.heartbeat_interval;
  for (const MonitorLink& link : links_) {
    interval = std::min(interval, link.heartbeat_interval);
  }
  return std::max<Duration>(interval, 1ms);
}

Duration HeartbeatClient::compute_majority_round_trip(TimePoint now) const {
  std::vector<Duration> round_trips;
  round_trips.reserve(links_.size());
  for (const MonitorLink& link : links_) {
    round_trips.push_back(link.round_trips.compute_range(now).high);
  }
  std::ranges::sort(round_trips);
  return round_trips[get_majority(links_.size()) - 1];
}

uint32_t HeartbeatClient::count_ticks(Duration duration) const {
  return std::max<uint32_t>(duration / get_tick_interval(), 2);
}

void HeartbeatClient::run_tick() {
  const bool is_batched = std::ranges::any_of(links_, &MonitorLink::multiplexer);
  timer_->start(is_batched ? multiplexers_->get_tick_delay(get_tick_interval())
                           : get_tick_interval());
  const TimePoint now = context_.loop.get_time();
  const Duration tick_delay = now - last_tick_time_.value_or(now) - get_tick_interval();
  last_tick_time_ = now;
  const bool was_stuck = std::exchange(is_stuck_, !probe_served_loops(tick_delay));
  if (is_stuck_) {
    if (!was_stuck) {
      increment_counter<"membership.served_loop_stuck">();
      log_warning("a data thread has run nothing for lease_timeout; heartbeats are suspended");
    }
    return;
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    maintain_link(MonitorId{index});
  }
  send_heartbeats();
}

// Returns false if a loop is stuck. A loop that is merely busy still runs its probe.
bool HeartbeatClient::probe_served_loops(Duration tick_delay) {
  const std::scoped_lock lock(mutex_);
  Duration stall{};
  Duration delay = std::max(tick_delay, Duration{});
  for (ServedLoop& served : served_loops_) {
    const LoopWatchdog::Sample sample = served.watchdog.run_tick(get_tick_interval());
    stall = std::max(stall, sample.stall);
    delay = std::max(delay, sample.delay);
  }
  const TimePoint now = context_.loop.get_time();
  scheduling_delays_.record_sample(std::max(tick_delay, stall), now);
  thread_delays_.record_sample(delay, now);
  const Duration thread_delay = thread_delays_.compute_sustained_latency(now);
  update_overload(thread_delay, now);
  const Settings& settings = context_.node.settings;
  return stall / get_tick_interval() <
         count_ticks(extend_timeout(settings.lease_timeout, thread_delay, settings.stall_timeout));
}

// A burst can fill a queue before any late answer shows it. A load that the link has carried with
// prompt answers explains no silence. Socket buffers take a burst at once, so an earlier rate
// counts.
void HeartbeatClient::update_overload(Duration thread_delay, TimePoint now) {
  saturation_.record_sample(context_.runtime.get_network_traffic(), now);
  is_saturated_ = saturation_.is_saturated();
  std::vector<uint32_t> tick_counts(links_.size());
  std::ranges::transform(links_, tick_counts.begin(), &MonitorLink::silent_tick_count);
  std::ranges::sort(tick_counts);
  const Duration silence = tick_counts[get_majority(links_.size()) - 1] * get_tick_interval();
  const Duration timeout = context_.node.settings.target_timeout;
  if (silence == Duration{} &&
      compute_majority_round_trip(now) < timeout / fast_round_trip_divisor) {
    saturation_.record_unqueued_rates(timeout);
  }
  const bool is_queued = is_saturated_ && saturation_.exceeds_unqueued_rates();
  overload_delay_ = std::max(thread_delay, is_queued ? silence : Duration{});
}

// A new connection would wait in the same queues, several times.
Duration HeartbeatClient::compute_silence_timeout(const MonitorLink& link, Duration timeout) const {
  const Duration round_trip = link.round_trips.compute_sustained_latency(context_.loop.get_time());
  return extend_timeout(timeout, std::max(round_trip, overload_delay_.load()),
                        context_.node.settings.stall_timeout);
}

void HeartbeatClient::maintain_link(MonitorId monitor) {
  MonitorLink& link = links_[to_integer(monitor)];
  if (++link.silent_tick_count > relay_tick_count) {
    link.is_answering = false;
  }
  link.answering_tick_count = link.is_answering ? link.answering_tick_count + 1 : 0;
  if (link.answering_tick_count > count_ticks(steady_duration)) {
    link.retry_count = 0;
  }
  if (link.connection) {
    check_connection(monitor);
  }
  probe_other_address(monitor);
  if (link.connection) {
    // Pair 0 starts with its own connection, because a monitor of one pair accepts no other.
    if (multiplexers_ != nullptr && link.multiplexer == nullptr && link.silent_tick_count <= 1 &&
        multiplexers_->has_recent_input(link.address)) {
      attach_multiplexer(monitor);
    }
    return;
  }
  // A delay is harmless only while the other monitors renew the lease.
  const size_t answering_count = std::ranges::count_if(links_, &MonitorLink::is_answering);
  const bool has_majority = answering_count >= get_majority(links_.size());
  if (has_majority && link.reconnect_tick_count > 0) {
    --link.reconnect_tick_count;
  } else {
    connect_monitor(monitor, select_address(monitor, has_majority));
  }
}

// A silent monitor whose machine acknowledges the heartbeats is paused or overloaded. A handshake
// costs it as much as dozens of heartbeats, so only a broken path justifies repeated connections.
void HeartbeatClient::check_connection(MonitorId monitor) {
  MonitorLink& link = links_[to_integer(monitor)];
  const Stream& stream = link.connection->get_stream();
  const bool is_acknowledged =
      link.silent_tick_count <= 1 || (!stream.is_connecting() && !stream.has_unread_output());
  link.unacknowledged_tick_count = is_acknowledged ? 0 : link.unacknowledged_tick_count + 1;
  const bool is_overloaded = link.unacknowledged_tick_count < relay_tick_count &&
                             (link.retry_count > 1 || !stream.is_established());
  // The monitor may have another address. Spare streams try only the present one.
  if (link.silent_tick_count > relay_tick_count &&
      link.silent_tick_count >
          count_ticks(compute_silence_timeout(
              link, is_overloaded ? link.overload_timeout : get_link_timeout()))) {
    increment_counter<"membership.monitor_link_timeout">();
    close_link(monitor, {ErrorCode::timeout, "no answer to heartbeats"});
    link.reconnect_tick_count = 0;
    if (link.multiplexer != nullptr) {
      link.multiplexer->reconnect_if_silent(get_link_timeout() / 2);
    }
  } else if (link.silent_tick_count > relay_tick_count && !is_overloaded) {
    // A failover needs the reports of the targets, which are few.
    const size_t client_count = is_host_ ? context_.cluster.hosts.size() : 1;
    if (link.multiplexer != nullptr) {
      link.multiplexer->start_spare_attempts(relay_tick_count * get_tick_interval(), client_count);
    } else {
      link.spare_streams->start_attempts({link.address, heartbeat_channel}, client_count);
    }
  }
}

// A monitor that answers, but stays without this member's view, may be a former machine. It may
// also need this member's reports, so the link moves only if another address has a listener.
void HeartbeatClient::probe_other_address(MonitorId monitor) {
  MonitorLink& link = links_[to_integer(monitor)];
  const uint32_t period = count_ticks(steady_duration);
  if (!link.is_answering || ++link.outdated_tick_count < period) {
    link.address_probe.reset();
  } else if (link.address_probe && link.address_probe->is_established()) {
    increment_counter<"membership.monitor_link_replaced">();
    link.address_probe.reset();
    connect_monitor(monitor, link.probed_address);
  } else if (link.outdated_tick_count % period == 0) {
    const size_t current_count = std::ranges::count_if(links_, [period](const MonitorLink& other) {
      return other.is_answering && other.is_current && other.outdated_tick_count < period;
    });
    link.probed_address = select_address(monitor, current_count >= get_majority(links_.size()));
    link.address_probe.reset();
    if (link.probed_address != link.address) {
      link.address_probe = std::make_unique<IdleStream>(
          context_.loop.connect({link.probed_address, heartbeat_channel}), [] {});
    }
  }
}

// A majority supplies the newest view, so other addresses than the view's are tried only without
// one.
std::string HeartbeatClient::select_address(MonitorId monitor, bool has_majority) {
  const std::vector<std::string> addresses =
      locator_->list_addresses(view_.get(), monitor, /*includes_file=*/true);
  const size_t attempt_index = links_[to_integer(monitor)].connection_count++;
  return addresses[has_majority ? 0 : attempt_index % addresses.size()];
}

void HeartbeatClient::connect_monitor(MonitorId monitor, const std::string& address) {
  MonitorLink& link = links_[to_integer(monitor)];
  if (std::exchange(link.address, address) != address) {
    link.outdated_tick_count = 0;
    link.spare_streams =
        std::make_unique<SpareStreams>(context_.loop, context_.node.settings.heartbeat_interval,
                                       [this, monitor](std::unique_ptr<Stream> stream) {
                                         attach_stream(monitor, std::move(stream));
                                         send_heartbeats();
                                       });
  }
  if (multiplexers_ != nullptr && context_.cluster.pair != PairIndex{}) {
    attach_multiplexer(monitor);
  } else {
    link.multiplexer = nullptr;
    attach_stream(monitor, context_.loop.connect({link.address, heartbeat_channel}));
  }
}

void HeartbeatClient::attach_multiplexer(MonitorId monitor) {
  MonitorLink& link = links_[to_integer(monitor)];
  link.multiplexer = &multiplexers_->get_multiplexer(link.address);
  attach_stream(monitor, link.multiplexer->open_stream(context_.cluster.pair));
}

void HeartbeatClient::attach_stream(MonitorId monitor, std::unique_ptr<Stream> stream) {
  MonitorLink& link = links_[to_integer(monitor)];
  link.silent_tick_count = 0;
  link.unacknowledged_tick_count = 0;
  link.answering_tick_count = 0;
  const uint64_t random = context_.loop.get_random();
  const Backoff timeout_backoff{2 * get_link_timeout(), 8 * get_link_timeout()};
  link.overload_timeout = timeout_backoff.get_delay(link.retry_count, random);
  // A restarted monitor listens for lease_timeout before it concludes anything from silence.
  // Targets are few, and a failover needs their reports.
  const Backoff reconnect_backoff{get_tick_interval(), get_link_timeout() / 2};
  link.reconnect_tick_count =
      is_host_ ? reconnect_backoff.get_delay(link.retry_count, random) / get_tick_interval() : 0;
  ++link.retry_count;
  link.offered_view_id = {};
  link.connection = std::make_unique<Connection<MonitorMessage, MemberMessage>>(
      std::move(stream),
      [this, monitor](MonitorMessage& message) { handle_message(monitor, message); },
      [this, monitor](const Error& error) { handle_stream_close(monitor, error); });
  accepted_versions_.erase_answer(monitor);
}

void HeartbeatClient::close_link(MonitorId monitor, const Error& error) {
  MonitorLink& link = links_[to_integer(monitor)];
  if (link.logged_error != error.message) {
    link.logged_error = error.message;
    log_warning("{}: {}", get_monitor_name(view_.get(), context_.cluster, monitor), error.message);
  }
  link.is_answering = false;
  link.has_accepted = false;
  link.is_current = false;
  link.connection.reset();
  unconfirmed_monitors_ &= ~(1U << to_integer(monitor));
  accepted_versions_.erase_answer(monitor);
}

// The lease may be about to end, so the streams follow a multiplexer's change of connection at
// once.
void HeartbeatClient::handle_stream_close(MonitorId monitor, const Error& error) {
  close_link(monitor, error);
  if (links_[to_integer(monitor)].multiplexer != nullptr &&
      error.code == ErrorCode::connection_replaced) {
    attach_multiplexer(monitor);
    send_heartbeats();
  }
}

void HeartbeatClient::update_links(const View* previous) {
  if (!view_->monitors.empty()) {
    links_.resize(view_->monitors.size());
    unconfirmed_monitors_ &= (1U << links_.size()) - 1;
  }
  for (uint32_t index = 0; index < view_->monitors.size(); ++index) {
    const MonitorId monitor{index};
    const std::string& address = view_->monitors[index].address;
    const bool has_moved = previous != nullptr && index < previous->monitors.size() &&
                           previous->monitors[index].address != address;
    // A view gets the address of a current monitor only after the end of a cold start.
    if (links_[index].address != address && (has_moved || !links_[index].is_current)) {
      increment_counter<"membership.monitor_link_replaced">();
      links_[index] = {};
      accepted_versions_.erase_answer(monitor);
    }
  }
}

void HeartbeatClient::send_heartbeats() {
  if (is_stuck_) {
    return;
  }
  const TimePoint now = context_.loop.get_time();
  MemberMessage message =
      Heartbeat{.receiver = {.cluster_id = context_.cluster.cluster_id},
                .incarnation = incarnation_,
                .sequence = ++sequence_,
                .send_time = now.time_since_epoch(),
                .lease_timeout = context_.node.settings.lease_timeout,
                .scheduling_delay = scheduling_delays_.get_maximum(),
                .view_version = view_ ? view_->version : 0,
                .confirmed_cold_start = view_ ? view_->confirmed_cold_start : Generation{}};
  auto& heartbeat = std::get<Heartbeat>(message);
  const Duration round_trip = std::max(compute_majority_round_trip(now), overload_delay_.load());
  {
    const std::scoped_lock lock(mutex_);
    heartbeat.member = content_.member;
    if (auto* target = std::get_if<TargetHeartbeat>(&heartbeat.member)) {
      target->adopted_view_id = get_adopted_view_id();
      target->monitor_round_trip = std::max(target->monitor_round_trip, round_trip);
    } else if (round_trip != Duration::max()) {
      std::get<HostHeartbeat>(heartbeat.member).monitor_round_trip = round_trip;
    }
    heartbeat.is_urgent = std::exchange(is_urgent_, false);
    is_heartbeat_requested_ = false;
    if (content_.lease) {
      heartbeat.lease_held_duration = content_.lease->get_held_duration(now);
    }
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    heartbeat.unreachable_monitors |= links_[index].is_answering ? 0 : 1U << index;
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (links_[index].connection) {
      heartbeat.receiver.monitor = MonitorId{index};
      links_[index].connection->send(message);
    }
  }
}

void HeartbeatClient::handle_message(MonitorId monitor, MonitorMessage& message) {
  std::visit(Overloaded{[&](const HeartbeatAcknowledgement& acknowledgement) {
                          handle_acknowledgement(monitor, acknowledgement);
                        },
                        [&](ViewUpdate& update) {
                          if (const Status status = handle_view_update(std::move(update));
                              !status) {
                            close_link(monitor, status.error());
                          }
                        },
                        [&](const HeartbeatRejection& rejection) {
                          close_link(monitor, {ErrorCode::invalid_argument, rejection.reason});
                          const std::scoped_lock lock(mutex_);
                          if (on_rejection_) {
                            std::exchange(on_rejection_, nullptr)();
                          }
                        }},
             message);
}

void HeartbeatClient::handle_acknowledgement(MonitorId monitor,
                                             const HeartbeatAcknowledgement& acknowledgement) {
  MonitorLink& link = links_[to_integer(monitor)];
  link.silent_tick_count = 0;
  link.spare_streams->stop_attempts();
  if (acknowledgement.heartbeat_interval < get_tick_interval()) {
    timer_->start(acknowledgement.heartbeat_interval);
  }
  link.heartbeat_interval = acknowledgement.heartbeat_interval;
  link.is_answering = true;
  link.has_accepted = true;
  link.is_current = acknowledgement.accepted_version.has_value();
  if (acknowledgement.accepted_version >= (view_ ? view_->version : 0)) {
    link.outdated_tick_count = 0;
  }
  const TimePoint now = context_.loop.get_time();
  link.round_trips.record_sample(now - TimePoint{acknowledgement.send_time}, now);
  link.logged_error.clear();
  const uint32_t bit = 1U << to_integer(monitor);
  unconfirmed_monitors_ =
      (unconfirmed_monitors_ & ~bit) | (acknowledgement.is_view_unconfirmed ? bit : 0);
  if (acknowledgement.is_view_requested && view_ && view_->get_id() > link.offered_view_id) {
    link.offered_view_id = view_->get_id();
    link.connection->send(*view_);
  }
  const std::scoped_lock lock(mutex_);
  // A minority of the monitors can lack the view that refuses this process.
  const size_t accepting_count = std::ranges::count_if(links_, &MonitorLink::has_accepted);
  is_accepted_ |= accepting_count >=
                  get_majority(std::max<size_t>(links_.size(), acknowledgement.monitor_count));
  if (is_accepted_ && on_acceptance_) {
    std::exchange(on_acceptance_, nullptr)();
  }
  if (acknowledgement.pair_count != 0) {
    pair_count_times_.set_answer(monitor, acknowledgement.send_time, acknowledgement.generations,
                                 acknowledgement.first_pair_monitor_count);
    reported_pairs_.pair_count = std::max(reported_pairs_.pair_count, acknowledgement.pair_count);
    if (const std::optional<Duration> time = pair_count_times_.find_majority_value()) {
      reported_pairs_.confirmation_time = TimePoint{*time};
    }
  }
  if (acknowledgement.accepted_version) {
    reported_pairs_.pairs_awaiting_hosts = acknowledgement.pairs_awaiting_hosts;
  }
  if (!is_view_fresh_ && acknowledgement.accepted_version) {
    initial_floors_.merge_floors(acknowledgement.floors);
    accepted_versions_.set_answer(monitor, *acknowledgement.accepted_version,
                                  acknowledgement.generations, acknowledgement.monitor_count);
    publish_view_if_fresh();
  }
  if (content_.lease && content_.lease->get_epoch() == acknowledgement.epoch) {
    // I1: counted from the sending of the heartbeat, so no delay can lengthen the lease.
    content_.lease->add_grant(
        monitor, TimePoint{acknowledgement.send_time + acknowledgement.lease_duration},
        acknowledgement.generations, acknowledgement.monitor_count, context_.loop.get_time());
    // A monitor that grants a lease is current, and has the host's cold start.
    if (is_host_ && acknowledgement.lease_duration > Duration{} &&
        acknowledgement.accepted_version <= view_->version) {
      content_.lease->add_view_confirmation(monitor, TimePoint{acknowledgement.send_time},
                                            view_->version, acknowledgement.generations,
                                            acknowledgement.monitor_count);
    }
  }
}

Status HeartbeatClient::handle_view_update(ViewUpdate update) {
  if (update.view.cluster_id != context_.cluster.cluster_id) {
    return make_error(ErrorCode::protocol_violation, "view has cluster_id {:x}; expected {:x}",
                      to_integer(update.view.cluster_id), to_integer(context_.cluster.cluster_id));
  }
  if (view_ && update.view.get_id() <= view_->get_id()) {
    return {};
  }
  Result<View> view = apply_view_update(view_.get(), std::move(update));
  if (!view) {
    return forward_error(view);
  }
  const std::scoped_lock lock(mutex_);
  const ViewPointer previous = std::exchange(view_, std::make_shared<const View>(std::move(*view)));
  update_links(previous.get());
  publish_view_if_fresh();
  return {};
}

// I16: a majority had accepted every view that was committed before this process started.
void HeartbeatClient::publish_view_if_fresh() {
  const auto is_covered = [this](uint64_t version) { return view_ && version <= view_->version; };
  is_view_fresh_ = is_view_fresh_ || accepted_versions_.has_majority(is_covered);
  if (is_view_fresh_) {
    for (ServedLoop& served : served_loops_) {
      post_view(served);
    }
  }
}

}  // namespace fencevol
