// Answers the requests of host/host_transfer.h.
#pragma once

#include "host/pairs/pair_table.h"

namespace fencevol {

// Destroy it after PairTable::close_volumes() and before the PairTable.
class HostTransferService {
 public:
  explicit HostTransferService(PairTable& pairs);
  ~HostTransferService();

  Status listen();
  // Destroys the transfers of `pair`, whose volume is closed.
  void on_epoch_end(PairIndex pair);
  // Ends every transfer. Each uses its pair until its disk is closed.
  void shut_down();

 private:
  class Session;

  void accept_stream(std::unique_ptr<Stream> stream);
  void remove_finished_sessions();

  EventLoop& loop_;
  PairTable& pairs_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Timer> removal_timer_;
  // Of all sessions.
  size_t memory_usage_ = 0;
  size_t cached_digest_count_ = 0;
  std::vector<std::unique_ptr<Session>> sessions_;
};

}  // namespace fencevol
