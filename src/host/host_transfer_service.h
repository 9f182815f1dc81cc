// Answers the requests of host/host_transfer.h during one host epoch.
#pragma once

#include <map>

#include "host/disk/access/traffic.h"
#include "runtime/loop/task.h"

namespace fencevol {

// Destroy it after Volume::close() and before the DiskManager.
class HostTransferService {
 public:
  HostTransferService(const NodeContext& context, DiskManager& disks, TrafficTable& traffic);
  ~HostTransferService();

  // Ends every transfer, and calls `done` from the event loop once their disks are closed.
  void shut_down(Callback<> done);

 private:
  class Session;

  void accept_stream(std::unique_ptr<Stream> stream);
  void remove_finished_sessions();

  EventLoop& loop_;
  DiskManager& disks_;
  TrafficTable& traffic_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Timer> removal_timer_;
  Callback<> on_stopped_;
  std::vector<std::unique_ptr<Session>> sessions_;
};

}  // namespace fencevol
