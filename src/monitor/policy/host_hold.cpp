#include "monitor/policy/host_hold.h"

#include <algorithm>

namespace fencevol {
namespace {

// Returns view.hosts.size() if no entry has `name`.
size_t find_host_index(const View& view, const std::string& name) {
  return std::ranges::find(view.hosts, name, &HostEntry::name) - view.hosts.begin();
}

Status add_host_entry(View& view, const std::string& name) {
  if (name.empty() || name.size() > max_name_size) {
    return make_error(ErrorCode::invalid_argument, "host name has {} bytes; expected 1 to {}",
                      name.size(), max_name_size);
  }
  if (view.hosts.size() >= max_host_count) {
    return make_error(ErrorCode::invalid_argument,
                      "{} has never joined, and the cluster has the maximum of {} hosts", name,
                      max_host_count);
  }
  view.hosts.push_back({.name = name, .state = HostState::fenced, .epoch = HostEpoch{1}});
  return {};
}

}  // namespace

Status set_hold(ViewDraft& draft, const std::string& name, bool is_held,
                const std::string& reason) {
  View& view = draft.edit_view();
  const size_t index = find_host_index(view, name);
  if (index == view.hosts.size()) {
    if (Status status = add_host_entry(view, name); !status) {
      return status;
    }
  }
  HostEntry& entry = view.hosts[index];
  entry.is_held = is_held;
  draft.add_event(is_held ? "hold" : "unfence", entry.name, reason);
  if (is_held) {
    if (entry.state == HostState::active) {
      draft.add_event("fencing", entry.name, fmt::format("epoch {}: {}", entry.epoch, reason));
    }
    entry.revoke_clients();
    entry.state = entry.has_epoch() ? HostState::fencing : HostState::fenced;
  }
  return {};
}

Result<Decision> decide_hold(const View& view, const HoldChange& change) {
  if (view.is_host_held(change.requester_name)) {
    return make_error(ErrorCode::busy, "the requester {} is itself fenced and held",
                      change.requester_name);
  }
  ViewDraft draft(view);
  View& next = draft.edit_view();
  ++next.operator_revision;
  if (view.is_host_held(change.host_name) == change.is_held) {
    return *draft.take_decision();
  }
  next.raise_settings_revision();
  const std::string reason =
      "requested by " + (change.requester_name.empty() ? "the operator" : change.requester_name);
  return set_hold(draft, change.host_name, change.is_held, reason).map([&draft] {
    return *draft.take_decision();
  });
}

}  // namespace fencevol
