// The part of AttachmentService that keeps an attachment for its VM while that has no connection.
// After a restart of this host, QEMU reconnects only for its next request.
#include "base/counters.h"
#include "host/disk/access/client_traits.h"
#include "host/nbd/attachment_service.h"

namespace fencevol::nbd {
namespace {

// The text around a value in an argument of QEMU.
struct ValueSyntax {
  std::string_view prefix;
  char terminator;
};

constexpr auto export_syntaxes = std::to_array<ValueSyntax>({{R"("export":")", '"'},
                                                             {R"("export": ")", '"'},
                                                             {"export=", ','},
                                                             {"exportname=", ','},
                                                             {"nbd+unix:///", '?'}});
constexpr auto socket_syntaxes = std::to_array<ValueSyntax>({{R"("path":")", '"'},
                                                             {R"("path": ")", '"'},
                                                             {"path=", ','},
                                                             {"socket=", ','},
                                                             {"nbd:unix:", ':'}});

bool serves_guest(std::span<const std::string> arguments) {
  return classify_client(arguments).is_vm || is_storage_daemon(arguments);
}

std::vector<std::string_view> find_values(std::string_view argument,
                                          std::span<const ValueSyntax> syntaxes) {
  std::vector<std::string_view> values;
  for (const auto& [prefix, terminator] : syntaxes) {
    for (size_t start = argument.find(prefix); start != std::string_view::npos;
         start = argument.find(prefix, start + 1)) {
      const std::string_view rest = argument.substr(start + prefix.size());
      values.push_back(rest.substr(0, rest.find(terminator)));
    }
  }
  return values;
}

// Returns those with a token or an alias. Any other socket may be a proxy's, which then is the
// client, or that of another host.
std::vector<ExportName> find_export_names(std::string_view argument, std::string_view socket_path) {
  std::vector<ExportName> names;
  if (std::ranges::count(find_values(argument, socket_syntaxes), socket_path) == 0) {
    return names;
  }
  for (const std::string_view value : find_values(argument, export_syntaxes)) {
    if (const std::optional<ExportName> name = parse_export_name(value);
        name && !name->client.empty()) {
      names.push_back(*name);
    }
  }
  return names;
}

}  // namespace

std::optional<ProcessIdentity> AttachmentService::find_running_process(
    std::span<const ProcessIdentity> processes) const {
  const auto found = std::ranges::find_if(processes, [this](const ProcessIdentity& process) {
    return context_.runtime.is_process_alive(process) &&
           !context_.runtime.is_process_killed(process);
  });
  return found == processes.end() ? std::nullopt : std::optional(*found);
}

// P7: the VM would continue without an error after another client's writes.
Status AttachmentService::admit_client(const AttachmentKey& key, const ProcessIdentity& process,
                                       std::span<const std::string> arguments) {
  if (!has_attachment(key)) {
    return {};  // It has just been detached, so its requests fail.
  }
  SavedToken& token = tokens_.at(key.token);
  const auto vms = token.find_vms(key.disk_name).value_or(std::vector<ProcessIdentity>{});
  if (std::ranges::count(vms, process) == 0) {
    if (const std::optional<ProcessIdentity> vm = find_running_process(vms)) {
      increment_counter<"attachment.second_vm_refused">();
      return make_error(ErrorCode::busy,
                        "token {} is in use: the VM with pid {} has opened disk '{}' with it, and "
                        "still runs. Each client needs its own token from `fencevol attach`",
                        format_client_token(key.token), vm->pid, key.disk_name);
    }
  }
  if (serves_guest(arguments) && vms != std::vector{process}) {
    token.set_vms(key.disk_name, {process});
    save_tokens();
  }
  return {};
}

void AttachmentService::record_disconnect(const AttachmentKey& key,
                                          const ProcessIdentity& process) {
  if (has_attachment(key) &&
      tokens_.at(key.token).find_vms(key.disk_name) == std::vector{process}) {
    tokens_.at(key.token).set_vms(key.disk_name, {});
    save_tokens();
  }
}

// A command line is a guess, so it only refuses other clients. If several VMs name one attachment,
// each may be its client, and the first that connects keeps it.
void AttachmentService::find_unrecorded_vms(EmulatorScanner scan_emulators) {
  std::map<AttachmentKey, std::vector<ProcessIdentity>> candidates;
  for (const auto& [token, saved] : tokens_) {
    for (const auto& [disk_name, pair] : saved.disk_pairs) {
      const auto vms = saved.find_vms(disk_name);
      if (!vms || (!vms->empty() && !find_running_process(*vms))) {
        candidates.try_emplace({token, disk_name});
      }
    }
  }
  if (candidates.empty()) {
    return;
  }
  for (const auto& [process, arguments] : scan_emulators()) {
    if (!serves_guest(arguments)) {
      continue;
    }
    for (const std::string& argument : arguments) {
      for (const ExportName& name : find_export_names(argument, context_.node.nbd_socket)) {
        const Result<ClientToken> token = find_token(name.client);
        const auto found = token ? candidates.find({*token, name.disk_name}) : candidates.end();
        // An alias may also be that of an earlier token.
        if (found != candidates.end() &&
            (parse_client_token(name.client) ||
             process.start_time >= tokens_.at(*token).min_start_time)) {
          found->second.push_back(process);
        }
      }
    }
  }
  for (const auto& [key, processes] : candidates) {
    if (!processes.empty()) {
      tokens_.at(key.token).set_vms(key.disk_name, processes);
    }
  }
}

}  // namespace fencevol::nbd
