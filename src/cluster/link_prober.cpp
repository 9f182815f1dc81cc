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

LinkProber::LinkProber(const NodeContext& context, TargetId self, Callback<Duration> on_round_trip)
    : context_(context),
      self_(self),
      timeout_(context.node.settings.target_timeout),
      on_round_trip_(std::move(on_round_trip)),
      window_(timeout_),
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
      std::move(stream), [this, id](Probe& probe) { echo_connections_.at(id)->send(probe); },
      [this, id](const Error&) { echo_connections_.erase(id); });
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
  if (!view_->is_speed_comparable()) {
    window_.clear_samples();
  }
  on_round_trip_(window_.compute_sustained_round_trip(now));
  if (!connection_) {
    const std::string& address = view_->targets[1 - to_integer(self_)].address;
    connection_ = std::make_unique<ProbeConnection>(
        context_.loop.connect({address, link_probe_channel}), [this](Probe&) { finish_probe(); },
        [this](const Error&) { close_connection(); });
  }
  send_time_ = now;
  connection_->send(Probe{});
  timer_->start(answer_timeout_count * timeout_);
}

void LinkProber::finish_probe() {
  const TimePoint now = context_.loop.get_time();
  if (std::exchange(has_answered_, true) && send_time_) {
    window_.record_sample(now - *send_time_, now);
  }
  send_time_.reset();
  timer_->start(timeout_ / probes_per_timeout);
}

void LinkProber::close_connection() {
  on_round_trip_({});
  connection_.reset();
  has_answered_ = false;
  send_time_.reset();
  timer_->start(timeout_);
}

}  // namespace fencevol
