// Measures the round trip between the targets of a pair. It has a connection of its own, on the
// heartbeat thread, so that neither a queue of records nor a busy data thread counts as the link.
#pragma once

#include <deque>
#include <map>

#include "cluster/member.h"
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
  // `on_round_trip` receives RoundTripWindow::compute_sustained_round_trip() at every probe.
  LinkProber(const NodeContext& context, TargetId self, Callback<Duration> on_round_trip);

  void adopt_view(ViewPointer view);

 private:
  struct Probe {
    uint8_t unused = 0;
  };
  using ProbeConnection = Connection<Probe, Probe>;

  void accept_stream(std::unique_ptr<Stream> stream);
  void send_probe();
  void finish_probe();
  void close_connection();

  const NodeContext context_;
  const TargetId self_;
  const Duration timeout_;
  Callback<Duration> on_round_trip_;
  RoundTripWindow window_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, std::unique_ptr<ProbeConnection>> echo_connections_;
  uint64_t next_connection_id_ = 0;
  ViewPointer view_;
  std::unique_ptr<ProbeConnection> connection_;
  bool has_answered_ = false;  // On `connection_`. The first answer includes the handshake.
  std::optional<TimePoint> send_time_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
