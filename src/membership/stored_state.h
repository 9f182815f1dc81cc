// The payload of a slot of monitor.state, in the current format.
#pragma once

#include <optional>
#include <string>

#include "membership/generations.h"
#include "membership/view.h"

namespace fencevol {

inline constexpr uint32_t state_format_version = 3;

template <class ViewType>
struct StoredStateOf {
  ClusterId cluster_id{};
  std::string monitor_name;
  uint32_t monitor_count = 0;
  uint64_t sequence = 0;
  uint64_t write_id = 0;  // Random, since restored copies can repeat a sequence.
  Generations generations;
  uint64_t term = 0;
  std::optional<MonitorId> vote;
  uint64_t accepted_term = 0;
  ViewType view;
};

using StoredState = StoredStateOf<View>;

}  // namespace fencevol
