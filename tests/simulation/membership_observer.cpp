#include "simulation/membership_observer.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/counters.h"
#include "cluster/heartbeat.h"
#include "cluster/multiplexing/multiplexed_stream.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

// The slowest clock that the simulation uses makes a lease last this much longer, in percent.
constexpr int max_lease_extension = 6;

std::optional<size_t> find_node(const std::vector<NodeConfig>& nodes, const std::string& name) {
  const auto found = std::ranges::find(nodes, name, &NodeConfig::name);
  return found == nodes.end() ? std::nullopt : std::optional<size_t>(found - nodes.begin());
}

bool has_new_state(const View& previous, const View& next) {
  return !std::ranges::equal(previous.hosts, next.hosts, {}, &HostEntry::state,
                             &HostEntry::state) ||
         !std::ranges::equal(previous.shards, next.shards, {}, &ShardEntry::revision,
                             &ShardEntry::revision);
}

uint64_t count_fence_timeouts() {
  return named_counter<"membership.fence_awaited"> + named_counter<"membership.fence_idle"> +
         named_counter<"membership.fence_unresponsive">;
}

}  // namespace

MembershipObserver::MembershipObserver(Simulator& simulator, History& history,
                                       Callback<Violation> on_violation, PairIndex pair)
    : simulator_(simulator),
      history_(history),
      on_violation_(std::move(on_violation)),
      fence_timeout_count_(count_fence_timeouts()) {
  simulator.get_network().add_output_observer([this, pair](const OutputBatch& batch) {
    if (batch.channel == to_integer(pair) * channels_per_pair + heartbeat_channel &&
        batch.is_from_server) {
      record_fence_timeouts();
      parse_output(batch, batch.data);
    } else if (batch.channel == multiplexed_heartbeat_channel && batch.is_from_server) {
      record_fence_timeouts();
      ByteView rest = batch.data;
      while (const std::optional<Segment> segment = take_segment(rest)) {
        if (segment->header.pair == pair) {
          parse_output(batch, segment->data);
        }
      }
      FENCEVOL_CHECK(rest.empty());
    }
  });
}

void MembershipObserver::record_stop_request(size_t host) {
  if (const auto found = newest_epochs_.find(host); found != newest_epochs_.end()) {
    history_.epochs[found->second].is_stop_requested = true;
  }
}

void MembershipObserver::record_view(const View& view) {
  const auto has_same_cold_start = [&view](const auto& entry) {
    return entry.second.confirmed_cold_start == view.confirmed_cold_start;
  };
  if (may_views_be_lost_ && std::ranges::none_of(views_, has_same_cold_start)) {
    views_.erase(views_.lower_bound(view.version), views_.end());
    view_ = {};
  }
  if (encode(views_.try_emplace(view.version, view).first->second) != encode(view)) {
    on_violation_({"I16", fmt::format("two different views have version {}", view.version)});
  }
  if (view.version <= view_.version && !view_.shards.empty()) {
    return;
  }
  check_succession(view);
  if (!view_.shards.empty() && view.volume_epoch != view_.volume_epoch) {
    record_rollback();
  }
  for (const HostEntry& entry : view.hosts) {
    update_epochs(entry);
  }
  if (has_new_state(std::exchange(view_, view), view) && on_change_) {
    on_change_();
  }
}

void MembershipObserver::record_known_epoch(size_t host, HostEpoch epoch) {
  if (const auto found = newest_epochs_.find(host);
      found != newest_epochs_.end() && history_.epochs[found->second].epoch == epoch) {
    history_.epochs[found->second].is_known_to_host = true;
  }
}

void MembershipObserver::record_lease_grant(size_t monitor, size_t host, size_t monitor_count) {
  const ClusterConfig& config = simulator_.get_cluster_config();
  const Duration now = simulator_.get_time();
  std::vector<Duration>& times = grant_times_[host];
  times.resize(config.monitors.size(), -1h);
  times[monitor] = now;
  std::vector<Duration> sorted_times = times;
  sorted_times.resize(monitor_count);
  std::ranges::sort(sorted_times, std::greater());
  const Duration end = sorted_times[monitor_count / 2] + config.hosts[host].settings.lease_timeout *
                                                             (100 + max_lease_extension) / 100;
  std::vector<Interval>& leases = history_.hosts[host].possible_leases;
  if (!leases.empty() && leases.back().end >= now) {
    leases.back().end = std::max(leases.back().end, end);
  } else if (end > now) {
    leases.push_back({now, end});
  }
}

void MembershipObserver::parse_output(const OutputBatch& batch, ByteView frames) {
  const ClusterConfig& config = simulator_.get_cluster_config();
  const std::optional<size_t> monitor = find_node(config.monitors, batch.source.get_name());
  const std::optional<size_t> host = find_node(config.hosts, batch.destination.get_name());
  Decoder decoder(frames);
  while (monitor && !decoder.get_remaining().empty()) {
    uint16_t frame_version = 0;
    ByteView payload;
    FENCEVOL_CHECK(decoder.read(frame_version) && decoder.read(payload));
    MonitorMessage message = decode<MonitorMessage>(payload).value();
    if (auto* update = std::get_if<ViewUpdate>(&message)) {
      const auto base = views_.find(update->base_version);
      record_view(
          apply_view_update(base == views_.end() ? nullptr : &base->second, std::move(*update))
              .value());
    } else if (const auto* answer = std::get_if<HeartbeatAcknowledgement>(&message);
               answer != nullptr && host) {
      record_known_epoch(*host, answer->epoch);
      if (answer->lease_duration > 0ns) {
        record_lease_grant(*monitor, *host, answer->monitor_count);
      }
    }
  }
}

void MembershipObserver::check_succession(const View& view) {
  bool is_successor = view.hosts.size() >= view_.hosts.size();
  for (size_t index = 0; is_successor && index < view_.hosts.size(); ++index) {
    is_successor = view.hosts[index].name == view_.hosts[index].name &&
                   view.hosts[index].epoch >= view_.hosts[index].epoch;
  }
  for (size_t index = 0; is_successor && index < view_.shards.size(); ++index) {
    is_successor = view.shards[index].epoch >= view_.shards[index].epoch &&
                   view.shards[index].revision >= view_.shards[index].revision;
  }
  if (!is_successor) {
    on_violation_(
        {"I16", fmt::format("view {} undoes a change of view {}", view.version, view_.version)});
  }
}

void MembershipObserver::record_rollback() {
  history_.rollbacks.push_back({simulator_.get_time(), copy_time_.value_or(never)});
  if (!copy_time_) {
    on_violation_({"I23", "the volume epoch changed without an operator's override"});
  }
}

void MembershipObserver::record_fence_timeouts() {
  const uint64_t count = count_fence_timeouts();
  if (std::exchange(fence_timeout_count_, count) != count) {
    history_.fence_timeout_times.push_back(simulator_.get_time());
  }
}

void MembershipObserver::update_epochs(const HostEntry& entry) {
  const size_t host = *find_node(simulator_.get_cluster_config().hosts, entry.name);
  const Duration now = simulator_.get_time();
  const auto newest = newest_epochs_.find(host);
  if (newest != newest_epochs_.end()) {
    EpochRecord& epoch = history_.epochs[newest->second];
    if (entry.epoch > epoch.epoch && epoch.end_time == never) {
      epoch.end_time = now;
      // The view with the new state may have been skipped.
      epoch.is_fenced = entry.state == HostState::fenced || epoch.fencing_time != never ||
                        (entry.state != HostState::stopped && !epoch.is_stop_requested);
    }
    // `host fence` makes the clients of a stopped host stale, too.
    if (entry.revoked_epoch >= epoch.epoch) {
      epoch.revocation_time = std::min(epoch.revocation_time, now);
    }
  }
  if (entry.state != HostState::active && entry.state != HostState::fencing) {
    return;
  }
  if (newest == newest_epochs_.end() || history_.epochs[newest->second].epoch != entry.epoch) {
    newest_epochs_[host] = history_.epochs.size();
    history_.epochs.push_back({.host = host, .epoch = entry.epoch, .start_time = now});
  }
  EpochRecord& epoch = history_.epochs[newest_epochs_[host]];
  if (entry.state == HostState::fencing && !std::exchange(epoch.is_fenced, true)) {
    epoch.fencing_time = now;
  }
}

}  // namespace fencevol
