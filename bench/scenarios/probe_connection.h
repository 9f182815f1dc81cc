// A connection for requests that are expected to fail or to wait. Its failures fail no run.
#pragma once

#include "bench/load/fleet.h"
#include "bench/load/nbd_connection.h"

namespace fencevol::bench {

// Used from the controlling thread, and destroyed before `fleet`.
class ProbeConnection final : private NbdConnection::Handler {
 public:
  ProbeConnection(Fleet& fleet, const std::string& socket_path, const std::string& disk_name);
  ~ProbeConnection() override;

  // Each wait throws CheckError after `timeout`. Returns false if the open was refused.
  bool wait_until_opened(Duration timeout);
  // Returns how many of the requests succeeded.
  uint32_t wait_for_replies(Duration timeout);

  // Requires an opened disk. Writes zeros.
  void send_request(Command command, const SectorRange& range);
  uint32_t get_success_count() const { return success_count_; }

 private:
  void on_open(uint64_t export_size) override;
  void on_reply(NbdConnection::Slot slot, uint32_t error, ByteView data) override;
  void on_disconnect(const Error& error) override;

  Fleet& fleet_;
  std::string description_;
  std::optional<NbdConnection> connection_;  // Used on the fleet's worker loop.
  std::atomic<bool> was_opened_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<uint32_t> unanswered_count_ = 0;
  std::atomic<uint32_t> success_count_ = 0;
};

}  // namespace fencevol::bench
