#include "cli/local_cluster/local_directory.h"

#include <filesystem>
#include <future>

#include "base/units.h"
#include "cli/local_cluster/local_node.h"
#include "cli/local_cluster/runtime_directories.h"
#include "cli/node_process.h"
#include "cli/output.h"
#include "runtime/net/tls.h"

namespace fencevol {
namespace {

namespace filesystem = std::filesystem;

// The configuration has this name until every node is formatted. No node can run before then, so
// the files of an interrupted format are safe to delete.
std::string get_pending_config_path(const std::string& directory) {
  return get_config_path(directory) + ".pending";
}

Status format_nodes(const ClusterConfig& config) {
  std::vector<std::future<Status>> results;
  for (const NodeReference& node : list_nodes(config)) {
    if (node.role == NodeRole::monitor || node.role == NodeRole::target) {
      results.push_back(
          std::async(std::launch::async, [&config, node] { return format_node(config, node); }));
    }
  }
  Status status;
  for (std::future<Status>& result : results) {
    status = status.and_then([&result] { return result.get(); });
  }
  return status;
}

Status check_directory_is_unused(const std::string& directory, const ClusterConfig& config) {
  for (const NodeReference& node : list_nodes(config)) {
    const filesystem::path path = filesystem::path(directory) / node.config->name;
    if (filesystem::exists(path) && !filesystem::is_empty(path)) {
      return make_error(ErrorCode::already_exists,
                        "{} is not empty, but {} is missing; restore it or use another directory",
                        path.string(), get_config_path(directory));
    }
  }
  return {};
}

Status check_store_space(const std::string& directory, const std::vector<NodeReference>& nodes) {
  uint64_t size = 0;
  for (const auto& [role, node] : nodes) {
    if (node->store_path.starts_with(node->data_directory) &&
        !filesystem::exists(node->store_path)) {
      size += node->settings.target.store_size;
    }
  }
  return add_error_context("--store-size is too large for all targets",
                           check_free_space(directory, size))
      .map([size] {
        if (size > 2 * gibibyte) {
          print_note(fmt::format("formatting {} of stores", format_size(size)));
        }
      });
}

Status format_cluster(const std::string& directory, const LocalClusterOptions& options) {
  remove_interrupted_format(directory, KeyAction::keep);
  const Result<ConfigDocument> document = create_local_config(options, get_thread_cpus().size());
  const Result<ClusterConfig> config = document.and_then([&](const ConfigDocument& created) {
    return resolve_config(created, filesystem::absolute(directory));
  });
  if (!config) {
    return forward_error(config);
  }
  if (Status status = check_directory_is_unused(directory, *config); !status) {
    return status;
  }
  if (Status status = check_store_space(directory, list_nodes(*config)); !status) {
    return status;
  }
  const std::string pending_path = get_pending_config_path(directory);
  const bool has_key = filesystem::exists(config->key_file);
  Status status =
      write_text_file(pending_path, format_config_document(*document))
          .and_then([&] { return register_runtime_directories(*config, pending_path); })
          .and_then([&] { return has_key ? Status() : generate_key_file(config->key_file); })
          .and_then([&] { return format_nodes(*config); });
  if (!status) {
    remove_interrupted_format(directory, has_key ? KeyAction::keep : KeyAction::remove);
    return status;
  }
  // Both files exist while the registration changes, so that no other command sees an orphan.
  status =
      write_text_file(get_config_path(directory), format_config_document(*document)).and_then([&] {
        return register_runtime_directories(*config, get_config_path(directory));
      });
  filesystem::remove(pending_path);
  return status.and_then([&] { return sync_directory(directory); });
}

// Fails if `updated` changes something that a running node depends on.
Status check_running_nodes(const std::string& directory, const ClusterConfig& previous,
                           const ClusterConfig& updated) {
  for (const NodeReference& node : list_nodes(previous)) {
    if (!LocalNode(directory, node).is_running()) {
      continue;
    }
    // The least lease_timeout of the running nodes would stay in effect.
    const Result<NodeReference> kept = find_node(updated, node.config->name);
    if (kept && kept->config->settings.lease_timeout != node.config->settings.lease_timeout) {
      return make_error(ErrorCode::busy,
                        "{} is running; run `fencevol cluster down` before changing lease_timeout",
                        node.config->name);
    }
    if (!kept && node.role == NodeRole::monitor) {
      continue;  // It is stopped after its removal is committed.
    }
    if (!kept || (node.role != NodeRole::host && kept->config->address != node.config->address)) {
      return make_error(ErrorCode::busy,
                        "{0} is running; run `fencevol cluster stop --dir {1} {0}` before removing "
                        "it or changing its address",
                        node.config->name, directory);
    }
  }
  return {};
}

// The file lists a target only after its format. An existing store is kept: either that command
// was interrupted, or the file is older than the pair.
Status format_added_targets(const std::string& directory, const ClusterConfig& config,
                            size_t previous_target_count) {
  std::vector<NodeReference> nodes;
  for (const NodeConfig& target : std::span(config.targets).subspan(previous_target_count)) {
    nodes.push_back({NodeRole::target, &target});
  }
  Status status = nodes.empty() ? Status() : check_store_space(directory, nodes);
  for (const NodeReference& node : nodes) {
    status = status.and_then([&] {
      Status formatted = format_node(config, node);
      return !formatted && formatted.error().code == ErrorCode::already_exists ? Status()
                                                                               : formatted;
    });
  }
  return status;
}

Status reconfigure_cluster(const std::string& directory, const LocalClusterOptions& options) {
  const std::string path = get_config_path(directory);
  filesystem::remove(get_pending_config_path(directory));
  const Result<ClusterConfig> previous = load_config(path);
  const Result<ConfigDocument> previous_document = read_config_document(path);
  if (!previous || !previous_document) {
    return previous ? forward_error(previous_document) : forward_error(previous);
  }
  ConfigDocument document = *previous_document;
  const Result<ClusterConfig> updated = update_local_config(document, options).and_then([&] {
    return resolve_config(document, filesystem::absolute(directory));
  });
  if (!updated || document == *previous_document) {
    return updated.map([](const ClusterConfig&) {});
  }
  if (Status status = check_running_nodes(directory, *previous, *updated); !status) {
    return status;
  }
  return check_formatted_values(*previous, *updated).and_then([&] {
    for (size_t index = 0; index < previous->targets.size(); ++index) {
      const NodeConfig& target = updated->targets[index];
      if (target.settings.target.store_size !=
          previous->targets[index].settings.target.store_size) {
        print_note(fmt::format("the store of {0} keeps its size until `fencevol target grow {0}`",
                               target.name));
      }
    }
    return format_added_targets(directory, *updated, previous->targets.size()).and_then([&] {
      return write_text_file(path, format_config_document(document));
    });
  });
}

}  // namespace

Status prepare_cluster_directory(const std::string& directory, const LocalClusterOptions& options) {
  return filesystem::exists(get_config_path(directory)) ? reconfigure_cluster(directory, options)
                                                        : format_cluster(directory, options);
}

bool has_interrupted_format(const std::string& directory) {
  return !filesystem::exists(get_config_path(directory)) &&
         filesystem::exists(get_pending_config_path(directory));
}

void remove_interrupted_format(const std::string& directory, KeyAction key_action) {
  const std::string path = get_pending_config_path(directory);
  if (const Result<ClusterConfig> config = load_config(path)) {
    remove_cluster_files(directory, *config, path, key_action);
  }
}

void remove_cluster_files(const std::string& directory, const ClusterConfig& config,
                          const std::string& config_path, KeyAction key_action) {
  for (const NodeReference& node : list_nodes(config)) {
    filesystem::remove_all(filesystem::path(directory) / node.config->name);
  }
  if (key_action == KeyAction::remove &&
      filesystem::weakly_canonical(config.key_file) ==
          filesystem::weakly_canonical(filesystem::path(directory) / "cluster.key")) {
    filesystem::remove(config.key_file);
  }
  filesystem::remove(config_path);
  remove_runtime_directories(config);
}

}  // namespace fencevol
