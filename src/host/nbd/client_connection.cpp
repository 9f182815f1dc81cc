#include "host/nbd/client_connection.h"

#include "base/check.h"
#include "base/counters.h"
#include "base/log.h"
#include "host/nbd/message_text.h"

namespace fencevol::nbd {
namespace {

constexpr Duration drain_poll_interval = 5ms;

std::unique_ptr<Stream> attach_handler(std::unique_ptr<Stream> stream, StreamHandler& handler) {
  stream->set_handler(handler);
  return stream;
}

}  // namespace

ClientConnection::ClientConnection(ServerState& server, std::unique_ptr<Stream> stream,
                                   const Result<ProcessIdentity>& client, Callback<> on_finished)
    : server_(server),
      pair_(&server.router.get_pair(PairIndex{})),
      client_(client),
      client_pid_(client ? client->pid : 0),
      on_finished_(std::move(on_finished)),
      remaining_close_time_(server.limits.close_timeout),
      progress_timer_(server.loop.create_timer([this] { make_progress(); })),
      timeout_timer_(server.loop.create_timer([this] { on_timeout(); })),
      socket_(attach_handler(std::move(stream), *this), server.limits, pair_->get_memory(),
              client_pid_) {
  create_session();
  handshake_.emplace(server.loop, static_cast<ConnectionControl&>(*this), socket_, *session_,
                     server.router, server.attachments);
  timeout_timer_->start(server_.limits.handshake_timeout);
}

ClientConnection::~ClientConnection() {
  use_lock_token(std::nullopt);
  if (lock_connection_entry_) {
    server_.lock_connections.erase(*lock_connection_entry_);
  }
}

void ClientConnection::create_session() {
  session_.reset();
  recorder_.emplace(server_.loop, pair_->get_traffic());
  session_.emplace(pair_->get_registry(), pair_->get_committer(), *recorder_, client_,
                   [this] { return check_client_closed(); });
}

void ClientConnection::bind_pair(const PairReference& pair) {
  FENCEVOL_CHECK(session_->get_handle() == nullptr);
  pair_reference_ = pair;
  if (std::exchange(pair_, pair.get()) != pair.get()) {
    socket_.set_account(pair_->get_memory(), client_pid_);
    create_session();
  }
}

// P7: an unanswered write may be lost, because the client cannot rely on it.
std::string_view ClientConnection::find_resumption_obstacle(const LockHolders& holders) const {
  if (is_under_lock(holders) || may_repeat_protected_write()) {
    return "its client ran under an application lock";
  }
  const bool has_lost_write = transmission_ && transmission_->has_unflushed_modification() &&
                              !session_->get_attachment()->check_writes_committed();
  return has_lost_write ? "it had unsaved writes" : "";
}

// The requests that arrive now get no reply, and may never commit. At a fence, their dirty data
// must not hide that the acknowledged writes are committed.
void ClientConnection::commit_if_lease_lapsed() {
  const Attachment* attachment = session_->get_attachment();
  if (attachment != nullptr && transmission_->has_unflushed_modification() &&
      commit_task_.is_empty() && !attachment->is_lease_held()) {
    commit_task_.spawn(commit_acknowledged_writes());
  }
}

Task<> ClientConnection::commit_acknowledged_writes() {
  const uint64_t count = transmission_->get_acknowledged_count();
  co_await session_->get_attachment()->commit_writes();
  transmission_->record_commit(count);
}

void ClientConnection::on_epoch_end() {
  // Its disk may have moved, which only a reconnect finds out.
  const bool is_moving = is_paused_ && transmission_->is_idle();
  end_held_locks();
  close_task_.cancel_all();
  commit_task_.cancel_all();
  if (is_moving || session_->is_attachment_suspended()) {
    is_suspended_by_fence_ = true;
    socket_.close_stream();
  }
  if (handshake_) {
    handshake_->cancel_running_option();
  } else {
    transmission_->fail_requests();
  }
  session_->drop_handle();
  if (is_suspended_by_fence_) {
    abort_connection();
  }
  schedule_progress();
}

void ClientConnection::on_fence_end() {
  if (transmission_) {
    transmission_->finish_fence();
    schedule_progress();
  }
}

void ClientConnection::shut_down() {
  enter_transmission_if_negotiated();
  if (state_ != State::serving) {
    return;
  }
  start_close();
  state_ = State::closing_for_clean_stop;
  if (handshake_) {
    socket_.close_stream();
  }
}

void ClientConnection::close_if_attached(const AttachmentKey& key) {
  if (transmission_ && session_->get_attachment() != nullptr &&
      session_->get_attachment_key() == key) {
    if (is_serving() && may_repeat_protected_write()) {
      pair_->get_attachments().revoke_attachment(
          key, "it was disconnected with an unanswered write from under an application lock");
    }
    start_close();
  }
}

void ClientConnection::abandon_shutdown() {
  if (session_->is_reopening()) {
    session_->suspend_without_lease();  // It has had no request.
  }
  DiskHandle* disk = session_->get_handle();
  if (state_ != State::closing_for_clean_stop || !transmission_ || disk == nullptr) {
    return;
  }
  if (transmission_->has_unanswered_modification() || may_have_lost_relayed_reply()) {
    disk->record_dropped_reply();
  }
  if (!transmission_->has_unflushed_modification() || disk->check_writes_committed()) {
    session_->suspend_without_lease();
  }
}

size_t ClientConnection::on_data(ByteView data) {
  if (!is_awaiting_disconnect_) {
    return consume_input(data);
  }
  if (data.size() >= sizeof(RequestHeader)) {
    const auto header = load_structure<RequestHeader>(data);
    has_unstarted_disconnect_ =
        header.magic == request_magic && header.command == command_disconnect;
    abort_connection();
  }
  return 0;
}

void ClientConnection::on_close(const Error& /*error*/) {
  abort_connection();
}

void ClientConnection::on_drain() {
  socket_.release_sent_output();
  if (transmission_) {
    transmission_->on_output_sent();
  }
  if (handshake_ || state_ != State::serving || !transmission_->is_accepting_input()) {
    schedule_progress();
  }
}

bool ClientConnection::try_start_step(TimePoint now) {
  if (is_waiting_for_slice()) {
    return false;
  }
  if (!server_.scheduler.try_start_step(now)) {
    server_.scheduler.enqueue_waiter({WorkFlow::Kind::process, client_pid_}, *this);
  }
  return !is_waiting_for_slice();
}

void ClientConnection::resume_work() {
  socket_.destroy_retired_stream();
  consume_input({});
  socket_.deliver_input();
  if (state_ != State::serving) {
    schedule_progress();
  }
}

void ClientConnection::start_close() {
  if (state_ == State::serving) {
    state_ = State::closing;
    timeout_timer_->cancel();
  }
  if (transmission_) {
    transmission_->stop_requests();
  }
  schedule_progress();
}

void ClientConnection::close_if_client_exited() {
  if (!pair_->get_registry().is_client_alive(session_->get_client())) {
    increment_counter<"nbd.lock_holder_exited">();
    has_timed_out_ = true;  // The promise is kept, in case that other process uses the handle.
    abort_connection();
  }
}

void ClientConnection::close_if_client_killed() {
  if (pair_->get_registry().is_client_killed(session_->get_client())) {
    increment_counter<"nbd.killed_client_found_by_release">();
    has_timed_out_ = true;  // As in close_if_client_exited().
    abort_connection();
  }
}

void ClientConnection::log_client_error(const Error& error) {
  if (!is_suspended_by_fence_) {
    log_warning("NBD client with pid {}: {}", client_pid_, make_printable(error.message));
  }
}

size_t ClientConnection::consume_input(ByteView data) {
  size_t consumed = 0;
  if (handshake_ && state_ == State::serving) {
    consumed = handshake_->consume_input(data);
    // Empty `data` follows a finished option or a sent reply: the client's turn starts then.
    if ((consumed > 0 || data.empty()) && state_ == State::serving) {
      timeout_timer_->start(server_.limits.handshake_timeout);
    }
  }
  enter_transmission_if_negotiated();
  if (transmission_) {
    commit_if_lease_lapsed();
    consumed += transmission_->consume_input(data.subspan(consumed));
    if (!has_reported_reconnect_) {
      report_reconnect();
    }
  }
  socket_.set_input_paused(!is_accepting_input());
  if (state_ != State::serving && consumed > 0) {
    schedule_progress();
  }
  return consumed;
}

void ClientConnection::enter_transmission_if_negotiated() {
  if (!handshake_ || !handshake_->get_result()) {
    return;
  }
  transmission_.emplace(server_.loop, static_cast<ConnectionControl&>(*this), socket_,
                        server_.pools, server_.lock_tokens, *recorder_, server_.limits,
                        *handshake_->get_result(), session_->get_handle());
  // The guard of a killed `fencevol lock` closes the socket. Else close_if_client_exited() does.
  if (DiskHandle* disk = session_->get_handle()) {
    disk->set_exit_predicate([this] {
      has_exited_with_locks_ |= transmission_->holds_locks() &&
                                !pair_->get_registry().is_client_alive(session_->get_client());
      return has_exited_with_locks_;
    });
  }
  record_lock_use();
  handshake_.reset();
  report_reconnect();
  if (state_ == State::serving) {
    timeout_timer_->cancel();
  } else {
    transmission_->stop_requests();
  }
}

// A VM's connection that only reads and flushes may be a second block node, while the first is
// still disconnected.
void ClientConnection::report_reconnect() {
  const DiskHandle* disk = session_->get_handle();
  if (disk != nullptr && !session_->has_attachment() &&
      (transmission_->has_received_modification() || !session_->has_block_nodes())) {
    has_reported_reconnect_ = true;
    pair_->get_pending_reconnects().on_disk_opened(session_->get_client(), disk->get_info().id,
                                                   session_->has_block_nodes());
  }
}

bool ClientConnection::is_accepting_input() const {
  return handshake_ ? state_ == State::serving && handshake_->is_accepting_input()
                    : is_awaiting_disconnect_ || transmission_->is_accepting_input();
}

void ClientConnection::make_progress() {
  if (handshake_) {
    handshake_->resume_output();
  }
  consume_input({});
  // An open waits for this close, and the periodic check ends with the last unlock.
  if (has_exited_with_locks_ && state_ == State::serving && !transmission_->holds_locks()) {
    abort_connection();
  }
  if (state_ != State::serving) {
    const bool needs_poll = is_waiting_for_relay();
    update_close_timeout(needs_poll || socket_.has_queued_output() || is_accepting_input());
    if (needs_poll) {
      progress_timer_->start_unless_pending(drain_poll_interval);
    } else {
      continue_close();
    }
  }
}

// P6: after the restart, the client would repeat each write whose reply its proxy has discarded.
bool ClientConnection::is_waiting_for_relay() const {
  return state_ == State::closing_for_clean_stop && session_->get_handle() != nullptr &&
         close_task_.is_empty() && transmission_ && transmission_->is_idle() &&
         transmission_->has_unrelayed_reply();
}

// P6: a proxy can also lose a reply that it has read, and nothing shows that its client has one.
bool ClientConnection::may_have_lost_relayed_reply() const {
  return transmission_ && transmission_->has_received_modification() &&
         !transmission_->has_received_disconnect() && is_known_proxy(session_->get_arguments());
}

// Whether an unknown program has sent a QEMU's write to a shared disk without an attachment.
bool ClientConnection::may_relay_qemu_writes() const {
  const DiskHandle* disk = session_->get_handle();
  return disk != nullptr && disk->is_shared() && !session_->has_attachment() &&
         transmission_->has_received_modification() && transmission_->has_qemu_requests() &&
         !is_direct_client(session_->get_arguments()) &&
         !classify_client(session_->get_arguments()).is_intermediary;
}

// Started requests may wait for the cluster without limit; only the waits for the client are timed.
void ClientConnection::update_close_timeout(bool is_waiting_for_client) {
  if (is_waiting_for_client && !timeout_timer_->is_pending()) {
    close_timer_start_ = server_.loop.get_time();
    timeout_timer_->start(remaining_close_time_);
  } else if (!is_waiting_for_client && timeout_timer_->is_pending()) {
    remaining_close_time_ -=
        std::min(remaining_close_time_, server_.loop.get_time() - close_timer_start_);
    timeout_timer_->cancel();
  }
}

void ClientConnection::continue_close() {
  const bool is_busy = handshake_ ? handshake_->is_running_option() : !transmission_->is_idle();
  if (is_busy || is_paused_ || is_awaiting_disconnect_ || !close_task_.is_empty()) {
    return;
  }
  // Whether the client may resume depends on whether it gets these replies.
  if (state_ == State::closing_for_clean_stop && transmission_ && socket_.has_queued_output() &&
      transmission_->has_unanswered_modification()) {
    return;
  }
  if (session_->get_handle() != nullptr) {
    close_task_.spawn(close_disk());
  } else if (!socket_.has_queued_output()) {
    std::exchange(on_finished_, nullptr)();
  }
}

Task<> ClientConnection::close_disk() {
  co_await wait_for_step(server_.loop, {WorkFlow::Kind::process, client_pid_});
  co_await wait_for_promise_end();
  co_await wait_for_exiting_holders();
  if (transmission_) {
    co_await transmission_->drain_lock_tokens();
  }
  end_held_locks();
  const uint64_t disk_id = session_->get_handle()->get_info().id;
  const bool is_clean_stop = state_ == State::closing_for_clean_stop;
  const bool has_disconnected =
      transmission_ && (transmission_->has_received_disconnect() || has_unstarted_disconnect_);
  if (has_disconnected && session_->has_attachment()) {
    server_.attachments.record_disconnect(session_->get_attachment_key(), session_->get_client());
  }
  // The library never reconnects, so it repeats no request.
  if (transmission_ && !is_clean_stop && !has_disconnected &&
      !transmission_->has_application_commands()) {
    session_->mark_connection_broken();
    // P6: a running QEMU sends NBD_CMD_DISC before a close, so a proxy has ended this connection.
    if (!has_timed_out_ && may_relay_qemu_writes()) {
      session_->get_handle()->record_dropped_reply();
    }
  }
  if (is_clean_stop && may_have_lost_relayed_reply()) {
    session_->get_handle()->record_dropped_reply();
  }
  co_await session_->close_disk(is_clean_stop ? CloseReason::clean_stop : CloseReason::disconnect);
  if (transmission_) {
    transmission_->set_disk(nullptr);
  }
  if (!is_clean_stop && has_reported_reconnect_ && session_->has_block_nodes()) {
    pair_->get_pending_reconnects().on_writer_closed(session_->get_client(), disk_id);
  }
  schedule_progress();
}

// A client that is still connected relies on its locks until their promise ends. The close of the
// socket tells it to stop.
Task<> ClientConnection::wait_for_promise_end() {
  const TimePoint end = transmission_ ? transmission_->get_promise_end() : TimePoint{};
  if (server_.loop.get_time() >= end || (socket_.is_peer_closed() && !has_timed_out_)) {
    co_return;
  }
  increment_counter<"nbd.close_waited_for_promise">();
  while (server_.loop.get_time() < end) {
    if (!socket_.has_queued_output()) {
      socket_.close_stream();
    }
    co_await sleep_for(server_.loop, std::min(drain_poll_interval, end - server_.loop.get_time()));
  }
}

// A killed `fencevol lock` takes a nested one with it. The command of that one is killed only just
// before its socket closes, and writes under both locks until then.
Task<> ClientConnection::wait_for_exiting_holders() {
  if (transmission_ && transmission_->holds_locks() &&
      pair_->get_registry().is_client_exiting(session_->get_client())) {
    server_.holder_exit_timer->start_unless_pending(0s);
    co_await server_.holder_exits_finished.wait();
  }
}

void ClientConnection::abort_connection() {
  is_awaiting_disconnect_ = false;
  socket_.close_stream();
  start_close();
  if (transmission_) {
    transmission_->abort_requests();
  }
}

void ClientConnection::on_timeout() {
  if (state_ != State::serving) {
    increment_counter<"nbd.close_timeout">();
    if (state_ == State::closing_for_clean_stop && transmission_ &&
        session_->get_handle() != nullptr && transmission_->has_unanswered_modification()) {
      session_->get_handle()->record_dropped_reply();
    }
    has_timed_out_ = true;
    abort_connection();
  } else if (!handshake_->is_waiting_for_client() && !socket_.is_peer_closed()) {
    timeout_timer_->start(server_.limits.handshake_timeout);
  } else {
    increment_counter<"nbd.handshake_timeout">();
    log_client_error({ErrorCode::timeout, fmt::format("no handshake progress for {} ms",
                                                      server_.limits.handshake_timeout / 1ms)});
    abort_connection();
  }
}

// I7: once this has returned true no request starts, not even one that is already in the socket,
// and the disk is closed after the started ones. It runs inside DiskManager calls.
bool ClientConnection::check_client_closed() {
  if (state_ == State::closing) {
    return true;
  }
  if (!socket_.is_peer_closed()) {
    if (session_->check_namespace_commands()) {
      return false;
    }
    has_timed_out_ = true;  // As in close_if_client_exited().
  } else if (try_await_disconnect()) {
    return true;
  } else if (!try_start_step(server_.loop.get_time())) {
    socket_.retire_stream();  // One scan can find thousands of closed clients.
  }
  increment_counter<"nbd.closed_client_found_by_probe">();
  abort_connection();
  return true;
}

// The close can be visible before the NBD_CMD_DISC that precedes it. If the client's state depends
// on that request, its stream stays open for one more header, which starts no request.
bool ClientConnection::try_await_disconnect() {
  if (state_ != State::serving || !transmission_ ||
      (session_->get_attachment() == nullptr && !may_relay_qemu_writes()) ||
      !transmission_->is_idle() || transmission_->has_application_commands()) {
    return false;
  }
  increment_counter<"nbd.closed_client_found_by_probe">();
  is_awaiting_disconnect_ = true;
  start_close();
  transmission_->abort_requests();
  return true;
}

}  // namespace fencevol::nbd
