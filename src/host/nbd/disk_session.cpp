#include "host/nbd/disk_session.h"

#include "base/counters.h"
#include "base/log.h"
#include "host/nbd/pair_router.h"
#include "runtime/marker_reader.h"

namespace fencevol::nbd {
namespace {

constexpr Duration traits_poll_interval = 5ms;
constexpr Duration evidence_poll_interval = 20ms;

uint64_t compute_process_key(const ProcessIdentity& process) {
  return compute_marker_offset(/*socket_path=*/"", process);
}

tl::unexpected<Error> make_inspection_error(const Error& error) {
  return make_error(ErrorCode::unauthenticated, "the host cannot inspect the client process: {}",
                    error.message);
}

}  // namespace

DiskSession::DiskSession(ClientRegistry& registry, RegistryCommitter& committer,
                         TrafficRecorder& recorder, Result<ProcessIdentity> client,
                         Function<bool()> is_client_closed)
    : registry_(registry),
      committer_(committer),
      recorder_(recorder),
      client_(std::move(client)),
      is_client_closed_(std::move(is_client_closed)) {}

// I6: a client without an identity could not be recognized when it reconnects.
Status DiskSession::check_client_identity() const {
  if (!client_) {
    increment_counter<"nbd.unidentified_client_refused">();
    return make_error(ErrorCode::unauthenticated,
                      "the host cannot identify the client process ({}); run the client in the "
                      "host's PID namespace or in a descendant of it",
                      client_.error().message);
  }
  return {};
}

// P7: the alias may have named another token before, whose client has lost writes or was displaced.
// Nothing shows the age of a client behind an intermediary.
Status DiskSession::check_alias_client(ClientToken token, uint64_t min_start_time) const {
  const bool is_direct = is_direct_client(arguments_);
  if (is_direct && client_->start_time >= min_start_time) {
    return {};
  }
  increment_counter<"attachment.alias_refused">();
  return make_error(
      ErrorCode::unauthenticated,
      "process {} cannot use an alias, because it {}. If this is the client of the "
      "alias's previous token, stop it; otherwise use token {} in the export name",
      client_->pid,
      is_direct ? "started before `fencevol attach --alias`" : "may be a proxy or a block server",
      format_client_token(token));
}

Task<Status> DiskSession::open_attachment(AttachmentTable& attachments, AttachmentKey key,
                                          std::optional<uint64_t> min_start_time) {
  if (Status status = check_client_identity(); !status) {
    co_return status;
  }
  if (Status status = co_await read_arguments(); !status) {
    co_return status;
  }
  if (min_start_time) {
    if (Status status = check_alias_client(key.token, *min_start_time); !status) {
      co_return status;
    }
  }
  auto handle = co_await attachments.open_handle(key, [this] { return is_client_closed_(); });
  if (!handle) {
    co_return forward_error(handle);
  }
  handle_ = std::move(*handle);
  attachments_ = &attachments;
  attachment_ = &attachments.get_attachment(key);
  attachment_key_ = std::move(key);
  recorder_.attach_disk(handle_->get_info());
  if (const ClientTraits traits = classify_client(arguments_);
      traits.is_copy && handle_->is_shared()) {
    // The registry has no read barrier of an attachment, and a new one would hide earlier writes.
    if (registry_.is_older_than_host(*client_)) {
      co_await close_disk(CloseReason::disconnect);
      co_return make_error(ErrorCode::stale,
                           "process {} may have begun its copy of the shared disk before this "
                           "host's restart, so the copy cannot be checked; start it again",
                           client_->pid);
    }
    // It fails only for a stale attachment, whose requests fail too.
    std::ignore = co_await await_callback<Status>(
        [&](auto done) { handle_->admit_client(traits, std::move(done)); });
  }
  co_return {};
}

Task<Status> DiskSession::open_disk(DiskManager& disks, std::string name, bool is_application,
                                    PairRouter* router) {
  if (Status status = check_client_identity(); !status) {
    co_return status;
  }
  if (!is_host_reopen_) {
    Result<std::vector<ProcessIdentity>> commands = registry_.list_namespace_commands(*client_);
    if (!commands) {
      co_return make_inspection_error(commands.error());
    }
    namespace_commands_ = std::move(*commands);
  }
  if (Status status = check_namespace_commands(); !status) {
    co_return status;
  }
  disks_ = &disks;
  if (Status status = co_await read_arguments(); !status) {
    co_return status;
  }
  ClientTraits traits = classify_client(arguments_);
  has_block_nodes_ = traits.is_vm || traits.is_incoming || is_storage_daemon(arguments_);

  // A stale client is refused before the open, which other hosts would count as a foreign open.
  const Result<DiskInfo> disk = co_await await_callback<Result<DiskInfo>>(
      [&](auto done) { disks.find_disk(name, std::move(done)); });
  if (!disk) {
    co_return forward_error(disk);
  }
  if (Status status = co_await check_open(*disk); !status) {
    co_return status;
  }

  // Nothing shows whether the disk matches the memory that the VM receives. QEMU keeps the option
  // after its migration, so a known client still reconnects.
  if (traits.is_incoming && registry_.find_writer_state(*client_, disk->id) == nullptr) {
    increment_counter<"nbd.plain_destination_refused">();
    co_return make_error(ErrorCode::unauthenticated,
                         "a QEMU with -incoming needs the export /TOKEN/DISK, with a token from "
                         "`fencevol attach`. A VM that runs with a plain name cannot migrate or be "
                         "restored; shut it down, and start it with a token");
  }

  if (may_reconnect_silently(arguments_) &&
      registry_.find_writer_state(*client_, disk->id) == nullptr) {
    const auto probe_disk = [this, disk_id = disk->id](Callback<Status> done) {
      disks_->probe_disk(
          disk_id, [this] { return is_client_closed_(); }, std::move(done));
    };
    if (Status status = co_await registry_.check_other_hosts(*client_, *disk, probe_disk);
        !status) {
      co_return status;
    }
  }

  const bool is_reopen = registry_.find_writer_state(*client_, disk->id) != nullptr;
  // A new open waits for the end of the move, which waits for this reopen.
  if (has_inherited_arguments_ && !is_reopen) {
    co_return make_error(ErrorCode::stale, "process {} has no record for the moved disk '{}'",
                         client_->pid, name);
  }
  auto handle = co_await await_callback<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
    const auto is_client_closed = [this] { return is_client_closed_(); };
    if (is_reopen) {
      disks.reopen_disk(*disk, is_client_closed, std::move(done));
    } else {
      disks.open_disk(name, is_client_closed, std::move(done));
    }
  });
  if (!handle) {
    co_return forward_error(handle);
  }
  handle_ = std::move(*handle);
  if (const WriterState* state = registry_.find_writer_state(*client_, disk->id)) {
    co_await await_callback(
        [&](auto done) { handle_->wait_for_closed_handles(*state, std::move(done)); });
  } else if (router != nullptr) {
    co_await wait_for_former_pairs(*router);
  }

  // During the open, another host may have opened the disk, or the name may have changed its disk.
  Status status = co_await check_open(handle_->get_info());
  // The open has waited for the client's closed connections. If none remains, the client is new.
  if (status && is_reopen && registry_.find_writer_state(*client_, disk->id) == nullptr) {
    increment_counter<"nbd.reopen_became_open">();
    co_await close_handle();
    co_return co_await open_disk(disks, std::move(name), is_application, router);
  }
  if (status) {
    status = registry_.add_handle(*client_, handle_->get_info());
  }
  if (!status) {
    co_await close_handle();
    co_return status;
  }
  // A VM's connection may be a second block node, so it does not replace the host's own open.
  if (is_host_reopen_ || !has_block_nodes_) {
    registry_.cancel_reopen(*client_, handle_->get_info().id);
  }
  if (!is_host_reopen_) {
    registry_.set_detached(*client_, handle_->get_info().id, false);
  }
  handle_->track_writer(*registry_.find_writer_state(*client_, handle_->get_info().id));
  status = registry_.check_client(*client_, handle_->get_info());
  if (status) {
    is_reopening_ = is_reopen;
    status = co_await await_callback<Status>(
        [&](auto done) { handle_->admit_client(traits, std::move(done)); });
  } else {
    increment_counter<"nbd.superseded_while_disconnected">();
  }
  if (status) {
    // I6: the volume knows of the client before its first request.
    status = co_await committer_.commit_changes();
  }
  // Of the programs that cannot be a migration, only `fencevol` uses the library.
  if (status && ((is_application && !traits.may_be_migration) || !namespace_commands_.empty())) {
    status = co_await track_outer_locks();
  }
  is_reopening_ = false;
  if (status) {
    is_suspendable_ = true;
    recorder_.attach_disk(handle_->get_info());
  } else {
    co_await close_disk(CloseReason::disconnect);
  }
  co_return status;
}

// P7: if the runtime directory is lost or outdated, only the summary in another pair lists the
// clients that have lost writes there, to this disk or to an earlier one of its name. The host
// joins its own former pairs at its start, and the reference keeps it in those of the disk.
Task<> DiskSession::wait_for_former_pairs(PairRouter& router) {
  for (uint32_t index = 0; index < max_pair_count; ++index) {
    const auto pair_index = static_cast<PairIndex>(index);
    const bool has_had_disk = handle_->get_info().former_pairs.has_pair(pair_index);
    PairReference pair;
    while (router.may_be_former_pair(pair_index) && !is_client_closed_()) {
      if (index < router.list_pairs().size()) {
        const ClientRegistry& registry = router.get_pair(pair_index).get_registry();
        if (&registry == &registry_ || !registry.may_lack_record(*client_) ||
            (has_had_disk ? registry.is_file_confirmed() : !registry.is_file_lost())) {
          break;
        }
        if (has_had_disk) {
          pair = router.get_pair(pair_index).acquire_reference();
        }
      }
      co_await sleep_for(registry_.get_loop(), evidence_poll_interval);
    }
  }
}

// Once the master has the nesting locks, the release of an outer lock probes this host. An earlier
// release follows the end of its command.
Task<Status> DiskSession::track_outer_locks() {
  const Result<std::vector<ProcessIdentity>> ancestors = registry_.list_ancestors(*client_);
  if (!ancestors) {
    co_return make_inspection_error(ancestors.error());
  }
  std::vector<uint64_t> ancestor_keys;
  std::ranges::transform(*ancestors, std::back_inserter(ancestor_keys), compute_process_key);
  handle_->track_nested_locks(compute_process_key(*client_), ancestor_keys);
  if (!namespace_commands_.empty()) {
    // This wait ends with a round trip to the master.
    const WriterState& state = *registry_.find_writer_state(*client_, handle_->get_info().id);
    co_await await_callback(
        [&](auto done) { handle_->wait_for_closed_handles(state, std::move(done)); });
  }
  co_return check_namespace_commands();
}

Status DiskSession::check_namespace_commands() const {
  for (const ProcessIdentity& command : namespace_commands_) {
    if (registry_.is_client_exiting(command)) {
      return make_error(ErrorCode::stale,
                        "process {} is stale: its PID namespace belongs to the ended command {} of "
                        "a `fencevol lock`; kill pid 1 of that namespace",
                        client_->pid, command.pid);
    }
  }
  return {};
}

// The read of a command line waits for as long as its process locks its memory map.
// The host's own reopen repeats a failed read, because no client would.
Task<Status> DiskSession::read_arguments() {
  while (!has_inherited_arguments_) {
    auto arguments = registry_.poll_client_arguments(*client_);
    if (arguments && *arguments) {
      arguments_ = std::move(**arguments);
      co_return {};
    }
    if (arguments && !is_host_reopen_) {
      co_return make_inspection_error(arguments->error());
    }
    if (is_client_closed_()) {
      co_return {};
    }
    co_await sleep_for(registry_.get_loop(), traits_poll_interval);
  }
  co_return {};
}

Task<> DiskSession::close_disk(CloseReason reason) {
  if (has_attachment()) {
    co_await await_callback([this](auto done) { handle_->close(std::move(done)); });
    attachments_->remove_handle(attachment_key_, *handle_, is_connection_broken_);
    drop_handle();
    co_return;
  }
  const uint64_t disk_id = handle_->get_info().id;
  std::optional<OpenHistory> history;
  if (reason != CloseReason::disconnect || registry_.awaits_reopen(*client_, disk_id)) {
    // Without a history, the count 0 makes the client stale if another host ever opened the disk.
    history = (co_await read_open_history(disk_id)).value_or(OpenHistory{});
  }
  bool is_flushed = false;
  if (reason == CloseReason::clean_stop) {
    // The reservation needs a commit, and the stop is abandoned if nothing can commit.
    const Status flush_status =
        co_await await_callback<Status>([this](auto done) { handle_->flush(std::move(done)); });
    is_flushed = flush_status.has_value();
    if (is_flushed) {
      is_suspendable_ = false;
      registry_.mark_handle_flushed(*client_, disk_id, *history);
    }
    registry_.reserve_disk(*client_, disk_id);
    if (const Status status = co_await committer_.commit_changes(); !status) {
      log_warning("disk '{}' can be deleted while this host is stopped: {}",
                  handle_->get_info().name, status.error().message);
    }
  }
  co_await close_handle();
  if (reason == CloseReason::release && registry_.get_handle_count(*client_, disk_id) > 1) {
    increment_counter<"nbd.reconnect_during_release">();
    history.reset();
  }
  if (reason == CloseReason::disconnect && (!registry_.awaits_reopen(*client_, disk_id) ||
                                            registry_.get_handle_count(*client_, disk_id) > 1)) {
    history.reset();
  }
  registry_.remove_handle(*client_, disk_id, history, is_flushed);
  if (reason == CloseReason::release) {
    registry_.release_client(*client_, disk_id);
  }
  committer_.schedule_commit();
}

bool DiskSession::needs_suspension() const {
  return is_suspendable_ && handle_->check_staleness() && registry_.is_client_alive(*client_);
}

// The header cannot be read, so every foreign open since the client's own, or since it last
// resumed, makes it stale.
void DiskSession::suspend_without_lease() {
  if ((is_suspendable_ || is_reopening_) && handle_->check_staleness()) {
    is_suspendable_ = is_reopening_ = false;
    const uint64_t disk_id = handle_->get_info().id;
    registry_.mark_handle_flushed(*client_, disk_id,
                                  registry_.get_known_history(*client_, disk_id));
  }
}

Task<Status> DiskSession::check_open(DiskInfo disk) {
  if (registry_.is_suspended(*client_, disk.id)) {
    const Result<OpenHistory> history = co_await read_open_history(disk.id);
    if (!history) {
      co_return forward_error(history);
    }
    registry_.apply_open_history(*client_, disk.id, *history);
  }
  Status status = registry_.check_client(*client_, disk);
  if (!status) {
    increment_counter<"nbd.stale_client_refused">();
  } else if (is_client_closed_()) {
    increment_counter<"nbd.client_closed_during_open">();
    status = make_error(ErrorCode::connection_closed, "the connection closed while opening '{}'",
                        disk.name);
  }
  co_return status;
}

Task<Result<OpenHistory>> DiskSession::read_open_history(uint64_t disk_id) {
  co_return co_await await_callback<Result<OpenHistory>>(
      [&](auto done) { disks_->get_open_history(disk_id, std::move(done)); });
}

Task<> DiskSession::close_handle() {
  co_await await_callback([this](auto done) { handle_->close(std::move(done)); });
  drop_handle();
}

}  // namespace fencevol::nbd
