// The options of the commands that report or verify the cluster's state.
#include "cli/commands/check_commands.h"
#include "cli/commands/locks_command.h"
#include "cli/commands/maintenance_commands.h"
#include "cli/commands/status_command.h"
#include "cli/commands/top_command.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

class InspectionGroup final : public CommandGroup {
 public:
  explicit InspectionGroup(CommandLine& line) : line_(line) {
    add_inspection_commands();
    add_top_command();
    for (const char* name : {"status", "events", "locks", "statistics", "check", "scrub", "top"}) {
      line.require_output(*line.get_root().get_subcommand(name));
    }
  }

 private:
  void add_inspection_commands() {
    line_.add_admin_command(
        line_.get_root(), "status", "Show the state of every node and shard",
        [this](AdminContext context) { return print_status(context, line_.get_format()); });
    line_.add_admin_command(
        line_.get_root(), "events", "Show recent fences, failovers and repairs",
        [this](AdminContext context) { return print_events(context, line_.get_format()); });
    CLI::App& locks = line_.add_admin_command(
        line_.get_root(), "locks", "Show lock holders, waiters and the hottest ranges",
        [this](AdminContext context) {
          return print_locks(context, report_options_, line_.get_format());
        });
    add_duration_option(locks, "--interval", report_options_.sample_time,
                        "How long to measure the rates; default 500ms");
    locks.add_option("--top", report_options_.range_count, "How many ranges to show; default 20")
        ->check(CLI::Range(size_t{0}, max_reported_range_count));
    line_.add_admin_command(line_.get_root(), "statistics", "Print the targets' counters as JSON",
                            print_target_statistics);
    CLI::App& check = line_.add_admin_command(
        line_.get_root(), "check",
        "Verify the maps, bitmaps and journals, and compare the replicas",
        [this](AdminContext context) {
          return check_cluster(context, check_options_, line_.get_format(), line_.get_timeout());
        });
    CLI::Option* repair = check.add_flag(
        "--repair", check_options_.repairs,
        "Rebuild lost metadata, free leaked extents, and list the data that is lost");
    check
        .add_option("--zero-lost", check_options_.zeroed_disks,
                    "Make the lost data of these disks read as zeros instead of failing")
        ->type_name("DISK")
        ->needs(repair);
    check
        .add_option(
            "--accept-unverified", check_options_.accepted_disks,
            "Make these disks' data of release 0.1.0 readable, although it may be another disk's")
        ->type_name("DISK")
        ->needs(repair);
    check
        .add_flag("--allow-degraded", check_options_.allows_degraded,
                  "Give up unreadable blocks although a target may have intact copies")
        ->needs(repair);
    line_.add_timeout_option(check, 1h);
    CLI::App& scrub = line_.add_admin_command(
        line_.get_root(), "scrub", "Verify every checksum and repair from the peer",
        [this](AdminContext context) {
          return scrub_targets(context, line_.get_format(), line_.get_timeout());
        });
    line_.add_timeout_option(scrub, 24h);
  }

  void add_top_command() {
    CLI::App& top = line_.add_admin_command(
        line_.get_root(), "top", "Show live request rates and latencies of hosts and disks",
        [this](AdminContext context) {
          return print_top(context, top_options_, line_.get_format());
        });
    add_duration_option(top, "--interval", top_options_.interval,
                        "The time that one report covers; default 1s");
    top.add_option(
        "--count", top_options_.report_count,
        "Number of reports, or 0 for no limit; default 0 for text on a terminal, otherwise 1");
    top.add_flag_callback(
        "--once", [this] { top_options_.report_count = 1; }, "The same as --count 1");
    top.add_option("--rows", top_options_.row_limit, "Rows of each text table; default 20");
  }

  CommandLine& line_;
  LockReportOptions report_options_;
  CheckOptions check_options_;
  TopOptions top_options_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_inspection_group(CommandLine& line) {
  return std::make_unique<InspectionGroup>(line);
}

}  // namespace fencevol
