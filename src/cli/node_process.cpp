#include "cli/node_process.h"

#include <fcntl.h>
#include <grp.h>
#include <malloc.h>
#include <pwd.h>
#include <spdlog/cfg/helpers.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/log.h"
#include "base/pair_config.h"
#include "base/release.h"
#include "base/units.h"
#include "cli/metrics/metrics_server.h"
#include "cli/shutdown_timer.h"
#include "cluster/node.h"
#include "cluster/runtime_versions.h"
#include "runtime/file/kernel_region.h"
#include "runtime/file/mapped_region.h"
#include "runtime/file/system_files.h"
#include "runtime/marker_directory.h"
#include "runtime/pair_context.h"
#include "runtime/service_manager.h"
#include "runtime/system_runtime.h"
#include "target/claim_file.h"
#include "target/store/store.h"

namespace fencevol {
namespace {

// SIGALRM ends a process whose loops or disk requests are stuck this long after they should be.
constexpr Duration exit_timeout = 10s;

// What a node needs before it starts.
struct NodeEnvironment {
  FileDescriptor data_lock;
  FileDescriptor runtime_lock;
  std::unique_ptr<SystemRuntime> runtime;
  std::unique_ptr<EventLog> events;
};

// /dev/shm is writable by all users, and one who owned the directory could forge its markers.
Status create_runtime_directory(const std::string& path) {
  const auto create_owned = [](const std::string& directory) {
    return create_directories(directory).and_then([&] { return check_directory_owner(directory); });
  };
  return add_error_context(
      "runtime_directory",
      create_owned(get_parent_directory(path)).and_then([&] { return create_owned(path); }));
}

RuntimeOptions make_runtime_options(const ClusterConfig& cluster, const NodeConfig& node) {
  RuntimeOptions options{.key_file = cluster.key_file, .listen_address = node.listen_address};
  for (const auto& [peer_name, address] : node.peer_addresses) {
    options.address_overrides[find_node(cluster, peer_name)->config->address] = address;
  }
  return options;
}

Result<NodeEnvironment> create_environment(const ClusterConfig& cluster, const NodeConfig& node,
                                           const CpuList& data_cpus = {}) {
  NodeEnvironment environment;
  RuntimeOptions options = make_runtime_options(cluster, node);
  options.exclusive_cpus = data_cpus;
  return create_system_runtime(options)
      .and_then([&](std::unique_ptr<SystemRuntime> runtime) {
        environment.events = std::make_unique<EventLog>(runtime->get_main_loop());
        environment.runtime = std::move(runtime);
        return lock_directory(node.data_directory);
      })
      .and_then([&](FileDescriptor lock) {
        environment.data_lock = std::move(lock);
        return create_runtime_directory(node.runtime_directory);
      })
      .and_then([&] { return lock_directory(node.runtime_directory); })
      .and_then([&](FileDescriptor lock) {
        environment.runtime_lock = std::move(lock);
        return node.nbd_socket.empty() ? Status()
                                       : create_directories(get_parent_directory(node.nbd_socket));
      })
      .map([&] { return std::move(environment); });
}

NodeContext make_context(const NodeEnvironment& environment, const ClusterConfig& cluster,
                         const NodeConfig& node) {
  return {*environment.runtime, environment.runtime->get_main_loop(), cluster, node,
          *environment.events};
}

// Precedes the start of every other thread. Returns the CPUs for the data threads.
Result<CpuList> apply_cpu_options(const CpuOptions& options) {
  Result<CpuList> cpus = options.cpus.empty()
                             ? get_thread_cpus()
                             : add_error_context("--cpus", parse_cpu_list(options.cpus));
  Result<CpuList> data_cpus = add_error_context("--data-cpus", parse_cpu_list(options.data_cpus));
  if (!cpus || !data_cpus) {
    return cpus ? data_cpus : cpus;
  }
  if (options.cpus.empty() && data_cpus->empty()) {
    return data_cpus;
  }
  std::erase_if(*cpus, [&](uint32_t cpu) { return std::ranges::binary_search(*data_cpus, cpu); });
  if (cpus->empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "--data-cpus '{}' and --cpus '{}' leave no CPU for the other threads",
                      options.data_cpus, options.cpus);
  }
  // The first call only verifies that `data_cpus` are usable.
  return (data_cpus->empty() ? Status()
                             : add_error_context("--data-cpus", set_thread_cpus(*data_cpus)))
      .and_then([&] { return add_error_context("--cpus", set_thread_cpus(*cpus)); })
      .and_then([&] { return data_cpus; });
}

void configure_process(const std::string& node_name) {
  start_background_log(node_name);
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%f%z %n %l: %v");
  if (const char* level = std::getenv("FENCEVOL_LOG_LEVEL")) {
    spdlog::cfg::helpers::load_levels(level);
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);  // A closed terminal or a log rotation must not act as a crash.
  // Memory that is returned to the kernel and then faulted in again costs more than the I/O that
  // uses it.
  ::mallopt(M_MMAP_THRESHOLD, 4 * mebibyte);
  ::mallopt(M_TRIM_THRESHOLD, 32 * mebibyte);
}

// A node serves its clients even if it cannot serve its metrics.
std::unique_ptr<MetricsServer> start_metrics_server(const NodeContext& context, Node& node,
                                                    size_t key_count) {
  if (!context.node.settings.has_metrics) {
    return nullptr;
  }
  auto server = std::make_unique<MetricsServer>(context, node, key_count);
  const Status status =
      get_metrics_address(context.cluster, context.node).and_then([&](const std::string& address) {
        return server->listen(address).map(
            [&] { log_info("metrics at http://{}/metrics", address); });
      });
  if (!status) {
    log_error("metrics are unavailable: {}; set metrics_address", status.error().message);
  }
  return server;
}

constexpr RegionFunctions region_functions{read_region_file, list_directory_names};

// P7: the registries in a host's former runtime directories lack the clients that follow.
void outdate_former_registries(const ClusterConfig& cluster, const NodeConfig& host) {
  std::map<uint64_t, std::string> directories;
  for (uint32_t index = 0; index < max_pair_count; ++index) {
    const auto pair = static_cast<PairIndex>(index);
    directories[compute_host_key(get_pair_cluster_id(cluster.cluster_id, pair), host.name)] =
        get_pair_directory(host.runtime_directory, pair);
  }
  visit_directory_segments([&](std::string_view directory, MutableByteView region) {
    auto& versions = *reinterpret_cast<RuntimeVersions*>(region.data());
    const auto current = directories.find(versions.host_key);
    if (current != directories.end() && current->second != directory) {
      versions.registry_epoch = 0;
    }
  });
}

std::unique_ptr<Node> start_node(NodeRole role, const NodeContext& context) {
  if (role == NodeRole::monitor) {
    return start_monitor_node(context);
  }
  if (role == NodeRole::spare) {
    return start_spare_node(context);
  }
  if (role == NodeRole::target) {
    return start_target_node(context);
  }
  outdate_former_registries(context.cluster, context.node);
  return start_host_node(context, open_holder_markers, &region_functions, list_emulator_processes);
}

Status run_until_stopped(const ClusterConfig& cluster, NodeReference node,
                         const CpuList& data_cpus) {
  const Result<NodeEnvironment> environment = create_environment(cluster, *node.config, data_cpus);
  if (!environment) {
    return forward_error(environment);
  }
  SystemRuntime& runtime = *environment->runtime;
  const NodeContext context = make_context(*environment, cluster, *node.config);
  std::unique_ptr<Node> running_node;
  bool is_signal_repeated = false;
  ShutdownTimer shutdown_timer(
      context.loop, shutdown_timeout, [&] { return running_node->has_shutdown_progress(); },
      [] { ::alarm((shutdown_timeout + exit_timeout) / 1s); },
      [&] {
        if (!is_signal_repeated && running_node->has_unsuspended_client()) {
          log_warning(
              "the clean stop continues without progress, because its end could make a running "
              "client stale; end the clients or repeat SIGTERM to abandon it within {}",
              format_duration(shutdown_timeout));
          running_node->prolong_shutdown();
          shutdown_timer.start_timer();
          return;
        }
        running_node->abandon_shutdown();
        runtime.exit_with_error({ErrorCode::timeout, "the clean stop made no progress for " +
                                                         format_duration(shutdown_timeout)});
      });
  runtime.handle_termination_signals([&] {
    if (const Status status = running_node->check_may_stop(); !status) {
      log_error("refusing to stop: {}", status.error().message);
    } else if (!shutdown_timer.is_started()) {
      shutdown_timer.start_timer();
      running_node->shut_down([&runtime] { runtime.stop(); });
    } else {
      is_signal_repeated = true;
    }
  });

  log_info("starting as process {} on {}", ::getpid(), node.config->address);
  context.events.record_event("start", node.config->name, "release " + get_own_release().name);
  if (runtime.get_key_count() > 1) {
    context.events.record_event("second_key", node.config->name,
                                "it accepts two cluster keys until its next start");
  }
  running_node = start_node(node.role, context);
  const std::unique_ptr<MetricsServer> metrics =
      start_metrics_server(context, *running_node, runtime.get_key_count());
  // The node listens by now. A node whose start has failed runs no callback.
  context.loop.post([] {
    if (const Status status = notify_readiness(); !status) {
      log_warning("{}", status.error().message);
    }
  });
  if (!runtime.run()) {
    // The destructors would wait for disk requests, which a failed disk may never complete.
    flush_log();
    std::_Exit(EXIT_FAILURE);
  }
  log_info("stopped");
  return {};
}

}  // namespace

Status run_node(const ClusterConfig& cluster, NodeReference node, const CpuOptions& cpu_options) {
  const Result<CpuList> data_cpus = apply_cpu_options(cpu_options);
  if (!data_cpus) {
    return forward_error(data_cpus);
  }
  configure_process(node.config->name);
  Status status = run_until_stopped(cluster, node, *data_cpus);
  if (status && !flush_log()) {
    std::_Exit(EXIT_SUCCESS);  // The static destructors would join the blocked thread of the log.
  }
  return status;
}

Status format_node(const ClusterConfig& cluster, NodeReference node) {
  if (node.role == NodeRole::host || node.role == NodeRole::spare) {
    return make_error(ErrorCode::invalid_argument, "{} is a {} and has no state to format",
                      node.config->name, get_node_role_name(node.role));
  }
  const auto run_format = [&](const NodeEnvironment& environment) {
    const NodeContext context = make_context(environment, cluster, *node.config);
    return environment.runtime->run_task(node.role == NodeRole::monitor
                                             ? format_monitor_node(context)
                                             : format_target_node(context));
  };
  const Status status = create_environment(cluster, *node.config).and_then(run_format);
  const bool has_data = !status && status.error().code == ErrorCode::already_exists;
  return add_error_context(fmt::format("cannot format {}{}", node.config->name,
                                       has_data ? ", which already has data" : ""),
                           status);
}

namespace {

// Root acts as the user of the node's service, so that this user can open whatever it creates.
Status assume_directory_owner(const std::string& path) {
  struct stat attributes {};
  if (::geteuid() != 0 || ::stat(path.c_str(), &attributes) != 0 || attributes.st_uid == 0) {
    return {};
  }
  const passwd* user = ::getpwuid(attributes.st_uid);  // Its groups may grant access to a device.
  const gid_t group = user != nullptr ? user->pw_gid : attributes.st_gid;
  if ((user != nullptr ? ::initgroups(user->pw_name, group) : ::setgroups(0, nullptr)) != 0 ||
      ::setgid(group) != 0 || ::setuid(attributes.st_uid) != 0) {
    return make_system_error("cannot become the owner of", path);
  }
  return {};
}

Task<Result<uint64_t>> grow_store_in_pair(NodeContext context, NodeRole role) {
  ClusterConfig cluster = context.cluster;
  const NodeConfig& node = context.node;
  if (role == NodeRole::spare) {
    const Result<ClaimState> state = co_await load_claim_state(context);
    if (!state) {
      co_return forward_error(state);
    }
    if (!state->assignment) {
      co_return make_error(ErrorCode::invalid_argument, "it has replaced no target");
    }
    set_pair_target(cluster, state->pair, to_integer(state->assignment->target), node);
  }
  const PairContext pair({context.runtime, context.loop, cluster, node, context.events},
                         find_node_pair(cluster, node.name));
  const uint64_t file_size = node.settings.target.store_size;
  const bool is_device = std::filesystem::is_block_file(node.store_path);
  co_return co_await grow_store(pair.get_context(),
                                is_device ? std::nullopt : std::optional(file_size),
                                [&] { return extend_file(node.store_path, file_size); });
}

}  // namespace

Status grow_target_store(const ClusterConfig& cluster, NodeReference node) {
  const NodeConfig& target = *node.config;
  if (!has_store(node.role)) {
    return make_error(ErrorCode::invalid_argument, "{} is not a target", target.name);
  }
  const auto run_growth = [&](const NodeEnvironment& environment) {
    return environment.runtime->run_task(
        grow_store_in_pair(make_context(environment, cluster, target), node.role));
  };
  const Status status =
      assume_directory_owner(target.data_directory)
          .and_then([&] { return create_environment(cluster, target); })
          .and_then(run_growth)
          .map([&](uint64_t size) {
            fmt::print("the store of {} has {}\n", target.name, format_size(size));
          });
  return add_error_context("cannot grow the store of " + target.name, status);
}

Result<FileDescriptor> lock_directory(const std::string& path) {
  return create_directories(path)
      .and_then([&] { return open_descriptor(path, O_RDONLY | O_DIRECTORY); })
      .and_then([&](FileDescriptor directory) {
        return lock_exclusively(directory, path).map([&] { return std::move(directory); });
      });
}

}  // namespace fencevol
