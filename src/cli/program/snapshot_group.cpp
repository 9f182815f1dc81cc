// The options of `snapshot ...`.
#include "cli/commands/snapshot_commands.h"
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
    list.add_option("DISK", names_, "Default every disk");
    list.add_flag("--no-usage", omits_usage_, "Do not measure the space, which reads each map");
    line_.add_json_outcome_flag(list, /*is_change=*/false);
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
      line_.add_json_outcome_flag(*command);
      line_.add_timeout_option(*command, 10min);
    }
  }

 private:
  CommandLine& line_;
  std::vector<std::string> names_;
  bool is_repetition_ = false;
  bool omits_usage_ = false;
};

}  // namespace

std::unique_ptr<CommandGroup> add_snapshot_group(CommandLine& line) {
  return std::make_unique<SnapshotGroup>(line);
}

}  // namespace fencevol
