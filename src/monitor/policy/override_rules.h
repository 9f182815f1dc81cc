// The policy's rules after an operator has forced a target or a monitor.
#pragma once

#include "monitor/policy/policy_round.h"

namespace fencevol {

// Ends every host epoch and every client, because commits may be lost.
void start_volume_epoch(ViewDraft& draft, std::string_view reason);
// The first change after a monitor was forced. No other rule runs until it has been made.
void raise_epoch_floor(PolicyRound& round);
// Returns true if no other rule may run in this round.
bool apply_override_rules(PolicyRound& round);

}  // namespace fencevol
