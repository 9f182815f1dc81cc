// The command line of `fencevol`. docs/commands.md describes each command.
#include <CLI/CLI.hpp>

#include "base/units.h"
#include "cli/application_commands.h"
#include "cli/check_commands.h"
#include "cli/disk_commands.h"
#include "cli/image_commands.h"
#include "cli/local_cluster.h"
#include "cli/locks_command.h"
#include "cli/maintenance_commands.h"
#include "cli/node_process.h"
#include "cli/operation_commands.h"
#include "cli/program/options.h"
#include "cli/readiness.h"
#include "cli/status_command.h"
#include "cli/top_command.h"
#include "runtime/tls.h"

namespace fencevol {
namespace {

constexpr int usage_exit_status = 2;
constexpr size_t max_local_host_count = 1024;

class CommandLine {
 public:
  CommandLine() {
    application_.set_version_flag("--version", "fencevol " FENCEVOL_VERSION);
    application_.add_option("-c,--config", config_path_, "The cluster's TOML file")
        ->envname("FENCEVOL_CONFIG")
        ->type_name("FILE");
    application_.fallthrough()->require_subcommand(0, 1);
    add_cluster_commands(*application_.add_subcommand("cluster", "Run a cluster on this machine"));
    add_disk_commands(*application_.add_subcommand("disk", "Manage thin disks"));
    add_inspection_commands();
    add_top_command();
    add_application_commands();
    add_node_commands();
    add_setup_commands();
    add_operation_commands();
  }

  int run(int argument_count, char** arguments) {
    arguments_.assign(arguments, arguments + argument_count);
    try {
      application_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return application_.exit(error) == 0 ? EXIT_SUCCESS : usage_exit_status;
    }
    const CLI::App* command = &application_;
    while (!command->get_subcommands().empty()) {
      command = command->get_subcommands().front();
    }
    if (!actions_.contains(command)) {
      fmt::print(stderr, "{}", application_.help());
      return usage_exit_status;
    }
    Status status = actions_.at(command)();
    if (std::fflush(stdout) != 0 && status) {
      status = make_system_error("cannot write", "the output");
    }
    if (!status) {
      print_note(status.error().message);
    }
    return status ? exit_status_ : EXIT_FAILURE;
  }

 private:
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        Function<Status()> action) {
    CLI::App* command = parent.add_subcommand(name, description);
    actions_.emplace(command, std::move(action));
    return *command;
  }

  CLI::App& add_admin_command(CLI::App& parent, const char* name, const char* description,
                              const std::function<Task<Status>(AdminContext)>& create_task) {
    return add_command(parent, name, description, [this, create_task] {
      return load_cluster_config().and_then(
          [&](const ClusterConfig& cluster) { return run_admin_command(cluster, create_task); });
    });
  }

  Result<ClusterConfig> load_cluster_config() const {
    if (config_path_.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "this command needs --config FILE or the variable FENCEVOL_CONFIG");
    }
    return load_config(config_path_, cluster_options_.assignments);
  }

  void add_timeout_option(CLI::App& command, Duration default_timeout) {
    command.preparse_callback([this, default_timeout](size_t) { timeout_ = default_timeout; });
    add_duration_option(command, "--timeout", timeout_,
                        "How long to wait; default " + format_duration(default_timeout));
  }

  void add_size_option(CLI::App& command) {
    command.add_option("--size", size_, "The disk's size, such as 3G")
        ->required()
        ->type_name("SIZE")
        ->transform(make_unit_transformer(parse_size));
  }

  void add_json_flag(CLI::App& command) {
    command.add_flag_callback(
        "--json", [this] { format_ = OutputFormat::json; }, "Print JSON");
  }

  void add_set_option(CLI::App& command) {
    command.add_option("--set", cluster_options_.assignments, "Set a configuration key")
        ->type_name("[NODE:]KEY=VALUE")
        ->allow_extra_args(false);
  }

  void add_data_loss_flag(CLI::App& command) {
    command.add_flag("--accept-data-loss", cluster_options_.accepts_data_loss,
                     "Allow a lower min_copies, a new address for a target that is in sync, or a "
                     "former address for a monitor");
  }

  void add_cluster_commands(CLI::App& cluster) {
    CLI::App& up =
        add_command(cluster, "up", "Format or reopen DIR, and return when the cluster is ready",
                    [this] { return start_local_cluster(directory_, cluster_options_, timeout_); });
    CLI::App& start = add_command(cluster, "start", "Start one node that is not running",
                                  [this] { return start_local_node(directory_, name_, timeout_); });
    CLI::App& down = add_command(cluster, "down", "Stop every node",
                                 [this] { return stop_local_cluster(directory_); });
    CLI::App& destroy = add_command(cluster, "destroy", "Kill every node and delete all its data",
                                    [this] { return destroy_local_cluster(directory_); });
    CLI::App& stop = add_command(cluster, "stop", "Stop one node cleanly",
                                 [this] { return stop_local_node(directory_, name_); });
    CLI::App& restart =
        add_command(cluster, "restart", "Restart every node in turn, while clients keep working",
                    [this] { return restart_local_cluster(directory_, timeout_); });
    for (CLI::App* command : {&up, &start, &stop, &restart, &down, &destroy}) {
      command->add_option("--dir", directory_, "The cluster's directory")
          ->required()
          ->type_name("DIR");
    }
    up.add_option("--hosts", cluster_options_.host_count, "Number of hosts; default 4")
        ->check(CLI::Range(size_t{1}, max_local_host_count));
    up.add_option("--monitors", cluster_options_.monitor_count, "Number of monitors; default 3")
        ->check(CLI::IsMember({1, 3, 5, 7, 9}));
    up.add_option("--size", cluster_options_.volume_size, "Size of the volume; default 8T")
        ->type_name("SIZE");
    up.add_option("--store-size", cluster_options_.store_size,
                  "Disk space that each of the two targets takes; default 12G")
        ->type_name("SIZE");
    add_set_option(up);
    add_data_loss_flag(up);
    add_timeout_option(up, 5min);
    start.add_option("NODE", name_, "Such as host-0")->required();
    add_timeout_option(start, 5min);
    stop.add_option("NODE", name_, "Such as host-0")->required();
    add_timeout_option(restart, 1h);
  }

  void add_disk_commands(CLI::App& disk) {
    CLI::App& create = add_admin_command(
        disk, "create", "Create all of the disks, or none", [this](AdminContext context) {
          return create_disks(context, names_, size_, get_policy(), timeout_);
        });
    create.add_option("NAME", names_, "The NBD export names")->required();
    add_size_option(create);
    add_single_writer_flag(create);

    CLI::App& list = add_admin_command(
        disk, "list", "List the disks",
        [this](AdminContext context) { return print_disks(context, format_, timeout_); });
    add_json_flag(list);

    CLI::App& resize = add_admin_command(
        disk, "resize", "Change the size of a disk", [this](AdminContext context) {
          return resize_disk(context, name_, size_, may_shrink_, timeout_);
        });
    resize.add_option("NAME", name_)->required();
    add_size_option(resize);
    resize.add_flag("--shrink", may_shrink_, "Allow a smaller size, which discards data");

    CLI::App& remove = add_admin_command(
        disk, "delete", "Delete disks that no host has open",
        [this](AdminContext context) { return delete_disks(context, names_, timeout_); });
    remove.add_option("NAME", names_)->required();

    CLI::App& info = add_admin_command(
        disk, "info", "Show a disk's allocated size, its policy and the hosts that have it open",
        [this](AdminContext context) {
          return print_disk_description(context, name_, format_, timeout_);
        });
    info.add_option("NAME", name_)->required();
    add_json_flag(info);

    CLI::App& rename = add_admin_command(
        disk, "rename", "Rename a disk that no host has open",
        [this](AdminContext context) { return rename_disk(context, name_, new_name_, timeout_); });
    rename.add_option("NAME", name_)->required();
    rename.add_option("NEW_NAME", new_name_)->required();

    CLI::App& set =
        add_admin_command(disk, "set", "Change the policy of a disk, which may be open",
                          [this](AdminContext context) {
                            return set_disk_policy(context, name_, get_policy(), timeout_);
                          });
    set.add_option("NAME", name_)->required();
    add_single_writer_flag(set).required();

    for (CLI::App* command : {&create, &list, &resize, &remove, &info, &rename, &set}) {
      add_timeout_option(*command, 2min);
    }
    add_image_commands(disk);
  }

  CLI::Option& add_single_writer_flag(CLI::App& command) {
    return *command.add_flag("--single-writer,!--shared", is_single_writer_,
                             "With --single-writer, a client's first write makes older writers on "
                             "other hosts stale; with --shared, any number of hosts can write");
  }

  DiskPolicy get_policy() const {
    return is_single_writer_ ? DiskPolicy::single_writer : DiskPolicy::shared;
  }

  void add_image_commands(CLI::App& disk) {
    CLI::App& importer = add_admin_command(
        disk, "import", "Create a disk from a raw image; convert other formats with qemu-img",
        [this](AdminContext context) {
          return import_disk(context, image_options_, get_policy(), timeout_);
        });
    CLI::App& exporter = add_admin_command(
        disk, "export", "Copy a disk to a raw image; convert to other formats with qemu-img",
        [this](AdminContext context) { return export_disk(context, image_options_, timeout_); });
    for (CLI::App* command : {&importer, &exporter}) {
      command->add_option("NAME", image_options_.disk_name, "The disk")->required();
      command->add_option("FILE", image_options_.path, "A file or a block device")->required();
      command
          ->add_option("--host", image_options_.host_name,
                       "The host that carries the data; default the first ready one")
          ->type_name("NODE");
      command->add_flag("--quiet", image_options_.is_quiet, "Print no progress");
      add_timeout_option(*command, 2min);
    }
    add_single_writer_flag(importer);
    importer.add_flag("--raw", image_options_.is_raw,
                      "Copy the bytes even if FILE has another format, such as qcow2");
    exporter.add_flag("--overwrite", image_options_.may_overwrite,
                      "Replace an existing file, or write to a block device");
  }

  void add_top_command() {
    CLI::App& top = add_admin_command(
        application_, "top", "Show live request rates and latencies of hosts and disks",
        [this](AdminContext context) { return print_top(context, top_options_, format_); });
    add_json_flag(top);
    add_duration_option(top, "--interval", top_options_.interval,
                        "The time that one report covers; default 1s");
    top.add_option(
        "--count", top_options_.report_count,
        "Number of reports, or 0 for no limit; default 0 for text on a terminal, otherwise 1");
    top.add_flag_callback(
        "--once", [this] { top_options_.report_count = 1; }, "The same as --count 1");
    top.add_option("--rows", top_options_.row_limit, "Rows of each text table; default 20");
  }

  void add_inspection_commands() {
    add_json_flag(
        add_admin_command(application_, "status", "Show the state of every node and shard",
                          [this](AdminContext context) { return print_status(context, format_); }));
    add_json_flag(
        add_admin_command(application_, "events", "Show recent fences, failovers and repairs",
                          [this](AdminContext context) { return print_events(context, format_); }));
    CLI::App& locks = add_admin_command(
        application_, "locks", "Show lock holders, waiters and the hottest ranges",
        [this](AdminContext context) { return print_locks(context, report_options_, format_); });
    add_json_flag(locks);
    add_duration_option(locks, "--interval", report_options_.sample_time,
                        "How long to measure the rates; default 500ms");
    locks.add_option("--top", report_options_.range_count, "How many ranges to show; default 20")
        ->check(CLI::Range(size_t{0}, max_reported_range_count));
    add_json_flag(add_admin_command(application_, "statistics",
                                    "Print the targets' counters as JSON",
                                    print_target_statistics));
    CLI::App& check = add_admin_command(
        application_, "check", "Verify the maps, bitmaps and journals, and compare the replicas",
        [this](AdminContext context) { return check_cluster(context, format_, timeout_); });
    add_json_flag(check);
    add_timeout_option(check, 1h);
    CLI::App& scrub = add_admin_command(
        application_, "scrub", "Verify every checksum and repair from the peer",
        [this](AdminContext context) { return scrub_targets(context, format_, timeout_); });
    add_json_flag(scrub);
    add_timeout_option(scrub, 24h);
  }

  // Adds a command that opens its first argument, DISK, through the socket of one host.
  CLI::App& add_application_command(CLI::App& parent, const char* name, const char* description,
                                    const std::function<Result<int>()>& action) {
    CLI::App& command = add_command(parent, name, description, [this, action] {
      Result<std::string> path = disk_.socket_path;
      if (path->empty()) {
        path = load_cluster_config().and_then(
            [this](const ClusterConfig& cluster) { return find_host_socket(cluster, name_); });
      }
      return path.map([this](const std::string& value) { disk_.socket_path = value; })
          .and_then(action)
          .map([this](int exit_status) { exit_status_ = exit_status; });
    });
    command.add_option("DISK", disk_.disk_name)->required();
    CLI::Option* host =
        command
            .add_option("--host", name_, "Default: the first host with a socket on this machine")
            ->type_name("NODE");
    command.add_option("--socket", disk_.socket_path, "A host's NBD socket; needs no --config")
        ->type_name("PATH")
        ->excludes(host);
    return command;
  }

  // CLI11 would split an argument such as "[a,b]" into a list.
  Status take_command_verbatim() {
    const auto separator = std::ranges::find(arguments_, "--");
    if (arguments_.end() - separator < 2 || separator[1] != lock_options_.command.at(0)) {
      return make_error(ErrorCode::invalid_argument, "expected `--` between DISK and COMMAND");
    }
    lock_options_.command.assign(separator + 1, arguments_.end());
    return {};
  }

  void add_application_commands() {
    const CLI::Validator size_transformer = make_unit_transformer(parse_size);
    CLI::App& lock = add_application_command(
        application_, "lock", "Run a command while holding a lock: lock DISK -- COMMAND...",
        [this] {
          return take_command_verbatim().and_then(
              [this] { return run_under_lock(disk_, lock_options_); });
        });
    lock.add_option("COMMAND", lock_options_.command, "Killed if the lock is lost")->required();
    lock.add_option("--offset", lock_options_.offset, "The start of the range; default 0")
        ->type_name("SIZE")
        ->transform(size_transformer);
    lock.add_option("--length", lock_options_.length, "Default: to the end of the disk")
        ->type_name("SIZE")
        ->transform(size_transformer);
    lock.add_flag("--shared", lock_options_.is_shared, "Default: exclusive");
    add_duration_option(lock, "--timeout", lock_options_.timeout, "Default: wait without limit")
        ->excludes(lock.add_flag("--try", lock_options_.is_try, "Fail if the range is taken"));

    CLI::App& compare = add_application_command(
        application_, "compare-and-write", "Atomically replace bytes that have an expected value",
        [this] { return compare_and_write(disk_, position_, expected_, replacement_); });
    compare.add_option("OFFSET", position_)->required()->transform(size_transformer);
    compare.add_option("EXPECTED", expected_, "Bytes in hexadecimal")->required();
    compare.add_option("REPLACEMENT", replacement_, "As many bytes in hexadecimal")->required();

    CLI::App& bit = *application_.add_subcommand("bit", "Atomically change one bit of a disk");
    for (const bool value : {true, false}) {
      add_application_command(bit, value ? "set" : "clear", "Print the bit's old value",
                              [this, value] { return assign_bit(disk_, position_, value); })
          .add_option("INDEX", position_, "Bit INDEX % 8 of byte INDEX / 8; 0 is the lowest")
          ->required()
          ->transform(size_transformer);
    }
  }

  void add_node_commands() {
    for (const NodeRole role : node_roles) {
      const std::string role_name = get_node_role_name(role);
      CLI::App& command = add_command(application_, role_name,
                                      fmt::format("Run one {} in the foreground{}", role_name,
                                                  role == NodeRole::host     ? ", or fence one"
                                                  : role == NodeRole::target ? ", or maintain one"
                                                                             : ""),
                                      [this, role] { return run_configured_node(role); });
      command.add_option("NODE", name_, "The node's name in the configuration");
      add_set_option(command);
    }
    CLI::App& fence = add_admin_command(
        *application_.get_subcommand("host"), "fence",
        "Fence a host, which drops its unflushed writes, and return once it is fenced",
        [this](AdminContext context) { return fence_host_by_name(context, name_, timeout_); });
    fence.add_option("NODE", name_)->required();
    add_timeout_option(fence, 1min);

    CLI::App& force = add_admin_command(
        application_, "force", "Declare the disk of a waiting monitor or target current",
        [this](AdminContext context) { return force_node(context, name_); });
    force.add_option("NODE", name_)->required();
    force.add_flag("--accept-data-loss")
        ->description("Saved writes are lost if the disk is not current")
        ->required();
  }

  Task<Status> apply_configuration(AdminContext context) const {
    const Result<size_t> count =
        co_await apply_config_file(context, cluster_options_.accepts_data_loss, timeout_);
    co_return count.map(
        [](size_t change_count) { fmt::print("changes applied: {}\n", change_count); });
  }

  void add_operation_commands() {
    CLI::App& apply = add_admin_command(
        *application_.get_subcommand("config"), "apply",
        "Give the running cluster the file's volume_size, min_copies, addresses and hosts",
        [this](AdminContext context) { return apply_configuration(context); });
    add_data_loss_flag(apply);

    CLI::App& target = *application_.get_subcommand("target");
    CLI::App& drain = add_admin_command(
        target, "drain", "Move all work off a target, which leaves one current copy of the data",
        [this](AdminContext context) { return drain_target(context, name_, timeout_); });
    CLI::App& undrain = add_admin_command(
        target, "undrain", "Return a drained target to service",
        [this](AdminContext context) { return undrain_target(context, name_, timeout_); });
    CLI::App& grow = add_command(
        target, "grow",
        "Grow a stopped target's store to target.store_size, or to the size of its device", [this] {
          return load_cluster_config().and_then([this](const ClusterConfig& cluster) {
            return find_node(cluster, name_).and_then([&](NodeReference node) {
              return grow_target_store(cluster, node);
            });
          });
        });
    for (CLI::App* command : {&drain, &undrain, &grow}) {
      command->add_option("NODE", name_)->required();
    }
    for (CLI::App* command : {&apply, &drain, &undrain}) {
      add_timeout_option(*command, 2min);
    }

    add_timeout_option(
        add_admin_command(
            application_, "wait", "Return when every node is healthy and the data is redundant",
            [this](AdminContext context) {
              return wait_for_cluster(context, {}, ReadinessGoal::redundant, timeout_);
            }),
        24h);
  }

  void add_setup_commands() {
    CLI::App& format = add_command(application_, "format",
                                   "Write the initial state of a new cluster's monitors or targets",
                                   [this] { return format_configured_nodes(); });
    format.add_option("NODE", names_, "Nodes whose data directories are on this machine")
        ->required();
    add_set_option(format);

    CLI::App& key = *application_.add_subcommand("key", "Manage the cluster key");
    add_command(key, "generate", "Write a new key file, and print a new cluster_id",
                [this] {
                  return generate_key_file(name_).map([] {
                    fmt::print("cluster_id = \"{}\"\n", format_cluster_id(generate_cluster_id()));
                  });
                })
        .add_option("FILE", name_)
        ->required();

    CLI::App& config = *application_.add_subcommand("config", "Inspect or apply the configuration");
    add_set_option(
        add_command(config, "check", "Validate the configuration and print what it sets", [this] {
          return load_cluster_config()
              .and_then([this](const ClusterConfig&) {
                return read_config_document(config_path_, cluster_options_.assignments);
              })
              .map([](const ConfigDocument& document) {
                fmt::print("{}", format_config_document(document));
              });
        }));
  }

  Status run_configured_node(NodeRole role) const {
    return load_cluster_config().and_then([&](const ClusterConfig& cluster) -> Status {
      const Result<NodeReference> node = find_node(cluster, name_);
      if (!node || node->role != role) {
        return make_error(ErrorCode::not_found, "{} has no {} named \"{}\"", config_path_,
                          get_node_role_name(role), name_);
      }
      return run_node(cluster, *node);
    });
  }

  Status format_configured_nodes() const {
    return load_cluster_config().and_then([this](const ClusterConfig& cluster) {
      Status status;
      for (const std::string& name : names_) {
        status = status.and_then([&] { return find_node(cluster, name); })
                     .and_then([&](NodeReference node) { return format_node(cluster, node); });
      }
      return status;
    });
  }

  CLI::App application_{"A replicated block volume that many hosts share and cache", "fencevol"};
  std::map<const CLI::App*, Function<Status()>> actions_;

  // The arguments of whichever command was given.
  std::vector<std::string> arguments_;
  std::string config_path_;
  std::string directory_;
  LocalClusterOptions cluster_options_;
  std::string name_;
  std::string new_name_;
  std::vector<std::string> names_;
  uint64_t size_ = 0;
  Duration timeout_{};
  OutputFormat format_ = OutputFormat::text;
  bool may_shrink_ = false;
  bool is_single_writer_ = false;
  ImageOptions image_options_;
  TopOptions top_options_;
  DiskLocation disk_;
  LockOptions lock_options_;
  LockReportOptions report_options_;
  uint64_t position_ = 0;
  std::string expected_;
  std::string replacement_;

  int exit_status_ = EXIT_SUCCESS;  // Of a command that returns no error.
};

}  // namespace
}  // namespace fencevol

int main(int argument_count, char** arguments) {
  try {
    fencevol::raise_resource_limits();
    return fencevol::CommandLine().run(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "fencevol: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
