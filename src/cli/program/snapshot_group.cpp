// The options of `snapshot ...`.
#include "cli/commands/snapshot_commands.h"
#include "cli/commands/stream_commands.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

class SnapshotGroup final : public CommandGroup {
 public:
  explicit SnapshotGroup(CommandLine& line) : line_(line) {
    CLI::App& snapshot = *line.get_root().add_subcommand("snapshot", "Manage snapshots of disks");
    CLI::App& create = line_.add_admin_command(
        snapshot, "create", "Create snapshots of one instant, also of running disks",
        [this](AdminContext context) {
          return create_snapshots(context, {names_, is_repetition_}, line_.get_timeout());
        });
    create.add_flag("--if-not-exists", is_repetition_,
                    "Succeed without a change if all of them exist");

    CLI::App& list =
        line_.add_admin_command(snapshot, "list", "List snapshots, and the space that each holds",
                                [this](AdminContext context) {
                                  return print_snapshots(context, names_, !omits_usage_,
                                                         line_.get_format(), line_.get_timeout());
                                });
    line_.require_output(list);
    list.add_option("DISK", names_, "Default every disk");
    list.add_flag("--no-usage", omits_usage_, "Do not measure the space, which reads each map");
    line_.add_timeout_option(list, 10min);

    CLI::App& remove = line_.add_admin_command(
        snapshot, "delete", "Delete snapshots that no host has open; their clones keep the data",
        [this](AdminContext context) {
          return delete_snapshots(context, {names_, is_repetition_}, line_.get_timeout());
        });
    remove.add_flag("--if-exists", is_repetition_, "Skip those that do not exist");

    CLI::App& roll_back = line_.add_admin_command(
        snapshot, "rollback", "Replace the content of closed disks by that of their snapshots",
        [this](AdminContext context) {
          return roll_back_disks(context, {names_}, line_.get_timeout());
        });

    for (CLI::App* command : {&create, &remove, &roll_back}) {
      command->add_option("SNAPSHOT", names_)->required()->type_name("DISK@SNAPSHOT");
      line_.add_timeout_option(*command, 10min);
    }
    add_stream_commands(snapshot);
  }

 private:
  void add_stream_commands(CLI::App& snapshot) {
    CLI::App& exporter = line_.add_admin_command(
        snapshot, "export", "Write a snapshot, or the difference of two, to the standard output",
        [this](AdminContext context) {
          return export_stream(context, stream_options_, line_.get_timeout());
        });
    line_.reserve_output(exporter);
    exporter.add_option("SNAPSHOT", stream_options_.name)->required()->type_name("DISK@SNAPSHOT");
    exporter
        .add_option("--since", stream_options_.base_name,
                    "Write only the changes since this older snapshot of the disk")
        ->type_name("SNAPSHOT")
        ->check([](const std::string& name) { return name.empty() ? "it is empty" : ""; });

    CLI::App& importer = line_.add_admin_command(
        snapshot, "import", "Create or update a disk and its snapshot from the standard input",
        [this](AdminContext context) {
          context.pair = line_.get_pair();
          return import_stream(context, stream_options_, line_.get_policy(), line_.get_timeout());
        });
    importer.add_option("DISK", stream_options_.name, "A full stream creates it")->required();
    line_.add_policy_flags(importer);
    line_.add_pair_option(importer);

    for (CLI::App* command : {&exporter, &importer}) {
      add_transfer_options(*command, stream_options_.host_name, stream_options_.is_quiet);
      line_.add_timeout_option(*command, 2min);
    }
  }

  CommandLine& line_;
  std::vector<std::string> names_;
  bool is_repetition_ = false;
  bool omits_usage_ = false;
  StreamOptions stream_options_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_snapshot_group(CommandLine& line) {
  return std::make_unique<SnapshotGroup>(line);
}

}  // namespace fencevol
