// A blocking NBD client that can also send malformed messages. A call that waits runs the
// simulator, and throws std::runtime_error if the expected bytes do not arrive.
#pragma once

#include <map>

#include "protocol/nbd_wire.h"
#include "simulation/simulator/simulator.h"

namespace fencevol::nbd {

struct OptionReply {
  std::string get_text() const { return {data.begin(), data.end()}; }

  uint32_t type = 0;
  Bytes data;
};

struct Reply {
  uint32_t error = 0;
  std::string message;
  Bytes data;
  std::vector<std::pair<uint32_t, uint32_t>> descriptors;  // Length and flags.
};

Bytes make_export_query(std::string_view name, const std::vector<uint16_t>& requests = {});
Bytes make_context_query(std::string_view name, const std::vector<std::string>& queries);

class TestClient final : private StreamHandler {
 public:
  TestClient(SimulatedProcess& process, const std::string& path);

  void send_bytes(ByteView bytes);
  Bytes receive_bytes(size_t size);
  Stream& get_stream() { return *stream_; }
  void close_stream() { stream_.reset(); }
  bool has_input() const { return input_.size() > input_offset_; }
  bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool wait_for_close();

  void exchange_greeting(uint32_t flags = handshake_flag_fixed_newstyle | handshake_flag_no_zeroes);
  void send_option(uint32_t option, ByteView data = {});
  // Returns the replies up to and including the final one.
  std::vector<OptionReply> receive_option_replies();
  std::vector<OptionReply> run_option(uint32_t option, ByteView data = {});
  // Runs the whole handshake, and returns the final reply to option_go.
  OptionReply open_export(const std::string& name, bool is_structured = true);

  // Returns the cookie.
  uint64_t send_request(RequestHeader header, ByteView payload = {});
  uint64_t send_read(uint64_t offset, uint32_t length);
  uint64_t send_write(uint64_t offset, ByteView data, uint16_t flags = 0);
  Reply receive_reply(uint64_t cookie);
  Reply run_request(RequestHeader header, ByteView payload = {});
  Reply run_read(uint64_t offset, uint32_t length);
  Reply run_write(uint64_t offset, ByteView data, uint16_t flags = 0);
  Reply run_flush() { return run_request({.command = command_flush}); }

 private:
  struct PendingRequest {
    RequestHeader header;
    Reply reply;
    size_t received_size = 0;
    bool is_done = false;
  };

  size_t on_data(ByteView data) override;
  void on_close(const Error& /*error*/) override { is_closed_ = true; }

  template <class Type>
  Type receive_structure() {
    return load_structure<Type>(receive_bytes(sizeof(Type)));
  }
  void wait_for_input(size_t size);
  void receive_simple_reply();
  void receive_chunk();

  Simulator& simulator_;
  std::unique_ptr<Stream> stream_;
  Bytes input_;
  size_t input_offset_ = 0;
  bool is_closed_ = false;
  std::map<uint64_t, PendingRequest> requests_;
  uint64_t next_cookie_ = 1;
};

}  // namespace fencevol::nbd
