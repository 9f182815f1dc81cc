// Saves the client registry to its file and then commits its summary to the volume, once for all
// the changes of one batch of events.
#pragma once

#include "host/nbd/client_registry.h"
#include "runtime/loop/task.h"

namespace fencevol::nbd {

class RegistryCommitter {
 public:
  RegistryCommitter(EventLoop& loop, ClientRegistry& registry);

  // Requires that the registry has the ClientEvidence of this epoch.
  void on_epoch_start(DiskManager& disks);
  void on_epoch_end() { disks_ = nullptr; }

  void schedule_commit();
  // Completes when the changes so far are committed. It waits while the volume's blocks are
  // unavailable. Cancel it when the epoch ends.
  Task<Status> commit_changes();

 private:
  void start_commit();

  ClientRegistry& registry_;
  DiskManager* disks_ = nullptr;
  const std::unique_ptr<Timer> commit_timer_;
  uint64_t requested_count_ = 0;
  uint64_t finished_count_ = 0;
  Status last_status_;
  Condition finished_;
};

}  // namespace fencevol::nbd
