#include "cli/local_cluster/local_config.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/posix.h"
#include "base/units.h"
#include "runtime/net/sockets.h"

namespace fencevol {
namespace {

constexpr size_t default_host_count = 4;
constexpr size_t default_monitor_count = 3;
constexpr uint32_t first_port = 7400;
constexpr uint32_t last_port = 32767;

uint64_t get_memory_size() {
  const uint64_t physical_size = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  uint64_t limit = 0;
  return absl::SimpleAtoi(read_text_file("/sys/fs/cgroup/memory.max").value_or(""), &limit)
             ? std::min(physical_size, limit)
             : physical_size;
}

std::string compute_memory_share(uint64_t divisor, uint64_t max_size) {
  constexpr uint64_t granularity = 16 * mebibyte;
  const uint64_t share = get_memory_size() / divisor;
  return format_size(std::clamp(share / granularity * granularity, granularity, max_size));
}

// The caches of all hosts together take a quarter of the memory.
std::string compute_cache_size(size_t host_count) {
  return compute_memory_share(4 * std::max<size_t>(host_count, 1), HostSettings{}.cache_size);
}

size_t count_nodes(const ConfigDocument& document, NodeRole role) {
  return std::ranges::count(document.nodes, role, &ConfigDocument::Node::role);
}

Result<std::string> find_free_address(const ConfigDocument& document) {
  const size_t hash = std::hash<std::string>()(document.values.at("cluster_id"));
  const std::string host =
      fmt::format("127.{}.{}.{}", 1 + hash % 254, (hash >> 16) % 256, 1 + (hash >> 32) % 254);
  for (size_t port = first_port + document.nodes.size(); port <= last_port; ++port) {
    const std::string address = fmt::format("{}:{}", host, port);
    const ConfigValues::value_type entry{"address", address};
    if (std::ranges::any_of(document.nodes, [&entry](const ConfigDocument::Node& node) {
          return std::ranges::count(node.values, entry) != 0;
        })) {
      continue;
    }
    // Another program may listen on this port of all addresses.
    const Result<FileDescriptor> probe = listen_on_tcp(address);
    if (probe || probe.error().code != ErrorCode::busy) {
      return probe.map([&entry](const FileDescriptor&) { return std::string(entry.second); });
    }
  }
  return make_error(ErrorCode::busy, "{} has no free port from {} to {}", host, first_port,
                    last_port);
}

Status add_nodes(ConfigDocument& document, NodeRole role, size_t total_count) {
  for (size_t index = count_nodes(document, role); index < total_count; ++index) {
    const Result<std::string> address = find_free_address(document);
    if (!address) {
      return forward_error(address);
    }
    const std::string name = fmt::format("{}-{}", get_node_role_name(role), index);
    const std::string runtime_directory =
        fmt::format("{}{}/{}", runtime_root_prefix, document.values.at("cluster_id"), name);
    document.nodes.insert(
        std::ranges::upper_bound(document.nodes, role, {}, &ConfigDocument::Node::role),
        {role, {{"name", name}, {"address", *address}, {"runtime_directory", runtime_directory}}});
  }
  return {};
}

// The monitors would refuse the same changes, but only after the file has been written.
Status set_monitor_count(ConfigDocument& document, size_t monitor_count) {
  const size_t previous_count = count_nodes(document, NodeRole::monitor);
  if (monitor_count != previous_count && std::min(monitor_count, previous_count) == 1) {
    return make_error(
        ErrorCode::invalid_argument,
        "--monitors {}: the cluster has {}, and the number changes only between 3 and {}",
        monitor_count, previous_count, max_monitor_count);
  }
  // The monitors are the first nodes of a document.
  const auto first = document.nodes.begin();
  document.nodes.erase(first + static_cast<int>(std::min(monitor_count, previous_count)),
                       first + static_cast<int>(previous_count));
  return add_nodes(document, NodeRole::monitor, monitor_count);
}

Status set_pair_count(ConfigDocument& document, size_t pair_count) {
  const size_t previous_count = count_nodes(document, NodeRole::target) / targets_per_pair;
  if (pair_count < previous_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--pairs {}: the cluster has {} pairs, and a pair cannot be removed",
                      pair_count, previous_count);
  }
  return add_nodes(document, NodeRole::target, pair_count * targets_per_pair);
}

// A spare may have become a target.
Status set_spare_count(ConfigDocument& document, size_t spare_count) {
  if (const size_t previous_count = count_nodes(document, NodeRole::spare);
      spare_count < previous_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--spares {}: the cluster has {} spares, including those in use", spare_count,
                      previous_count);
  }
  return add_nodes(document, NodeRole::spare, spare_count);
}

Status set_host_count(ConfigDocument& document, size_t host_count) {
  const size_t previous_count = count_nodes(document, NodeRole::host);
  const auto cache_size = document.values.find("host.cache_size");
  if (cache_size == document.values.end() ||
      cache_size->second == compute_cache_size(previous_count)) {
    document.values["host.cache_size"] = compute_cache_size(host_count);
  }
  // The hosts are the last nodes of a document.
  document.nodes.resize(document.nodes.size() - previous_count +
                        std::min(previous_count, host_count));
  return add_nodes(document, NodeRole::host, host_count);
}

// A fourth data thread shortens the queues of a large cluster, if two thirds of the CPUs remain for
// its hosts (journal/roofline.md).
void select_shard_counts(ConfigDocument& document, const LocalClusterOptions& options,
                         size_t cpu_count) {
  constexpr size_t group_count = 4;
  const size_t data_thread_count = 2 * options.pair_count.value_or(1) * group_count;
  if (options.placement_mode != PlacementMode::off &&
      options.host_count.value_or(default_host_count) >= min_placed_host_count &&
      3 * data_thread_count <= cpu_count && !document.values.contains("shard_group_count") &&
      !document.values.contains("data_shard_count")) {
    document.values["shard_group_count"] = std::to_string(group_count);
    document.values["data_shard_count"] = std::to_string(2 * group_count);
  }
}

}  // namespace

Result<ConfigDocument> create_local_config(const LocalClusterOptions& options, size_t cpu_count) {
  ConfigDocument document{
      .values = {{"cluster_id", format_cluster_id(generate_cluster_id())},
                 {"key_file", "cluster.key"},
                 {"volume_size", format_size(ClusterConfig{}.volume_size)},
                 {"target.cache_size", compute_memory_share(16, TargetSettings{}.cache_size)},
                 {"target.store_size", format_size(TargetSettings{}.store_size)}}};
  return add_nodes(document, NodeRole::monitor,
                   options.monitor_count.value_or(default_monitor_count))
      .and_then([&] { return set_pair_count(document, options.pair_count.value_or(1)); })
      .and_then(
          [&] { return set_host_count(document, options.host_count.value_or(default_host_count)); })
      .and_then([&] { return update_local_config(document, options); })
      .map([&] {
        select_shard_counts(document, options, cpu_count);
        return std::move(document);
      });
}

Status update_local_config(ConfigDocument& document, const LocalClusterOptions& options) {
  if (options.volume_size) {
    document.values["volume_size"] = *options.volume_size;
  }
  if (options.store_size) {
    document.values["target.store_size"] = *options.store_size;
  }
  Status status = options.host_count ? set_host_count(document, *options.host_count) : Status();
  if (status && options.monitor_count) {
    status = set_monitor_count(document, *options.monitor_count);
  }
  if (status && options.pair_count) {
    status = set_pair_count(document, *options.pair_count);
  }
  if (status && options.spare_count) {
    status = set_spare_count(document, *options.spare_count);
  }
  for (const std::string& assignment : options.assignments) {
    status = status.and_then([&] { return apply_config_assignment(document, assignment); });
  }
  return status;
}

Status check_formatted_values(const ClusterConfig& formatted, const ClusterConfig& updated) {
  const auto list_values = [](const ClusterConfig& cluster) {
    ConfigValues values{{"cluster_id", format_cluster_id(cluster.cluster_id)},
                        {"data_shard_count", std::to_string(cluster.data_shard_count)},
                        {"shard_group_count", std::to_string(cluster.shard_group_count)}};
    for (size_t index = 0; index < cluster.targets.size(); ++index) {
      const NodeConfig& target = cluster.targets[index];
      const std::string prefix = fmt::format("target-{}:", index);
      values[prefix + "name"] = target.name;
    }
    return values;
  };
  if (updated.volume_size < formatted.volume_size) {
    return make_error(ErrorCode::invalid_argument,
                      "volume_size: {} is less than {}; a volume cannot shrink",
                      format_size(updated.volume_size), format_size(formatted.volume_size));
  }
  for (size_t index = 0; index < formatted.targets.size(); ++index) {
    const uint64_t size = formatted.targets[index].settings.target.store_size;
    const uint64_t updated_size = updated.targets.at(index).settings.target.store_size;
    if (updated_size < size) {
      return make_error(ErrorCode::invalid_argument,
                        "target.store_size: {} is less than {}; a store cannot shrink",
                        format_size(updated_size), format_size(size));
    }
  }
  const ConfigValues updated_values = list_values(updated);
  for (const auto& [key, value] : list_values(formatted)) {
    if (updated_values.at(key) != value) {
      return make_error(ErrorCode::invalid_argument,
                        "{}: the cluster was formatted with {}, which cannot change to {}", key,
                        value, updated_values.at(key));
    }
  }
  return {};
}

ClusterId generate_cluster_id() {
  std::random_device device;
  return ClusterId{std::uniform_int_distribution<uint64_t>(1)(device)};
}

}  // namespace fencevol
