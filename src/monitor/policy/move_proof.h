// I22 for a target that has moved to another address. Under old monitor disks, its former machine
// can confirm a view from before the move, so the hosts keep View::last_move on their disks. The
// moved target acknowledges nothing alone until more than half of the hosts, or its peer's log,
// have recorded the move. After a cold start no host joins until at least half of the hosts have
// reported their record, or all of them if a target has no log. A record that arrives later starts
// another cold start. models/history.pml checks this.
#pragma once

#include <optional>
#include <string>

#include "monitor/policy/policy_round.h"

namespace fencevol {

// Whether `target` is a spare whose assignment `view` lacks, and whose logs are yet to be reported.
bool is_opening_assigned_store(const View& view, const TargetHeartbeat& target);
// Whether it is such a spare, and its logs are of this volume and have not been overridden.
bool shows_lost_replacement(const View& view, const TargetHeartbeat& target);

// Names a host or a spare that shows a move which `view` lacks, and the operator's remedy.
std::optional<std::string> describe_lost_move(const View& view, const Evidence& evidence);

// Returns why the running nodes cannot show that `view` has every move.
std::optional<std::string> find_move_check_wait_reason(const View& view, const Evidence& evidence);

// For the view that ends a cold start.
void start_move_check(const Evidence& evidence, ViewDraft& draft);

// For an override, which must end the wait even if the wall clock has been set back.
void adopt_recorded_moves(const View& view, const Evidence& evidence, ViewDraft& draft);

// Ends View::is_move_check_pending and View::unrecorded_moves once the evidence allows it.
void apply_move_rules(PolicyRound& round);

}  // namespace fencevol
