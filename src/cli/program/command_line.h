// The tree of commands, and the options that several groups of commands share.
#pragma once

#include <CLI/CLI.hpp>

#include <set>

#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

class CommandLine {
 public:
  CommandLine();

  // Parses the arguments, runs the command that they name, and returns the exit status.
  int run_command(int argument_count, char** arguments);

  CLI::App& get_root() { return application_; }
  // Every command has the flag --json.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        Function<Status()> action);
  // Adds a command that loads the configuration and runs a task against the cluster.
  CLI::App& add_admin_command(CLI::App& parent, const char* name, const char* description,
                              const std::function<Task<Status>(AdminContext)>& create_task);
  void add_timeout_option(CLI::App& command, Duration default_timeout);
  // For a command that uses the NBD socket of one host.
  void add_socket_options(CLI::App& command);
  // For a command whose standard output carries data: --json prints to the standard error.
  void reserve_output(const CLI::App& command) { commands_with_reserved_output_.insert(&command); }
  // For a command whose output is its result: it fails if that cannot be written. The exit status
  // of any other command tells only whether its change has succeeded.
  CLI::App& require_output(CLI::App& command) {
    commands_with_required_output_.insert(&command);
    return command;
  }
  void add_set_option(CLI::App& command);
  void add_pair_option(CLI::App& command);
  void add_policy_flags(CLI::App& command);

  // These are for actions, which run after the parsing.
  const std::vector<std::string>& get_arguments() const { return arguments_; }
  const std::string& get_config_path() const { return config_path_; }
  const std::vector<std::string>& get_assignments() const { return assignments_; }
  Duration get_timeout() const { return timeout_; }
  OutputFormat get_format() const { return format_; }
  std::optional<PairIndex> get_pair() const { return pair_; }
  DiskPolicy get_policy() const {
    return is_shared_ ? DiskPolicy::shared : DiskPolicy::single_writer;
  }
  Result<ClusterConfig> load_cluster_config() const;
  Result<std::string> find_socket_path() const;
  // Applies if the action returns no error.
  void set_exit_status(int exit_status) { exit_status_ = exit_status; }

 private:
  const CLI::App* find_selected_command() const;
  int report_usage_error(const std::string& message) const;

  CLI::App application_{"A replicated block volume that many hosts share and cache", "fencevol"};
  std::map<const CLI::App*, Function<Status()>> actions_;
  std::vector<std::string> arguments_;
  std::string config_path_;
  std::vector<std::string> assignments_;
  std::string host_name_;
  std::string socket_path_;
  Duration timeout_{};
  OutputFormat format_ = OutputFormat::text;
  std::optional<PairIndex> pair_;
  bool is_shared_ = false;
  std::set<const CLI::App*> commands_with_reserved_output_;
  std::set<const CLI::App*> commands_with_required_output_;
  int exit_status_ = EXIT_SUCCESS;
};

// Holds the option values of some commands, and must exist while run_command() runs.
class CommandGroup {
 public:
  virtual ~CommandGroup() = default;
};

std::unique_ptr<CommandGroup> add_cluster_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_disk_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_snapshot_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_inspection_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_application_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_attachment_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_pair_group(CommandLine& line);
std::unique_ptr<CommandGroup> add_node_group(CommandLine& line);

void add_transfer_options(CLI::App& command, std::string& host_name, bool& is_quiet);
void add_data_loss_flag(CLI::App& command, bool& accepts_data_loss);

// Lets an option of type uint64_t accept the text that `parse` does.
template <class Parser>
CLI::Validator make_unit_transformer(Parser parse) {
  return {[parse](std::string& text) {
            const Result<uint64_t> value = parse(text);
            text = std::to_string(value.value_or(0));
            return value ? std::string() : value.error().message;
          },
          ""};
}

// `value` is a Duration or an optional one.
template <class Value>
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Value& value,
                                 const std::string& description) {
  return command
      .add_option_function<uint64_t>(
          name, [&value](uint64_t ticks) { value = Duration(ticks); }, description)
      ->type_name("DURATION")
      ->transform(make_unit_transformer([](const std::string& text) {
        return parse_duration(text).map([](Duration time) -> uint64_t { return time.count(); });
      }));
}

}  // namespace fencevol
