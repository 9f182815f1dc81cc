// A configuration file as text values by dotted key, before defaults and validation.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"

namespace fencevol {

enum class NodeRole : uint8_t { monitor, target, spare, host };

inline constexpr std::array node_roles{NodeRole::monitor, NodeRole::target, NodeRole::spare,
                                       NodeRole::host};

constexpr bool has_store(NodeRole role) {
  return role == NodeRole::target || role == NodeRole::spare;
}

std::string get_node_role_name(NodeRole role);

// Followed by a node name, which is the only part of a key that is case-sensitive.
inline constexpr std::string_view peer_address_prefix = "peer_address.";

using ConfigValues = std::map<std::string, std::string>;

struct ConfigDocument {
  struct Node {
    std::string get_name() const { return values.contains("name") ? values.at("name") : ""; }
    bool operator==(const Node&) const = default;

    NodeRole role{};
    ConfigValues values;
  };

  bool operator==(const ConfigDocument&) const = default;

  ConfigValues values;
  std::vector<Node> nodes;  // Ordered by role.
};

Result<ConfigDocument> parse_config_document(const std::string& toml_text);
Result<ConfigDocument> read_config_document(const std::string& path,
                                            const std::vector<std::string>& assignments = {});
std::string format_config_document(const ConfigDocument& document);

// Applies "[NODE:]KEY=VALUE". An empty VALUE removes the key.
Status apply_config_assignment(ConfigDocument& document, const std::string& assignment);

}  // namespace fencevol
