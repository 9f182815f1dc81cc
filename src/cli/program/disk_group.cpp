// The options of `disk ...`.
#include "cli/commands/disk_commands.h"
#include "cli/commands/disk_inventory.h"
#include "cli/commands/image_commands.h"
#include "cli/commands/move_commands.h"
#include "cli/commands/snapshot_commands.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

Result<uint64_t> parse_bandwidth_limit(const std::string& text) {
  Result<uint64_t> limit = parse_size(text);
  if (limit && *limit != 0 && *limit < DiskLimits::min_bytes_per_second) {
    return make_error(ErrorCode::invalid_argument, "{} bytes per second is below the minimum of {}",
                      *limit, format_size(DiskLimits::min_bytes_per_second));
  }
  return limit;
}

class DiskGroup final : public CommandGroup {
 public:
  explicit DiskGroup(CommandLine& line) : line_(line) {
    add_disk_commands(*line.get_root().add_subcommand("disk", "Manage thin disks"));
  }

 private:
  void add_disk_commands(CLI::App& disk) {
    CLI::App& create = line_.add_admin_command(
        disk, "create", "Create disks, or none if a name is invalid or taken",
        [this](AdminContext context) {
          context.pair = line_.get_pair();
          return (is_repetition_ ? create_missing_disks : create_disks)(
              context, names_, size_, line_.get_policy(), line_.get_timeout());
        });
    create.add_option("NAME", names_, "The NBD export names")->required();
    create.add_flag("--if-not-exists", is_repetition_,
                    "Skip the disks that exist with this size and policy");
    add_size_option(create);
    line_.add_policy_flags(create);
    line_.add_pair_option(create);

    CLI::App& list =
        line_.add_admin_command(disk, "list", "List the disks", [this](AdminContext context) {
          return (shows_usage_ ? print_disk_usage : print_disks)(context, line_.get_format(),
                                                                 line_.get_timeout());
        });
    line_.require_output(list);
    list.add_flag("--usage", shows_usage_,
                  "Add the stored bytes, policy and hosts, which reads each map");

    CLI::App& resize = line_.add_admin_command(
        disk, "resize", "Change the size of a disk", [this](AdminContext context) {
          return resize_disk(context, name_, size_, may_shrink_, line_.get_timeout());
        });
    resize.add_option("NAME", name_)->required();
    add_size_option(resize);
    resize.add_flag("--shrink", may_shrink_, "Allow a smaller size, which discards data");

    CLI::App& remove = line_.add_admin_command(
        disk, "delete", "Delete disks that no host has open", [this](AdminContext context) {
          return (is_repetition_ ? delete_existing_disks : delete_disks)(context, names_,
                                                                         line_.get_timeout());
        });
    remove.add_option("NAME", names_)->required();
    remove.add_flag("--if-exists", is_repetition_, "Skip the disks that do not exist");

    CLI::App& info = line_.add_admin_command(
        disk, "info", "Show a disk's allocated size, its policy and the hosts that have it open",
        [this](AdminContext context) {
          return print_disk_description(context, name_, line_.get_format(), line_.get_timeout());
        });
    line_.require_output(info);
    info.add_option("NAME", name_)->required();

    CLI::App& rename = line_.add_admin_command(
        disk, "rename", "Rename a disk that no host has open", [this](AdminContext context) {
          return rename_disk(context, name_, new_name_, line_.get_timeout());
        });
    rename.add_option("NAME", name_)->required();
    rename.add_option("NEW_NAME", new_name_)->required();

    CLI::App& set = line_.add_admin_command(
        disk, "set", "Change the policy or write mode of closed disks, or any disk's limits",
        [this](AdminContext context) {
          return change_disks(context, names_, settings_, limits_, line_.get_timeout());
        });
    set.add_option("NAME", names_)->required();
    line_.add_policy_flags(set);
    // It lets an attachment resume after every automatic fence. It is off because each write then
    // costs a commit; use it for a VM that must not restart (journal/host-recovery.md).
    CLI::Option* write_through = set.add_flag_callback(
        "--write-through", [this] { settings_.is_write_through = true; },
        "Commit each write before its reply, so that no fence or crash of a host loses one");
    set.add_flag_callback(
           "--write-back", [this] { settings_.is_write_through = false; },
           "Cache writes until a flush or the write-back; the default for a new disk")
        ->excludes(write_through);
    add_limit_options(set);
    set.parse_complete_callback([this, &set] {
      if (set.count("--single-writer") + set.count("--shared") > 0) {
        settings_.policy = line_.get_policy();
      }
      if (!settings_.policy && !settings_.is_write_through && limits_.is_empty()) {
        throw CLI::RequiredError(
            "--iops-limit, --bandwidth-limit, --write-through, --write-back, --single-writer or "
            "--shared");
      }
    });

    CLI::App& release = line_.add_admin_command(
        disk, "release", "Close a disk for the clients that have not reconnected since a restart",
        [this](AdminContext context) { return release_disk(context, name_, line_.get_timeout()); });
    release.add_option("NAME", name_)->required();

    for (CLI::App* command : {&create, &list, &resize, &remove, &info, &rename, &set, &release}) {
      line_.add_timeout_option(*command, 2min);
    }
    add_move_command(disk);
    add_clone_command(disk);
    add_image_commands(disk);
  }

  void add_move_command(CLI::App& disk) {
    CLI::App& move = line_.add_admin_command(
        disk, "move", "Move a disk to another pair, also while a VM uses it",
        [this](AdminContext context) {
          return move_disk(context, name_, *line_.get_pair(), line_.get_timeout());
        });
    move.add_option("NAME", name_)->required();
    line_.add_pair_option(move);
    move.get_option("--pair")->description("The destination")->required();
    line_.add_timeout_option(move, 24h);
  }

  void add_clone_command(CLI::App& disk) {
    CLI::App& clone = line_.add_admin_command(
        disk, "clone", "Create disks with the content of a snapshot, without copying it",
        [this](AdminContext context) {
          context.pair = line_.get_pair();
          clone_request_.policy = line_.get_policy();
          return clone_snapshot(context, clone_request_, is_full_copy_, line_.get_timeout());
        });
    clone.add_option("SNAPSHOT", clone_request_.snapshot, "The template")
        ->required()
        ->type_name("DISK@SNAPSHOT");
    clone.add_option("NAME", clone_request_.names, "The new disks")->required();
    CLI::Option* full =
        clone.add_flag("--full", is_full_copy_, "Copy the data, so that the disks share none");
    clone
        .add_flag("--if-not-exists", clone_request_.may_exist,
                  "Skip the names that are already clones of this snapshot")
        ->excludes(full);
    line_.add_policy_flags(clone);
    line_.add_pair_option(clone);
    clone.get_option("--pair")->description(
        "Default the snapshot's pair; another one implies --full");
    line_.add_timeout_option(clone, 2min);
  }

  void add_image_commands(CLI::App& disk) {
    CLI::App& importer = line_.add_admin_command(
        disk, "import", "Create a disk from a raw image; convert other formats with qemu-img",
        [this](AdminContext context) {
          context.pair = line_.get_pair();
          return import_disk(context, image_options_, line_.get_policy(), line_.get_timeout());
        });
    CLI::App& exporter = line_.add_admin_command(
        disk, "export",
        "Copy a disk or a snapshot to a raw image; convert to other formats with qemu-img",
        [this](AdminContext context) {
          return export_disk(context, image_options_, line_.get_timeout());
        });
    for (CLI::App* command : {&importer, &exporter}) {
      command->add_option("NAME", image_options_.disk_name, "The disk")->required();
      command->add_option("FILE", image_options_.path, "A file or a block device")
          ->required()
          ->check([](const std::string& path) {
            return path == "-" ? "standard input and output are not supported; see `fencevol "
                                 "snapshot export`"
                               : "";
          });
      add_transfer_options(*command, image_options_.host_name, image_options_.is_quiet);
      line_.add_timeout_option(*command, 2min);
    }
    line_.add_policy_flags(importer);
    line_.add_pair_option(importer);
    exporter.add_flag("--salvage", image_options_.salvages,
                      "Write zeros in place of unreadable ranges, and list them");
    importer.add_flag("--raw", image_options_.is_raw,
                      "Copy the bytes even if FILE has another format, such as qcow2");
    importer.add_flag(
        "--immutable", image_options_.is_immutable,
        "No machine writes FILE; required for a block device or a network file system");
    exporter.add_flag("--overwrite", image_options_.may_overwrite,
                      "Replace an existing file, or write to a block device");
    exporter.add_flag("--allow-changes", image_options_.allows_changes,
                      "Read the disk only once, and succeed even if a client writes to it");
  }

  void add_size_option(CLI::App& command) {
    command.add_option("--size", size_, "The disk's size, such as 3G")
        ->required()
        ->type_name("SIZE")
        ->transform(make_unit_transformer(parse_size));
  }

  void add_limit_options(CLI::App& command) {
    command
        .add_option("--iops-limit", limits_.requests_per_second,
                    "Reads, writes and trims per second on each host; 0 removes the limit")
        ->type_name("COUNT")
        ->check(CLI::Range(int64_t{0}, int64_t{1'000'000'000}));
    command
        .add_option("--bandwidth-limit", limits_.bytes_per_second,
                    "Bytes read and written per second on each host; 0 removes the limit")
        ->type_name("SIZE")
        ->transform(make_unit_transformer(parse_bandwidth_limit));
  }

  CommandLine& line_;
  std::string name_;
  std::string new_name_;
  std::vector<std::string> names_;
  uint64_t size_ = 0;
  bool may_shrink_ = false;
  bool is_repetition_ = false;
  bool shows_usage_ = false;
  bool is_full_copy_ = false;
  CloneRequest clone_request_;
  DiskSettings settings_;
  DiskLimitsChange limits_;
  ImageOptions image_options_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_disk_group(CommandLine& line) {
  return std::make_unique<DiskGroup>(line);
}

}  // namespace fencevol
