// Measures the round trip between the targets of a pair. It has a connection of its own, on the
// heartbeat thread, so that neither a queue of records nor a busy data thread counts as the link.
#pragma once

#include <deque>
#include <map>

#include "cluster/member.h"
#include "cluster/saturation_detector.h"
#include "protocol/connection.h"

namespace fencevol {

// One probe is in flight at a time, so a pause of either process is one sample however long it is.
class RoundTripWindow {
 public:
  explicit RoundTripWindow(Duration target_timeout) : timeout_(target_timeout) {}

  void record_sample(Duration round_trip, TimePoint now);
  void clear_samples() { samples_.clear(); }
  // Returns the longest round trip that at least four probes have taken or exceeded, and that have
  // together taken about half of the last 3 * target_timeout. Zero if there is none.
  Duration compute_sustained_round_trip(TimePoint now) const;

 private:
  struct Sample {
    Duration round_trip;
    TimePoint end_time;
  };

  Duration get_window() const { return 3 * timeout_; }

  const Duration timeout_;
  std::deque<Sample> samples_;
};

// Used on `context.loop` only.
class LinkProber {
 public:
  // At every probe, `on_result` receives RoundTripWindow::compute_sustained_round_trip() of the
  // probes that no overload has delayed, and the overload of the peer and the link.
  LinkProber(const NodeContext& context, TargetId self,
             Function<OverloadEvidence()> get_own_overload,
             Callback<Duration, OverloadEvidence> on_result);

  void adopt_view(ViewPointer view);

 private:
  struct Probe {
    // In an answer: the sender's OverloadEvidence. Release 0.3.0 returns the request's zero.
    uint8_t overload = 0;
  };
  using ProbeConnection = Connection<Probe, Probe>;

  void accept_stream(std::unique_ptr<Stream> stream);
  void send_probe();
  OverloadEvidence compute_own_overload();
  Probe make_answer();
  void finish_probe(Probe answer);
  OverloadEvidence compute_peer_overload() const;
  void close_connection();

  const NodeContext context_;
  const TargetId self_;
  const Duration timeout_;
  Function<OverloadEvidence()> get_own_overload_;
  Callback<Duration, OverloadEvidence> on_result_;
  RoundTripWindow window_;
  SaturationDetector recent_rate_;  // Whether a high rate has stayed as it was a few seconds ago.
  LatencyHistory queue_delays_;     // The round trips that a saturation explains, and else zeros.
  OverloadEvidence peer_overload_;  // As of the last answer on `connection_`.
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, std::unique_ptr<ProbeConnection>> echo_connections_;
  uint64_t next_connection_id_ = 0;
  ViewPointer view_;
  std::unique_ptr<ProbeConnection> connection_;
  bool has_answered_ = false;  // On `connection_`. The first answer includes the handshake.
  std::optional<TimePoint> send_time_;
  TimePoint slow_probe_time_;  // Of the last answer that was not fast.
  const std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
