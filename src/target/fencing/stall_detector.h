// Detects a host whose sessions keep ending before a large message has been transferred. Each
// session repeats the transfer from its start, so the host is never silent, and never finishes.
#pragma once

#include <optional>
#include <vector>

#include "protocol/shard_messages.h"

namespace fencevol {

class StallDetector {
 public:
  // A host is stalled after sessions without progress that total `stall_timeout`.
  explicit StallDetector(Duration stall_timeout) : stall_timeout_(stall_timeout) {}

  void start_session(HostId host, TimePoint now);
  void record_partial_message(HostId host, TimePoint now);
  void record_message(HostId host, const HostMessageBody& body);
  void record_progress(HostId host);
  // `host_count` hosts use the shard. `is_read_pending`: the store has not finished a read for
  // `host`.
  void end_session(HostId host, size_t host_count, bool is_read_pending, TimePoint now);
  void forget_host(HostId host) { get_history(host) = {}; }
  // The primary itself was not serving, so the sessions until now do not count.
  void restart_timers();

  // The host's reclaim or resends never arrived completely, and have not in this session either.
  bool is_resend_stalled(HostId host) const;
  // That, or the reply to one of its reads never arrived.
  bool is_stalled(HostId host) const;

 private:
  struct Session {
    std::optional<TimePoint> start_time;            // Empty while the host is disconnected.
    std::optional<TimePoint> partial_message_time;  // The start of the message that is arriving.
    bool has_input = false;
    bool has_ping = false;  // The first ping follows the resends.
    bool has_direct_request = false;
    bool has_progress = false;
    std::optional<uint64_t> oldest_read_id;
  };

  struct Stall {
    TimePoint start_time;
    Duration duration{};
  };

  struct History {
    Session session;
    std::optional<TimePoint> previous_end_time;
    std::optional<uint64_t> previous_oldest_read_id;
    Stall resend_stall;
    Stall read_stall;
  };

  History& get_history(HostId host);
  void extend_stall(Stall& stall, Duration session_duration, size_t host_count, TimePoint now);

  Duration stall_timeout_;
  std::vector<History> histories_;  // Indexed by HostId.
};

}  // namespace fencevol
