// I22 for a target that has moved to another address. Under old monitor disks, its former machine
// can confirm a view from before the move, so the hosts keep View::last_move on their disks. The
// moved target acknowledges nothing alone until more than half of the hosts, or its peer's log,
// have recorded the move. After a cold start no host joins until at least half of the hosts have
// reported their record. models/history.pml checks this.
#pragma once

#include <optional>
#include <string>

#include "monitor/policy/policy_round.h"

namespace fencevol {

// Returns the name of a host that has recorded a move which `view` lacks.
std::optional<std::string> find_witness_of_lost_move(const View& view, const Evidence& evidence);

// Returns why the running hosts cannot show that `view` has every move.
std::optional<std::string> find_move_check_wait_reason(const View& view, const Evidence& evidence);

// Ends View::is_move_check_pending and View::unrecorded_moves once the evidence allows it.
void apply_move_rules(PolicyRound& round);

}  // namespace fencevol
