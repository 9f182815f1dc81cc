// I22 for the monitors' disks. After a reboot of most monitors, their view may be an old copy, and
// any target may hold commits that it does not show. That is a cold start: the view is used only
// once the logs of all targets have confirmed it, or an operator has forced a target.
#pragma once

#include <optional>
#include <string>

#include "monitor/policy/policy_round.h"

namespace fencevol {

// Describes the evidence that `view` is old, starting with the target that the operator is to
// force.
std::optional<std::string> find_lost_view(const View& view, const Evidence& evidence);

// Whether a confirmed view has turned out to be old. Only a cold start admits a target at any
// address, and makes an override restore the hosts and the settings.
bool is_cold_start_needed(const View& view, const Evidence& evidence);

// Tells the operator what to do about TargetEvidence::has_foreign_store.
std::string describe_foreign_store(std::string_view target_name);

// Returns why `view` may be outdated. The policy then changes nothing, and no shard serves.
std::optional<std::string> find_view_wait_reason(const View& view, const Evidence& evidence);

// Returns a target whose log has a view that `view` does not follow, and lacks an epoch that `view`
// shows committed. Only the wall clock has ordered those two histories, and it may have been set
// back.
std::optional<TargetId> find_diverged_target(const View& view, const Evidence& evidence);

// Returns a shard of which no running in-sync target reaches the floor. The cold start then
// continues, because the disk that the shard waits for can still show that the view is old.
std::optional<ShardId> find_shard_without_copy(const View& view, const Evidence& evidence);

// Ends a cold start.
void confirm_view(const Evidence& evidence, ViewDraft& draft);

// Whether an override since the last cold start has given `shard` to a target that still runs.
bool is_shard_forced(const View& view, const Evidence& evidence, ShardId shard);

// Whether a running target has yet to learn that a cold start needs its full reports.
bool is_log_report_pending(const View& view, const Evidence& evidence);

// Returns a running replica whose log ends after that of `report`.
std::optional<TargetId> find_newer_log(const View& view, const Evidence& evidence,
                                       const ShardReport& report);

// For an override. Has each host fenced that the logs show in an epoch of a lost view, so that its
// journal is replayed and the epoch is not used again, and adopts the newest OperatorSettings,
// except those of `discarded_target`.
void restore_from_logs(const Evidence& evidence, std::optional<TargetId> discarded_target,
                       ViewDraft& draft);

// Renumbers the cold start if a member has a view with a later one. Returns whether it did.
bool renumber_cold_start(PolicyRound& round);

}  // namespace fencevol
