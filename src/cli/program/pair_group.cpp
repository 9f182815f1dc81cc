// The options of `pair ...`.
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
        [this](AdminContext context) { return reopen_pair(context, PairIndex{index_}); });
    for (CLI::App* command : {&remove, &reopen}) {
      command->add_option("PAIR", index_, "The pair's index")
          ->required()
          ->check(CLI::Range(0U, max_pair_count - 1));
    }
  }

 private:
  CommandLine& line_;
  uint32_t index_ = 0;
  std::optional<PairIndex> destination_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_pair_group(CommandLine& line) {
  return std::make_unique<PairGroup>(line);
}

}  // namespace fencevol
