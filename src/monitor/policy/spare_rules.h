// The replacement of a failed target by a spare, which takes over its TargetId. It is a move to a
// blank machine (move_proof.h) that also changes the name, so that the monitors can refuse the
// former machine at any address. models/spares.pml checks this.
#pragma once

#include "monitor/policy/policy_round.h"

namespace fencevol {

// Maintains TargetEntry::replacement_state.
void apply_spare_rules(PolicyRound& round);

// Returns why `spare` cannot take the role of `target`, whatever that target's state is.
std::optional<std::string> find_spare_mismatch(const View& view, const Evidence& evidence,
                                               TargetId target, const SpareOffer& spare);

// Returns why `spare` can replace no target of the pair, or an empty string.
std::string find_spare_problem(const View& view, const Evidence& evidence, const SpareOffer& spare);

// Grants or refuses `spare.claim`, whose operator_revision is that of `view`.
Decision decide_spare_claim(const View& view, const Evidence& evidence, const SpareOffer& spare);

SpareOfferReply make_offer_reply(const View& view, const Evidence& evidence,
                                 const SpareOffer& spare);

// For an override: the view takes the name of each running target that it has lost, or that the
// operator readmits.
void adopt_target_names(const View& view, const Evidence& evidence, ViewDraft& draft);

}  // namespace fencevol
