// The policy's rules for the targets' reports about their stores.
#include "base/counters.h"
#include "monitor/policy/policy_round.h"

namespace fencevol {
namespace {

constexpr size_t max_mount_point_size = 4096;

void record_open_store(PolicyRound& round, uint32_t index, const StoreReport& report) {
  const TargetEntry& entry = round.view.targets[index];
  if (report.mount_point != entry.store_mount_point &&
      report.mount_point.size() <= max_mount_point_size) {
    round.draft.edit_view().targets[index].store_mount_point = report.mount_point;
  }
  // A foreign store has no reports, and its registration would end its refusal.
  if (report.registration != entry.store_registration &&
      round.evidence.targets[index].get_reports().size() == round.view.shards.size()) {
    round.draft.edit_view().targets[index].store_registration = report.registration;
  }
  if (round.view.checksum_key == 0 && report.proposed_checksum_key != 0) {
    round.draft.edit_view().checksum_key = report.proposed_checksum_key;
  }
}

void record_store_condition(PolicyRound& round, uint32_t index, const StoreReport& report) {
  const TargetEntry& entry = round.view.targets[index];
  if (report.get_condition() != entry.store_condition) {
    round.draft.edit_view().targets[index].store_condition = report.get_condition();
    if (report.state == StoreState::lost && !entry.is_store_lost()) {
      round.draft.add_event("store_lost", entry.name, report.problem);
    }
  }
}

// A drained target is not resynced, and one with a lost store exits, so the worse store would
// remain the only copy.
void cancel_drain(PolicyRound& round, uint32_t index) {
  const TargetEntry& entry = round.view.targets[index];
  for (uint32_t peer_index = 0; peer_index < round.view.targets.size(); ++peer_index) {
    const TargetEntry& peer = round.view.targets[peer_index];
    if (entry.is_drained && entry.store_condition < peer.store_condition &&
        (entry.is_store_lost() || peer.is_store_lost()) &&
        round.view.is_in_any_sync_set(TargetId{peer_index})) {
      increment_counter<"membership.drain_cancelled">();
      round.draft.edit_view().targets[index].is_drained = false;
      round.draft.add_event(
          "undrain", entry.name,
          peer.name + (peer.is_store_lost() ? " has lost its store" : " cannot read its store"));
    }
  }
}

}  // namespace

void apply_store_rules(PolicyRound& round) {
  for (uint32_t index = 0; index < round.view.targets.size(); ++index) {
    if (const StoreReport* report = round.evidence.targets[index].find_store_report()) {
      if (report->state == StoreState::open) {
        record_open_store(round, index, *report);
      }
      record_store_condition(round, index, *report);
    }
    cancel_drain(round, index);
  }
}

}  // namespace fencevol
