// The production Stream. Input arrives through a multishot receive. Output leaves through one
// non-blocking send in the loop's output phase, which completes at once. If an iteration sends to
// many nodes, kernel worker threads perform the later sends, and with them the receivers' wake-ups.
#pragma once

#include <list>
#include <optional>

#include "runtime/loop/reactor.h"
#include "runtime/net/deliverable_stream.h"
#include "runtime/net/tcp_connector.h"
#include "runtime/net/tls.h"

namespace fencevol {

class SocketStream final : public DeliverableStream {
 public:
  // Exactly one of the six functions below starts the stream. `peer_name` is for error messages.
  SocketStream(Reactor& reactor, std::string peer_name);

  // `peer_name` is the socket's path.
  void connect_local();
  void accept_local(FileDescriptor socket);
  // `peer_name` is HOST:PORT.
  void connect_remote(const NameResolver& resolver, const TlsContext& tls,
                      const Endpoint& endpoint);
  // `socket` is connected already.
  void connect_remote(FileDescriptor socket, const TlsContext& tls, const Endpoint& endpoint);
  // Reports `error` through on_close().
  void fail_connection(Error error) { fail_output(std::move(error)); }
  // The preamble has been read. `on_authenticated` may destroy the stream or replace its handler.
  void accept_remote(FileDescriptor socket, const TlsContext& tls,
                     std::span<const Endpoint> endpoints, Callback<> on_authenticated);

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }
  bool is_established() const override { return state_ == State::open; }
  bool is_connecting() const override { return state_ == State::connecting; }
  MutableByteView append_output(size_t size) override;
  size_t get_queued_bytes() const override;
  bool take_input_activity() override { return std::exchange(has_input_activity_, false); }
  void prioritize_traffic() override;
  void pause_input() override;
  void resume_input() override;
  void deliver_input() override;
  bool is_peer_closed() const override;
  bool has_unread_input() const override;
  size_t count_unread_input() const override;
  bool has_unread_output() const override;
  Result<ProcessIdentity> get_peer_process() const override;

 private:
  enum class State : uint8_t { connecting, awaiting_reply, handshaking, open };

  void create_client_session(const TlsContext& tls, const Endpoint& endpoint);
  void connect_to_next_address();
  void send_preamble(FileDescriptor socket);
  // Without `size`, the receive is multishot if the stream's state allows that.
  void start_receiving(std::optional<size_t> size = std::nullopt);
  bool uses_receive_queue() const;
  bool is_input_full() const;
  void update_input_account();
  void handle_hangup();
  void handle_receive(int result, ByteView data);
  void handle_receive_end(int result);
  Status decode_input(ByteView data);
  Status accept_reply(ByteView data);
  void enter_open_state();
  bool is_close_due() const;
  void end_input(Error error);

  void run_output_phase();
  void send_output();
  void finish_send(int result);
  Status prepare_wire_output();
  void fail_output(Error error);

  Reactor& reactor_;
  const std::string peer_name_;
  StreamHandler* handler_ = nullptr;
  Callback<> on_authenticated_;
  Callback<> retry_connect_;  // For `connect_timer_`.
  std::optional<TcpConnector> connector_;
  State state_ = State::connecting;
  uint32_t channel_ = 0;
  FileDescriptor socket_;

  ByteQueue input_;  // Plaintext that the handler has not consumed.
  bool has_unpresented_input_ = false;
  bool has_input_activity_ = false;
  InputClass input_class_ = InputClass::normal;
  bool is_paused_ = false;
  bool has_peer_hung_up_ = false;
  bool has_received_since_start_ = false;  // Of the current multishot receive.
  std::optional<Error> close_error_;       // Set once no more input can arrive.
  bool is_close_reported_ = false;

  // Plaintext in chunks of bounded size, so that a long backlog is never copied.
  std::list<ByteQueue> full_chunks_;
  size_t full_chunk_bytes_ = 0;
  ByteQueue last_chunk_;
  ByteQueue wire_output_;  // Ready for the socket.
  ByteQueue outgoing_;  // Precedes `wire_output_`. Nothing is appended, so a send may refer to it.
  bool is_drain_due_ = false;
  bool has_output_failed_ = false;

  std::unique_ptr<TlsSession> tls_;
  Operation offloaded_send_;
  Operation receive_;
  std::optional<LocalInputBudget::Account> input_account_;  // Of a local stream.
  Operation hangup_poll_;
  Operation writability_poll_;
  ReactorTimer connect_timer_;
  ReactorTimer delivery_timer_;
  ReactorTimer receive_timer_;
  ReactorTimer output_timer_;
  Lifetime lifetime_;
};

}  // namespace fencevol
