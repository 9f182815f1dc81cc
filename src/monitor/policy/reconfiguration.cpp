#include "monitor/policy/reconfiguration.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/counters.h"
#include "base/units.h"

namespace fencevol {
namespace {

Decision finish_operator_change(ViewDraft& draft) {
  ++draft.edit_view().operator_revision;
  return *draft.take_decision();
}

void record_change(ViewDraft& draft, std::string subject, std::string_view previous,
                   std::string_view next) {
  draft.add_event("configuration", std::move(subject),
                  fmt::format("changed from {} to {}", previous, next));
}

void set_monitor_address(ViewDraft& draft, MonitorId monitor, const std::string& address) {
  View& view = draft.edit_view();
  MonitorEntry& entry = view.monitors.at(to_integer(monitor));
  entry.address = address;
  entry.address_version = view.version;
}

template <class Entry>
Status check_same_nodes(std::string_view key, const std::vector<Entry>& current,
                        const std::vector<Entry>& desired) {
  if (!std::ranges::equal(current, desired, {}, &Entry::name, &Entry::name)) {
    return make_error(ErrorCode::invalid_argument, "{}: {} cannot change after `format`", key,
                      key == "monitors"
                          ? "entries can be added and removed at the end, but their names and order"
                          : "their number, names and order");
  }
  for (const Entry& entry : desired) {
    if (entry.address.empty() || entry.address.size() > max_name_size) {
      return make_error(ErrorCode::invalid_argument, "{}: address has {} bytes; expected 1 to {}",
                        entry.name, entry.address.size(), max_name_size);
    }
  }
  return {};
}

class Reconfiguration {
 public:
  Reconfiguration(const View& view, const DesiredConfig& desired, bool accepts_data_loss)
      : view_(view), desired_(desired), accepts_data_loss_(accepts_data_loss) {}

  Status change_volume_size() {
    if (desired_.volume_size < view_.volume_size) {
      return make_error(ErrorCode::invalid_argument,
                        "volume_size: {} is less than the cluster's {}; a volume cannot shrink",
                        format_size(desired_.volume_size), format_size(view_.volume_size));
    }
    if (desired_.volume_size > view_.volume_size) {
      increment_counter<"membership.volume_grown">();
      draft_.edit_view().volume_size = desired_.volume_size;
      draft_.edit_view().raise_settings_revision();
      record_change(draft_, "volume_size", format_size(view_.volume_size),
                    format_size(desired_.volume_size));
    }
    return {};
  }

  Status change_min_copies() {
    const uint32_t count = desired_.min_copies;
    if (count == view_.min_copies) {
      return {};
    }
    if (count == 0 || count > view_.targets.size()) {
      return make_error(ErrorCode::invalid_argument, "min_copies: {} is not between 1 and {}",
                        count, view_.targets.size());
    }
    if (count < view_.min_copies && !accepts_data_loss_) {
      return make_error(
          ErrorCode::invalid_argument,
          "min_copies: lowering it from {} to {} acknowledges writes that are lost if "
          "one target fails; this needs --accept-data-loss",
          view_.min_copies, count);
    }
    const auto drained = std::ranges::find_if(view_.targets, &TargetEntry::is_drained);
    if (count == view_.targets.size() && drained != view_.targets.end()) {
      return make_error(ErrorCode::busy,
                        "min_copies: {} would stop all writes, because {} is drained", count,
                        drained->name);
    }
    // Every primary already waits for its in-sync peers (I15), and continues without one only under
    // a later view. A raise is therefore in force when it is committed, also for earlier writes.
    for (size_t index = 0; count > view_.min_copies && index < view_.shards.size(); ++index) {
      if (const size_t copy_count = view_.shards[index].in_sync.size(); copy_count < count) {
        return make_error(ErrorCode::busy,
                          "min_copies: {} would stop all writes, because shard {} has {} in-sync "
                          "target; repeat the command after `fencevol wait`",
                          count, index, copy_count);
      }
    }
    increment_counter<"membership.min_copies_changed">();
    draft_.edit_view().min_copies = count;
    draft_.edit_view().raise_settings_revision();
    record_change(draft_, "min_copies", fmt::to_string(view_.min_copies), fmt::to_string(count));
    return {};
  }

  Status move_targets(const Evidence& evidence) {
    for (uint32_t index = 0; index < view_.targets.size(); ++index) {
      const TargetEntry& entry = view_.targets[index];
      const std::string& address = desired_.targets[index].address;
      if (address == entry.address) {
        continue;
      }
      // During a cold start, the monitors hear the target at its new address.
      if (const TargetEvidence& target = evidence.targets[index];
          target.is_recent && target.find_heartbeat()->address != address) {
        return make_running_error(entry.name, entry.address);
      }
      // I22: it may repeat a lost move. The cold start has not compared that store with the view,
      // so a resync would overwrite it.
      if (view_.is_move_check_pending && !evidence.targets[index].is_recent &&
          !accepts_data_loss_) {
        return make_error(ErrorCode::busy,
                          "{}: address: after a cold start, a move needs half of the hosts to have "
                          "run, or --accept-data-loss",
                          entry.name);
      }
      move_target(draft_, TargetId{index}, address);
    }
    if (accepts_data_loss_) {
      skip_move_proof(draft_);
    }
    return {};
  }

  Status move_monitors(const std::vector<bool>& is_running) {
    for (uint32_t index = 0; index < view_.monitors.size(); ++index) {
      const MonitorEntry& entry = view_.monitors[index];
      const std::string& address = desired_.monitors[index].address;
      if (address == entry.address) {
        continue;
      }
      if (is_running[index]) {
        return make_running_error(entry.name, entry.address);
      }
      increment_counter<"membership.monitor_moved">();
      set_monitor_address(draft_, MonitorId{index}, address);
      record_change(draft_, entry.name, entry.address, address);
    }
    return {};
  }

  // A majority of the monitors has formatted the new pairs; see FormatPairsRequest.
  Status add_pairs() {
    const std::vector<NodeAddress>& current = view_.added_targets;
    const std::vector<NodeAddress>& desired = desired_.added_targets;
    for (size_t index = 0; index < current.size(); ++index) {
      if (index >= desired.size() || desired[index].name != current[index].name) {
        return make_error(
            ErrorCode::invalid_argument,
            "targets: entry {} must be {}; a pair cannot be removed, renamed or reordered",
            index + targets_per_pair, current[index].name);
      }
    }
    draft_.edit_view().added_targets = desired;
    if (desired.size() > current.size()) {
      draft_.edit_view().raise_settings_revision();  // I22: the log exposes a view without them.
    }
    for (size_t index = current.size(); index + 1 < desired.size(); index += targets_per_pair) {
      draft_.add_event("configuration", "pairs",
                       fmt::format("added pair {} with {} and {}", 1 + index / targets_per_pair,
                                   desired[index].name, desired[index + 1].name));
    }
    return {};
  }

  // A running host is kept. The entry stays, because the host's index and epoch must never be
  // reused.
  void remove_hosts(const Evidence& evidence) {
    const std::set<std::string_view> names(desired_.host_names.begin(), desired_.host_names.end());
    for (size_t index = 0; index < view_.hosts.size(); ++index) {
      const HostEntry& entry = view_.hosts[index];
      const bool is_removed = !names.contains(entry.name) && !evidence.hosts[index].has_lease();
      if (entry.is_removed == is_removed) {
        continue;
      }
      draft_.edit_view().hosts[index].is_removed = is_removed;
      draft_.add_event(
          "configuration", entry.name,
          fmt::format("{} at epoch {}", is_removed ? "removed" : "added again", entry.epoch));
    }
  }

  Decision take_decision() { return finish_operator_change(draft_); }

 private:
  static Status make_running_error(std::string_view name, std::string_view address) {
    return make_error(ErrorCode::busy, "{}: address: it is still running at {}; stop it first",
                      name, address);
  }

  const View& view_;
  const DesiredConfig& desired_;
  const bool accepts_data_loss_;
  ViewDraft draft_{view_};
};

Status check_may_drain(const View& view, const Evidence& evidence, TargetId target) {
  const std::string& name = view.get_target(target).name;
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    const TargetEntry& other = view.targets[index];
    if (other.is_store_lost() && other.name != name) {
      return make_error(ErrorCode::busy, "the store of {} is lost", other.name);
    }
    const StoreReport* store = evidence.get_target(TargetId{index}).find_store_report();
    if (store != nullptr && !store->is_readable && other.name != name) {
      return make_error(ErrorCode::busy, "the store of {} is unreadable", other.name);
    }
  }
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardEntry& entry = view.shards[index];
    const size_t copy_count = std::ranges::count_if(entry.in_sync, [&](TargetId other) {
      return other != target && !view.get_target(other).is_drained &&
             evidence.get_target(other).has_lease();
    });
    if (copy_count < view.min_copies) {
      return make_error(
          ErrorCode::busy,
          "without {}, shard {} would have {} running in-sync targets; min_copies is {}", name,
          index, copy_count, view.min_copies);
    }
  }
  return {};
}

template <class Entry>
void add_address_differences(const std::vector<Entry>& current, const std::vector<Entry>& desired,
                             std::vector<std::string>& differences) {
  for (size_t index = 0; index < std::min(current.size(), desired.size()); ++index) {
    if (current[index].address != desired[index].address) {
      differences.push_back(fmt::format("the address of {} is {}, not {}", current[index].name,
                                        current[index].address, desired[index].address));
    }
  }
}

}  // namespace

DesiredConfig DesiredConfig::make_from_config(const ClusterConfig& cluster) {
  DesiredConfig desired{cluster.cluster_id, cluster.volume_size, cluster.min_copies};
  for (const NodeConfig& monitor : cluster.monitors) {
    desired.monitors.push_back({monitor.name, monitor.address});
  }
  for (const NodeConfig& target : cluster.targets) {
    desired.targets.push_back({target.name, target.address});
  }
  for (const NodeConfig& host : cluster.hosts) {
    desired.host_names.push_back(host.name);
  }
  desired.added_targets = cluster.added_targets;
  desired.data_shard_count = cluster.data_shard_count;
  for (const NodeConfig& spare : cluster.spares) {
    desired.spares.push_back({spare.name, spare.address});
  }
  return desired;
}

DesiredConfig apply_replacements(const View& view, DesiredConfig desired) {
  for (size_t index = 0; index < std::min(view.targets.size(), desired.targets.size()); ++index) {
    const TargetEntry& entry = view.targets[index];
    if (entry.replacement_count != 0 && desired.targets[index].name != entry.name) {
      const auto spare = std::ranges::find(desired.spares, entry.name, &NodeAddress::name);
      desired.targets[index] = {entry.name,
                                spare != desired.spares.end() ? spare->address : entry.address};
    }
  }
  return desired;
}

void move_target(ViewDraft& draft, TargetId target, const std::string& address) {
  increment_counter<"membership.target_moved">();
  View& view = draft.edit_view();
  TargetEntry& entry = view.targets.at(to_integer(target));
  record_change(draft, entry.name, entry.address, address);
  entry.address = address;
  record_move(view, target);
}

void record_move(View& view, TargetId target) {
  // `last_move` can be of an abandoned history with higher ids.
  view.last_move = std::max(view.get_id(), {view.last_move.cold_start, view.last_move.version + 1});
  view.is_move_check_pending = false;
  if (std::ranges::count(view.unrecorded_moves, target) == 0) {
    view.unrecorded_moves.push_back(target);
  }
}

Decision decide_found_monitor(const View& view, MonitorId monitor, const std::string& address) {
  increment_counter<"membership.monitor_found">();
  ViewDraft draft(view);
  const MonitorEntry& entry = view.monitors.at(to_integer(monitor));
  set_monitor_address(draft, monitor, address);
  draft.add_event("configuration", entry.name,
                  fmt::format("found at {} instead of {}", address, entry.address));
  return *draft.take_decision();
}

void skip_move_proof(ViewDraft& draft) {
  draft.edit_view().is_move_check_pending = false;
  draft.edit_view().unrecorded_moves.clear();
}

Result<Decision> decide_reconfiguration(const View& view, const Evidence& evidence,
                                        const std::vector<bool>& is_monitor_running,
                                        const DesiredConfig& desired, bool accepts_data_loss) {
  if (desired.cluster_id != view.cluster_id) {
    return make_error(ErrorCode::invalid_argument,
                      "cluster_id: {:016x} is not the cluster's {:016x}",
                      to_integer(desired.cluster_id), to_integer(view.cluster_id));
  }
  Reconfiguration change(view, desired, accepts_data_loss);
  return check_same_nodes("monitors", view.monitors, desired.monitors)
      .and_then([&] { return check_same_nodes("targets", view.targets, desired.targets); })
      .and_then([&] { return change.add_pairs(); })
      .and_then([&] { return change.change_volume_size(); })
      .and_then([&] { return change.change_min_copies(); })
      .and_then([&] { return change.move_targets(evidence); })
      .and_then([&] { return change.move_monitors(is_monitor_running); })
      .map([&] {
        change.remove_hosts(evidence);
        return change.take_decision();
      });
}

Result<Decision> decide_monitor_moves(const View& view, const std::vector<bool>& is_monitor_running,
                                      const DesiredConfig& desired) {
  Reconfiguration change(view, desired, /*accepts_data_loss=*/false);
  return change.move_monitors(is_monitor_running).map([&] { return change.take_decision(); });
}

Result<Decision> decide_drain(const View& view, const Evidence& evidence, TargetId target,
                              bool is_drained) {
  if (to_integer(target) >= view.targets.size()) {
    return make_error(ErrorCode::not_found, "target index is {}; the cluster has {} targets",
                      target, view.targets.size());
  }
  const TargetEntry& entry = view.get_target(target);
  ViewDraft draft(view);
  // With ReplacementState::due, a drain would be one that the monitors have ordered.
  if (is_drained) {
    draft.edit_view().targets[to_integer(target)].replacement_state = ReplacementState::none;
  }
  if (entry.is_drained == is_drained) {
    return finish_operator_change(draft);
  }
  if (const Status status = is_drained ? check_may_drain(view, evidence, target) : Status();
      !status) {
    return forward_error(status);
  }
  draft.edit_view().targets[to_integer(target)].is_drained = is_drained;
  draft.add_event(is_drained ? "drain" : "undrain", entry.name, "requested by the operator");
  return finish_operator_change(draft);
}

Decision decide_client_revocation(const View& view, HostId host) {
  ViewDraft draft(view);
  HostEntry& entry = draft.edit_view().hosts.at(to_integer(host));
  entry.revoke_clients();
  // The fence of an epoch leaves its own records.
  if (!entry.has_epoch()) {
    draft.edit_view().raise_settings_revision();
  }
  if (entry.state == HostState::stopped) {
    entry.state = HostState::fenced;
    draft.add_event("fenced", entry.name, "requested by the operator, after a clean leave");
  }
  return *draft.take_decision();
}

std::vector<std::string> list_config_differences(const View& view, const DesiredConfig& desired) {
  std::vector<std::string> differences;
  if (desired.volume_size != view.volume_size) {
    differences.push_back(fmt::format("volume_size is {}, not {}", format_size(view.volume_size),
                                      format_size(desired.volume_size)));
  }
  if (desired.min_copies != view.min_copies) {
    differences.push_back(
        fmt::format("min_copies is {}, not {}", view.min_copies, desired.min_copies));
  }
  if (desired.monitors.size() != view.monitors.size()) {
    differences.push_back(fmt::format("the number of monitors is {}, not {}", view.monitors.size(),
                                      desired.monitors.size()));
  }
  add_address_differences(view.monitors, desired.monitors, differences);
  add_address_differences(view.targets, apply_replacements(view, desired).targets, differences);
  return differences;
}

}  // namespace fencevol
