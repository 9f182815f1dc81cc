#include "monitor/policy/spare_rules.h"

#include <absl/strings/match.h>

#include "base/counters.h"
#include "base/units.h"
#include "monitor/policy/reconfiguration.h"

namespace fencevol {
namespace {

// Stores of one size differ slightly in capacity if one of them has grown.
constexpr uint64_t min_capacity_percentage = 90;
// Of a spare that is smaller than the peer. The rest is for quotas, and for new data.
constexpr uint64_t max_fill_percentage = 90;
// An attempt that fails, as for lack of space, ends earlier.
constexpr Duration min_progressing_resync_duration = 1s;
// A new leader has had every offer by then.
constexpr Duration offer_timeout = 3 * max_spare_offer_interval;

// Whether the peer's report satisfies `predicate` for every shard that excludes `target`, and it
// serves each alone. I16: until it has served, `target` may have commits that the peer lacks.
template <class Predicate>
bool is_served_by_peer(const View& view, const Evidence& evidence, TargetId target,
                       Predicate predicate) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    const ShardEntry& entry = view.get_shard(shard);
    if (!entry.is_in_sync(target) &&
        (!entry.is_confirmed_excluded(target) || !is_shard_serving(view, evidence, shard) ||
         !predicate(*find_serving_report(view, evidence, shard)))) {
      return false;
    }
  }
  return true;
}

// The operator's drain has no replacement_state; see decide_drain().
bool is_drained_for_spare(const TargetEntry& entry) {
  return entry.is_drained && entry.replacement_state == ReplacementState::due;
}

bool is_opening_store(const TargetEvidence& target) {
  return target.is_recent && target.find_store_report()->is_opening();
}

// After a failed attempt, the report keeps the error as its waiting_reason.
bool is_resync_progressing(const ShardReport& report) {
  return report.role == ReplicaRole::resyncing &&
         (report.waiting_reason.empty() ||
          report.resync_duration >= min_progressing_resync_duration);
}

// Whether `target` lacks current data that its peer has, and is not getting it. With
// `ignores_resync`, a resync does not count as getting it.
bool has_failed(const View& view, const Evidence& evidence, TargetId id,
                bool ignores_resync = false) {
  const TargetEntry& entry = view.get_target(id);
  const TargetEvidence& target = evidence.get_target(id);
  const auto is_sole_copy = [id](const ShardEntry& shard) {
    return shard.in_sync == std::vector{id};
  };
  if (view.is_fully_in_sync(id) || std::ranges::any_of(view.shards, is_sole_copy)) {
    return false;
  }
  if (entry.is_drained) {
    return is_drained_for_spare(entry);
  }
  if (!target.is_recent || entry.slow_part != SlowPart::none ||
      target.get_disk_stall() >= min_reported_disk_stall) {
    return !view.is_in_any_sync_set(id);
  }
  return (ignores_resync || std::ranges::none_of(target.get_reports(), is_resync_progressing)) &&
         is_served_by_peer(view, evidence, id,
                           [](const ShardReport& report) { return !report.is_preparing_resync; });
}

bool has_lasting_resync(const TargetEvidence& target) {
  return target.is_recent &&
         std::ranges::any_of(target.get_reports(), [](const ShardReport& report) {
           return report.role == ReplicaRole::resyncing &&
                  report.resync_duration >= min_progressing_resync_duration;
         });
}

// Until a resync has made progress, only one process gets time for its start, because a target
// that crashes during or after each opening would otherwise postpone its replacement indefinitely.
bool is_repeated_start(const TargetEvidence& target, const TargetTimers& timers) {
  return timers.postponing_process && timers.postponing_process != target.get_incarnation();
}

// The end of an opening counts, but not its start, which a target that exits can repeat for ever.
bool record_progress(const View& view, const Evidence& evidence, TargetId id,
                     TargetTimers& timers) {
  const TargetEvidence& target = evidence.get_target(id);
  const size_t count = std::ranges::count_if(
      view.shards, [id](const ShardEntry& shard) { return shard.is_in_sync(id); });
  const bool has_joined = count > std::exchange(timers.in_sync_count, count).value_or(count);
  const uint32_t replacement_count = view.get_target(id).replacement_count;
  if (std::exchange(timers.replacement_count, replacement_count) != replacement_count ||
      has_joined || view.is_fully_in_sync(id) || has_lasting_resync(target)) {
    timers.postponing_process.reset();
  }
  const StoreReport* store = target.find_store_report();
  const bool has_opened =
      std::exchange(timers.was_opening, is_opening_store(target)).value_or(false) &&
      store != nullptr && store->state == StoreState::open && !is_repeated_start(target, timers);
  if (has_opened) {
    timers.postponing_process = target.get_incarnation();
  }
  return has_joined || has_opened;
}

bool postpone_replacement(const TargetEvidence& target, TargetTimers& timers) {
  if (!is_opening_store(target) || is_repeated_start(target, timers)) {
    return false;
  }
  timers.postponing_process = target.get_incarnation();
  return true;
}

bool may_replace(const View& view, const Evidence& evidence, TargetId target,
                 const SpareOffer& spare) {
  return view.get_target(target).replacement_state == ReplacementState::due &&
         !view.is_in_any_sync_set(target) && has_failed(view, evidence, target) &&
         view.unverified_shards.empty() && !view.is_move_check_pending &&
         !find_spare_mismatch(view, evidence, target, spare) &&
         is_served_by_peer(view, evidence, target,
                           [](const ShardReport& report) { return report.is_copy_verified; });
}

// A target that is in sync for only some shards is drained, so that its peer serves and verifies
// all of them. That drain ends with the replacement_state.
void set_replacement_state(PolicyRound& round, TargetId target, ReplacementState state) {
  const TargetEntry& entry = round.view.get_target(target);
  const bool is_due = state == ReplacementState::due;
  if (state != entry.replacement_state) {
    round.draft.edit_view().targets[to_integer(target)].replacement_state = state;
  }
  if (is_drained_for_spare(entry) && !is_due) {
    round.draft.edit_view().targets[to_integer(target)].is_drained = false;
    round.draft.add_event("undrain", entry.name, "no spare replaces it");
  } else if (is_due && !entry.is_drained && round.view.is_in_any_sync_set(target)) {
    increment_counter<"membership.drained_for_spare">();
    round.draft.edit_view().targets[to_integer(target)].is_drained = true;
    round.draft.add_event("drain", entry.name,
                          "it cannot resync every shard, so a spare replaces it");
  }
}

std::optional<std::string> find_capacity_mismatch(const SpareOffer& spare, const std::string& name,
                                                  std::span<const ShardReport> reports) {
  uint64_t capacity = 0;
  uint64_t live_bytes = 0;
  for (const ShardReport& report : reports) {
    capacity = std::max(capacity, report.data_capacity_bytes);
    live_bytes += report.live_bytes;
  }
  if (spare.data_capacity_bytes < capacity / 100 * min_capacity_percentage) {
    return fmt::format("its store holds {}, and that of {} holds {}",
                       format_rounded_size(spare.data_capacity_bytes), name,
                       format_rounded_size(capacity));
  }
  if (spare.data_capacity_bytes < capacity &&
      live_bytes > spare.data_capacity_bytes / 100 * max_fill_percentage) {
    return fmt::format(
        "its store holds {}, which is less than that of {}, whose {} of data would fill over {}%",
        format_rounded_size(spare.data_capacity_bytes), name, format_rounded_size(live_bytes),
        max_fill_percentage);
  }
  return std::nullopt;
}

// The new revisions void a pending add_peer request, which is about the former machine.
void rename_target(ViewDraft& draft, TargetId target, const std::string& name,
                   const std::string& address, uint32_t min_replacement_count) {
  View& view = draft.edit_view();
  TargetEntry& entry = view.targets.at(to_integer(target));
  for (TargetEntry& other : view.targets) {
    std::erase(other.replaced_names, name);
  }
  std::vector<std::string> replaced_names = std::move(entry.replaced_names);
  replaced_names.push_back(entry.name);
  entry = {.name = name,
           .address = address,
           .generation = entry.generation + 1,
           .replacement_count = std::max(entry.replacement_count + 1, min_replacement_count),
           .replaced_names = std::move(replaced_names)};
  record_move(view, target);
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    draft.edit_shard(ShardId{index});
  }
}

}  // namespace

// A new leader's timers start at zero, so a state is kept for as long as the failure lasts.
void apply_spare_rules(PolicyRound& round) {
  for (uint32_t index = 0; index < round.view.targets.size(); ++index) {
    const TargetId target{index};
    const TargetEntry& entry = round.view.get_target(target);
    TargetTimers& timers = round.timers.targets[index];
    const bool is_failed = !record_progress(round.view, round.evidence, target, timers) &&
                           has_failed(round.view, round.evidence, target,
                                      is_repeated_start(round.evidence.get_target(target), timers));
    const Duration duration = timers.failure.update(is_failed, round.evidence.now);
    const Duration delay = std::max(round.settings.spare_delay, round.settings.target_timeout);
    const bool has_spare =
        is_failed && std::ranges::any_of(round.evidence.spares, [&](const SpareOffer* spare) {
          return !find_spare_mismatch(round.view, round.evidence, target, *spare);
        });
    const bool has_lost_spare =
        timers.lacks_spare.update(is_failed && !has_spare, round.evidence.now) >= offer_timeout;
    ReplacementState state =
        is_failed && !has_lost_spare ? entry.replacement_state : ReplacementState::none;
    if (duration >= delay / 2 && has_spare) {
      state =
          duration >= delay ? ReplacementState::due : std::max(state, ReplacementState::planned);
    }
    if (state == ReplacementState::due &&
        postpone_replacement(round.evidence.get_target(target), timers)) {
      state = ReplacementState::planned;
    }
    set_replacement_state(round, target, state);
  }
}

std::optional<std::string> find_spare_mismatch(const View& view, const Evidence& evidence,
                                               TargetId target, const SpareOffer& spare) {
  if (!spare.problem.empty()) {
    return spare.problem;
  }
  if (spare.release.newest_wire_version < view.wire_level) {
    return fmt::format("its release {} lacks wire version {}", spare.release.name, view.wire_level);
  }
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    const TargetEntry& entry = view.targets[index];
    if (entry.name == spare.name || entry.address == spare.address) {
      return fmt::format("it has the name or the address of {}", entry.name);
    }
    const TargetEvidence& peer = evidence.targets[index];
    if (TargetId{index} == target || peer.find_heartbeat() == nullptr) {
      continue;
    }
    if (!spare.failure_domain.empty() &&
        absl::EqualsIgnoreCase(spare.failure_domain, peer.find_heartbeat()->failure_domain)) {
      return fmt::format("it shares the failure_domain {} with {}", spare.failure_domain,
                         entry.name);
    }
    if (auto mismatch = find_capacity_mismatch(spare, entry.name, peer.get_reports())) {
      return mismatch;
    }
  }
  return std::nullopt;
}

std::string find_spare_problem(const View& view, const Evidence& evidence,
                               const SpareOffer& spare) {
  std::string problem;
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    problem = find_spare_mismatch(view, evidence, TargetId{index}, spare).value_or("");
    if (problem.empty()) {
      break;
    }
  }
  return problem;
}

Decision decide_spare_claim(const View& view, const Evidence& evidence, const SpareOffer& spare) {
  ViewDraft draft(view);
  ++draft.edit_view().operator_revision;
  const TargetId target = spare.claim->target;
  if (to_integer(target) < view.targets.size() && may_replace(view, evidence, target, spare)) {
    increment_counter<"membership.target_replaced">();
    rename_target(draft, target, spare.name, spare.address, 0);
    draft.add_event("replacement", view.get_target(target).name,
                    fmt::format("replaced by {} at {}", spare.name, spare.address));
  }
  return *draft.take_decision();
}

SpareOfferReply make_offer_reply(const View& view, const Evidence& evidence,
                                 const SpareOffer& spare) {
  SpareOfferReply reply{
      .operator_revision = view.operator_revision,
      .pair_count = static_cast<uint32_t>(1 + view.added_targets.size() / targets_per_pair),
      .monitors = view.monitors};
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    const TargetId target{index};
    if (const TargetEntry& entry = view.targets[index];
        entry.name == spare.name && entry.replacement_count != 0) {
      reply.assignment = {target, entry.replacement_count};
    } else if (may_replace(view, evidence, target, spare)) {
      reply.vacancy = {target, view.operator_revision};
    }
  }
  return reply;
}

void adopt_target_names(const View& view, const Evidence& evidence, ViewDraft& draft) {
  for (uint32_t index = 0; index < view.targets.size(); ++index) {
    const TargetEntry& entry = view.targets[index];
    const TargetHeartbeat* heartbeat = evidence.targets[index].find_heartbeat();
    if (evidence.targets[index].is_recent && heartbeat->name != entry.name &&
        std::max(heartbeat->replacement_count, entry.replacement_count) != 0) {
      increment_counter<"membership.target_name_adopted">();
      rename_target(draft, TargetId{index}, heartbeat->name, heartbeat->address,
                    heartbeat->replacement_count);
      draft.add_event("replacement", entry.name,
                      fmt::format("replaced by {} in an override", heartbeat->name));
    }
  }
}

}  // namespace fencevol
