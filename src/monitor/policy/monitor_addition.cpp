#include "monitor/policy/monitor_addition.h"

#include <fmt/format.h>

#include <algorithm>

namespace fencevol {
namespace {

Status check_added_monitors(const View& view, const DesiredConfig& desired) {
  // A second monitor could not recover from a majority of two.
  if (view.monitors.size() == 1) {
    return make_error(ErrorCode::invalid_argument,
                      "monitors: a cluster that was formatted with one cannot get more");
  }
  // A name lookup and the count of the pairs need one majority that is valid for every pair.
  if (!view.added_targets.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "monitors: they can be added only while the cluster has one pair");
  }
  if (desired.monitors.size() > max_monitor_count) {
    return make_error(ErrorCode::invalid_argument, "monitors: {} are listed; expected at most {}",
                      desired.monitors.size(), max_monitor_count);
  }
  for (const MonitorEntry& entry : std::span(desired.monitors).subspan(view.monitors.size())) {
    if (entry.name.size() > max_name_size || entry.address.size() > max_name_size ||
        std::ranges::count(view.monitors, entry.address, &MonitorEntry::address) != 0) {
      return make_error(ErrorCode::invalid_argument,
                        "monitors: {} has another monitor's address, or a name or address over {} "
                        "bytes",
                        entry.name, max_name_size);
    }
  }
  return {};
}

}  // namespace

Result<Decision> decide_monitor_addition(const View& view, const DesiredConfig& desired,
                                         const std::vector<bool>& voting_monitors,
                                         Duration stable_duration) {
  if (const Status status = check_added_monitors(view, desired); !status) {
    return forward_error(status);
  }
  const MonitorEntry& entry = desired.monitors.at(view.monitors.size());
  // The new monitor enlarges the majority before it can vote.
  for (size_t index = 0; index < view.monitors.size(); ++index) {
    if (!voting_monitors.at(index)) {
      return make_error(ErrorCode::unavailable, "{} is added only while {} votes", entry.name,
                        view.monitors[index].name);
    }
  }
  // I2: a majority from before the last addition need not intersect one from after this one.
  if (stable_duration < add_drift_margin(view.max_lease_timeout)) {
    return make_error(ErrorCode::unavailable,
                      "{} is added once the leases of fewer monitors have expired", entry.name);
  }
  ViewDraft draft(view);
  View& next = draft.edit_view();
  next.monitors.push_back({entry.name, entry.address});
  ++next.operator_revision;
  next.raise_settings_revision();  // I22: the log exposes a view without it.
  draft.add_event("configuration", entry.name, fmt::format("added at {}", entry.address));
  return *draft.take_decision();
}

}  // namespace fencevol
