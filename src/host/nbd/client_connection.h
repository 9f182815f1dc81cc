// The life cycle of one NBD connection: handshake, transmission, and the close, which waits for
// the started requests, closes the disk and sends the remaining replies, in this order.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "host/nbd/client_registry.h"
#include "host/nbd/client_socket.h"
#include "host/nbd/disk_session.h"
#include "host/nbd/handshake.h"
#include "host/nbd/lock_protection.h"
#include "host/nbd/pair_router.h"
#include "host/nbd/transmission.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol::nbd {

class ClientConnection;

// The state that all connections of one server share, whatever their pair.
struct ServerState {
  // Whether `process` holds a lock in a pair other than `ignored_pair`.
  bool holds_lock(const ProcessIdentity& process, const PairServer* ignored_pair = nullptr) const;
  // Fails the unread writes that a lost lock forbids, because they were sent under it.
  void reject_writes_under_lost_lock();

  const NodeContext context;
  Limits limits;

  EventLoop& loop = context.loop;
  WorkScheduler& scheduler = get_work_scheduler(loop);
  PairRouter router{loop};
  AttachmentService attachments{context, router};
  LockTokenTable lock_tokens{loop};
  // The connections that have requested a lock.
  std::multimap<ProcessIdentity, const ClientConnection*> lock_connections;
  RequestPools pools;
  std::string socket_path;
  uint64_t last_connection_id = 0;
  // Calls its argument for every connection.
  Function<void(Function<void(ClientConnection&)>)> visit_connections;
  LostLockTable lost_locks{context,
                           [this](const ProcessIdentity& process) { return holds_lock(process); },
                           [this] { reject_writes_under_lost_lock(); }};
  // Once it is started, `holder_exits_finished` is notified when no exiting process has a lock on a
  // connection that still serves.
  std::unique_ptr<Timer> holder_exit_timer;
  Condition holder_exits_finished;
};

class ClientConnection final : private StreamHandler,
                               private ConnectionControl,
                               private WorkScheduler::Waiter {
 public:
  // `on_finished` is the last call, from the event loop. It destroys the connection.
  ClientConnection(ServerState& server, std::unique_ptr<Stream> stream,
                   const Result<ProcessIdentity>& client, Callback<> on_finished);
  ~ClientConnection() override;

  void resume_handshake() { schedule_progress(); }
  // For the end of a token's suspension.
  void resume_input() {
    if (transmission_ && !transmission_->is_accepting_input()) {
      schedule_progress();
    }
  }
  bool is_waiting_for_pair() const {
    return is_serving() && handshake_ && handshake_->is_waiting_for_pair();
  }
  uint32_t get_client_pid() const { return client_pid_; }
  const PairServer& get_pair() const { return *pair_; }
  // Null unless the connection has an attachment open.
  const DiskHandle* get_attachment_handle() const {
    return session_->get_attachment() != nullptr ? session_->get_handle() : nullptr;
  }
  // For a fence, which takes the locks of `holders`. Returns why the client must not reconnect to
  // its attachment, or an empty text. Call it before Volume::close().
  std::string_view find_resumption_obstacle(const LockHolders& holders) const;
  // Called after Volume::close(). The connection of a suspended attachment closes without a reply.
  // Any other stays open, and fails every request (I6).
  void on_epoch_end();
  // As Transmission::finish_fence().
  void on_fence_end();
  // Closes the connection in such a way that the client can reconnect to the next host process.
  void shut_down();
  // Closes the connection, after the started requests, if it has the attachment `key` open.
  void close_if_attached(const AttachmentKey& key);
  bool is_serving() const { return state_ == State::serving; }
  // As Server::has_unsuspended_client().
  bool has_unsuspended_client() const {
    return state_ == State::closing_for_clean_stop && session_->needs_suspension();
  }
  // As Server::abandon_shutdown().
  void abandon_shutdown();

  // These four, and the private functions on locks, are in connection_locks.cpp.
  // False from the start of the release that a close or a fence causes.
  bool holds_locks() const;
  // Adds the client to `holders` if the connection holds a lock, or has yet to release one.
  void add_lock_holder(LockHolders& holders) const;
  // For a clean stop, which takes the locks of `holders`. A client that one of them protects could
  // repeat its writes after the next grant, so it may not resume.
  void forbid_resume_if_under_lock(const LockHolders& holders);
  // As that of ServerState.
  void reject_writes_under_lost_lock();

  // The rest is for ClientTransfer, and is in client_transfer.cpp.
  const DiskSession& get_session() const { return *session_; }
  // Requires an open disk. Returns why the client cannot follow it to another pair, or an empty
  // text.
  std::string_view find_move_obstacle(const LockHolders& holders) const;
  // While it is paused, the connection starts no request, keeps its disk open, and is not
  // destroyed.
  void set_paused(bool is_paused);
  bool is_drained() const { return transmission_->is_idle() && close_task_.is_empty(); }
  // Whether it has output to send, and has sent none since the start of the pause.
  bool is_output_stalled_in_pause() const {
    return socket_.has_queued_output() && socket_.count_sent_bytes() == sent_bytes_at_pause_;
  }
  // Requires that it is paused and drained. Closes the disk and opens it in `pair`, or else ends
  // the connection. It is drained again afterwards.
  void start_reopen(PairReference pair);
  // Whether its client has closed it before the end of that reopen.
  bool was_closed_during_move() const { return was_closed_during_move_; }

 private:
  enum class State : uint8_t { serving, closing, closing_for_clean_stop };

  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;
  void on_drain() override;

  void schedule_progress() override { progress_timer_->start_unless_pending(0s); }
  bool try_start_step(TimePoint now) override;
  bool is_waiting_for_slice() const override { return is_linked(); }
  void resume_work() override;
  void start_close() override;
  void bind_pair(const PairReference& pair) override;
  void close_if_client_exited() override;
  void close_if_client_killed() override;
  Status check_lost_locks(const std::string& disk_name) override;
  Status prepare_lock_request() override;
  void prepare_lock_release() override;
  ClientToken create_lock_token() override;
  LockTokenScope use_lock_token(std::optional<ClientToken> token) override;
  void on_lock_token_revoked() override;
  Status check_lock_protection() override;
  bool is_token_suspended() const override {
    return session_->get_attachment() != nullptr &&
           server_.attachments.is_suspended(session_->get_attachment_key().token);
  }
  uint64_t get_marker_offset() const override;
  std::optional<MarkerDirectoryId> get_marker_directory() const override;
  uint64_t get_connection_id() const override { return connection_id_; }
  void log_client_error(const Error& error) override;

  void create_session();
  bool is_under_lock(const LockHolders& holders) const {
    return lineage_.find_holder(holders) != nullptr;
  }
  // Whether a reconnect could repeat a write that was sent under a lock that has ended.
  bool may_repeat_protected_write() const;
  // A crash takes all locks, so an attachment whose client may run under one must not resume.
  void record_lock_use();
  // For the locks that end without an unlock.
  void end_held_locks();
  // Fails if a lock that protects the client is lost.
  Status check_own_lost_locks() const;
  Status check_lost_lock_write() const;
  Error make_foreign_lock_error() const;
  void commit_if_lease_lapsed();
  Task<> commit_acknowledged_writes();
  size_t consume_input(ByteView data);
  void enter_transmission_if_negotiated();
  void report_reconnect();
  bool is_accepting_input() const;
  void make_progress();
  bool is_waiting_for_relay() const;
  bool may_have_lost_relayed_reply() const;
  bool may_relay_qemu_writes() const;
  void update_close_timeout(bool is_waiting_for_client);
  void continue_close();
  Task<> close_disk();
  Task<> reopen_disk(PairReference pair);
  Task<> wait_for_promise_end();
  Task<> wait_for_exiting_holders();
  void abort_connection();
  void on_timeout();
  bool check_client_closed();
  bool try_await_disconnect();

  ServerState& server_;
  PairServer* pair_;              // That of `session_`. Pair 0 until an option names a disk.
  PairReference pair_reference_;  // Null until then.
  const Result<ProcessIdentity> client_;
  const uint32_t client_pid_;  // Zero if it is unknown.
  const uint64_t connection_id_ = ++server_.last_connection_id;
  ClientLineage lineage_;
  std::optional<ClientToken> lock_token_;  // That of the export name.
  std::optional<decltype(ServerState::lock_connections)::iterator> lock_connection_entry_;
  Callback<> on_finished_;
  State state_ = State::serving;
  bool has_reported_reconnect_ = false;
  bool has_exited_with_locks_ = false;
  bool have_locks_ended_ = false;
  bool has_read_only_lock_token_ = false;
  uint64_t sent_bytes_at_pause_ = 0;
  bool is_paused_ = false;
  bool was_closed_during_move_ = false;
  bool is_suspended_by_fence_ = false;
  // The client has closed the socket, and the next header decides `has_unstarted_disconnect_`.
  bool is_awaiting_disconnect_ = false;
  bool has_unstarted_disconnect_ = false;
  bool has_timed_out_ = false;  // The host, not the client, has closed the socket.
  // The rest of Limits::close_timeout, as of the time when `timeout_timer_` was last started.
  Duration remaining_close_time_;
  TimePoint close_timer_start_;
  std::unique_ptr<Timer> progress_timer_;
  std::unique_ptr<Timer> timeout_timer_;
  ClientSocket socket_;
  // These two always exist. bind_pair() replaces them at the same address.
  std::optional<TrafficRecorder> recorder_;
  std::optional<DiskSession> session_;
  // Exactly one of the two phases exists.
  std::optional<Handshake> handshake_;
  std::optional<Transmission> transmission_;
  TaskScope close_task_;
  TaskScope commit_task_;
};

}  // namespace fencevol::nbd
