#include "cli/program/command_line.h"

#include "base/config_loader.h"
#include "base/release.h"
#include "cli/commands/application_commands.h"

namespace fencevol {
namespace {

constexpr int usage_exit_status = 2;

// CLI11 splits a value "[a,b]" of an option with several values into a list, and takes "++" for the
// end of a subcommand. Such arguments are parsed with this suffix, which no argument can contain.
constexpr char verbatim_suffix = '\0';

// In the reversed order that CLI11 takes.
std::vector<std::string> escape_arguments(std::span<const std::string> arguments) {
  std::vector<std::string> escaped(arguments.rbegin(), arguments.rend());
  for (std::string& argument : escaped) {
    if (argument.ends_with(']') || argument == "++") {
      argument += verbatim_suffix;
    }
  }
  return escaped;
}

void add_unescape_transforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](std::string value) {
      std::erase(value, verbatim_suffix);
      return value;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_unescape_transforms(*subcommand);
  }
}

}  // namespace

CommandLine::CommandLine() {
  // A required or needed flag would otherwise count as given in the form --flag=false.
  application_.option_defaults()->disable_flag_override();
  application_.set_version_flag("--version", "fencevol " + get_own_release().name);
  application_.add_option("-c,--config", config_path_, "The cluster's TOML file")
      ->envname("FENCEVOL_CONFIG")
      ->type_name("FILE");
  application_.fallthrough()->require_subcommand(0, 1);
}

int CommandLine::run_command(int argument_count, char** arguments) {
  arguments_.assign(arguments, arguments + argument_count);
  add_unescape_transforms(application_);
  try {
    application_.parse(escape_arguments(std::span(arguments_).subspan(argument_count > 0 ? 1 : 0)));
  } catch (const CLI::ParseError& error) {
    return application_.exit(error) == 0 ? EXIT_SUCCESS : report_usage_error(error.what());
  }
  const CLI::App* command = find_selected_command();
  if (!actions_.contains(command)) {
    print_to_standard_error(application_.help());
    return report_usage_error("expected a subcommand");
  }
  const bool is_output_reserved = commands_with_reserved_output_.contains(command);
  if (format_ == OutputFormat::json && !is_output_reserved) {
    capture_text_output();
  }
  const Status status = actions_.at(command)();
  if (!status) {
    std::fflush(stdout);
    print_note(status.error().message);
  }
  if (format_ == OutputFormat::json) {
    print_json_outcome(status, is_output_reserved);
  }
  if (const Status output_status = flush_output(); status && !output_status) {
    if (commands_with_required_output_.contains(command)) {
      // The reader has closed its pipe on purpose, as in `disk list | head`.
      if (output_status.error().code != ErrorCode::connection_closed) {
        print_note(output_status.error().message);
      }
      return EXIT_FAILURE;
    }
    print_note(output_status.error().message + "; the command has taken effect");
  }
  return status ? exit_status_ : EXIT_FAILURE;
}

const CLI::App* CommandLine::find_selected_command() const {
  const CLI::App* command = &application_;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  return command;
}

// The parser may have stopped before the flag --json.
int CommandLine::report_usage_error(const std::string& message) const {
  if (std::ranges::find(arguments_, "--json") < std::ranges::find(arguments_, "--")) {
    print_json_outcome(make_error(ErrorCode::invalid_argument, "{}", message),
                       commands_with_reserved_output_.contains(find_selected_command()));
  }
  return usage_exit_status;
}

CLI::App& CommandLine::add_command(CLI::App& parent, const std::string& name,
                                   const std::string& description, Function<Status()> action) {
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_flag_callback(
      "--json", [this] { format_ = OutputFormat::json; },
      "Print JSON, with a stable code for an error");
  actions_.emplace(command, std::move(action));
  return *command;
}

CLI::App& CommandLine::add_admin_command(
    CLI::App& parent, const char* name, const char* description,
    const std::function<Task<Status>(AdminContext)>& create_task) {
  return add_command(parent, name, description, [this, create_task] {
    return load_cluster_config().and_then(
        [&](const ClusterConfig& cluster) { return run_admin_command(cluster, create_task); });
  });
}

void CommandLine::add_timeout_option(CLI::App& command, Duration default_timeout) {
  command.preparse_callback([this, default_timeout](size_t) { timeout_ = default_timeout; });
  add_duration_option(command, "--timeout", timeout_,
                      "How long to wait; default " + format_duration(default_timeout));
}

void CommandLine::add_socket_options(CLI::App& command) {
  CLI::Option* host =
      command
          .add_option("--host", host_name_, "Default: the first host with a socket on this machine")
          ->type_name("NODE");
  command.add_option("--socket", socket_path_, "A host's NBD socket; needs no --config")
      ->type_name("PATH")
      ->excludes(host);
}

Result<std::string> CommandLine::find_socket_path() const {
  if (!socket_path_.empty()) {
    return socket_path_;
  }
  return load_cluster_config().and_then(
      [this](const ClusterConfig& cluster) { return find_host_socket(cluster, host_name_); });
}

void CommandLine::add_pair_option(CLI::App& command) {
  command
      .add_option_function<uint32_t>(
          "--pair", [this](uint32_t index) { pair_ = PairIndex{index}; },
          "The pair that stores the data; default the one with the lowest load")
      ->check(CLI::Range(0U, max_pair_count - 1));
}

void CommandLine::add_policy_flags(CLI::App& command) {
  CLI::Option* single_writer =
      command.add_flag("--single-writer")
          ->description("One process writes at a time, as a VM needs; the default for a new disk");
  command
      .add_flag("--shared", is_shared_,
                "Any number of processes can write, as a cluster file system needs")
      ->excludes(single_writer);
}

void add_transfer_options(CLI::App& command, std::string& host_name, bool& is_quiet) {
  command
      .add_option("--host", host_name,
                  "The host that carries the data; default the first ready one")
      ->type_name("NODE");
  command.add_flag("--quiet", is_quiet, "Print no progress");
}

void CommandLine::add_set_option(CLI::App& command) {
  command.add_option("--set", assignments_, "Set a configuration key")
      ->type_name("[NODE:]KEY=VALUE")
      ->allow_extra_args(false);
}

Result<ClusterConfig> CommandLine::load_cluster_config() const {
  if (config_path_.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "this command needs --config FILE or the variable FENCEVOL_CONFIG");
  }
  // ErrorCode::not_found for the file would tell a program that its disk does not exist.
  return load_config(config_path_, assignments_).map_error([](Error error) {
    return Error{ErrorCode::invalid_argument, std::move(error.message)};
  });
}

void add_data_loss_flag(CLI::App& command, bool& accepts_data_loss) {
  command.add_flag(
      "--accept-data-loss", accepts_data_loss,
      "Allow a lower min_copies, and end the waits for the hosts' records of moved targets");
}

}  // namespace fencevol
