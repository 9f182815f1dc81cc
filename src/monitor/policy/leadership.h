// What a monitor keeps for one term as the leader: the inputs of the policy that outlast one
// evaluation, and the events of its proposal.
#pragma once

#include <set>
#include <vector>

#include "monitor/policy/policy.h"
#include "runtime/node_context.h"

namespace fencevol {

class Leadership {
 public:
  Leadership(const NodeContext& context, uint64_t term);

  uint64_t get_term() const { return term_; }
  // Holds until the host's epoch ends. Returns whether the request is new.
  bool add_fence_request(HostIdentity host) { return fence_requests_.insert(host).second; }
  // Returns nothing if the committed `view` needs no change.
  std::optional<Decision> run_policy(const View& view, Evidence evidence);
  // Replaces run_policy() while a proposal is uncommitted.
  void record_outages(const View& view, const Evidence& evidence) {
    fencevol::record_outages(view, evidence, context_.node.settings, timers_);
  }
  // Returns the view to propose, which includes the decision's events.
  View make_proposal(Decision decision);
  // Call when the last proposal is committed.
  void record_committed_events();

 private:
  const NodeContext context_;
  const uint64_t term_;
  PolicyTimers timers_;
  std::set<HostIdentity> fence_requests_;
  std::vector<ViewEvent> proposed_events_;
};

}  // namespace fencevol
