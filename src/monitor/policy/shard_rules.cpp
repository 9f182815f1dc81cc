// The policy's rules for one shard: the targets' requests, and failover without a request.
#include <algorithm>

#include "base/counters.h"
#include "monitor/policy/disk_proof.h"
#include "monitor/policy/target_health.h"

namespace fencevol {
namespace {

// TCP's retransmission backoff can silence one connection for several times target_timeout.
constexpr int single_link_timeout_count = 9;

std::string_view describe_reason(ExclusionReason reason) {
  switch (reason) {
    case ExclusionReason::peer_unreachable:
      return "is unreachable for its peer";
    case ExclusionReason::peer_silent:
      return "is silent to its peer";
    case ExclusionReason::peer_stalled:
      return "has a stalled disk or log";
    case ExclusionReason::peer_behind:
      return "is behind its peer";
    case ExclusionReason::peer_drained:
      return "is drained";
    case ExclusionReason::peer_full:
      return "has no space for the shard";
    case ExclusionReason::peer_slow:
      return "is far slower than its peer";
  }
  return "was excluded by its peer";
}

class ShardRules {
 public:
  ShardRules(PolicyRound& round, ShardId shard)
      : round_(round),
        health_(round),
        evidence_(round.evidence),
        settings_(round.settings),
        shard_(shard),
        entry_(round.view.get_shard(shard)),
        timers_(round.timers.shards[to_integer(shard)]) {}

  void apply() {
    if (timers_.revision != entry_.revision) {
      timers_ = {.revision = entry_.revision, .arbitration_loser = timers_.arbitration_loser};
    }
    if (std::ranges::all_of(entry_.in_sync,
                            [this](TargetId target) { return health_.is_disk_stalling(target); })) {
      timers_.common_stall_time = evidence_.now;
    }
    if (!raise_epoch_above_peer() && !apply_primary_request() && !apply_exclusion_requests() &&
        !apply_unproven_requests() && !withdraw_unused_arbitration()) {
      replace_failed_primary();
    }
  }

 private:
  // Returns the report of a running in-sync target that has adopted the current revision and whose
  // log reaches the committed floor (I12, I16). Only such a target is acted on. One that
  // receives nothing asks to exclude its "silent" peer, but could not serve in its place.
  const ShardReport* find_eligible_report(TargetId target) const {
    if (!entry_.is_in_sync(target)) {
      return nullptr;
    }
    const ShardReport* report = evidence_.find_recent_report(target, shard_);
    const bool is_eligible = report != nullptr && !evidence_.get_target(target).is_unanswered &&
                             report->revision == entry_.revision && reaches_floor(*report);
    return is_eligible ? report : nullptr;
  }

  // The report of a serving primary is older than the floor that it raises.
  bool reaches_floor(const ShardReport& report) const {
    return report.last_position >=
           (report.role == ReplicaRole::primary
                ? entry_.committed_floor
                : evidence_.floors.get_required_position(round_.view, shard_));
  }

  const ShardChange* find_request(TargetId target) const {
    const ShardReport* report = find_eligible_report(target);
    return report != nullptr && report->change && report->change->revision == entry_.revision
               ? &*report->change
               : nullptr;
  }

  const ShardChange* find_exclusion_request(TargetId target) const {
    const ShardChange* request = find_request(target);
    return request != nullptr && request->kind == ShardChangeKind::exclude_peer &&
                   request->peer != target && entry_.is_replica(request->peer) &&
                   (request->reason != ExclusionReason::peer_drained ||
                    round_.view.is_out_of_service(request->peer)) &&
                   (request->reason != ExclusionReason::peer_slow ||
                    round_.view.get_target(request->peer).slow_part != SlowPart::none)
               ? request
               : nullptr;
  }

  // Each of the following apply_ functions returns true if it has changed the entry.
  // A target with a log of abandoned views is resynced only by the primary of a later epoch.
  bool raise_epoch_above_peer() {
    for (const TargetId peer : entry_.replicas) {
      const ShardReport* report = evidence_.find_recent_report(peer, shard_);
      if (report != nullptr && report->last_position.epoch > entry_.epoch &&
          is_shard_serving(round_.view, evidence_, shard_)) {
        increment_counter<"membership.abandoned_log_overtaken">();
        round_.draft.edit_shard(shard_).epoch =
            ShardEpoch{evidence_.make_floor_above(to_integer(report->last_position.epoch))};
        View& view = round_.draft.edit_view();
        view.epoch_floor = std::max(view.epoch_floor, to_integer(view.get_shard(shard_).epoch));
        start_epoch(entry_.primary, "primary_start", "its peer has a log of abandoned views");
        return true;
      }
    }
    return false;
  }

  bool apply_primary_request() {
    const ShardChange* request = find_request(entry_.primary);
    if (request == nullptr) {
      return false;
    }
    switch (request->kind) {
      case ShardChangeKind::restart_primary:
        start_epoch(entry_.primary, "primary_start", "restarted");
        return true;
      case ShardChangeKind::add_peer:
        return !is_replaced_primary(entry_.primary) && apply_peer_addition(request->peer);
      case ShardChangeKind::hand_over:
        return !is_replaced_primary(entry_.primary) && apply_hand_over(*request);
      case ShardChangeKind::restart_unproven_primary:
      case ShardChangeKind::exclude_peer:
        break;
    }
    return false;
  }

  bool apply_unproven_requests() {
    for (const TargetId requester : entry_.in_sync) {
      const ShardChange* request = find_request(requester);
      if (request == nullptr || request->kind != ShardChangeKind::restart_unproven_primary) {
        continue;
      }
      if (entry_.in_sync.size() == 1 && entry_.primary_incarnation == Incarnation{}) {
        return apply_proof_by_floor();
      }
      start_epoch_without_primary(requester);
      return true;
    }
    return false;
  }

  void start_epoch_without_primary(TargetId requester) {
    ShardEntry& entry = round_.draft.edit_shard(shard_);
    entry.epoch = round_.view.raise_to_floor(get_next(entry.epoch));
    entry.primary = requester;
    entry.primary_incarnation = {};
    entry.in_sync = {requester};
    for (const TargetId peer : entry_.in_sync) {
      if (peer != requester) {
        entry.unconfirmed_exclusions.push_back(peer);
        add_event("exclusion", peer, "has an empty or stale disk");
      }
    }
  }

  bool apply_proof_by_floor() {
    if (find_proof_wait_reason(round_.view, evidence_, entry_.primary)) {
      return false;
    }
    if (withdraw_exclusion_of_longer_log()) {
      return true;
    }
    increment_counter<"membership.primary_proven_by_floor">();
    round_.draft.edit_shard(shard_).primary_incarnation =
        evidence_.get_target(entry_.primary).get_incarnation();
    add_event("primary_start", entry_.primary, "restarted, and its log reaches the floor");
    return true;
  }

  // I16: the further records of an excluded target are either uncommitted, or missing because the
  // primary's disk is an old copy. Nobody can tell which, but that target has every commit that is
  // known, so it is in sync. The two then compare their logs as after a power cut.
  bool withdraw_exclusion_of_longer_log() {
    const LogPosition position = find_eligible_report(entry_.primary)->last_position;
    for (const TargetId peer : entry_.unconfirmed_exclusions) {
      const ShardReport* report = evidence_.find_recent_report(peer, shard_);
      if (report != nullptr && !report->is_old_copy && report->last_position > position) {
        increment_counter<"membership.exclusion_withdrawn">();
        add_in_sync_target(peer,
                           "has a longer log than the peer that stopped during its exclusion");
        return true;
      }
    }
    return false;
  }

  // The winner of an arbitration may have failed just after its last heartbeat. I22: it commits
  // nothing alone without the floor, which a new epoch makes final. A loser that reaches that floor
  // has every commit, so it is in sync, and takes over as any backup does.
  bool withdraw_unused_arbitration() {
    if (entry_.unconfirmed_exclusions.empty() || entry_.in_sync.size() != 1 ||
        !health_.is_silent(entry_.primary)) {
      return false;
    }
    const TargetId loser = entry_.unconfirmed_exclusions.front();
    if (evidence_.get_target(loser).get_incarnation() != timers_.arbitration_loser ||
        round_.view.is_leaving(loser) || !has_every_known_commit(loser)) {
      return false;
    }
    if (entry_.primary_incarnation != Incarnation{}) {
      start_epoch_without_primary(entry_.primary);
      return true;
    }
    if (!evidence_.are_floors_final) {
      return false;
    }
    increment_counter<"membership.arbitration_withdrawn">();
    add_in_sync_target(loser, "its peer has failed before it committed a record alone");
    ShardEntry& entry = round_.draft.edit_shard(shard_);
    entry.committed_floor = evidence_.floors.get_required_position(round_.view, shard_);
    entry.final_floor_epoch = entry.epoch;  // models/final_floor.pml
    return true;
  }

  // For every shard of which `target` is an excluded replica.
  bool has_every_known_commit(TargetId target) const {
    for (uint32_t index = 0; index < round_.view.shards.size(); ++index) {
      const ShardId shard{index};
      const ShardEntry& entry = round_.view.get_shard(shard);
      const ShardReport* report = evidence_.find_recent_report(target, shard);
      if (entry.is_replica(target) && !entry.is_in_sync(target) &&
          (entry.is_confirmed_excluded(target) || report == nullptr ||
           !report->last_position.reaches(
               find_newest_commit(round_.view, evidence_, shard).position))) {
        return false;
      }
    }
    return true;
  }

  void add_in_sync_target(TargetId target, std::string_view reason) {
    ShardEntry& entry = round_.draft.edit_shard(shard_);
    entry.in_sync.push_back(target);
    std::erase(entry.unconfirmed_exclusions, target);
    add_event("in_sync", target, reason);
  }

  bool apply_peer_addition(TargetId peer) {
    const ShardEntry& entry = round_.draft.edit_shard(shard_);
    if (entry.is_replica(peer) && !entry.is_in_sync(peer)) {
      increment_counter<"membership.peer_added">();
      add_in_sync_target(peer, "resync is complete");
    }
    return true;
  }

  // The primary confirms that this process of the peer holds its whole log.
  bool apply_hand_over(const ShardChange& request) {
    const TargetId peer = request.peer;
    if (peer != entry_.primary && entry_.is_in_sync(peer) &&
        evidence_.get_target(peer).get_incarnation() == request.peer_incarnation &&
        evidence_.get_target(peer).has_lease() && !evidence_.get_target(peer).is_unanswered &&
        !health_.is_disk_stalling(peer) && !health_.is_in_backoff(peer) &&
        (is_hand_over_needed_for_fence() || !wait_for_absent_hosts(peer))) {
      increment_counter<"membership.hand_over">();
      start_epoch(peer, "hand_over", "handed over by its peer");
    } else {
      increment_counter<"membership.hand_over_refused">();
      round_.draft.edit_shard(shard_);
    }
    return true;
  }

  // A fence needs min_copies copies, and a lost store is replaced only after its hand-overs.
  bool is_hand_over_needed_for_fence() const {
    return round_.view.is_leaving(entry_.primary) && !round_.view.has_min_copies(shard_);
  }

  // A new primary waits for the reclaim of every host that is not `fenced` or `stopped` (I10).
  // Returns whether the hand-over to `peer` must wait for one that has no lease. Unless it is a
  // mere fail-back, that wait gets the host fenced. While no host has a lease, no fence timer runs,
  // and the reclaims delay nobody.
  bool wait_for_absent_hosts(TargetId peer) {
    const View& view = round_.view;
    const bool is_necessary = view.is_leaving(entry_.primary) ||
                              !view.is_fully_in_sync(entry_.primary) ||
                              peer != view.get_preferred_primary(shard_);
    bool has_absent_host = false;
    bool has_present_host = false;
    for (size_t index = 0; index < view.hosts.size(); ++index) {
      if (view.hosts[index].state == HostState::fencing) {
        return true;
      }
      if (view.hosts[index].state != HostState::active) {
        continue;
      }
      const bool has_lease = evidence_.hosts[index].has_lease();
      (has_lease ? has_present_host : has_absent_host) = true;
      if (!has_lease && is_necessary) {
        round_.timers.hosts[index].awaiting_hand_over = shard_;
      }
    }
    return has_absent_host && (has_present_host || !is_necessary);
  }

  bool apply_exclusion_requests() {
    std::optional<TargetId> contender;
    bool is_single_link_silent = true;
    Duration timeout{};
    for (const TargetId requester : entry_.in_sync) {
      if (const ShardChange* request = find_exclusion_request(requester)) {
        if (apply_uncontested_exclusion(requester, *request)) {
          return true;
        }
        contender = requester;
        timeout =
            std::max({timeout, health_.get_timeout(requester), health_.get_timeout(request->peer)});
        is_single_link_silent = is_single_link_silent &&
                                request->reason == ExclusionReason::peer_silent &&
                                health_.has_working_link(requester, request->peer);
      }
    }
    const Duration conflict_duration =
        timers_.arbitration.update(contender.has_value(), evidence_.now);
    if (!contender) {
      return false;
    }
    // The requester has waited for target_timeout.
    if (conflict_duration < timeout - settings_.target_timeout) {
      increment_counter<"membership.arbitration_waits_for_overload">();
      return false;
    }
    if (is_single_link_silent &&
        conflict_duration < single_link_timeout_count * settings_.target_timeout) {
      increment_counter<"membership.arbitration_waits_for_link">();
      return false;
    }
    return apply_arbitration(*contender, conflict_duration);
  }

  bool apply_uncontested_exclusion(TargetId requester, const ShardChange& request) {
    const TargetId peer = request.peer;
    const TargetEvidence& target = evidence_.get_target(peer);
    // A running target also closes its connections to monitors whose answers are late.
    const bool is_late =
        target.is_unanswered || health_.get_timeout(peer) > settings_.target_timeout;
    const bool is_timeout = request.reason == ExclusionReason::peer_silent ||
                            request.reason == ExclusionReason::peer_stalled;
    const bool has_exited = target.presence.is_disconnected && !(is_late && is_timeout);
    if (!entry_.is_in_sync(peer)) {
      increment_counter<"membership.peer_addition_settled">();
      exclude_target(peer, requester, "is not in sync");
    } else if (request.reason == ExclusionReason::peer_behind) {
      increment_counter<"membership.excluded_behind">();
      exclude_target(peer, requester, describe_reason(request.reason));
    } else if (request.reason == ExclusionReason::peer_drained) {
      increment_counter<"membership.excluded_drained">();
      exclude_target(peer, requester, describe_reason(request.reason));
    } else if (request.reason == ExclusionReason::peer_full) {
      increment_counter<"membership.excluded_full">();
      exclude_target(peer, requester, describe_reason(request.reason));
    } else if (request.reason == ExclusionReason::peer_slow) {
      increment_counter<"membership.excluded_slow">();
      exclude_target(peer, requester, describe_reason(request.reason));
    } else if (has_exited || is_replaced_primary(peer)) {
      increment_counter<"membership.excluded_disconnected">();
      exclude_target(peer, requester, "has closed its connections");
    } else if (health_.is_silent(peer)) {
      increment_counter<"membership.excluded_silent">();
      exclude_target(peer, requester, "is silent to its peer and the monitors");
    } else {
      return false;
    }
    return true;
  }

  // The monitors still hear both targets, so they wait briefly for a request of each.
  bool apply_arbitration(TargetId requester, Duration conflict_duration) {
    const ShardChange& request = *find_exclusion_request(requester);
    const TargetId peer = request.peer;
    const ShardChange* counter_request = find_exclusion_request(peer);
    const bool is_mutual = counter_request != nullptr && counter_request->peer == requester;
    if ((!is_mutual && conflict_duration < get_arbitration_window()) || is_common_stall_recent()) {
      return false;
    }
    const bool is_peer_kept =
        is_mutual
            ? std::pair(health_.rank_health(peer), health_.rank_preference(peer)) >
                  std::pair(health_.rank_health(requester), health_.rank_preference(requester))
            : can_continue_alone(peer) &&
                  health_.rank_health(peer) > health_.rank_health(requester);
    // The last report of the target that would be kept may precede its failure.
    if (evidence_.get_target(is_peer_kept ? peer : requester).presence.silence >=
        settings_.heartbeat_interval * 3 / 2) {
      increment_counter<"membership.arbitration_waits_for_peer">();
      return false;
    }
    increment_counter<"membership.excluded_by_arbitration">();
    const TargetId loser = is_peer_kept ? requester : peer;
    timers_.arbitration_loser = evidence_.get_target(loser).get_incarnation();
    // Its other shards must go the same way, also once it is the primary of none.
    if (health_.is_silent_to_hosts(loser)) {
      health_.start_backoff(loser);
    }
    if (is_peer_kept) {
      exclude_target(requester, peer, "lost the arbitration with its peer");
    } else {
      exclude_target(peer, requester, describe_reason(request.reason));
    }
    return true;
  }

  bool can_continue_alone(TargetId target) const {
    const ShardReport* report = find_eligible_report(target);
    const ReplicaRole role = target == entry_.primary ? ReplicaRole::primary : ReplicaRole::backup;
    return report != nullptr && report->role == role && !is_replaced_primary(target);
  }

  // Covers the failures that the backup cannot see. Its role `backup` is a permanent request.
  void replace_failed_primary() {
    const TargetId primary = entry_.primary;
    const TimePoint now = evidence_.now;
    const bool is_settled = timers_.serving.update(is_shard_serving(round_.view, evidence_, shard_),
                                                   now) >= settings_.target_timeout;
    const std::optional<TargetId> backup = find_promotable_backup();

    const Duration replaced_duration =
        timers_.primary_replaced.update(backup && is_replaced_primary(primary), now);
    const Duration stalled_duration = timers_.primary_disk_stalled.update(
        backup && health_.is_disk_stalling(primary) && !health_.is_disk_stalling(*backup) &&
            !is_common_stall_recent(),
        now);
    const Duration unreachable_duration = timers_.primary_unreachable.update(
        backup && is_settled && is_unreachable_for_most_hosts(round_, shard_) &&
            !health_.is_unreachable_for_hosts(*backup) && !health_.is_in_backoff(*backup),
        now);
    if (!backup) {
      return;
    }
    if (health_.is_silent(primary)) {
      increment_counter<"membership.failover_silent">();
      exclude_target(primary, *backup, "is silent to the monitors");
    } else if (replaced_duration >= settings_.target_timeout) {
      increment_counter<"membership.failover_replaced">();
      exclude_target(primary, *backup, "has restarted and does not serve");
    } else if (stalled_duration >= get_arbitration_window() &&
               evidence_.get_target(primary).get_disk_stall() >= health_.get_timeout(primary)) {
      increment_counter<"membership.failover_disk_stall">();
      exclude_target(primary, *backup, "has a stalled disk");
    } else if (unreachable_duration >= health_.get_timeout(primary)) {
      increment_counter<"membership.failover_unreachable">();
      health_.start_backoff(primary);
      exclude_target(primary, *backup, "is unreachable for most hosts");
    }
  }

  // The age of its lease shows that the monitors were up while they did not hear the primary.
  std::optional<TargetId> find_promotable_backup() const {
    for (const TargetId target : entry_.in_sync) {
      if (target != entry_.primary && can_continue_alone(target) &&
          evidence_.get_target(target).get_lease_held_duration() >= settings_.lease_timeout) {
        return target;
      }
    }
    return std::nullopt;
  }

  Duration get_arbitration_window() const { return settings_.heartbeat_interval * 5 / 2; }

  bool is_replaced_primary(TargetId target) const {
    const Incarnation incarnation = evidence_.get_target(target).get_incarnation();
    return target == entry_.primary && incarnation != Incarnation{} &&
           incarnation != entry_.primary_incarnation;
  }

  // Disks that stall together are overloaded, and one of them reports the end of that first.
  bool is_common_stall_recent() const {
    return timers_.common_stall_time &&
           evidence_.now - *timers_.common_stall_time < settings_.target_timeout;
  }

  void exclude_target(TargetId excluded, TargetId kept, std::string_view reason) {
    const std::string& excluded_name = round_.view.get_target(excluded).name;
    ShardEntry& entry = round_.draft.edit_shard(shard_);
    if (std::erase(entry.in_sync, excluded) != 0) {
      entry.unconfirmed_exclusions.push_back(excluded);
      add_event("exclusion", excluded, reason);
    }
    if (kept != entry_.primary) {
      start_epoch(kept, "failover", fmt::format("{} {}", excluded_name, reason));
    } else if (is_replaced_primary(kept)) {
      start_epoch(kept, "primary_start", fmt::format("restarted without {}", excluded_name));
    }
  }

  // I14: every start or change of a primary takes a new shard epoch.
  void start_epoch(TargetId primary, std::string kind, std::string_view reason) {
    ShardEntry& entry = round_.draft.edit_shard(shard_);
    entry.epoch = round_.view.raise_to_floor(get_next(entry.epoch));
    entry.primary = primary;
    entry.primary_incarnation = evidence_.get_target(primary).get_incarnation();
    add_event(std::move(kind), primary, reason);
  }

  void add_event(std::string kind, TargetId subject, std::string_view reason) {
    round_.draft.add_event(std::move(kind), round_.view.get_target(subject).name,
                           fmt::format("shard {} epoch {}: {}", shard_,
                                       round_.draft.edit_view().get_shard(shard_).epoch, reason));
  }

  PolicyRound& round_;
  TargetHealth health_;
  const Evidence& evidence_;
  const Settings& settings_;
  const ShardId shard_;
  const ShardEntry& entry_;
  ShardTimers& timers_;
};

}  // namespace

void apply_shard_rules(PolicyRound& round, ShardId shard) {
  ShardRules(round, shard).apply();
}

}  // namespace fencevol
