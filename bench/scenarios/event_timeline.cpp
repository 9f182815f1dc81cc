#include "bench/scenarios/event_timeline.h"

#include <algorithm>

namespace fencevol::bench {
namespace {

Json describe_event(Duration time, const std::string& kind, const std::string& subject,
                    const std::string& detail) {
  return {{"seconds", to_seconds(time)}, {"kind", kind}, {"subject", subject}, {"detail", detail}};
}

}  // namespace

EventTimeline::EventTimeline(const Recorder& recorder, const LocalCluster& cluster)
    : recorder_(recorder),
      cluster_(cluster),
      start_time_(recorder.get_elapsed_time()),
      wall_time_at_start_(std::chrono::system_clock::now().time_since_epoch()) {}

Duration EventTimeline::record_action(const std::string& kind, const std::string& subject) {
  const Duration time = recorder_.get_elapsed_time();
  actions_.push_back(describe_event(time, kind, subject, "by the scenario"));
  return time;
}

Json EventTimeline::fetch_events() const {
  std::vector<Json> events = actions_;
  for (const Json& event : cluster_.fetch_events()) {
    const Duration offset = Duration(event.at("wall_time_ns").get<int64_t>()) - wall_time_at_start_;
    if (offset >= 0s) {
      events.push_back(describe_event(start_time_ + offset, event.at("kind"), event.at("subject"),
                                      event.at("detail")));
    }
  }
  std::ranges::sort(events, {}, get_event_time);
  return events;
}

Duration find_last_event_delay(const Json& events, const std::string& kind, Duration start_time) {
  Duration time = start_time;
  for (const Json& event : events) {
    time = event.at("kind") == kind ? std::max(time, get_event_time(event)) : time;
  }
  return time - start_time;
}

Duration get_event_time(const Json& event) {
  return Duration(std::llround(event.at("seconds").get<double>() * 1e9));
}

}  // namespace fencevol::bench
