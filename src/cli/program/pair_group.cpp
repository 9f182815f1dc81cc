// The options of `pair ...`.
#include "cli/commands/balance_command.h"
#include "cli/commands/force_command.h"
#include "cli/commands/move_commands.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

class PairGroup final : public CommandGroup {
 public:
  explicit PairGroup(CommandLine& line) : line_(line) {
    CLI::App& pair = *line.get_root().add_subcommand("pair", "Manage pairs of targets");
    CLI::App& remove = line.add_admin_command(
        pair, "remove", "Close a pair to new disks, and move its disks to another",
        [this](AdminContext context) {
          return empty_pair(context, PairIndex{index_}, destination_, line_.get_timeout());
        });
    remove
        .add_option_function<uint32_t>(
            "--to", [this](uint32_t index) { destination_ = PairIndex{index}; },
            "The destination; default the pair that a new disk would get")
        ->check(CLI::Range(0U, max_pair_count - 1));
    line.add_timeout_option(remove, 7 * 24h);
    CLI::App& reopen = line.add_admin_command(
        pair, "reopen", "Let a pair accept new disks again after `pair remove`",
        [this](AdminContext context) {
          return reopen_pair(context, PairIndex{index_}, line_.get_timeout());
        });
    line.add_timeout_option(reopen, 30s);
    CLI::App& reset = line.add_admin_command(
        pair, "reset", "Give up the disks of a pair that has lost both stores, and start it empty",
        [this](AdminContext context) { return reset_pair(context, PairIndex{index_}); });
    reset.add_flag("--accept-data-loss")
        ->description("The pair's former stores can never be used again")
        ->required();
    for (CLI::App* command : {&remove, &reopen, &reset}) {
      command->add_option("PAIR", index_, "The pair's index")
          ->required()
          ->check(CLI::Range(0U, max_pair_count - 1));
    }
    add_balance_command(pair);
  }

 private:
  void add_balance_command(CLI::App& pair) {
    CLI::App& balance = line_.add_admin_command(
        pair, "balance", "Move busy disks until the pairs have about the same request rate",
        [this](AdminContext context) {
          return balance_pairs(context, balance_options_, line_.get_timeout());
        });
    add_duration_option(balance, "--interval", balance_options_.interval,
                        "How long to measure the rates; default 10s");
    balance.add_option("--exclude", balance_options_.excluded_prefixes,
                       "Keep the disks whose names start with one of these in their pairs");
    balance.add_option("--jobs", balance_options_.concurrency, "Concurrent moves; default 2")
        ->check(CLI::Range(1, 256));
    balance.add_flag("--dry-run", balance_options_.is_dry_run, "Only print the moves");
    line_.add_timeout_option(balance, 24h);
  }

  CommandLine& line_;
  BalanceOptions balance_options_;
  uint32_t index_ = 0;
  std::optional<PairIndex> destination_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_pair_group(CommandLine& line) {
  return std::make_unique<PairGroup>(line);
}

}  // namespace fencevol
