// The part of ClientConnection that applies the rules of lock_protection.h.
#include "base/counters.h"
#include "host/nbd/client_connection.h"

namespace fencevol::nbd {

bool ServerState::holds_lock(const ProcessIdentity& process, const PairServer* ignored_pair) const {
  const auto [begin, end] = lock_connections.equal_range(process);
  return std::any_of(begin, end, [ignored_pair](const auto& entry) {
    return &entry.second->get_pair() != ignored_pair && entry.second->holds_locks();
  });
}

void ServerState::reject_writes_under_lost_lock() {
  visit_connections(
      [](ClientConnection& connection) { connection.reject_writes_under_lost_lock(); });
}

bool ClientConnection::holds_locks() const {
  return !have_locks_ended_ && session_->get_handle() != nullptr && transmission_ &&
         transmission_->holds_locks();
}

void ClientConnection::add_lock_holder(LockHolders& holders) const {
  if (session_->get_handle() != nullptr && transmission_ && transmission_->holds_locks()) {
    holders.insert(session_->get_client());
  }
}

void ClientConnection::record_lock_use() {
  if (session_->get_attachment() != nullptr) {
    session_->record_lock_use(
        std::ranges::any_of(lineage_.get_processes(), [this](const ProcessIdentity& process) {
          return server_.lock_connections.contains(process);
        }));
  }
}

bool ClientConnection::may_repeat_protected_write() const {
  return transmission_ && (transmission_->has_unanswered_protected_write() ||
                           (!check_own_lost_locks() && socket_.has_unread_input()));
}

void ClientConnection::forbid_resume_if_under_lock(const LockHolders& holders) {
  const DiskHandle* disk = session_->get_handle();
  if (disk == nullptr || !transmission_ ||
      !(is_under_lock(holders) || may_repeat_protected_write())) {
    return;
  }
  increment_counter<"nbd.stale_after_lost_lock">();
  if (session_->has_attachment()) {
    pair_->get_attachments().forbid_resume(session_->get_attachment_key());
  } else {
    pair_->get_registry().forbid_resume(session_->get_client(), disk->get_info().id);
  }
}

// Without any lock the lineage may stay unknown, because the first lock request needs it.
Status ClientConnection::check_lost_locks(const std::string& disk_name) {
  if (client_pid_ == 0) {
    return {};
  }
  server_.lost_locks.update_holders();
  Status status = lineage_.read_processes(server_.context.runtime, server_.lost_locks.get_markers(),
                                          *client_, disk_name);
  if (!status && !(server_.lock_connections.empty() && server_.lost_locks.get_holders().empty())) {
    return status;
  }
  status = check_own_lost_locks();
  if (!status) {
    increment_counter<"nbd.open_under_lost_lock_refused">();
  }
  return status;
}

Status ClientConnection::check_own_lost_locks() const {
  if (const ProcessIdentity* holder = lineage_.find_holder(server_.lost_locks.get_holders())) {
    return make_error(ErrorCode::stale,
                      "process {} is stale: it runs under a lock that process {} has lost, and "
                      "has neither released nor closed",
                      client_pid_, holder->pid);
  }
  return {};
}

Status ClientConnection::prepare_lock_request() {
  // The proxy's close would release the lock before its holder knows of it.
  if (is_known_proxy(session_->get_arguments())) {
    return make_error(ErrorCode::unauthenticated,
                      "process {} is a proxy, and a lock needs a direct connection to the host",
                      client_pid_);
  }
  server_.lost_locks.update_holders();
  Status status = check_own_lost_locks();
  const HolderMarkers* markers = server_.lost_locks.get_markers();
  if (status && markers != nullptr && !lock_connection_entry_) {
    status = markers->check_permissions();
  }
  if (status && !server_.holds_lock(*client_)) {
    server_.visit_connections([&](ClientConnection& connection) {
      status = status.and_then(
          [&] { return connection.lineage_.update_for_holder(server_.context.runtime, *client_); });
    });
  }
  if (status && !lock_connection_entry_) {
    lock_connection_entry_ = server_.lock_connections.emplace(*client_, this);
    server_.visit_connections([this](ClientConnection& connection) {
      if (connection.lineage_.contains(*client_)) {
        connection.record_lock_use();
      }
    });
  }
  return status;
}

// The release does not wait for another pair, so the writes that the lock has forbidden there fail.
void ClientConnection::prepare_lock_release() {
  server_.visit_connections([this](ClientConnection& connection) {
    if (&connection == this || !connection.transmission_ ||
        !connection.lineage_.contains(*client_)) {
      return;
    }
    if (connection.pair_ == pair_) {
      connection.transmission_->protect_sent_writes();
    } else {
      connection.transmission_->reject_sent_writes(connection.make_foreign_lock_error());
    }
  });
}

void ClientConnection::end_held_locks() {
  if (holds_locks()) {
    have_locks_ended_ = true;
    prepare_lock_release();
    server_.lost_locks.add_former_holder(*client_, connection_id_);
  }
}

void ClientConnection::reject_writes_under_lost_lock() {
  if (Status status = check_lost_lock_write(); !status && transmission_) {
    transmission_->reject_sent_writes(std::move(status.error()));
  }
}

// A daemon of the holder looks like any other plain client.
Status ClientConnection::check_lost_lock_write() const {
  const LockHolders& holders = server_.lost_locks.get_holders();
  if (holders.empty()) {
    return {};
  }
  Status status = check_own_lost_locks();
  if (status && !session_->has_attachment() && !lock_token_ && !holds_locks()) {
    return make_error(ErrorCode::unauthenticated,
                      "process {} has lost a lock, and has neither released nor closed it, so this "
                      "host accepts no write through a plain export name; end that process, or "
                      "use the token of `fencevol attach` or of a lock",
                      holders.begin()->pid);
  }
  return status;
}

// The host's epoch in this pair can outlive the lock, so a write could land after the next grant.
Status ClientConnection::check_lock_protection() {
  if (!server_.lock_connections.empty() &&
      std::ranges::any_of(lineage_.get_processes(), [this](const ProcessIdentity& process) {
        return server_.holds_lock(process, /*ignored_pair=*/pair_);
      })) {
    return tl::unexpected(make_foreign_lock_error());
  }
  return check_lost_lock_write();
}

Error ClientConnection::make_foreign_lock_error() const {
  return {ErrorCode::unauthenticated,
          fmt::format("process {} runs under a lock in another pair, which cannot protect this "
                      "disk; lock a disk of pair {} instead",
                      client_pid_, pair_->get_index())};
}

ClientToken ClientConnection::create_lock_token() {
  const Attachment* attachment = session_->get_attachment();
  const bool is_read_only = attachment != nullptr
                                ? attachment->get_position().state == AttachmentState::read_only
                                : has_read_only_lock_token_;
  return server_.lock_tokens.create_token({pair_, is_read_only});
}

LockTokenScope ClientConnection::use_lock_token(std::optional<ClientToken> token) {
  if (lock_token_) {
    server_.lock_tokens.remove_user(*lock_token_, *this);
  }
  const LockTokenScope scope =
      token ? server_.lock_tokens.add_user(*token, *this) : LockTokenScope{};
  lock_token_ = scope.pair != nullptr ? token : std::nullopt;
  has_read_only_lock_token_ = scope.is_read_only;
  return scope;
}

void ClientConnection::on_lock_token_revoked() {
  has_timed_out_ |= !socket_.is_peer_closed();  // The promise of a nested lock is kept.
  abort_connection();
  if (!transmission_) {
    use_lock_token(std::nullopt);  // The release does not wait for a handshake.
  }
}

uint64_t ClientConnection::get_marker_offset() const {
  return client_pid_ == 0 ? 0 : compute_marker_offset(server_.socket_path, session_->get_client());
}

std::optional<MarkerDirectoryId> ClientConnection::get_marker_directory() const {
  const HolderMarkers* markers = server_.lost_locks.get_markers();
  return markers == nullptr ? std::nullopt : std::optional(markers->get_directory_id());
}

}  // namespace fencevol::nbd
