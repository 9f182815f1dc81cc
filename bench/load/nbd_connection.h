// An NBD client: fixed newstyle handshake, NBD_OPT_GO, simple replies.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/load/block_connection.h"

namespace fencevol::bench {

class NbdConnection final : public BlockConnection, private StreamHandler {
 public:
  NbdConnection(EventLoop& loop, const std::string& socket_path, std::string export_name,
                Handler& handler);

  SentRequest send_request(Command command, const SectorRange& range) override;
  SentRequest send_fua_write(const SectorRange& range) override;
  Slot send_trim(const SectorRange& range);
  // Writes zeros with NBD_CMD_FLAG_NO_HOLE.
  Slot send_allocation(const SectorRange& range);

  // Sends NBD_CMD_DISC and lets the server close the connection.
  void disconnect() override;
  void close() override;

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
