#include "host/nbd/client_transfer.h"

namespace fencevol::nbd {

std::vector<ClientConnection*> ClientTransfer::list_connections() const {
  std::vector<ClientConnection*> connections;
  for (const auto& [id, connection] : server_.connections_) {
    const DiskHandle* handle = connection->get_session().get_handle();
    if (&connection->get_pair() == source_.get() && handle != nullptr &&
        handle->get_info().id == disk_.id) {
      connections.push_back(connection.get());
    }
  }
  return connections;
}

Status ClientTransfer::check_clients(size_t handle_count, DiskPolicy policy) const {
  const auto refuse = [this](std::string_view obstacle) {
    return make_error(ErrorCode::busy, "disk '{}' cannot move while {}", disk_.name, obstacle);
  };
  if (handle_count != 0 && policy == DiskPolicy::shared) {
    return refuse("it is shared and open");
  }
  const std::vector<AttachmentKey> keys =
      source_->get_attachments().list_open_attachments(disk_.id);
  for (const AttachmentKey& key : keys) {
    if (source_->get_attachments().get_status(key).state == AttachmentState::successor) {
      return refuse("its VM's migration has had no handover");
    }
  }
  if (source_->get_attachments().has_suspended_attachment(disk_.id)) {
    return refuse("one of its attachments has yet to resume");
  }
  std::vector<const DiskSession*> sessions = list_host_sessions();
  const LockHolders holders = server_.list_lock_holders();
  for (const ClientConnection* connection : list_connections()) {
    if (const std::string_view obstacle = connection->find_move_obstacle(holders);
        !obstacle.empty()) {
      return refuse(obstacle);
    }
    sessions.push_back(&connection->get_session());
  }
  for (const DiskSession* session : sessions) {
    if (!session->get_handle()->check_staleness()) {
      return refuse("a stale client is connected to it");
    }
    if (!keys.empty() && !session->has_attachment()) {
      return refuse("it has both an attachment and a client without a token");
    }
    if (keys.empty() &&
        !destination_->get_registry().accepts_moved_client(session->get_client(), disk_.name)) {
      return refuse(fmt::format("its client, process {}, is stale in pair {}; restart that process",
                                session->get_client().pid, destination_->get_index()));
    }
  }
  if (handle_count != keys.size() + sessions.size()) {
    return refuse("a command, or an unfinished open or close, uses it");
  }
  return {};
}

bool ClientTransfer::try_pause_clients() {
  AttachmentTable& attachments = source_->get_attachments();
  for (const AttachmentKey& key : attachments.list_open_attachments(disk_.id)) {
    if (!attachments.is_movable(key) || destination_->get_attachments().has_record(key) ||
        !server_.state_.attachments.try_lock_token(key.token)) {
      resume_clients();
      return false;
    }
    locked_tokens_.push_back(key.token);
    attachments.set_moving(keys_.emplace_back(key), true);
  }
  connections_ = list_connections();
  for (ClientConnection* connection : connections_) {
    connection->set_paused(true);
  }
  return true;
}

bool ClientTransfer::is_drained() const {
  const AttachmentTable& attachments = destination_->get_attachments();
  const auto is_resuming = [&attachments](const AttachmentKey& key) {
    return attachments.get_resumption(key) == Resumption::pending;
  };
  // An attachment without a connection has neither a claim nor a reservation until it has resumed.
  return std::ranges::all_of(connections_, &ClientConnection::is_drained) &&
         (attachments.has_tried_all_disks() || std::ranges::none_of(keys_, is_resuming));
}

bool ClientTransfer::is_waiting_for_client() const {
  return std::ranges::any_of(connections_, [](const ClientConnection* connection) {
    return !connection->is_drained() && connection->is_output_stalled_in_pause();
  });
}

std::vector<ClientToken> ClientTransfer::list_tokens() const {
  std::vector<ClientToken> tokens;
  std::ranges::transform(keys_, std::back_inserter(tokens), &AttachmentKey::token);
  return tokens;
}

// A crash between the two saves leaves a record that the next process does not expect, and removes.
void ClientTransfer::prepare_records(uint64_t disk_id) {
  for (const AttachmentKey& key : keys_) {
    SavedAttachment record = source_->get_attachments().make_suspended_record(key);
    record.position.disk_id = disk_id;
    record.position.was_fenced = true;  // It has no claim and no reservation there.
    destination_->get_attachments().insert_attachment(key, std::move(record));
    destination_->save_files();
    server_.state_.attachments.begin_move(key, destination_->get_index());
  }
  // R3: the rest can wait through an outage. Commands for these attachments wait for their routes.
  unlock_tokens();
}

void ClientTransfer::transfer_records(uint64_t disk_id, std::optional<OpenHistory> history) {
  destination_disk_id_ = disk_id;
  for (const ClientConnection* connection : connections_) {
    if (const DiskSession& session = connection->get_session(); !session.has_attachment()) {
      destination_->get_registry().add_moved_client(
          session.get_client(), {disk_id, disk_.name},
          *source_->get_registry().find_writer_state(session.get_client(), disk_.id), history);
    }
  }
  for (const DiskSession* session : list_host_sessions()) {
    const ProcessIdentity& client = session->get_client();
    destination_->get_registry().add_moved_client(
        client, {disk_id, disk_.name}, *source_->get_registry().find_writer_state(client, disk_.id),
        history);
    destination_->get_registry().request_reopen(client, disk_id);
    host_clients_.push_back(client);
  }
  destination_->save_files();
  for (const AttachmentKey& key : keys_) {
    server_.state_.attachments.finish_move(key, /*has_moved=*/true);
    source_->get_attachments().remove_moved_attachment(key);
  }
}

void ClientTransfer::start_reopen() {
  source_->get_pending_reconnects().close_moved_disk(disk_.id);
  for (const ProcessIdentity& client : host_clients_) {
    if (DiskManager* disks = destination_->get_disks();
        disks != nullptr &&
        destination_->get_registry().awaits_reopen(client, destination_disk_id_)) {
      const SuspendedClient moved{client, {destination_disk_id_, disk_.name}};
      destination_->get_pending_reconnects().start_reopen(moved, *disks);
    }
  }
  for (const AttachmentKey& key : keys_) {
    destination_->get_attachments().set_moving(key, false);
  }
  for (ClientConnection* connection : connections_) {
    connection->start_reopen(destination_);
  }
}

void ClientTransfer::unlock_tokens() {
  for (const ClientToken token : std::exchange(locked_tokens_, {})) {
    server_.state_.attachments.unlock_token(token);
  }
}

void ClientTransfer::resume_clients() {
  unlock_tokens();
  std::set<ProcessIdentity> closed_clients;
  for (const ClientConnection* connection : connections_) {
    closed_clients.insert(connection->get_session().get_client());
  }
  for (const ClientConnection* connection : connections_) {
    if (!connection->was_closed_during_move()) {
      closed_clients.erase(connection->get_session().get_client());
    }
  }
  if (destination_->get_registry().finish_move(destination_disk_id_, closed_clients) != 0) {
    destination_->get_committer().schedule_commit();
  }
  for (const AttachmentKey& key : std::exchange(keys_, {})) {
    source_->get_attachments().set_moving(key, false);
    destination_->get_attachments().set_moving(key, false);
    server_.state_.attachments.decide_move(key);
  }
  for (ClientConnection* connection : std::exchange(connections_, {})) {
    connection->set_paused(false);
  }
}

std::string_view ClientConnection::find_move_obstacle(const LockHolders& holders) const {
  if (!transmission_ || state_ != State::serving) {
    return "a connection to it is opening or closing";
  }
  if (transmission_->has_application_commands()) {
    return "a client of the application library or of `fencevol lock` has it open";
  }
  if (lock_token_ || is_under_lock(holders)) {
    return "its client runs under an application lock";
  }
  return "";
}

void ClientConnection::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  sent_bytes_at_pause_ = socket_.count_sent_bytes();
  transmission_->set_paused(is_paused);
  schedule_progress();
}

void ClientConnection::start_reopen(PairReference pair) {
  if (session_->get_handle() != nullptr) {  // Otherwise the source's epoch has ended.
    close_task_.spawn(reopen_disk(std::move(pair)));
  }
}

Task<> ClientConnection::reopen_disk(PairReference pair) {
  const std::string name = session_->get_handle()->get_info().name;
  const AttachmentKey key = session_->get_attachment_key();
  const bool has_attachment = session_->has_attachment();
  std::vector<std::string> arguments = session_->get_arguments();
  transmission_->set_disk(nullptr);
  co_await session_->close_disk(CloseReason::disconnect);
  transmission_->record_commit(transmission_->get_acknowledged_count());
  commit_task_.cancel_all();
  bind_pair(pair);
  session_->inherit_arguments(std::move(arguments));
  Status status = make_error(ErrorCode::unavailable, "its host is stopping, or was fenced");
  if (DiskManager* disks = pair->get_disks(); disks != nullptr && state_ == State::serving) {
    Task<Status> open = has_attachment
                            ? session_->open_attachment(pair->get_attachments(), key, std::nullopt)
                            : session_->open_disk(*disks, name);
    status = co_await open;
  }
  if (status) {
    transmission_->set_disk(session_->get_handle());
    // The destination's record lacks the locks that were requested after it was prepared.
    record_lock_use();
    has_reported_reconnect_ = false;
    report_reconnect();
  } else if (state_ == State::serving) {
    log_client_error(
        add_error_context(fmt::format("cannot follow disk '{}' to its new pair", name), status)
            .error());
    abort_connection();
  } else {
    was_closed_during_move_ = state_ == State::closing;
  }
}

}  // namespace fencevol::nbd
