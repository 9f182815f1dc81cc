// The options of `attach`, `handover`, `detach`, `disconnect` and `attachments`.
#include "cli/commands/attachment_commands.h"
#include "cli/program/command_line.h"

namespace fencevol {
namespace {

using client::AttachmentClient;

class AttachmentGroup final : public CommandGroup {
 public:
  explicit AttachmentGroup(CommandLine& line) : line_(line) {
    add_attach_command();

    CLI::App& handover =
        add_command("handover", "Make a migration's destination the owner of its disks",
                    [this](const AttachmentClient& host) { return host.hand_over_disks(client_); });
    add_token_argument(handover)->required();

    add_detach_command();

    CLI::App& disconnect = add_command(
        "disconnect", "Close an attachment's connection, so that its client reads the size again",
        [this](const AttachmentClient& host) { return host.disconnect_disk(client_, disk_name_); });
    add_token_argument(disconnect)->required();
    disconnect.add_option("DISK", disk_name_)->required();

    CLI::App& list = add_command("attachments", "List a host's tokens and their disks",
                                 [this](const AttachmentClient& host) {
                                   return print_attachments(host, client_, line_.get_format());
                                 });
    add_token_argument(line.require_output(list));
  }

 private:
  void add_attach_command() {
    CLI::App& attach =
        add_command("attach", "Print a token for one client, whose export names are /TOKEN/DISK",
                    [this](const AttachmentClient& host) { return attach_disks(host, options_); });
    line_.require_output(attach);
    attach.add_option("DISK", options_.disk_names);
    const auto add_text_option = [&](const char* name, std::optional<std::string>& value,
                                     const char* type, const char* description) {
      return attach.add_option(name, value, description)->type_name(type)->check(nonempty_);
    };
    add_text_option("--token", options_.client, "TOKEN", "Add the disks to this token or alias")
        ->excludes(add_text_option("--alias", options_.alias, "NAME",
                                   "A second name of the new token, on this host"));
    CLI::Option* from =
        add_text_option("--from", options_.from, "TOKEN", "For a migration: the source's token");
    CLI::Option* force =
        attach.add_flag("--force", options_.is_forced, "Make the disks' other clients stale")
            ->excludes(from);
    add_text_option("--after", options_.after, "TOKEN",
                    "For a restore: the token of the VM that was saved")
        ->excludes(from, force);
    attach.add_flag("--read-only", options_.is_read_only, "Exclude writers, but not readers")
        ->excludes(from, force);
  }

  void add_detach_command() {
    CLI::App& detach = add_command("detach", "Commit a token's writes, and end its attachments",
                                   [this](const AttachmentClient& host) {
                                     return host.detach_disks(client_, disk_names_, get_reason());
                                   });
    add_token_argument(detach)->required();
    detach.add_option("DISK", disk_names_, "Default: all disks, and the token itself");
    detach.add_flag("--migrated", is_migrated_, "The VM has migrated: hand its disks over")
        ->excludes(detach.add_flag("--saved", is_saved_,
                                   "The VM's memory is saved: permit `attach --after`"));
  }

  DetachReason get_reason() const {
    if (is_migrated_) {
      return DetachReason::migrated;
    }
    return is_saved_ ? DetachReason::saved : DetachReason::ended;
  }

  CLI::Option* add_token_argument(CLI::App& command) {
    return command.add_option("TOKEN", client_, "A token of this host, or its alias")
        ->check(nonempty_);
  }

  CLI::App& add_command(const char* name, const char* description,
                        const std::function<Status(const AttachmentClient&)>& action) {
    CLI::App& command = line_.add_command(line_.get_root(), name, description, [this, action] {
      return line_.find_socket_path().and_then([&](const std::string& path) {
        return action(AttachmentClient(path, line_.get_timeout()));
      });
    });
    line_.add_socket_options(command);
    line_.add_timeout_option(command, AttachmentClient::default_timeout);
    return command;
  }

  CommandLine& line_;
  // An unset shell variable must not turn one command into another.
  const CLI::Validator nonempty_{
      [](const std::string& text) { return text.empty() ? "the value is empty" : ""; }, ""};
  AttachOptions options_;
  std::string client_;
  std::string disk_name_;
  std::vector<std::string> disk_names_;
  bool is_migrated_ = false;
  bool is_saved_ = false;
};

}  // namespace

std::unique_ptr<CommandGroup> add_attachment_group(CommandLine& line) {
  return std::make_unique<AttachmentGroup>(line);
}

}  // namespace fencevol
