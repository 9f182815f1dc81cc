// The leader's policy: computes the next view from the committed view and the evidence. It does no
// I/O and reads no clock. No rule depends on PolicyTimers for safety.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/config.h"
#include "monitor/policy/evidence.h"
#include "runtime/loop/recent_maximum.h"

namespace fencevol {

struct ViewEvent {
  std::string kind;
  std::string subject;
  std::string detail;
};

struct Decision {
  View view;
  std::vector<ViewEvent> events;  // To be recorded when `view` is committed.
};

// Measures for how long a condition has held at every evaluation.
class ConditionTimer {
 public:
  // Returns the duration; zero if `holds` is false.
  Duration update(bool holds, TimePoint now) {
    if (!holds) {
      start_time_.reset();
      return {};
    }
    start_time_ = start_time_.value_or(now);
    return now - *start_time_;
  }

 private:
  std::optional<TimePoint> start_time_;
};

struct ShardTimers {
  uint64_t revision = 0;  // The timers restart when it changes.
  ConditionTimer serving;
  ConditionTimer arbitration;
  ConditionTimer primary_replaced;
  ConditionTimer primary_unreachable;
  ConditionTimer primary_disk_stalled;
  std::optional<TimePoint> common_stall_time;  // When all in-sync disks last stalled at once.
  Incarnation arbitration_loser{};  // Of the last arbitration. It outlasts a change of `revision`.
};

struct HostTimers {
  ConditionTimer unresponsive;
  // A shard whose necessary hand-over was refused since the host last had a lease.
  std::optional<ShardId> awaiting_hand_over;
  std::optional<TimePoint> unreachable_time;  // When the host last could not reach some primary.
  // A host is late while it runs, but misses a primary's messages or shows it no progress.
  std::optional<TimePoint> late_start_time;  // Empty while it is not late.
  std::optional<TimePoint> last_late_time;
  std::optional<uint64_t> recovery_count;  // The sum over the host's last HostShardReports.
  std::optional<TimePoint> recovery_time;  // When that sum last grew, or a silence ended.
  Duration silence{};                      // Toward the monitors, while it lasts.
  bool is_silence_shared = false;          // Many hosts became silent at about the same time.
  RecentMaximum ended_silences{delay_period};
};

// Keeps shards from returning at once to a target that most hosts could not reach.
struct TargetBackoff {
  TimePoint end_time;
  uint64_t retry_count = 0;
};

struct TargetTimers {
  ConditionTimer failure;      // Towards spare_delay.
  ConditionTimer lacks_spare;  // No spare that could replace it is offered.
  // At the previous evaluation, of which a new leader has none. A change shows progress.
  std::optional<size_t> in_sync_count;
  std::optional<bool> was_opening;
  uint32_t replacement_count = 0;
  // Whose opening has postponed the replacement, since a resync last made progress.
  std::optional<Incarnation> postponing_process;
  ConditionTimer slowness;
  ConditionTimer starvation;
  ConditionTimer recovery;  // From TargetEntry::slow_part.
  TimePoint recovery_time;  // When that was last cleared.
  uint64_t relapse_count = 0;
  Duration min_monitor_round_trip = Duration::max();
};

// What the policy carries between evaluations. A new leader starts with a new one.
struct PolicyTimers {
  explicit PolicyTimers(TimePoint now)
      : outage_update_time(now),
        long_outage_time(now),
        short_outage_time(now),
        floor_update_time(now) {}

  ConditionTimer outage;
  // For how long hosts have waited, in total, since most hosts lost a primary.
  Duration minority_wait{};
  ConditionTimer verification;  // Of a forced primary's log.
  ConditionTimer unused_view;   // Of a forced monitor.
  TimePoint outage_update_time;
  TimePoint long_outage_time;   // The end of the last outage that restarts the silence timers.
  TimePoint short_outage_time;  // The end of the last one that exempts an unresponsive host.
  TimePoint floor_update_time;
  TimePoint host_recovery_time;       // When a running host last stopped being late.
  std::vector<TimePoint> join_times;  // Indexed by HostId; zero for a join before this term.
  std::vector<HostTimers> hosts;      // Indexed by HostId.
  std::vector<ShardTimers> shards;
  std::vector<TargetBackoff> backoffs;  // Indexed by TargetId.
  std::vector<TargetTimers> targets;    // Indexed by TargetId.
};

// Returns nothing if `view` needs no change.
std::optional<Decision> decide_next_view(const View& view, const Evidence& evidence,
                                         const Settings& settings, PolicyTimers& timers);

// The part of decide_next_view() that must also run while no view can be proposed. Otherwise the
// hosts that an outage has delayed in that time would be fenced for it.
void record_outages(const View& view, const Evidence& evidence, const Settings& settings,
                    PolicyTimers& timers);

// I26: raises each committed_floor of `next`, a successor of `view`, to the position that the
// shard's primary has reported.
void raise_floors_to_reports(const View& view, const Evidence& evidence, View& next);

// The operator override of I12 and I16: makes `target` the only in-sync replica of each shard that
// has no serving primary. They start only after decide_override_confirmation().
Result<Decision> decide_forced_primary(const View& view, const Evidence& evidence, TargetId target);

// The override that gives up all data. It requires that every target runs with a blank store,
// and makes `target` format its own. Under `new_volume_id`, every earlier store is foreign, so that
// none can serve or be forced again.
Result<Decision> decide_volume_reset(const View& view, const Evidence& evidence, TargetId target,
                                     VolumeId new_volume_id);

using OverrideEpochs = std::map<ShardId, ShardEpoch>;

// I23: the command has reported the override that started `epochs`, which may now discard records.
// Returns nothing if it is already confirmed, or a later override has replaced it.
std::optional<Decision> decide_override_confirmation(const View& view,
                                                     const OverrideEpochs& epochs);

// Returns why `shard`, which is not serving, waits.
std::string describe_shard_wait(const View& view, const Evidence& evidence, ShardId shard);

// The first view of a cluster.
View make_initial_view(const ClusterConfig& cluster, Duration lease_timeout);

}  // namespace fencevol
