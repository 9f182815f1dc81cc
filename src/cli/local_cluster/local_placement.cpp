#include "cli/local_cluster/local_placement.h"

#include <fmt/format.h>

#include <span>

#include "base/config_loader.h"
#include "target/replication/recovery/store_opener.h"

namespace fencevol {

Result<std::map<std::string, std::string>> plan_cpu_options(const ClusterConfig& cluster,
                                                            const CpuList& cpus,
                                                            PlacementMode mode) {
  const size_t thread_count =
      make_store_parameters(cluster, TargetId{0}, cluster.data_shard_count).get_group_count();
  const size_t data_cpu_count = cluster.targets.size() * thread_count;
  const bool has_enough_cpus = 2 * data_cpu_count <= cpus.size();
  if (mode == PlacementMode::on && !has_enough_cpus) {
    return make_error(ErrorCode::invalid_argument,
                      "--cpu-placement on: {} data threads need {} CPUs, and {} are available",
                      data_cpu_count, 2 * data_cpu_count, cpus.size());
  }
  std::map<std::string, std::string> options;
  if (mode == PlacementMode::off || !has_enough_cpus ||
      (mode == PlacementMode::automatic && cluster.hosts.size() < min_placed_host_count)) {
    return options;
  }
  const std::span all_cpus(cpus);
  for (const NodeReference& node : list_nodes(cluster)) {
    options[node.config->name] =
        fmt::format("--cpus={}", fmt::join(all_cpus.subspan(data_cpu_count), ","));
  }
  for (size_t index = 0; index < cluster.targets.size(); ++index) {
    options[cluster.targets[index].name] += fmt::format(
        " --data-cpus={}", fmt::join(all_cpus.subspan(index * thread_count, thread_count), ","));
  }
  return options;
}

}  // namespace fencevol
