#include "target/fencing/stall_detector.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"

namespace fencevol {
namespace {

// A session adds at most stall_timeout / min_session_count, so a few resets are never a stall.
constexpr int min_session_count = 8;

}  // namespace

void StallDetector::start_session(HostId host, TimePoint now) {
  get_history(host).session = {.start_time = now};
}

void StallDetector::record_partial_message(HostId host, TimePoint now) {
  Session& session = get_history(host).session;
  session.has_input = true;
  session.partial_message_time = session.partial_message_time.value_or(now);
}

void StallDetector::record_message(HostId host, const HostMessageBody& body) {
  History& history = get_history(host);
  Session& session = history.session;
  session.has_input = true;
  session.partial_message_time.reset();
  // A duplicate write counts too: its host waits for the commit, or is acknowledged at once.
  std::visit(Overloaded{[&](const WriteRequest&) { record_progress(host); },
                        [&](const ZeroRequest&) { record_progress(host); },
                        [&](const LockRelease&) { record_progress(host); },
                        [&](const Ping&) { session.has_ping = true; },
                        [&](const DirectRequest&) { session.has_direct_request = true; },
                        [&](const ReadRequest& request) {
                          session.oldest_read_id =
                              std::min(session.oldest_read_id.value_or(request.id), request.id);
                        },
                        [](const auto&) {}},
             body);
  if (session.has_ping || session.has_direct_request) {
    history.resend_stall = {};
  }
}

void StallDetector::record_progress(HostId host) {
  History& history = get_history(host);
  history.session.has_progress = true;
  history.resend_stall = history.read_stall = {};
}

void StallDetector::end_session(HostId host, size_t host_count, bool is_read_pending,
                                TimePoint now) {
  History& history = get_history(host);
  const Session session = std::exchange(history.session, {});
  // A host that sends nothing after its Hello is silent, which BlockerTracker detects.
  if (!session.start_time || !session.has_input) {
    return;
  }
  const Duration duration =
      now - std::exchange(history.previous_end_time, now).value_or(*session.start_time);
  if (session.has_ping) {
    const bool repeats_read =
        session.oldest_read_id && session.oldest_read_id == history.previous_oldest_read_id;
    history.previous_oldest_read_id = session.oldest_read_id;
    if (repeats_read && !is_read_pending && !session.has_progress) {
      extend_stall(history.read_stall, duration, host_count, now);
    } else {
      history.read_stall = {};
    }
    // The next sessions resend this message, so their stall begins with it.
    if (session.partial_message_time) {
      extend_stall(history.resend_stall, now - *session.partial_message_time, host_count, now);
    }
  } else if (!session.has_direct_request && !session.has_progress) {
    extend_stall(history.resend_stall, duration, host_count, now);
  }
}

void StallDetector::restart_timers() {
  for (History& history : histories_) {
    history.resend_stall = history.read_stall = {};
  }
}

bool StallDetector::is_resend_stalled(HostId host) const {
  return to_integer(host) < histories_.size() &&
         histories_[to_integer(host)].resend_stall.duration >= stall_timeout_;
}

bool StallDetector::is_stalled(HostId host) const {
  return is_resend_stalled(host) ||
         (to_integer(host) < histories_.size() &&
          histories_[to_integer(host)].read_stall.duration >= stall_timeout_);
}

StallDetector::History& StallDetector::get_history(HostId host) {
  if (to_integer(host) >= histories_.size()) {
    histories_.resize(to_integer(host) + 1);
  }
  return histories_[to_integer(host)];
}

// If most hosts have lost a session since the stall began, the primary's link is at fault.
void StallDetector::extend_stall(Stall& stall, Duration session_duration, size_t host_count,
                                 TimePoint now) {
  const Duration increment = std::min(session_duration, stall_timeout_ / min_session_count);
  if (stall.duration == Duration{}) {
    stall.start_time = now - increment;
  }
  const size_t stable_host_count = std::ranges::count_if(histories_, [&](const History& history) {
    const Session& session = history.session;
    return session.has_ping && session.start_time && *session.start_time <= stall.start_time;
  });
  stall.duration = 2 * stable_host_count >= host_count ? stall.duration + increment : Duration{};
}

}  // namespace fencevol
