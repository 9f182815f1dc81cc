// A hold keeps a fenced host from rejoining, for cluster managers such as Pacemaker.
#pragma once

#include "monitor/policy/policy_round.h"

namespace fencevol {

struct HoldChange {
  std::string host_name;
  bool is_held = false;
  std::string requester_name;  // The host on whose machine the request was made; can be empty.
};

// A hold starts the fence of an active host, and adds the entry of one that has never joined.
Status set_hold(ViewDraft& draft, const std::string& name, bool is_held, const std::string& reason);

// Refuses a held requester, so that exactly one of two hosts that fence each other survives.
Result<Decision> decide_hold(const View& view, const HoldChange& change);

}  // namespace fencevol
