// The policy's rules for hosts: join, leave, `fencing` and `fenced`.
#include <algorithm>
#include <map>
#include <string_view>

#include "base/counters.h"
#include "monitor/policy/host_delays.h"

namespace fencevol {
namespace {

class HostRules {
 public:
  explicit HostRules(PolicyRound& round)
      : round_(round),
        view_(round.view),
        evidence_(round.evidence),
        settings_(round.settings),
        fence_reports_(view_.hosts.size()) {}

  void apply() {
    is_service_up_ = update_outage_timers(round_);
    collect_fence_reports();
    std::vector<bool> is_unresponsive;
    is_unresponsive.reserve(fence_reports_.size());
    for (const HostFenceReports& reports : fence_reports_) {
      is_unresponsive.push_back(reports.unresponsive_shard.has_value());
    }
    delays_.emplace(round_, is_unresponsive);
    for (const Heartbeat* joiner : evidence_.joiners) {
      joiners_.emplace(joiner->find_host()->name, joiner);
    }
    for (uint32_t index = 0; index < view_.hosts.size(); ++index) {
      apply_to_host(index);
    }
    if (!view_.is_move_check_pending) {
      add_new_hosts();
    }
  }

 private:
  // What the serving primaries say about one host.
  struct HostFenceReports {
    size_t fenced_shard_count = 0;
    std::optional<ShardId> awaiting_shard;
    std::optional<ShardId> unresponsive_shard;
  };

  void collect_fence_reports() {
    for (uint32_t index = 0; index < view_.shards.size(); ++index) {
      const ShardId shard{index};
      const ShardReport* report = find_serving_report(view_, evidence_, shard);
      if (report == nullptr) {
        continue;
      }
      visit_hosts(report->fencing.fenced_hosts, [index](HostFenceReports& reports) {
        // Counts the leading shards only, so a repeated element cannot stand in for another shard.
        reports.fenced_shard_count += reports.fenced_shard_count == index ? 1 : 0;
      });
      visit_hosts(report->fencing.awaited_hosts,
                  [shard](HostFenceReports& reports) { reports.awaiting_shard = shard; });
      visit_hosts(report->fencing.unresponsive_hosts,
                  [shard](HostFenceReports& reports) { reports.unresponsive_shard = shard; });
    }
  }

  template <class Visitor>
  void visit_hosts(const std::vector<HostIdentity>& identities, Visitor visit) {
    for (const HostIdentity& identity : identities) {
      const HostEntry* entry = view_.find_host(identity.host);
      if (entry != nullptr && entry->epoch == identity.epoch) {
        visit(fence_reports_[to_integer(identity.host)]);
      }
    }
  }

  void apply_to_host(uint32_t index) {
    const HostEntry& entry = view_.hosts[index];
    const Heartbeat* successor = take_successor(entry);
    std::optional<ShardId>& hand_over = round_.timers.hosts[index].awaiting_hand_over;
    if (evidence_.hosts[index].has_lease()) {
      hand_over.reset();
    } else if (hand_over) {
      fence_reports_[index].awaiting_shard = hand_over;
    }
    if (update_packet_loss_timers(index)) {
      fence_reports_[index].unresponsive_shard.reset();
    }
    switch (entry.state) {
      case HostState::active:
        if (is_leave_requested(index)) {
          end_epoch(index, HostState::stopped, "stopped", "clean leave");
        } else if (std::optional<std::string> reason = find_fence_reason(index, successor)) {
          round_.draft.edit_view().hosts[index].state = HostState::fencing;
          round_.draft.add_event("fencing", entry.name,
                                 fmt::format("epoch {}: {}", entry.epoch, *reason));
        } else if (entry.is_removed && evidence_.hosts[index].has_lease()) {
          round_.draft.edit_view().hosts[index].is_removed = false;
          round_.draft.add_event("configuration", entry.name, "added again, because it still runs");
        }
        break;
      case HostState::fencing:
        finish_fencing(index);
        break;
      case HostState::fenced:
      case HostState::stopped:
        if (successor != nullptr && !entry.is_held && !view_.is_move_check_pending) {
          start_epoch(index, *successor);
        } else if (entry.state == HostState::stopped && entry.is_removed) {
          // I23: its fence records show a forced primary that its log has the host's writes.
          round_.draft.edit_view().hosts[index].state = HostState::fencing;
          round_.draft.add_event("fencing", entry.name,
                                 fmt::format("epoch {}: the host is removed", entry.epoch));
        }
        break;
    }
  }

  // Lost packets can silence one TCP connection for seconds, whereas a cut silences all connections
  // to a target. Returns whether packet loss or a slow cluster explains that the host is
  // unresponsive.
  bool update_packet_loss_timers(uint32_t index) {
    const HostEvidence& host = evidence_.hosts[index];
    HostTimers& timers = round_.timers.hosts[index];
    std::map<TargetId, bool> is_target_reachable;
    for (uint32_t shard = 0; shard < view_.shards.size(); ++shard) {
      const HostShardReport* report = host.find_report(ShardId{shard});
      const bool is_reachable = report != nullptr && report->is_reachable;
      is_target_reachable[view_.shards[shard].primary] |= is_reachable;
      if (!is_reachable) {
        timers.unreachable_time = evidence_.now;
      }
    }
    const Duration unresponsive_duration = timers.unresponsive.update(
        fence_reports_[index].unresponsive_shard.has_value(), evidence_.now);
    if (unresponsive_duration < delays_->get_progress_allowance(index) ||
        delays_->is_late_by_congestion(index, unresponsive_duration)) {
      return true;
    }
    return host.has_lease() && timers.unreachable_time &&
           evidence_.now - *timers.unreachable_time < settings_.fence_timeout &&
           std::ranges::all_of(is_target_reachable,
                               [](const auto& entry) { return entry.second; }) &&
           unresponsive_duration + settings_.fence_timeout < settings_.stall_timeout;
  }

  // Removes the joiners with the entry's name, and returns the one for its next epoch, if any.
  const Heartbeat* take_successor(const HostEntry& entry) {
    const auto [begin, end] = joiners_.equal_range(entry.name);
    const Heartbeat* successor = nullptr;
    for (auto joiner = begin; joiner != end; ++joiner) {
      const Heartbeat& heartbeat = *joiner->second;
      // The entry's own process rejoins only once it knows that its previous epoch has ended.
      if (heartbeat.incarnation != entry.incarnation ||
          (entry.state != HostState::active &&
           get_next(heartbeat.find_host()->ended_epoch) >= entry.epoch)) {
        successor = &heartbeat;
      }
    }
    joiners_.erase(begin, end);
    return successor;
  }

  bool is_leave_requested(uint32_t index) const {
    const HostHeartbeat* heartbeat = evidence_.hosts[index].find_heartbeat();
    if (heartbeat == nullptr || !heartbeat->is_leaving) {
      return false;
    }
    // A process that leaves during its join has not started the epoch, and never will.
    const HostEpoch epoch = view_.hosts[index].epoch;
    return heartbeat->identity ? heartbeat->identity == HostIdentity{HostId{index}, epoch}
                               : heartbeat->ended_epoch < epoch;
  }

  std::optional<std::string> find_fence_reason(uint32_t index, const Heartbeat* successor) const {
    const HostEvidence& host = evidence_.hosts[index];
    if (host.is_fence_requested) {
      increment_counter<"membership.fence_requested">();
      return "requested by the operator";
    }
    if (const HostHeartbeat* heartbeat = host.find_heartbeat();
        heartbeat != nullptr && heartbeat->ended_epoch >= view_.hosts[index].epoch) {
      increment_counter<"membership.fence_ended">();
      return "the host has ended it under a view that the monitors have lost";
    }
    // A process that is still heard keeps its name, so two live ones do not fence each other.
    if (successor != nullptr &&
        (host.presence.is_disconnected || host.presence.silence >= settings_.lease_timeout)) {
      increment_counter<"membership.fence_restarted">();
      return "a new process has started";
    }
    return is_service_up_ ? find_timeout_reason(index) : std::nullopt;
  }

  // A timer runs only while the shards serve and some host holds a lease without interruption.
  std::optional<std::string> find_timeout_reason(uint32_t index) const {
    const HostEvidence& host = evidence_.hosts[index];
    const HostFenceReports& reports = fence_reports_[index];
    const Duration silence = delays_->get_silence(index);
    if (reports.awaiting_shard &&
        silence >= settings_.fence_timeout + delays_->get_allowance(index)) {
      increment_counter<"membership.fence_awaited">();
      return fmt::format("silent for {} ms while shard {} waits for it",
                         host.presence.silence / 1ms, *reports.awaiting_shard);
    }
    if (silence >= settings_.idle_fence_timeout) {
      increment_counter<"membership.fence_idle">();
      return fmt::format("silent for {} ms", host.presence.silence / 1ms);
    }
    const bool has_just_returned =
        host.has_lease() && host.get_lease_held_duration() < settings_.fence_timeout;
    if (reports.unresponsive_shard && !has_just_returned &&
        delays_->limit_to_service(Duration::max(), index, round_.timers.short_outage_time) >=
            settings_.fence_timeout) {
      increment_counter<"membership.fence_unresponsive">();
      return fmt::format("no progress on what shard {} waits for", *reports.unresponsive_shard);
    }
    return std::nullopt;
  }

  // I2: the epoch ends only when every shard rejects it and its lease cannot be in use.
  void finish_fencing(uint32_t index) {
    if (fence_reports_[index].fenced_shard_count < view_.shards.size()) {
      return;
    }
    const HostEvidence& host = evidence_.hosts[index];
    if (is_end_confirmed(view_, evidence_, HostId{index})) {
      increment_counter<"membership.fenced_by_confirmation">();
      end_epoch(index, HostState::fenced, "fenced", "the host confirmed");
    } else if (host.is_lease_over) {
      increment_counter<"membership.fenced_by_lease_expiry">();
      end_epoch(index, HostState::fenced, "fenced", "its lease is over");
    }
  }

  void end_epoch(uint32_t index, HostState state, std::string kind, std::string_view reason) {
    HostEntry& entry = round_.draft.edit_view().hosts[index];
    round_.draft.add_event(std::move(kind), entry.name,
                           fmt::format("epoch {} ended: {}", entry.epoch, reason));
    entry.state = state;
    if (state == HostState::fenced) {
      entry.fenced_epoch = entry.epoch;
    }
    entry.epoch = get_next(entry.epoch);
  }

  void start_epoch(size_t index, const Heartbeat& heartbeat) {
    View& view = round_.draft.edit_view();
    view.host_lease_timeouts.resize(view.hosts.size());
    view.host_lease_timeouts[index] = heartbeat.lease_timeout;
    HostEntry& entry = view.hosts[index];
    const bool is_revoked = entry.revoked_epoch >= entry.get_last_started_epoch();
    entry.state = HostState::active;
    entry.epoch =
        view_.raise_to_floor(std::max(entry.epoch, get_next(heartbeat.find_host()->ended_epoch)));
    // I6: lost views may have used the skipped epochs, whose clients are revoked too.
    if (is_revoked) {
      entry.revoked_epoch = HostEpoch{to_integer(entry.epoch) - 1};
    }
    entry.is_removed = false;
    entry.address = heartbeat.find_host()->address;
    entry.incarnation = heartbeat.incarnation;
    std::vector<TimePoint>& join_times = round_.timers.join_times;
    join_times.resize(std::max<size_t>(join_times.size(), index + 1));
    join_times[index] = evidence_.now;
    round_.draft.add_event("joined", entry.name, fmt::format("epoch {}", entry.epoch));
  }

  void add_new_hosts() {
    size_t host_count = view_.hosts.size();
    for (auto joiner = joiners_.begin(); joiner != joiners_.end() && host_count < max_host_count;
         joiner = joiners_.upper_bound(joiner->first), ++host_count) {
      round_.draft.edit_view().hosts.push_back(
          {.name = std::string(joiner->first), .state = HostState::fenced, .epoch = HostEpoch{1}});
      start_epoch(host_count, *joiner->second);
    }
  }

  PolicyRound& round_;
  const View& view_;
  const Evidence& evidence_;
  const Settings& settings_;
  std::vector<HostFenceReports> fence_reports_;  // Indexed by HostId.
  std::multimap<std::string_view, const Heartbeat*> joiners_;
  bool is_service_up_ = true;
  std::optional<HostDelays> delays_;
};

}  // namespace

void apply_host_rules(PolicyRound& round) {
  HostRules(round).apply();
}

}  // namespace fencevol
