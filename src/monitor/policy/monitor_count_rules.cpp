#include "monitor/policy/monitor_count_rules.h"

#include <fmt/format.h>

#include <algorithm>

namespace fencevol {
namespace {

// A second monitor could not recover from a majority of two.
constexpr size_t min_changeable_count = 3;

Status check_added_monitors(const View& view, const DesiredConfig& desired) {
  if (view.monitors.size() < min_changeable_count) {
    return make_error(ErrorCode::invalid_argument,
                      "monitors: a cluster that was formatted with one cannot get more");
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

Status check_removed_monitors(const View& view, const DesiredConfig& desired,
                              const std::vector<bool>& voting_monitors) {
  if (desired.monitors.size() < min_changeable_count) {
    return make_error(ErrorCode::invalid_argument, "monitors: the file lists {}; at least {} stay",
                      desired.monitors.size(), min_changeable_count);
  }
  // The file may be a copy from before an addition.
  if (!desired.allows_monitor_removal) {
    return make_error(ErrorCode::invalid_argument,
                      "monitors: the file lists {}, and the cluster has {}; removing the others "
                      "needs `config apply --remove-monitors`",
                      desired.monitors.size(), view.monitors.size());
  }
  const size_t next_count = view.monitors.size() - 1;
  const auto first = voting_monitors.begin();
  if (const size_t voting_count = std::count(first, first + static_cast<int>(next_count), true);
      voting_count < get_majority(next_count)) {
    return make_error(ErrorCode::unavailable, "without {}, only {} of {} monitors would vote",
                      view.monitors.back().name, voting_count, next_count);
  }
  return {};
}

}  // namespace

Status check_monitor_count_change(const View& view, const DesiredConfig& desired,
                                  const std::vector<bool>& voting_monitors) {
  const bool is_addition = desired.monitors.size() > view.monitors.size();
  Status status = is_addition ? check_added_monitors(view, desired)
                              : check_removed_monitors(view, desired, voting_monitors);
  // A monitor that cannot vote would only enlarge the majority.
  for (size_t index = 0; status && index < desired.monitors.size(); ++index) {
    const std::string& name = desired.monitors[index].name;
    if (voting_monitors.at(index)) {
      continue;
    }
    status = index < view.monitors.size()
                 ? make_error(ErrorCode::unavailable, "monitors are {} only while {} votes",
                              is_addition ? "added" : "removed", name)
                 : make_error(ErrorCode::unavailable,
                              "start {} before it is added: the leader has no current state of it "
                              "from {}; if it runs, see its log",
                              name, desired.monitors[index].address);
  }
  return status;
}

// A majority from before the last change need not intersect one from after this one. Its leases
// must therefore have expired (I2), and its floors must be in the view (I22).
Result<Decision> decide_monitor_count_change(const View& view, const Evidence& evidence,
                                             const DesiredConfig& desired,
                                             Duration stable_duration) {
  if (stable_duration < add_drift_margin(view.max_lease_timeout) || !evidence.are_floors_final) {
    return make_error(ErrorCode::unavailable,
                      "the number of monitors changes once the earlier leases have expired");
  }
  ViewDraft draft(view);
  View& next = draft.edit_view();
  evidence.floors.raise_committed_floors(next);
  if (desired.monitors.size() > view.monitors.size()) {
    const MonitorEntry& entry = desired.monitors[view.monitors.size()];
    next.monitors.push_back({entry.name, entry.address});
    draft.add_event("configuration", entry.name, fmt::format("added at {}", entry.address));
  } else {
    const MonitorEntry& entry = view.monitors.back();
    next.monitors.pop_back();
    draft.add_event("configuration", entry.name, fmt::format("removed from {}", entry.address));
  }
  ++next.operator_revision;
  next.raise_settings_revision();  // I22: the log exposes a view without it.
  return *draft.take_decision();
}

}  // namespace fencevol
