#include "base/config_loader.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/address.h"
#include "base/config_keys.h"
#include "base/posix.h"
#include "base/units.h"

namespace fencevol {
namespace {

template <class... Arguments>
tl::unexpected<Error> make_config_error(fmt::format_string<Arguments...> format,
                                        Arguments&&... arguments) {
  return make_error(ErrorCode::invalid_argument, format, std::forward<Arguments>(arguments)...);
}

// `excluded_scope` is the scope whose keys do not belong where `values` were written.
Status assign_values(const ConfigValues& values, KeyScope excluded_scope, ClusterConfig& cluster,
                     NodeConfig& node) {
  const std::span<const ConfigKey> keys = get_config_keys();
  for (const auto& [name, text] : values) {
    const auto key = std::ranges::find(keys, name, &ConfigKey::name);
    Status status;
    if (name.starts_with(peer_address_prefix) && excluded_scope != KeyScope::node) {
      node.peer_addresses[name.substr(peer_address_prefix.size())] = text;
      status = parse_address(text).map([](const HostAndPort&) {});
    } else if (key == keys.end()) {
      status =
          make_config_error("unknown key; the keys are {}", fmt::join(list_config_keys(), ", "));
    } else if (key->scope == excluded_scope) {
      status = make_config_error("this key can be set only for {}",
                                 key->scope == KeyScope::node ? "one node" : "the whole cluster");
    } else {
      status = key->assign(text, cluster, node);
    }
    if (!status) {
      return add_error_context(name, status);
    }
  }
  return {};
}

Status require_keys(const ConfigValues& values, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (!values.contains(name)) {
      return make_config_error("{}: this key is required", name);
    }
  }
  return {};
}

// Gives the keys that are absent from `values` the defaults that depend on other keys.
void derive_defaults(const ConfigValues& values, Settings& settings) {
  if (!values.contains("fence_timeout")) {
    settings.fence_timeout = std::max(settings.fence_timeout, settings.lease_timeout * 3 / 2);
  }
  const bool has_idle_timeout = values.contains("idle_fence_timeout");
  if (!has_idle_timeout) {
    settings.idle_fence_timeout = std::max(settings.idle_fence_timeout, settings.fence_timeout);
  }
  if (!values.contains("stall_timeout")) {
    // A file of release 0.2.0 has set both timeouts with one key.
    settings.stall_timeout = has_idle_timeout
                                 ? settings.idle_fence_timeout
                                 : std::max(settings.stall_timeout, settings.fence_timeout);
  }
  if (!values.contains("host.dirty_limit")) {
    settings.host.dirty_limit = settings.host.cache_size / 2;
  }
}

Status validate_settings(const Settings& settings) {
  struct LowerBound {
    const char* key;
    Duration value;
    const char* description;
    Duration minimum;
  };
  // With fewer heartbeats in a timeout, one late heartbeat would interrupt I/O.
  const Duration three_heartbeats = 3 * settings.heartbeat_interval;
  for (const LowerBound& bound : std::initializer_list<LowerBound>{
           {"lease_timeout", settings.lease_timeout, "3 * heartbeat_interval", three_heartbeats},
           {"target_timeout", settings.target_timeout, "3 * heartbeat_interval", three_heartbeats},
           {"fence_timeout", settings.fence_timeout, "lease_timeout", settings.lease_timeout},
           {"idle_fence_timeout", settings.idle_fence_timeout, "fence_timeout",
            settings.fence_timeout},
           {"stall_timeout", settings.stall_timeout, "fence_timeout", settings.fence_timeout}}) {
    if (bound.value < bound.minimum) {
      return make_config_error("{}: {} is less than {} ({})", bound.key,
                               format_duration(bound.value), bound.description,
                               format_duration(bound.minimum));
    }
  }
  if (settings.host.dirty_limit > settings.host.cache_size) {
    return make_config_error("host.dirty_limit: {} exceeds host.cache_size ({})",
                             format_size(settings.host.dirty_limit),
                             format_size(settings.host.cache_size));
  }
  return {};
}

void resolve_path(std::string& path, const std::string& default_path,
                  const std::string& base_directory) {
  const std::filesystem::path resolved =
      (std::filesystem::path(base_directory) / (path.empty() ? default_path : path))
          .lexically_normal();
  path = resolved.has_filename() ? resolved : resolved.parent_path();
}

Status resolve_node_paths(NodeRole role, ClusterId cluster_id, const std::string& base_directory,
                          NodeConfig& node) {
  if (!has_store(role) && !node.store_path.empty()) {
    return make_config_error("store_path: only a target has a store");
  }
  if (!has_store(role) && !node.failure_domain.empty()) {
    return make_config_error("failure_domain: only a target has one");
  }
  if (role != NodeRole::host && !node.nbd_socket.empty()) {
    return make_config_error("nbd_socket: only a host serves NBD");
  }
  resolve_path(node.data_directory, node.name + "/data", base_directory);
  resolve_path(
      node.runtime_directory,
      fmt::format("{}{}/{}", runtime_root_prefix, format_cluster_id(cluster_id), node.name),
      base_directory);
  if (has_store(role)) {
    resolve_path(node.store_path, node.data_directory + "/store", base_directory);
  } else if (role == NodeRole::host) {
    resolve_path(node.nbd_socket, node.name + "/nbd.sock", base_directory);
  }
  // I16: a marker that is restored together with an old disk would prove that disk current.
  if ((node.runtime_directory + "/").starts_with(node.data_directory + "/")) {
    return make_config_error("runtime_directory: {} is inside data_directory",
                             node.runtime_directory);
  }
  return {};
}

Status add_node(const ConfigDocument& document, const ConfigDocument::Node& entry, NodeConfig node,
                const std::string& base_directory, ClusterConfig& cluster) {
  return assign_values(entry.values, KeyScope::cluster, cluster, node)
      .and_then([&] {
        return require_keys(entry.values, {"name", "address"});
      })
      .and_then([&] {
        ConfigValues values = entry.values;
        values.insert(document.values.begin(), document.values.end());
        derive_defaults(values, node.settings);
        // host.* keys do not constrain the other roles.
        if (entry.role != NodeRole::host) {
          HostSettings& host = node.settings.host;
          host.dirty_limit = std::min(host.dirty_limit, host.cache_size);
        }
        return validate_settings(node.settings);
      })
      .and_then(
          [&] { return resolve_node_paths(entry.role, cluster.cluster_id, base_directory, node); })
      .map([&] {
        const std::array lists{&cluster.monitors, &cluster.targets, &cluster.spares,
                               &cluster.hosts};
        lists.at(static_cast<size_t>(entry.role))->push_back(std::move(node));
      });
}

Status validate_pairs(const std::vector<NodeConfig>& targets) {
  if (targets.empty() || targets.size() % targets_per_pair != 0 ||
      targets.size() > max_pair_count * targets_per_pair) {
    return make_config_error("targets: there are {}; expected 2 for each of 1 to {} pairs",
                             targets.size(), max_pair_count);
  }
  for (size_t index = 0; index < targets.size(); index += targets_per_pair) {
    const std::string& domain = targets[index].failure_domain;
    if (!domain.empty() && absl::EqualsIgnoreCase(domain, targets[index + 1].failure_domain)) {
      return make_config_error("failure_domain: {} and {} form pair {}, but both are in {}",
                               targets[index].name, targets[index + 1].name,
                               index / targets_per_pair, domain);
    }
  }
  return {};
}

Status validate_topology(const ClusterConfig& cluster) {
  if (cluster.monitors.size() % 2 == 0 || cluster.monitors.size() > max_monitor_count) {
    return make_config_error("monitors: there are {}; expected an odd number from 1 to {}",
                             cluster.monitors.size(), max_monitor_count);
  }
  if (cluster.hosts.size() > max_host_count) {
    return make_config_error("hosts: there are {}; expected at most {}", cluster.hosts.size(),
                             max_host_count);
  }
  std::set<std::string_view> names;
  std::map<std::string, std::string> names_by_address;
  for (const auto& [role, node] : list_nodes(cluster)) {
    if (!names.insert(node->name).second) {
      return make_config_error("name: two nodes are called {}", node->name);
    }
    if (const auto [other, is_new] = names_by_address.emplace(node->address, node->name); !is_new) {
      return make_config_error("address: {} and {} both have {}", other->second, node->name,
                               node->address);
    }
    for (const auto& [peer_name, address] : node->peer_addresses) {
      if (const Result<NodeReference> peer = find_node(cluster, peer_name); !peer) {
        return make_config_error("{}: {}{}: {}", node->name, peer_address_prefix, peer_name,
                                 peer.error().message);
      }
    }
  }
  return validate_pairs(cluster.targets);
}

}  // namespace

Result<ClusterConfig> resolve_config(const ConfigDocument& document,
                                     const std::string& base_directory) {
  ClusterConfig cluster;
  NodeConfig defaults;
  Status status = assign_values(document.values, KeyScope::node, cluster, defaults).and_then([&] {
    return require_keys(document.values, {"cluster_id"});
  });
  resolve_path(cluster.key_file, "cluster.key", base_directory);
  for (const ConfigDocument::Node& entry : document.nodes) {
    const std::string context = entry.get_name().empty()
                                    ? fmt::format("[[{}s]]", get_node_role_name(entry.role))
                                    : entry.get_name();
    status = status.and_then([&] {
      return add_error_context(context,
                               add_node(document, entry, defaults, base_directory, cluster));
    });
  }
  return status.and_then([&] { return validate_topology(cluster); }).map([&] {
    return std::move(cluster);
  });
}

Result<ClusterConfig> load_config(const std::string& path,
                                  const std::vector<std::string>& assignments) {
  const std::string base_directory = get_parent_directory(std::filesystem::absolute(path));
  return read_config_document(path, assignments).and_then([&](const ConfigDocument& document) {
    return add_error_context(path, resolve_config(document, base_directory));
  });
}

std::vector<std::string> list_config_keys() {
  std::vector<std::string> names;
  for (const ConfigKey& key : get_config_keys()) {
    names.push_back(key.name);
  }
  names.push_back(std::string(peer_address_prefix) + "NODE");
  return names;
}

const std::vector<NodeConfig>& get_nodes(const ClusterConfig& cluster, NodeRole role) {
  return *std::array{&cluster.monitors, &cluster.targets, &cluster.spares, &cluster.hosts}.at(
      static_cast<size_t>(role));
}

std::vector<NodeReference> list_nodes(const ClusterConfig& cluster) {
  std::vector<NodeReference> nodes;
  for (const NodeRole role : node_roles) {
    for (const NodeConfig& node : get_nodes(cluster, role)) {
      nodes.push_back({role, &node});
    }
  }
  return nodes;
}

Result<NodeReference> find_node(const ClusterConfig& cluster, const std::string& name) {
  for (const NodeRole role : node_roles) {
    const std::vector<NodeConfig>& nodes = get_nodes(cluster, role);
    if (const auto node = std::ranges::find(nodes, name, &NodeConfig::name); node != nodes.end()) {
      return NodeReference{role, &*node};
    }
  }
  return make_error(ErrorCode::not_found, "the configuration has no node named \"{}\"", name);
}

Result<const NodeConfig*> find_node(const ClusterConfig& cluster, NodeRole role,
                                    const std::string& name) {
  const Result<NodeReference> node = find_node(cluster, name);
  if (!node || node->role != role) {
    return make_error(ErrorCode::not_found, "the configuration has no {} named \"{}\"",
                      get_node_role_name(role), name);
  }
  return node->config;
}

const std::string& get_bound_address(const NodeConfig& node) {
  return node.listen_address.empty() ? node.address : node.listen_address;
}

std::string format_cluster_id(ClusterId cluster_id) {
  return fmt::format("{:016x}", to_integer(cluster_id));
}

}  // namespace fencevol
