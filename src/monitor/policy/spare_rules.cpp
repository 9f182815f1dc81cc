#include "monitor/policy/spare_rules.h"

#include <absl/strings/match.h>

#include "base/counters.h"
#include "base/units.h"
#include "monitor/policy/reconfiguration.h"

namespace fencevol {
namespace {

// Stores of one size differ slightly in capacity if one of them has grown.
constexpr uint64_t min_capacity_percentage = 90;

// Whether the peer's report satisfies `predicate` for every shard, and it serves each alone. I16:
// until it has served, `target` may have commits that the peer lacks.
template <class Predicate>
bool is_served_by_peer(const View& view, const Evidence& evidence, TargetId target,
                       Predicate predicate) {
  for (uint32_t index = 0; index < view.shards.size(); ++index) {
    const ShardId shard{index};
    if (!view.get_shard(shard).is_confirmed_excluded(target) ||
        !is_shard_serving(view, evidence, shard) ||
        !predicate(*find_serving_report(view, evidence, shard))) {
      return false;
    }
  }
  return true;
}

// Whether `target` has no current data, and is not getting any. A drain is the operator's choice.
bool has_failed(const View& view, const Evidence& evidence, TargetId id) {
  const TargetEntry& entry = view.get_target(id);
  const TargetEvidence& target = evidence.get_target(id);
  if (entry.is_drained || view.is_in_any_sync_set(id)) {
    return false;
  }
  if (!target.is_recent || entry.slow_part != SlowPart::none ||
      target.get_disk_stall() >= min_reported_disk_stall) {
    return true;
  }
  return std::ranges::count(target.get_reports(), ReplicaRole::resyncing, &ShardReport::role) ==
             0 &&
         is_served_by_peer(view, evidence, id,
                           [](const ShardReport& report) { return !report.is_preparing_resync; });
}

bool may_replace(const View& view, const Evidence& evidence, TargetId target,
                 const SpareOffer& spare) {
  return view.get_target(target).replacement_state == ReplacementState::due &&
         has_failed(view, evidence, target) && view.unverified_shards.empty() &&
         !view.is_move_check_pending && !find_spare_mismatch(view, evidence, target, spare) &&
         is_served_by_peer(view, evidence, target,
                           [](const ShardReport& report) { return report.is_copy_verified; });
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
    const bool is_failed = has_failed(round.view, round.evidence, target);
    const Duration duration =
        round.timers.targets[index].failure.update(is_failed, round.evidence.now);
    const Duration delay = std::max(round.settings.spare_delay, round.settings.target_timeout);
    ReplacementState state = is_failed ? entry.replacement_state : ReplacementState::none;
    if (duration >= delay / 2 &&
        std::ranges::any_of(round.evidence.spares, [&](const SpareOffer* spare) {
          return !find_spare_mismatch(round.view, round.evidence, target, *spare);
        })) {
      state =
          duration >= delay ? ReplacementState::due : std::max(state, ReplacementState::planned);
    }
    if (state != entry.replacement_state) {
      round.draft.edit_view().targets[index].replacement_state = state;
    }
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
    for (const ShardReport& report : peer.get_reports()) {
      if (spare.data_capacity_bytes < report.data_capacity_bytes / 100 * min_capacity_percentage) {
        return fmt::format("its store holds {}, and that of {} holds {}",
                           format_rounded_size(spare.data_capacity_bytes), entry.name,
                           format_rounded_size(report.data_capacity_bytes));
      }
    }
  }
  return std::nullopt;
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
