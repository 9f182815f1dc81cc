// A spare's durable record of the one pair that may assign it, or that has.
#pragma once

#include "cluster/spare_messages.h"
#include "runtime/loop/task.h"
#include "runtime/node_context.h"

namespace fencevol {

struct ClaimState {
  PairIndex pair{};
  std::optional<SpareClaim> claim;            // Its request may be in transit.
  std::optional<SpareAssignment> assignment;  // It is final.
};

// A missing file has neither a claim nor an assignment. Fails with ErrorCode::corruption if the
// file is damaged, and with ErrorCode::invalid_argument if it is of another cluster or release.
Task<Result<ClaimState>> load_claim_state(NodeContext context);
Task<Status> save_claim_state(NodeContext context, ClaimState state);

}  // namespace fencevol
