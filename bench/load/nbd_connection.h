// An NBD client: fixed newstyle handshake, NBD_OPT_GO, simple replies.
#pragma once

#include <string>
#include <vector>

#include "bench/verify/disk_model.h"
#include "runtime/event_loop.h"

namespace fencevol::bench {

class NbdConnection final : private StreamHandler {
 public:
  // Identifies a request. Slots are small and reused, so they can index an array.
  using Slot = uint32_t;

  // A handler may call close(), but must not destroy the connection.
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void on_open(uint64_t export_size) = 0;
    // `error` is the reply's errno value. `data` is the payload of a successful read.
    virtual void on_reply(Slot slot, uint32_t error, ByteView data) = 0;
    // The connection is closed, and its requests will not be answered.
    virtual void on_disconnect(const Error& error) = 0;
  };

  struct SentRequest {
    Slot slot = 0;
    MutableByteView payload;  // Of a write. The caller fills it before any other call.
  };

  NbdConnection(EventLoop& loop, const std::string& socket_path, std::string export_name,
                Handler& handler);

  // Requires that on_open() has been called. A flush has an empty `range`.
  SentRequest send_request(Command command, const SectorRange& range);
  Slot send_trim(const SectorRange& range);
  // Writes zeros with NBD_CMD_FLAG_NO_HOLE.
  Slot send_allocation(const SectorRange& range);

  // Sends NBD_CMD_DISC and lets the server close the connection. No handler call follows.
  void disconnect();
  // Closes the socket at once. No handler call follows.
  void close();

 private:
  enum class Phase : uint8_t { greeting, negotiation, transmission, closed };

  struct SlotState {
    bool is_in_flight = false;
    uint32_t read_size = 0;
  };

  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;

  // Each returns the size of the message at the start of `data`, or 0 if it is incomplete.
  Result<size_t> parse_greeting(ByteView data);
  Result<size_t> parse_option_reply(ByteView data);
  Result<size_t> parse_reply(ByteView data);

  SentRequest send_command(uint16_t command, uint16_t flags, const SectorRange& range);
  void append_bytes(ByteView bytes);

  std::unique_ptr<Stream> stream_;
  std::string export_name_;
  Handler& handler_;
  Phase phase_ = Phase::greeting;
  uint64_t export_size_ = 0;
  std::vector<SlotState> slots_;
  std::vector<Slot> free_slots_;
};

}  // namespace fencevol::bench
