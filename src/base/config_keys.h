// The table of configuration keys.
#pragma once

#include <functional>
#include <span>

#include "base/config.h"
#include "base/error.h"

namespace fencevol {

enum class KeyScope : uint8_t {
  cluster,      // Only at the top level of the file.
  overridable,  // At the top level, and in a node's table for that node.
  node,         // Only in a node's table.
};

struct ConfigKey {
  std::string name;
  KeyScope scope{};
  // Parses the text, checks its range, and stores the value.
  std::function<Status(const std::string& text, ClusterConfig& cluster, NodeConfig& node)> assign;
};

std::span<const ConfigKey> get_config_keys();

}  // namespace fencevol
