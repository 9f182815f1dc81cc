// Timeouts that blame a peer only for time during which this target was healthy itself.
#pragma once

#include <algorithm>
#include <deque>

#include "cluster/member.h"

namespace fencevol {

class PeerTimeouts {
 public:
  PeerTimeouts(const NodeContext& context, const TargetMember& member)
      : loop_(context.loop),
        member_(member),
        timeout_(context.node.settings.target_timeout),
        stall_timeout_(context.node.settings.stall_timeout),
        tick_interval_(std::min(context.node.settings.heartbeat_interval, timeout_ / 4)),
        last_tick_(loop_.get_time()),
        running_since_(last_tick_),
        disk_healthy_since_(last_tick_) {}

  Duration get_timeout() const { return timeout_; }
  // For a connection to the peer. It exceeds get_timeout() while either target is overloaded. A
  // request for an exclusion needs no such extension, because the monitors apply it.
  Duration get_peer_timeout() const {
    return extend_timeout(timeout_, member_.get_pair_overload().delay, stall_timeout_);
  }
  Duration get_tick_interval() const { return tick_interval_; }

  // The tick interval, or less if the timeout after `last_contact` expires sooner.
  Duration get_tick_delay(TimePoint last_contact) const {
    const Duration remaining = last_contact + timeout_ - loop_.get_time();
    return remaining > Duration::zero() ? std::min(remaining, tick_interval_) : tick_interval_;
  }

  void record_tick(Duration disk_stall) {
    const TimePoint now = loop_.get_time();
    if (was_paused(now)) {
      running_since_ = now;
      pauses_.push_back({last_tick_, now});
    }
    while (!pauses_.empty() &&
           get_running_time(pauses_.front().end, now) >= std::max(timeout_, stall_timeout_)) {
      pauses_.pop_front();
    }
    if (disk_stall > timeout_ / 4) {
      disk_healthy_since_ = now;
    }
    last_tick_ = now;
  }

  bool has_elapsed(TimePoint start) const { return has_run_for(start, get_peer_timeout()); }

  // The timeout has elapsed while this target held its lease, so it is not the one that is cut off.
  bool is_peer_silent(TimePoint last_contact) const {
    return has_run_for(last_contact, timeout_) &&
           member_.get_lease().get_held_duration(loop_.get_time()) >= timeout_;
  }

  // In addition its own disk has made progress.
  bool is_peer_stalled(TimePoint last_progress) const {
    return is_peer_silent(std::max(last_progress, disk_healthy_since_));
  }

 private:
  struct Pause {
    TimePoint begin;
    TimePoint end;
  };

  // This loop has run for `duration` since `start`, not counting its pauses. After a pause it has
  // had the time to receive what was sent meanwhile.
  bool has_run_for(TimePoint start, Duration duration) const {
    const TimePoint now = loop_.get_time();
    return !was_paused(now) && now - running_since_ >= timeout_ / 2 &&
           get_running_time(start, now) >= duration;
  }

  Duration get_running_time(TimePoint start, TimePoint now) const {
    Duration duration = now - std::max(start, creation_time_);
    for (const Pause& pause : pauses_) {
      duration -= std::max(pause.end, start) - std::max(pause.begin, start);
    }
    return duration;
  }

  bool was_paused(TimePoint now) const { return now - last_tick_ > timeout_ / 2; }

  const EventLoop& loop_;
  const TargetMember& member_;
  Duration timeout_;
  Duration stall_timeout_;
  Duration tick_interval_;
  TimePoint last_tick_;
  TimePoint running_since_;
  TimePoint creation_time_ = last_tick_;
  std::deque<Pause> pauses_;  // Those within the longest timeout of running time.
  TimePoint disk_healthy_since_;
};

}  // namespace fencevol
