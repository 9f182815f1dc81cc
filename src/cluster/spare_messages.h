// The messages of a spare, on spare_channel. models/spares.pml checks the protocol.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/release.h"
#include "cluster/view.h"
#include "runtime/event_log.h"

namespace fencevol {

// A request to replace `target`. It is void unless the pair's view has `operator_revision`, and its
// grant or refusal increments that value.
struct SpareClaim {
  TargetId target{};
  uint64_t operator_revision = 0;
};

// A spare sends it to the leader of every pair, at least at this interval.
inline constexpr Duration max_spare_offer_interval = 2s;

struct SpareOffer {
  ClusterId cluster_id{};  // Of the pair.
  std::string name;
  std::string address;
  std::string failure_domain;
  uint64_t data_capacity_bytes = 0;
  std::string problem;  // Why the spare can replace no target; usually empty.
  std::optional<SpareClaim> claim;
  Release release = get_own_release();
};

struct SpareAssignment {
  TargetId target{};
  uint32_t replacement_count = 0;
};

// Describes the committed view after the offer's claim has been decided.
struct SpareOfferReply {
  std::optional<SpareAssignment> assignment;  // The view names the spare as a target.
  std::optional<SpareClaim> vacancy;          // A claim that would be granted now.
  uint64_t operator_revision = 0;
  uint32_t pair_count = 0;  // In pair 0.
  std::vector<MonitorEntry> monitors;
};

// From the CLI to a spare, in pair 0, also after it has become a target.
struct GetSpareState {};

struct SpareState {
  std::optional<PairIndex> pair;  // In which it is a target.
  std::vector<Event> events;
};

}  // namespace fencevol
