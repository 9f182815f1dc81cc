// The options of the commands that set up, run and maintain nodes.
#include "cli/commands/force_command.h"
#include "cli/commands/format_command.h"
#include "cli/commands/hold_commands.h"
#include "cli/commands/maintenance_commands.h"
#include "cli/commands/operation_commands.h"
#include "cli/commands/upgrade_command.h"
#include "cli/local_cluster/local_config.h"
#include "cli/local_cluster/readiness.h"
#include "cli/node_process.h"
#include "cli/program/command_line.h"
#include "cli/program/huge_text.h"
#include "cli/program/memory_holder.h"
#include "runtime/net/tls.h"

namespace fencevol {
namespace {

class NodeGroup final : public CommandGroup {
 public:
  explicit NodeGroup(CommandLine& line) : line_(line) {
    add_node_commands();
    add_setup_commands();
    add_operation_commands();
  }

 private:
  void add_node_commands() {
    for (const NodeRole role : node_roles) {
      const std::string role_name = get_node_role_name(role);
      CLI::App& command =
          line_.add_command(line_.get_root(), role_name,
                            fmt::format("Run one {} in the foreground{}", role_name,
                                        role == NodeRole::host     ? ", or fence one"
                                        : role == NodeRole::target ? ", or maintain one"
                                                                   : ""),
                            [this, role] { return run_configured_node(role); });
      const CLI::Option* node =
          command.add_option("NODE", name_, "The node's name in the configuration");
      // CLI11 passes a subcommand's surplus argument to NODE, which would hide it.
      command.callback([&command, node] {
        if (!command.get_subcommands().empty() && !node->empty()) {
          throw CLI::ExtrasError({node->as<std::string>()});
        }
      });
      line_.add_set_option(command);
      command.add_option("--cpus", cpu_options_.cpus, "Run on these CPUs, such as 0-2,7")
          ->type_name("LIST");
      if (role != NodeRole::monitor && role != NodeRole::host) {
        command
            .add_option("--data-cpus", cpu_options_.data_cpus,
                        "Give each data thread one of these CPUs, which no other process may use")
            ->type_name("LIST");
      }
    }
    add_fence_commands(*line_.get_root().get_subcommand("host"));

    CLI::App& force = line_.add_admin_command(
        line_.get_root(), "force", "Declare the disk of a waiting monitor or target current",
        [this](AdminContext context) { return force_node(context, name_); });
    force.add_option("NODE", name_)->required();
    force.add_flag("--accept-data-loss")
        ->description("Saved writes are lost if the disk is not current")
        ->required();
  }

  void add_fence_commands(CLI::App& host) {
    CLI::App& fence = line_.add_admin_command(
        host, "fence",
        "Fence a host, which drops its unflushed writes, and return once it is fenced",
        [this](AdminContext context) {
          return is_held_ ? change_host_hold(context, {name_, true, requester_name_},
                                             line_.get_timeout())
                          : fence_host_by_name(context, name_, line_.get_timeout());
        });
    CLI::App& unfence = line_.add_admin_command(
        host, "unfence", "Let a held host rejoin", [this](AdminContext context) {
          return change_host_hold(context, {name_, false, requester_name_}, line_.get_timeout());
        });
    for (CLI::App* command : {&fence, &unfence}) {
      command->add_option("NODE", name_)->required();
      command->add_option("--requester", requester_name_, "Fail if this host is itself held")
          ->type_name("NODE");
      line_.add_timeout_option(*command, 1min);
    }
    fence.get_option("--requester")
        ->needs(fence.add_flag("--hold", is_held_, "Keep the host fenced until `host unfence`"));
  }

  void add_setup_commands() {
    CLI::App& format =
        line_.add_command(line_.get_root(), "format",
                          "Write the initial state of a new cluster's monitors or targets",
                          [this] { return format_configured_nodes(); });
    format.add_option("NODE", names_, "Nodes whose data directories are on this machine")
        ->required();
    line_.add_set_option(format);

    CLI::App& key = *line_.get_root().add_subcommand("key", "Manage the cluster key");
    line_
        .add_command(key, "generate", "Write a new key file, and print a new cluster_id",
                     [this] {
                       return generate_key_file(key_path_).map([] {
                         const std::string id = format_cluster_id(generate_cluster_id());
                         set_outcome_field("cluster_id", id);
                         fmt::print("cluster_id = \"{}\"\n", id);
                       });
                     })
        .add_option("FILE", key_path_)
        ->required();

    line_.require_output(*key.get_subcommand("generate"));

    CLI::App& config =
        *line_.get_root().add_subcommand("config", "Inspect or apply the configuration");
    line_.add_set_option(line_.add_command(
        config, "check", "Validate the configuration and print what it sets", [this] {
          return line_.load_cluster_config()
              .and_then([this](const ClusterConfig& cluster) {
                // Only a warning, because a file may be checked on a machine without the key.
                if (const auto tls = TlsContext::load(cluster.key_file); !tls) {
                  print_note("warning: " + tls.error().message);
                }
                return read_config_document(line_.get_config_path(), line_.get_assignments());
              })
              .map([](const ConfigDocument& document) {
                fmt::print("{}", format_config_document(document));
              });
        }));
    line_.require_output(*config.get_subcommand("check"));
  }

  void add_operation_commands() {
    CLI::App& apply = line_.add_admin_command(
        *line_.get_root().get_subcommand("config"), "apply",
        "Give the running cluster the file's volume_size, min_copies, addresses and nodes",
        [this](AdminContext context) { return apply_configuration(context); });
    add_data_loss_flag(apply, accepts_data_loss_);
    apply.add_flag("--remove-monitors", allows_monitor_removal_,
                   "Remove the last monitors, which the file no longer lists");

    CLI::App& finalize = line_.add_admin_command(
        *line_.get_root().add_subcommand("upgrade", "Upgrade the cluster node by node"), "finalize",
        "Enable the features of the release that every node runs; there is no way back",
        [this](AdminContext context) { return finalize_upgrade(context, line_.get_timeout()); });
    line_.add_timeout_option(finalize, 1min);

    CLI::App& target = *line_.get_root().get_subcommand("target");
    CLI::App& drain = line_.add_admin_command(
        target, "drain", "Move all work off a target, which leaves one current copy of the data",
        [this](AdminContext context) { return drain_target(context, name_, line_.get_timeout()); });
    CLI::App& undrain = line_.add_admin_command(
        target, "undrain", "Return a drained target to service", [this](AdminContext context) {
          return undrain_target(context, name_, line_.get_timeout());
        });
    CLI::App& grow = line_.add_command(
        target, "grow",
        "Grow a stopped target's store to target.store_size, or to the size of its device", [this] {
          return line_.load_cluster_config().and_then([this](const ClusterConfig& cluster) {
            return find_node(cluster, name_).and_then([&](NodeReference node) {
              return grow_target_store(cluster, node);
            });
          });
        });
    for (CLI::App* command : {&drain, &undrain, &grow}) {
      command->add_option("NODE", name_)->required();
    }
    for (CLI::App* command : {&apply, &drain, &undrain}) {
      line_.add_timeout_option(*command, 2min);
    }

    line_.add_timeout_option(
        line_.add_admin_command(
            line_.get_root(), "wait", "Return when every node is healthy and the data is redundant",
            [this](AdminContext context) {
              return wait_for_cluster(context, {}, ReadinessGoal::redundant, line_.get_timeout());
            }),
        24h);
  }

  Task<Status> apply_configuration(AdminContext context) const {
    const Result<size_t> count = co_await apply_config_file(
        context, {accepts_data_loss_, allows_monitor_removal_}, line_.get_timeout());
    co_return count.map([](size_t change_count) {
      set_outcome_field("change_count", change_count);
      fmt::print("changes applied: {}\n", change_count);
    });
  }

  Status run_configured_node(NodeRole role) const {
    return line_.load_cluster_config().and_then([&](const ClusterConfig& cluster) {
      return find_node(cluster, role, name_).and_then([&](const NodeConfig* node) {
        map_text_with_huge_pages();
        return (has_store(role) ? start_memory_holder() : Status()).and_then([&] {
          return run_node(cluster, {role, node}, cpu_options_);
        });
      });
    });
  }

  Status format_configured_nodes() const {
    return line_.load_cluster_config().and_then([this](const ClusterConfig& cluster) {
      Status status;
      for (const std::string& name : names_) {
        status = status.and_then([&] { return find_node(cluster, name); })
                     .and_then([&](NodeReference node) {
                       return format_node_of_new_cluster(cluster, node);
                     });
      }
      return status;
    });
  }

  CommandLine& line_;
  std::string name_;
  std::vector<std::string> names_;
  CpuOptions cpu_options_;
  std::string key_path_;
  std::string requester_name_;
  bool is_held_ = false;
  bool accepts_data_loss_ = false;
  bool allows_monitor_removal_ = false;
};

}  // namespace

std::unique_ptr<CommandGroup> add_node_group(CommandLine& line) {
  return std::make_unique<NodeGroup>(line);
}

}  // namespace fencevol
