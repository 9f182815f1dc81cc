#include "cli/local_cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "cli/commands/operation_commands.h"
#include "cli/local_cluster/local_directory.h"
#include "cli/local_cluster/local_node.h"
#include "cli/local_cluster/readiness.h"
#include "cli/local_cluster/runtime_directories.h"
#include "cli/node_process.h"
#include "cli/output.h"
#include "cli/pair_set.h"
#include "monitor/monitor_admin.h"
#include "runtime/loop/reactor.h"

namespace fencevol {
namespace {

// Without quorum or a serving primary no node can stop cleanly, so waiting longer gains nothing.
constexpr Duration unavailable_stop_timeout = 3s;

// The lock on the directory serializes the commands that start and stop its nodes.
struct LocalCluster {
  std::string directory;
  FileDescriptor lock;
  std::unique_ptr<ClusterConfig> config;
  std::vector<LocalNode> nodes;
};

Result<FileDescriptor> wait_for_directory_lock(const std::string& directory) {
  Result<FileDescriptor> lock = open_descriptor(directory, O_RDONLY | O_DIRECTORY);
  if (lock && ::flock(lock->get(), LOCK_EX) != 0) {
    return make_system_error("cannot lock", directory);
  }
  return lock;
}

Result<LocalCluster> load_cluster(const std::string& directory, FileDescriptor lock) {
  return load_config(get_config_path(directory)).map([&](ClusterConfig config) {
    LocalCluster cluster{std::filesystem::absolute(directory), std::move(lock),
                         std::make_unique<ClusterConfig>(std::move(config))};
    for (const NodeReference& node : list_nodes(*cluster.config)) {
      cluster.nodes.emplace_back(cluster.directory, node);
    }
    return cluster;
  });
}

Result<LocalCluster> open_cluster(const std::string& directory) {
  return wait_for_directory_lock(directory).and_then(
      [&](FileDescriptor lock) { return load_cluster(directory, std::move(lock)); });
}

bool wait_for_exit(const std::vector<LocalNode>& nodes, Duration timeout) {
  const TimePoint deadline = read_boot_clock() + timeout;
  while (std::ranges::any_of(nodes, &LocalNode::is_running)) {
    if (read_boot_clock() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

void send_signal_to_all(const std::vector<LocalNode>& nodes, int signal_number) {
  for (const LocalNode& node : nodes) {
    node.send_signal(signal_number);
  }
}

Status kill_nodes(const std::vector<LocalNode>& nodes) {
  send_signal_to_all(nodes, SIGKILL);
  if (!wait_for_exit(nodes, shutdown_timeout)) {
    return make_error(ErrorCode::timeout, "{} is still running after SIGKILL",
                      std::ranges::find_if(nodes, &LocalNode::is_running)->get_config().name);
  }
  std::ranges::for_each(nodes, &LocalNode::remove_pid_file);
  return {};
}

// A node still runs if it was removed by an edit of the configuration file.
Status destroy_removed_nodes(const LocalCluster& cluster, std::string_view name_prefix = {}) {
  for (const std::string& name : list_removed_nodes(cluster.directory, *cluster.config)) {
    if (!name.starts_with(name_prefix)) {
      continue;
    }
    NodeConfig config;
    config.name = name;
    if (Status status = kill_nodes({LocalNode(cluster.directory, {.config = &config})}); !status) {
      return status;
    }
    std::filesystem::remove_all(std::filesystem::path(cluster.directory) / name);
  }
  return {};
}

Task<Status> check_pair_availability(AdminContext context) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (status && status->has_quorum &&
      std::ranges::all_of(status->shards, &ShardStatus::is_serving)) {
    co_return {};
  }
  co_return make_error(ErrorCode::unavailable, "the cluster does not serve");
}

// Hosts can still save writes while any pair serves.
Task<Status> check_availability(AdminContext context) {
  const PairSet pairs(context);
  const auto results = co_await pairs.call_each_pair<void>(&check_pair_availability);
  co_return *std::ranges::max_element(results, {}, &Status::has_value);
}

bool is_answering(const LocalCluster& cluster, const LocalNode& node) {
  const auto probe = [](AdminContext context, NodeRole role,
                        const NodeConfig& config) -> Task<Status> {
    co_return (co_await fetch_node_events(context.get_node_loop(config), role, config.address))
        .map([](const auto&) {});
  };
  return run_admin_command(*cluster.config,
                           [&](AdminContext context) {
                             return probe(context, node.get_role(), node.get_config());
                           })
      .has_value();
}

// A target that still answers so long after SIGTERM has failed Node::check_may_stop().
bool is_refusing_to_stop(const LocalCluster& cluster, const LocalNode& node) {
  return has_store(node.get_role()) && is_answering(cluster, node);
}

// Such a host ends its stop by itself once that makes no progress.
bool has_answering_host(const LocalCluster& cluster, const std::vector<LocalNode>& nodes) {
  return std::ranges::any_of(nodes, [&](const LocalNode& node) {
    return node.get_role() == NodeRole::host && node.is_running() && is_answering(cluster, node);
  });
}

Status stop_nodes(const LocalCluster& cluster, const std::vector<LocalNode>& nodes) {
  send_signal_to_all(nodes, SIGTERM);
  const TimePoint deadline = read_boot_clock() + shutdown_timeout;
  while (!wait_for_exit(nodes, unavailable_stop_timeout) &&
         (read_boot_clock() < deadline || has_answering_host(cluster, nodes))) {
    for (const LocalNode& node : nodes) {
      // After a single signal, a host would wait for its clients without a limit.
      if (node.get_role() == NodeRole::host) {
        node.send_signal(SIGTERM);
      }
      if (is_refusing_to_stop(cluster, node) && !wait_for_exit({node}, unavailable_stop_timeout)) {
        return make_error(ErrorCode::busy, "{} refuses to stop; see `fencevol status`",
                          node.get_config().name);
      }
    }
    if (!run_admin_command(*cluster.config, check_availability)) {
      break;
    }
  }
  for (const LocalNode& node : nodes) {
    if (node.is_running()) {
      print_note(
          fmt::format("killing {}, which did not stop{}", node.get_config().name,
                      node.get_role() == NodeRole::host ? "; its unflushed writes are lost" : ""));
    }
  }
  return kill_nodes(nodes);
}

// A spare may be a target, and the targets of a pair stay in sync only if they stop together.
Status stop_role(const LocalCluster& cluster, NodeRole role) {
  std::vector<LocalNode> nodes;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(nodes), [role](const LocalNode& node) {
    return node.get_role() == role || (has_store(role) && has_store(node.get_role()));
  });
  return stop_nodes(cluster, nodes);
}

Task<Status> apply_config_and_wait(AdminContext context, const LocalCluster& cluster,
                                   ApplyOptions options, Duration timeout) {
  Status status = co_await wait_for_cluster(context, cluster.nodes, ReadinessGoal::quorum, timeout);
  if (status) {
    status = (co_await apply_config_file(context, options, timeout)).map([](size_t) {});
  }
  co_return status
      ? co_await wait_for_cluster(context, cluster.nodes, ReadinessGoal::serving, timeout)
      : status;
}

Status start_missing_nodes(LocalCluster& cluster, PlacementMode placement_mode) {
  auto cpu_options = plan_cpu_options(*cluster.config, get_thread_cpus(), placement_mode);
  if (!cpu_options) {
    return forward_error(cpu_options);
  }
  Status status = register_runtime_directories(*cluster.config, get_config_path(cluster.directory));
  for (LocalNode& node : cluster.nodes) {
    status = status.and_then([&] {
      return node.save_cpu_options(cluster.config->cluster_id,
                                   (*cpu_options)[node.get_config().name]);
    });
    status = status.and_then([&] {
      return node.is_running() ? Status() : node.start_process(cluster.config->cluster_id);
    });
  }
  return status;
}

}  // namespace

Status start_local_cluster(const std::string& directory, const LocalClusterOptions& options,
                           Duration timeout) {
  remove_orphaned_runtime_directories();
  Result<LocalCluster> cluster =
      create_directories(directory)
          .and_then([&] { return wait_for_directory_lock(directory); })
          .and_then([&](FileDescriptor lock) {
            return prepare_cluster_directory(directory, options).and_then([&] {
              return load_cluster(directory, std::move(lock));
            });
          });
  if (!cluster) {
    return forward_error(cluster);
  }
  const ClusterConfig& config = *cluster->config;
  Status status = start_missing_nodes(*cluster, options.placement_mode);
  cluster->lock = {};
  status = status.and_then([&] {
    return run_admin_command(config, [&](AdminContext context) {
      return apply_config_and_wait(context, *cluster,
                                   {options.accepts_data_loss, options.monitor_count.has_value()},
                                   timeout);
    });
  });
  if (status && options.monitor_count) {
    status = destroy_removed_nodes(*cluster, "monitor-");
  }
  if (!status) {
    return make_error(status.error().code,
                      "{}\n`fencevol cluster down --dir {}` stops the nodes that are running",
                      status.error().message, directory);
  }
  fmt::print("ready: {} monitors, {} targets and {} hosts; configuration {}\n",
             config.monitors.size(), config.targets.size(), config.hosts.size(),
             get_config_path(directory));
  return {};
}

Status start_local_node(const std::string& directory, const std::string& node_name,
                        Duration timeout) {
  Result<LocalCluster> cluster = open_cluster(directory);
  const Result<NodeReference> reference = cluster.and_then(
      [&](const LocalCluster& opened) { return find_node(*opened.config, node_name); });
  if (!reference) {
    return forward_error(reference);
  }
  LocalNode node(cluster->directory, *reference);
  // A process that was just signalled may not have exited yet.
  if (!wait_for_exit({node}, unavailable_stop_timeout)) {
    return make_error(ErrorCode::busy, "{} is already running", node_name);
  }
  Status status =
      register_runtime_directories(*cluster->config, get_config_path(directory)).and_then([&] {
        return node.start_process(cluster->config->cluster_id);
      });
  cluster->lock = {};
  return status.and_then([&] {
    return run_admin_command(*cluster->config, [&](AdminContext context) {
      return wait_for_node(context, node, timeout);
    });
  });
}

Status stop_local_node(const std::string& directory, const std::string& node_name) {
  return open_cluster(directory).and_then([&](const LocalCluster& cluster) {
    return find_node(*cluster.config, node_name).and_then([&](NodeReference reference) {
      const LocalNode node(cluster.directory, reference);
      node.send_signal(SIGCONT);
      return stop_nodes(cluster, {node});
    });
  });
}

Status restart_local_cluster(const std::string& directory, Duration timeout) {
  Result<LocalCluster> cluster = open_cluster(directory);
  if (!cluster) {
    return forward_error(cluster);
  }
  const auto wait_until_redundant = [&] {
    return run_admin_command(*cluster->config, [&](AdminContext context) {
      return wait_for_cluster(context, cluster->nodes, ReadinessGoal::redundant, timeout);
    });
  };
  Status status = wait_until_redundant();
  for (LocalNode& node : cluster->nodes) {
    status = status.and_then([&] { return stop_nodes(*cluster, {node}); })
                 .and_then([&] { return node.start_process(cluster->config->cluster_id); })
                 .and_then(wait_until_redundant)
                 .map([&] { fmt::print("restarted {}\n", node.get_config().name); });
  }
  return status;
}

Status stop_local_cluster(const std::string& directory) {
  const Result<LocalCluster> cluster = open_cluster(directory);
  if (!cluster) {
    return forward_error(cluster);
  }
  // A paused target or monitor would keep the hosts from stopping cleanly.
  send_signal_to_all(cluster->nodes, SIGCONT);
  Status status;
  for (const NodeRole role : {NodeRole::host, NodeRole::target, NodeRole::monitor}) {
    const Status stopped = stop_role(*cluster, role);
    status = status ? stopped : status;
  }
  remove_orphaned_runtime_directories();
  return status;
}

Status destroy_local_cluster(const std::string& directory) {
  const Result<FileDescriptor> lock = wait_for_directory_lock(directory);
  if (!lock) {
    return forward_error(lock);
  }
  Status status;
  if (has_interrupted_format(directory)) {
    remove_interrupted_format(directory, KeyAction::remove);
  } else {
    status = load_cluster(directory, {}).and_then([&](const LocalCluster& cluster) {
      return kill_nodes(cluster.nodes)
          .and_then([&] { return destroy_removed_nodes(cluster); })
          .map([&] {
            remove_cluster_files(directory, *cluster.config, get_config_path(directory),
                                 KeyAction::remove);
          });
    });
  }
  return status.map([&directory] { ::rmdir(directory.c_str()); });
}

}  // namespace fencevol
