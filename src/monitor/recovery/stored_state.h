// The payloads of the slots of monitor.state, in the current format.
#pragma once

#include <optional>
#include <string>

#include "cluster/floors.h"

namespace fencevol {

inline constexpr uint32_t state_format_version = 5;
// From this version on, both slots have a state before it counts as durable.
inline constexpr uint32_t first_mirrored_state_version = 4;

struct StoredState {
  ClusterId cluster_id{};
  std::string monitor_name;
  uint32_t monitor_count = 0;
  uint64_t sequence = 0;
  uint64_t write_id = 0;  // Random, since restored copies can repeat a sequence.
  Generations generations;
  uint64_t term = 0;
  std::optional<MonitorId> vote;
  uint64_t accepted_term = 0;
  View view;
};

struct StoredFloors {
  ClusterId cluster_id{};
  uint64_t sequence = 0;
  Floors floors;
};

}  // namespace fencevol
