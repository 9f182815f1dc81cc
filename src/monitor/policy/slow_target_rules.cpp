// The policy's rules for a target that is far worse than its peer. They only set
// TargetEntry::slow_part; the peer then requests an ordinary exclusion, so safety never depends on
// them. Each verdict needs a fast counterpart on the peer, which a common overload lacks.
// journal/slow-targets.md has the reasons for the constants.
#include "base/backoff.h"
#include "base/counters.h"
#include "monitor/policy/target_health.h"

namespace fencevol {
namespace {

constexpr int min_latency_ratio = 10;
// Of target_timeout: 17.5, 50 and 7 ms by default.
constexpr int slow_write_divisor = 40;
constexpr int slow_round_trip_divisor = 14;
constexpr int max_queueing_divisor = 100;
// In multiples of target_timeout: 10.5 s, doubled at each relapse up to 5.6 min.
constexpr int first_recovery_timeout_count = 15;
constexpr int first_read_recovery_timeout_count = 2;  // A store probes its reads every second.
constexpr int max_recovery_timeout_count = 480;
// In multiples of stall_timeout: 30 s. A shorter starvation is an overload, which excludes nobody.
constexpr int starvation_timeout_count = 2;

struct Verdict {
  SlowPart part{};
  std::string detail;
};

class SlowTargetRules {
 public:
  SlowTargetRules(PolicyRound& round, TargetId id)
      : round_(round),
        health_(round),
        id_(id),
        peer_id_(TargetId{1 - to_integer(id)}),
        target_(round.evidence.get_target(id)),
        peer_(round.evidence.get_target(peer_id_)),
        timeout_(round.settings.target_timeout),
        timers_(round.timers.targets[to_integer(id)]),
        peer_timers_(round.timers.targets[to_integer(peer_id_)]) {}

  // Returns whether it has marked the target as slow.
  bool apply() {
    const TimePoint now = round_.evidence.now;
    if (peer_.is_recent) {
      peer_timers_.min_monitor_round_trip =
          std::min(peer_timers_.min_monitor_round_trip, peer_.find_heartbeat()->monitor_round_trip);
    }
    const bool is_marked = round_.view.get_target(id_).slow_part != SlowPart::none;
    const std::optional<Verdict> starvation = update_starvation(is_marked);
    const std::optional<Verdict> verdict = starvation ? starvation : find_verdict(is_marked);
    const Duration slow_duration = timers_.slowness.update(
        !is_marked && verdict && round_.view.is_fully_in_sync(id_) && is_peer_healthy(), now);
    const Duration fast_duration = timers_.recovery.update(is_marked && !verdict, now);
    const int first_count = round_.view.get_target(id_).slow_part == SlowPart::reads
                                ? first_read_recovery_timeout_count
                                : first_recovery_timeout_count;
    const Backoff backoff{first_count * timeout_, max_recovery_timeout_count * timeout_};
    if (slow_duration >= timeout_) {
      increment_counter<"membership.target_slow">();
      const bool is_relapse =
          timers_.recovery_time != TimePoint{} && now - timers_.recovery_time < backoff.max_limit;
      timers_.relapse_count = is_relapse ? timers_.relapse_count + 1 : 0;
      set_slow_part(verdict->part, "slow", verdict->detail);
      return true;
    }
    if (is_marked && !has_peer_every_block()) {
      set_slow_part(SlowPart::none, "recovered", "its peer needs it");
    } else if (fast_duration >= backoff.get_limit(timers_.relapse_count)) {
      timers_.recovery_time = now;
      set_slow_part(
          SlowPart::none, "recovered",
          fmt::format("it has not been slower than its peer for {} s", fast_duration / 1s));
    }
    return false;
  }

 private:
  bool has_peer_every_block() const {
    const TargetEntry& peer = round_.view.get_target(peer_id_);
    return round_.view.is_fully_in_sync(peer_id_) && !peer.is_drained &&
           peer.store_condition == StoreCondition::present;
  }

  bool is_peer_healthy() const {
    return has_peer_every_block() && round_.view.get_target(peer_id_).slow_part == SlowPart::none &&
           peer_.has_lease() && !health_.is_disk_stalling(peer_id_) &&
           !health_.is_silent_to_hosts(peer_id_) && !health_.is_in_backoff(peer_id_);
  }

  // An exclusion doubles the load of the peer's link, so that link must have no queue yet.
  bool has_peer_spare_capacity() const {
    return peer_.find_heartbeat()->monitor_round_trip - peer_timers_.min_monitor_round_trip <
           timeout_ / max_queueing_divisor;
  }

  // A marked target stays so at half of the thresholds.
  bool exceeds_thresholds(Duration latency, int divisor, Duration peer_latency,
                          bool is_marked) const {
    const int factor = is_marked ? 2 : 1;
    return factor * latency >= timeout_ / divisor &&
           factor * latency / min_latency_ratio >= peer_latency;
  }

  // A starved target's heartbeats are often not recent, so its last one counts. The scheduling
  // delay is a maximum that names the slow end, and the round trip shows that the delay persists.
  std::optional<Verdict> update_starvation(bool is_marked) {
    const Duration stall_timeout = round_.settings.stall_timeout;
    Duration delay{};
    if (target_.heartbeat != nullptr && target_.presence.silence < stall_timeout &&
        !target_.presence.is_disconnected && peer_.is_recent) {
      delay = std::min(target_.heartbeat->scheduling_delay,
                       target_.find_heartbeat()->monitor_round_trip);
    }
    const Duration peer_delay = peer_.is_recent ? peer_.heartbeat->scheduling_delay : Duration{};
    const bool is_starved =
        exceeds_thresholds(delay, slow_round_trip_divisor, peer_delay, is_marked);
    const Duration duration = timers_.starvation.update(is_starved, round_.evidence.now);
    if (!is_starved || (!is_marked && duration < starvation_timeout_count * stall_timeout)) {
      return std::nullopt;
    }
    // Release 0.3.0 knows no other part for a late answer.
    return Verdict{SlowPart::link,
                   fmt::format("link: its threads wait {} ms for a processor, and its peer's {} us",
                               delay / 1ms, peer_delay / 1us)};
  }

  std::optional<Verdict> find_verdict(bool is_marked) const {
    if (!target_.is_recent || !peer_.is_recent) {
      return std::nullopt;
    }
    const auto is_far_worse = [&](Duration latency, int divisor, Duration peer_latency) {
      return exceeds_thresholds(latency, divisor, peer_latency, is_marked);
    };
    const TargetHeartbeat& own = *target_.find_heartbeat();
    const TargetHeartbeat& other = *peer_.find_heartbeat();
    if (!own.store.is_readable && other.store.is_readable) {
      return Verdict{SlowPart::reads, "reads: its store is unreadable"};
    }
    for (const ShardReport& report : target_.get_reports()) {
      const ShardReport* peer_report = peer_.find_report(report.shard);
      if (peer_report != nullptr && is_far_worse(report.write_latency.low, slow_write_divisor,
                                                 peer_report->write_latency.high)) {
        return Verdict{
            SlowPart::disk,
            fmt::format("disk: a write of its log takes {} ms, and {} us on its peer",
                        report.write_latency.low / 1ms, peer_report->write_latency.high / 1us)};
      }
    }
    // The probes cannot tell which end is slow, but the monitors' answers can. If both targets get
    // those quickly, the same one is kept as after a cut.
    const Duration round_trip = std::max(own.peer_round_trip, other.peer_round_trip);
    if (is_far_worse(round_trip, slow_round_trip_divisor, other.monitor_round_trip) &&
        (is_marked || has_peer_spare_capacity()) &&
        (is_marked || !is_far_worse(round_trip, slow_round_trip_divisor, own.monitor_round_trip) ||
         health_.rank_preference(peer_id_) > health_.rank_preference(id_))) {
      return Verdict{SlowPart::link,
                     fmt::format("link: a round trip to its peer takes {} ms, and one from the "
                                 "peer to the monitors {} us",
                                 round_trip / 1ms, other.monitor_round_trip / 1us)};
    }
    return std::nullopt;
  }

  void set_slow_part(SlowPart part, std::string kind, std::string detail) {
    round_.draft.edit_view().targets[to_integer(id_)].slow_part = part;
    round_.draft.add_event(std::move(kind), round_.view.get_target(id_).name, std::move(detail));
  }

  PolicyRound& round_;
  const TargetHealth health_;
  const TargetId id_;
  const TargetId peer_id_;
  const TargetEvidence& target_;
  const TargetEvidence& peer_;
  const Duration timeout_;
  TargetTimers& timers_;
  TargetTimers& peer_timers_;
};

}  // namespace

// At most one target is marked.
void apply_slow_target_rules(PolicyRound& round) {
  if (round.view.targets.size() == targets_per_pair &&
      !SlowTargetRules(round, TargetId{0}).apply()) {
    SlowTargetRules(round, TargetId{1}).apply();
  }
}

}  // namespace fencevol
