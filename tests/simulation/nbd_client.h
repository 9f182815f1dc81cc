// A minimal NBD client. A reply that breaks the protocol aborts the simulation.
#pragma once

#include <map>

#include "protocol/nbd_wire.h"
#include "runtime/loop/task.h"
#include "simulation/history.h"

namespace fencevol {

struct NbdReply {
  Outcome outcome = Outcome::unanswered;
  Bytes data;
};

// Callbacks are posted to the loop, so they may call any method.
class NbdClient final : private StreamHandler {
 public:
  // `on_close` is called, directly, when the server closes the connection.
  NbdClient(EventLoop& loop, Callback<> on_close) : loop_(loop), on_close_(std::move(on_close)) {}

  void open_export(const std::string& socket_path, std::string export_name,
                   bool use_structured_replies, Callback<NbdReply> done);
  // For the later opens, which then need structured replies. The reply to a block status request
  // has its descriptors.
  void select_allocation_context() { has_allocation_context_ = true; }
  // Instead of open_export(). The reply's data is an encoded AttachmentReply.
  void send_attachment_request(const std::string& socket_path, Bytes request,
                               Callback<NbdReply> done);
  // The same for NBD_OPT_LIST. The reply's data has a line for each name.
  void list_exports(const std::string& socket_path, Callback<NbdReply> done);
  // Requires is_open(). Assigns the cookie.
  void send_request(nbd::RequestHeader header, ByteView payload, Callback<NbdReply> done);
  // Closes the socket without a word. Outstanding requests complete as unanswered.
  void close_socket();
  bool is_open() const { return state_ == State::transmission; }
  uint64_t get_export_size() const { return export_size_; }
  const std::string& get_open_message() const { return open_message_; }

 private:
  enum class State : uint8_t { closed, greeting, options, transmission };

  struct Request {
    nbd::RequestHeader header;
    NbdReply reply;
    Callback<NbdReply> done;
  };

  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;

  // Each returns the size of the message at the start of `data`, or 0 if it is incomplete.
  size_t parse_message(ByteView data);
  size_t parse_greeting(ByteView data);
  size_t parse_option_reply(ByteView data);
  size_t parse_simple_reply(ByteView data);
  size_t parse_chunk(ByteView data);

  void send_bytes(ByteView data);
  Request& get_request(uint64_t cookie);
  void complete_request(uint64_t cookie);

  // The handshake is the request with this cookie.
  static constexpr uint64_t handshake_cookie = 0;

  EventLoop& loop_;
  Callback<> on_close_;
  std::unique_ptr<Stream> stream_;
  State state_ = State::closed;
  std::string export_name_;
  Bytes attachment_request_;
  bool is_listing_ = false;
  uint64_t export_size_ = 0;
  std::string open_message_;  // The payload of the last reply to NBD_OPT_GO.
  bool use_structured_replies_ = false;
  bool has_allocation_context_ = false;
  std::map<uint64_t, Request> requests_;
  uint64_t next_cookie_ = handshake_cookie + 1;
};

}  // namespace fencevol
