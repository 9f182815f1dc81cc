#include "cluster/link_prober.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr int probes_per_timeout = 20;
constexpr int answer_timeout_count = 3;
// The connections of a peer that has lost power stay open.
constexpr size_t max_echo_connection_count = 4;
// Probe::overload has the delay in its other bits.
constexpr uint8_t saturation_bit = 0x80;
constexpr Duration delay_unit = 8ms;
// Probes that are all fast for this long show that the link carries its traffic without a queue.
constexpr int unqueued_timeout_count = 2;
// In bytes per second. A lossy link carries less.
constexpr double min_working_rate = 10e6;
// The verdict on a slow link takes about four timeouts.
constexpr int rate_half_life_timeout_count = 10;

}  // namespace

void RoundTripWindow::record_sample(Duration round_trip, TimePoint now) {
  while (!samples_.empty() && now - samples_.front().end_time >= get_window()) {
    samples_.pop_front();
  }
  samples_.push_back({round_trip, now});
}

Duration RoundTripWindow::compute_sustained_round_trip(TimePoint now) const {
  std::vector<Duration> round_trips;
  for (const Sample& sample : samples_) {
    if (now - sample.end_time < get_window()) {
      round_trips.push_back(sample.round_trip);
    }
  }
  std::ranges::sort(round_trips, std::greater());
  Duration total{};
  for (const Duration round_trip : round_trips) {
    total += std::min(round_trip, timeout_ * 2 / 5);
    if (total >= timeout_ * 4 / 3) {
      return round_trip;
    }
  }
  return {};
}

LinkProber::LinkProber(const NodeContext& context, TargetId self,
                       Function<OverloadEvidence()> get_own_overload,
                       Callback<Duration, OverloadEvidence> on_result)
    : context_(context),
      self_(self),
      timeout_(context.node.settings.target_timeout),
      get_own_overload_(std::move(get_own_overload)),
      on_result_(std::move(on_result)),
      window_(timeout_),
      recent_rate_(timeout_, min_working_rate, rate_half_life_timeout_count * timeout_),
      timer_(context.loop.create_timer([this] { send_probe(); })) {
  auto listener = context.loop.listen({context.node.address, link_probe_channel},
                                      [this](auto stream) { accept_stream(std::move(stream)); });
  // The node's other listeners have the same address, and end the process if it is in use.
  if (listener) {
    listener_ = std::move(*listener);
  } else {
    log_warning("the peer cannot probe the link: {}", listener.error().message);
  }
}

void LinkProber::accept_stream(std::unique_ptr<Stream> stream) {
  if (echo_connections_.size() == max_echo_connection_count) {
    echo_connections_.erase(echo_connections_.begin());
  }
  const uint64_t id = next_connection_id_++;
  echo_connections_[id] = std::make_unique<ProbeConnection>(
      std::move(stream), [this, id](Probe&) { echo_connections_.at(id)->send(make_answer()); },
      [this, id](const Error&) { echo_connections_.erase(id); });
}

// A steady load is always near its peak. It explains no queue that it has not caused before.
OverloadEvidence LinkProber::compute_own_overload() {
  OverloadEvidence own = get_own_overload_();
  if (own.is_saturated) {
    recent_rate_.record_sample(context_.runtime.get_network_traffic(), context_.loop.get_time());
    own.is_saturated = recent_rate_.exceeds_unqueued_rates();
  }
  return own;
}

LinkProber::Probe LinkProber::make_answer() {
  const OverloadEvidence own = compute_own_overload();
  const auto delay = std::min<int64_t>(own.delay / delay_unit, saturation_bit - 1);
  return {static_cast<uint8_t>(delay | (own.is_saturated ? saturation_bit : 0))};
}

OverloadEvidence LinkProber::compute_peer_overload() const {
  return peer_overload_.combine_with(
      {queue_delays_.compute_sustained_latency(context_.loop.get_time())});
}

void LinkProber::adopt_view(ViewPointer view) {
  if (view->targets.size() == targets_per_pair) {
    view_ = std::move(view);
    timer_->start_unless_pending({});
  }
}

void LinkProber::send_probe() {
  const TimePoint now = context_.loop.get_time();
  if (send_time_) {
    close_connection();
    return;
  }
  const OverloadEvidence peer = compute_peer_overload();
  const OverloadEvidence pair = peer.combine_with(compute_own_overload());
  if (!view_->is_speed_comparable() || pair.is_saturated) {
    window_.clear_samples();
  }
  on_result_(window_.compute_sustained_round_trip(now), peer);
  if (!connection_) {
    const std::string& address = view_->targets[1 - to_integer(self_)].address;
    connection_ = std::make_unique<ProbeConnection>(
        context_.loop.connect({address, link_probe_channel}),
        [this](Probe& answer) { finish_probe(answer); },
        [this](const Error&) { close_connection(); });
  }
  send_time_ = now;
  connection_->send(Probe{});
  timer_->start(extend_timeout(answer_timeout_count * timeout_, pair.delay,
                               context_.node.settings.stall_timeout));
}

void LinkProber::finish_probe(Probe answer) {
  const TimePoint now = context_.loop.get_time();
  peer_overload_ = {(answer.overload & ~saturation_bit) * delay_unit,
                    (answer.overload & saturation_bit) != 0};
  if (std::exchange(has_answered_, true) && send_time_) {
    const Duration round_trip = now - *send_time_;
    const OverloadEvidence own = compute_own_overload();
    const bool is_queued = peer_overload_.is_saturated || own.is_saturated;
    queue_delays_.record_sample(is_queued ? round_trip : Duration{}, now);
    // The wait for a processor is not the link's fault.
    const Duration waits = 2 * (own.delay + peer_overload_.delay);
    window_.record_sample(std::max(round_trip - waits, Duration{}), now);
    // A starved machine's link has a varying capacity, so its queue can form below its peak. Unlike
    // a longer path it still has fast probes, and unlike a lossy one it keeps its rate.
    recent_rate_.record_sample(context_.runtime.get_network_traffic(), now);
    if (round_trip >= timeout_ / fast_round_trip_divisor) {
      slow_probe_time_ = now;
    } else if (recent_rate_.is_saturated()) {
      window_.clear_samples();
    }
    if (now - slow_probe_time_ >= unqueued_timeout_count * timeout_) {
      recent_rate_.record_unqueued_rates();
    }
  }
  send_time_.reset();
  timer_->start(timeout_ / probes_per_timeout);
}

void LinkProber::close_connection() {
  peer_overload_ = {};
  on_result_({}, compute_peer_overload());
  connection_.reset();
  has_answered_ = false;
  send_time_.reset();
  timer_->start(timeout_);
}

}  // namespace fencevol
