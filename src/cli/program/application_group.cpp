// The options of `lock`, `compare-and-write` and `bit`.
#include "cli/commands/application_commands.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

class ApplicationGroup final : public CommandGroup {
 public:
  explicit ApplicationGroup(CommandLine& line) : line_(line) { add_application_commands(); }

 private:
  void add_application_commands() {
    const CLI::Validator size_transformer = make_unit_transformer(parse_size);
    CLI::App& lock = add_application_command(
        line_.get_root(), "lock", "Run a command while holding a lock: lock DISK -- COMMAND...",
        [this] {
          return take_command_verbatim().and_then(
              [this] { return run_under_lock(disk_, lock_options_); });
        });
    line_.reserve_output(lock);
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
        line_.get_root(), "compare-and-write",
        "Atomically replace bytes that have an expected value",
        [this] { return compare_and_write(disk_, position_, expected_, replacement_); });
    compare.add_option("OFFSET", position_)->required()->transform(size_transformer);
    compare.add_option("EXPECTED", expected_, "Bytes in hexadecimal")->required();
    compare.add_option("REPLACEMENT", replacement_, "As many bytes in hexadecimal")->required();

    CLI::App& bit = *line_.get_root().add_subcommand("bit", "Atomically change one bit of a disk");
    for (const bool value : {true, false}) {
      CLI::App& command =
          add_application_command(bit, value ? "set" : "clear", "Print the bit's old value",
                                  [this, value] { return assign_bit(disk_, position_, value); });
      line_.require_output(command)
          .add_option("INDEX", position_, "Bit INDEX % 8 of byte INDEX / 8; 0 is the lowest")
          ->required()
          ->transform(size_transformer);
    }
  }

  // Adds a command that opens its first argument, DISK, through the socket of one host.
  CLI::App& add_application_command(CLI::App& parent, const char* name, const char* description,
                                    const std::function<Result<int>()>& action) {
    CLI::App& command = line_.add_command(parent, name, description, [this, action] {
      return line_.find_socket_path()
          .map([this](const std::string& value) { disk_.socket_path = value; })
          .and_then(action)
          .map([this](int exit_status) {
            line_.set_exit_status(exit_status);
            set_outcome_field("exit_status", exit_status);
          });
    });
    command.add_option("DISK", disk_.disk_name)->required();
    line_.add_socket_options(command);
    return command;
  }

  // CLI11 would take options of fencevol, and another "--", out of the command.
  Status take_command_verbatim() {
    const std::vector<std::string>& arguments = line_.get_arguments();
    const auto separator = std::ranges::find(arguments, "--");
    if (arguments.end() - separator < 2 || separator[1] != lock_options_.command.at(0)) {
      return make_error(ErrorCode::invalid_argument, "expected `--` between DISK and COMMAND");
    }
    lock_options_.command.assign(separator + 1, arguments.end());
    return {};
  }

  CommandLine& line_;
  DiskLocation disk_;
  LockOptions lock_options_;
  uint64_t position_ = 0;
  std::string expected_;
  std::string replacement_;
};

}  // namespace

std::unique_ptr<CommandGroup> add_application_group(CommandLine& line) {
  return std::make_unique<ApplicationGroup>(line);
}

}  // namespace fencevol
