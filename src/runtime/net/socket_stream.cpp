#include "runtime/net/socket_stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/check.h"
#include "base/codec.h"
#include "runtime/net/preamble.h"
#include "runtime/net/sockets.h"
#include "runtime/process.h"

namespace fencevol {
namespace {

// Also bounds what an ordinary stream encrypts and sends in one loop iteration.
constexpr size_t output_chunk_size = 256 * kibibyte;
// Twice the input of an iteration, because whole messages do not fill a chunk.
constexpr size_t max_prioritized_chunk_count =
    2 * ReceiveBuffers::buffer_count * ReceiveBuffers::buffer_size / output_chunk_size;
// A paused stream keeps receiving up to this amount, so that a short pause costs no system call.
constexpr size_t paused_input_limit = 64 * kibibyte;
// Replies fit. Log records mostly do not, and so never queue behind the replies of a commit.
constexpr size_t max_offloaded_send_size = 8 * kibibyte;
constexpr Duration full_backlog_retry_interval = 10ms;
constexpr Duration name_lookup_poll_interval = 5ms;

Error make_end_of_stream_error(const std::string& peer_name) {
  return {ErrorCode::connection_closed, fmt::format("{} closed the connection", peer_name)};
}

}  // namespace

SocketStream::SocketStream(Reactor& reactor, std::string peer_name)
    : reactor_(reactor),
      peer_name_(std::move(peer_name)),
      input_(reactor.get_buffer_pool()),
      last_chunk_(reactor.get_buffer_pool()),
      wire_output_(reactor.get_buffer_pool()),
      outgoing_(reactor.get_buffer_pool()),
      offloaded_send_(reactor.get_ring(),
                      [this](int result, ByteView) {
                        finish_send(result);
                        output_timer_.start_in_output_phase();
                      }),
      receive_(reactor.get_ring(),
               [this](int result, ByteView data) { handle_receive(result, data); }),
      hangup_poll_(reactor.get_ring(), [this](int, ByteView) { handle_hangup(); }),
      writability_poll_(reactor.get_ring(),
                        [this](int, ByteView) { output_timer_.start_in_output_phase(); }),
      connect_timer_(reactor, [this] { std::exchange(retry_connect_, nullptr)(); }),
      delivery_timer_(reactor, [this] { deliver_input(); }),
      receive_timer_(reactor, [this] { start_receiving(ReceiveBuffers::buffer_size); }),
      output_timer_(reactor, [this] { run_output_phase(); }) {}

void SocketStream::connect_local() {
  Result<FileDescriptor> socket = connect_to_unix_socket(peer_name_);
  if (socket) {
    accept_local(std::move(*socket));
  } else if (socket.error().code == ErrorCode::busy) {
    retry_connect_ = [this] { connect_local(); };
    connect_timer_.start(full_backlog_retry_interval);
  } else {
    fail_output(std::move(socket.error()));
  }
}

void SocketStream::accept_local(FileDescriptor socket) {
  socket_ = std::move(socket);
  state_ = State::open;
  input_account_.emplace(reactor_.get_local_input_budget(), receive_);
  output_timer_.start_in_output_phase();
}

void SocketStream::connect_remote(const NameResolver& resolver, const TlsContext& tls,
                                  const Endpoint& endpoint) {
  connector_.emplace(resolver, peer_name_);
  create_client_session(tls, endpoint);
  connect_to_next_address();
}

void SocketStream::connect_remote(FileDescriptor socket, const TlsContext& tls,
                                  const Endpoint& endpoint) {
  create_client_session(tls, endpoint);
  send_preamble(std::move(socket));
}

void SocketStream::create_client_session(const TlsContext& tls, const Endpoint& endpoint) {
  channel_ = endpoint.channel;
  tls_ = std::make_unique<TlsSession>(tls, TlsRole::client, std::span(&endpoint, 1), wire_output_);
}

void SocketStream::connect_to_next_address() {
  Result<FileDescriptor> socket = connector_->start_connection();
  if (!socket && socket.error().code == ErrorCode::busy && !connector_->is_resolved()) {
    retry_connect_ = [this] { connect_to_next_address(); };
    connect_timer_.start(name_lookup_poll_interval);
    return;
  }
  if (!socket) {
    fail_output(std::move(socket.error()));
    return;
  }
  send_preamble(std::move(*socket));
}

// The send waits for the connection, and reports its failure.
void SocketStream::send_preamble(FileDescriptor socket) {
  socket_ = std::move(socket);
  outgoing_.consume(outgoing_.get_size());
  outgoing_.append(encode(Preamble{.channel = channel_}));
  output_timer_.start_in_output_phase();
}

void SocketStream::accept_remote(FileDescriptor socket, const TlsContext& tls,
                                 std::span<const Endpoint> endpoints, Callback<> on_authenticated) {
  socket_ = std::move(socket);
  on_authenticated_ = std::move(on_authenticated);
  tls_ = std::make_unique<TlsSession>(tls, TlsRole::server, endpoints, wire_output_);
  state_ = State::handshaking;
  wire_output_.append(encode(PreambleReply::accepted));
  output_timer_.start_in_output_phase();
}

void SocketStream::start_receiving(std::optional<size_t> size) {
  if (!receive_.is_pending() && !receive_timer_.is_pending() && state_ != State::connecting &&
      !close_error_ && !is_input_full()) {
    has_received_since_start_ = false;
    if (input_account_) {
      size = input_account_->plan_receive();
    }
    if (!size && has_peer_hung_up_) {
      size = ReceiveBuffers::buffer_size;
    }
    receive_.start_receive(socket_.get(), size, input_class_);
    if (!has_peer_hung_up_ && !hangup_poll_.is_pending()) {
      hangup_poll_.start_poll(socket_.get(), POLLRDHUP);
    }
  }
}

// Beside prioritized streams, remote streams with a backlog take turns of one buffer, so that every
// peer is heard within one short round.
bool SocketStream::uses_receive_queue() const {
  return tls_ && input_class_ == InputClass::normal && reactor_.get_ring().has_prioritized_input();
}

bool SocketStream::is_input_full() const {
  return is_paused_ && (input_.get_size() >= paused_input_limit ||
                        (input_account_ && input_account_->is_budget_exhausted()));
}

void SocketStream::update_input_account() {
  if (input_account_) {
    input_account_->set_held_bytes(input_.get_size());
  }
}

// A multishot receive that finds more than 32 buffers of input before a reset, or before the close
// of a Unix socket, delivers them and then never completes. Single receives report the end.
void SocketStream::handle_hangup() {
  has_peer_hung_up_ = true;
  receive_.request_cancellation();
}

void SocketStream::handle_receive(int result, ByteView data) {
  if (close_error_) {
    return;
  }
  if (data.empty()) {
    handle_receive_end(result);
    return;
  }
  has_received_since_start_ = true;
  has_input_activity_ = true;
  if (tls_) {
    reactor_.get_traffic().received_bytes += data.size();
  }
  if (!receive_.is_pending()) {
    if (data.size() == ReceiveBuffers::buffer_size && reactor_.has_queued_receives() &&
        uses_receive_queue()) {
      receive_timer_.start_in_receive_queue();
    } else {
      output_timer_.start_in_output_phase();
    }
  }

  const Lifetime::Observer observer(lifetime_);
  if (!tls_ && input_.is_empty() && !is_paused_) {
    const size_t consumed_size = handler_->on_data(data);
    if (observer.is_alive() && consumed_size < data.size()) {
      input_.append(data.subspan(consumed_size));
      update_input_account();
    }
    return;
  }

  const size_t previous_size = input_.get_size();
  if (Status status = decode_input(data); !status) {
    end_input({status.error().code, fmt::format("{}: {}", peer_name_, status.error().message)});
  }
  has_unpresented_input_ = has_unpresented_input_ || input_.get_size() != previous_size;
  if (state_ == State::handshaking && tls_->is_established()) {
    enter_open_state();
  } else if (!is_paused_) {
    deliver_input();
  } else if (input_.get_size() >= paused_input_limit) {
    receive_.request_cancellation();
  }
}

void SocketStream::handle_receive_end(int result) {
  if (result == 0) {
    end_input(make_end_of_stream_error(peer_name_));
  } else if (result == -ENOBUFS && uses_receive_queue()) {
    receive_timer_.start_in_receive_queue();
  } else if (result == -ENOBUFS && !has_received_since_start_) {
    // Restarting before the streams that used up the buffers makes all of them take turns.
    start_receiving();
  } else if (result == -ENOBUFS || result == -ECANCELED || result == -EAGAIN || result == -EINTR) {
    output_timer_.start_in_output_phase();
  } else {
    end_input(make_system_error("lost the connection to", peer_name_, -result).value());
  }
}

Status SocketStream::decode_input(ByteView data) {
  if (!tls_) {
    input_.append(data);
    update_input_account();
    return {};
  }
  Status status =
      state_ == State::awaiting_reply ? accept_reply(data) : tls_->decrypt(data, input_);
  if (state_ == State::handshaking && !wire_output_.is_empty()) {
    // An alert must leave before the handler learns of the failure and destroys the stream.
    send_output();
  }
  return status;
}

Status SocketStream::accept_reply(ByteView data) {
  const std::optional<PreambleReply> reply = decode<PreambleReply>(data);
  if (reply == PreambleReply::no_listener) {
    return make_error(ErrorCode::connection_refused, "nothing listens on channel {}", channel_);
  }
  if (reply != PreambleReply::accepted) {
    return make_error(ErrorCode::protocol_violation, "the peer is not a fencevol node");
  }
  state_ = State::handshaking;
  return tls_->decrypt({}, input_);
}

void SocketStream::enter_open_state() {
  state_ = State::open;
  output_timer_.start_in_output_phase();
  delivery_timer_.start_unless_pending(0s);
  if (on_authenticated_) {
    std::exchange(on_authenticated_, nullptr)();
  }
}

void SocketStream::deliver_input() {
  if (is_close_reported_) {
    return;
  }
  if (!is_paused_ && std::exchange(has_unpresented_input_, false) && !input_.is_empty()) {
    // The data stays valid on the stack if the handler destroys the stream.
    ByteQueue input = std::move(input_);
    const Lifetime::Observer observer(lifetime_);
    const size_t consumed_size = handler_->on_data(input.get_bytes());
    if (!observer.is_alive() || reactor_.has_failed()) {
      return;
    }
    input.consume(consumed_size);
    input_ = std::move(input);
    update_input_account();
  }
  input_.consume(0);  // Releases a buffer that was reserved for an incomplete TLS record.
  if (is_close_due()) {
    is_close_reported_ = true;
    handler_->on_close(close_error_.value_or(make_end_of_stream_error(peer_name_)));
  }
}

bool SocketStream::is_close_due() const {
  // A paused handler may still answer a peer that has closed only its sending side, but it must not
  // wait for output that cannot drain.
  if (is_paused_ && state_ == State::open) {
    return has_output_failed_;
  }
  return close_error_ && (input_.is_empty() || !has_unpresented_input_);
}

void SocketStream::end_input(Error error) {
  if (!close_error_) {
    close_error_ = std::move(error);
    receive_.request_cancellation();
  }
  delivery_timer_.start_unless_pending(0s);
}

void SocketStream::prioritize_traffic() {
  if (Status status = reactor_.get_ring().enable_input_class(InputClass::prioritized); !status) {
    end_input(std::move(status.error()));
    return;
  }
  input_class_ = InputClass::prioritized;
  output_timer_.prioritize_output();
  receive_.request_cancellation();  // The next receive uses the new class.
}

void SocketStream::pause_input() {
  is_paused_ = true;
  if (has_output_failed_) {
    delivery_timer_.start_unless_pending(0s);
  }
}

void SocketStream::resume_input() {
  if (!std::exchange(is_paused_, false)) {
    return;
  }
  has_unpresented_input_ = true;
  delivery_timer_.start_unless_pending(0s);
  if (!receive_.is_pending()) {
    output_timer_.start_in_output_phase();
  }
}

MutableByteView SocketStream::append_output(size_t size) {
  if (!last_chunk_.is_empty() && last_chunk_.get_size() + size > output_chunk_size) {
    full_chunk_bytes_ += last_chunk_.get_size();
    full_chunks_.push_back(std::exchange(last_chunk_, ByteQueue(reactor_.get_buffer_pool())));
  }
  const MutableByteView space = last_chunk_.reserve(size).first(size);
  last_chunk_.commit(size);
  is_drain_due_ = true;
  output_timer_.start_in_output_phase();
  return space;
}

size_t SocketStream::get_queued_bytes() const {
  const bool is_wire_output_counted = state_ == State::open;
  return full_chunk_bytes_ + last_chunk_.get_size() +
         (is_wire_output_counted ? wire_output_.get_size() + outgoing_.get_size() : 0);
}

void SocketStream::run_output_phase() {
  size_t chunk_count = input_class_ == InputClass::prioritized ? max_prioritized_chunk_count : 1;
  do {
    send_output();
  } while (--chunk_count != 0 && get_queued_bytes() != 0);
  start_receiving();
  if (is_drain_due_ && get_queued_bytes() == 0 && !is_close_reported_) {
    is_drain_due_ = false;
    handler_->on_drain();
  }
}

void SocketStream::send_output() {
  if (has_output_failed_ || writability_poll_.is_pending() || offloaded_send_.is_pending()) {
    return;
  }
  if (outgoing_.is_empty()) {
    if (state_ == State::open && wire_output_.is_empty()) {
      if (Status status = prepare_wire_output(); !status) {
        end_input(status.error());
        fail_output(std::move(status.error()));
        return;
      }
    }
    std::swap(outgoing_, wire_output_);
  }
  const ByteView data = outgoing_.get_bytes();
  if (data.empty()) {
    return;
  }
  if (state_ == State::open && tls_ && data.size() <= max_offloaded_send_size &&
      !reactor_.try_count_inline_send()) {
    offloaded_send_.start_offloaded_send(socket_.get(), data);
    return;
  }
  const ssize_t size = ::send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL);
  finish_send(size < 0 ? -errno : static_cast<int>(size));
}

// The kernel cancels an offloaded send if it cannot start a worker thread.
void SocketStream::finish_send(int result) {
  if (result < 0 && result != -EAGAIN && result != -ECANCELED) {
    if (state_ == State::connecting && connector_ && connector_->has_untried_address()) {
      connect_to_next_address();
      return;
    }
    const char* action =
        state_ == State::connecting ? "cannot connect to" : "lost the connection to";
    fail_output(make_system_error(action, peer_name_, -result).value());
    return;
  }
  outgoing_.consume(std::max(result, 0));
  if (tls_) {
    reactor_.get_traffic().sent_bytes += std::max(result, 0);
  }
  if (!outgoing_.is_empty()) {
    writability_poll_.start_poll(socket_.get(), POLLOUT);
  } else if (state_ == State::connecting) {
    if (connector_) {
      connector_->confirm_connection();
    }
    state_ = State::awaiting_reply;
  } else if (!wire_output_.is_empty() || (state_ == State::open && get_queued_bytes() != 0)) {
    output_timer_.start_in_output_phase();
  }
}

Status SocketStream::prepare_wire_output() {
  const bool is_last = full_chunks_.empty();
  ByteQueue& chunk = is_last ? last_chunk_ : full_chunks_.front();
  const size_t size = tls_ ? std::min(chunk.get_size(), output_chunk_size) : chunk.get_size();
  Status status;
  if (!tls_) {
    std::swap(wire_output_, chunk);
  } else if (size != 0) {
    status = tls_->encrypt(chunk.get_bytes().first(size));
    chunk.consume(size);
  }
  if (!is_last) {
    full_chunk_bytes_ -= size;
    if (chunk.is_empty()) {
      full_chunks_.pop_front();
    }
  }
  return status;
}

void SocketStream::fail_output(Error error) {
  has_output_failed_ = true;
  if (state_ == State::connecting) {
    end_input(std::move(error));
    return;
  }
  // What the peer has sent is still delivered; the receive then ends.
  ::shutdown(socket_.get(), SHUT_RDWR);
  delivery_timer_.start_unless_pending(0s);
}

bool SocketStream::is_peer_closed() const {
  pollfd request{.fd = socket_.get(), .events = POLLHUP};
  return has_output_failed_ || ::poll(&request, 1, 0) > 0;
}

bool SocketStream::has_unread_input() const {
  pollfd request{.fd = socket_.get(), .events = POLLIN};
  return !input_.is_empty() || ::poll(&request, 1, 0) != 0 ||
         reactor_.get_ring().may_have_completion(receive_);
}

size_t SocketStream::count_unread_input() const {
  int size = 0;
  FENCEVOL_CHECK(::ioctl(socket_.get(), SIOCINQ, &size) == 0);
  return input_.get_size() + size + reactor_.get_ring().count_received_bytes(receive_);
}

bool SocketStream::has_unread_output() const {
  int size = 0;
  return ::ioctl(socket_.get(), SIOCOUTQ, &size) != 0 || size > 0;
}

Result<ProcessIdentity> SocketStream::get_peer_process() const {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  if (::getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    return make_system_error("cannot identify the peer of", peer_name_);
  }
  if (credentials.pid == 0) {
    return make_error(ErrorCode::unavailable, "the peer of {} is outside this PID namespace",
                      peer_name_);
  }
  return read_process_identity(credentials.pid);
}

}  // namespace fencevol
