// A scenario's own actions and the cluster's events, on the time axis of the result's timeline.
#pragma once

#include "bench/tool/recorder.h"

namespace fencevol::bench {

// Each event has `seconds`, `kind`, `subject` and `detail`.
class EventTimeline {
 public:
  EventTimeline(const Recorder& recorder, const LocalCluster& cluster);

  // Records that the scenario does `kind` to the node `subject` now, and returns that time.
  Duration record_action(const std::string& kind, const std::string& subject);
  // Returns the actions, and the cluster's events since the construction, in order of time.
  Json fetch_events() const;

 private:
  const Recorder& recorder_;
  const LocalCluster& cluster_;
  Duration start_time_;
  Duration wall_time_at_start_;
  std::vector<Json> actions_;
};

Duration get_event_time(const Json& event);
// Returns the time from `start_time` until the last event of `kind`, or zero if none follows it.
Duration find_last_event_delay(const Json& events, const std::string& kind, Duration start_time);

}  // namespace fencevol::bench
