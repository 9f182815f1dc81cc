// Keeps open the disks of the clients that a clean stop has disconnected, until they reconnect
// (I6).
//
// QEMU reconnects only for its next request, which on an idle disk can be days away. If the disk
// stayed closed meanwhile, it could be deleted, and the destination of a migration would make the
// source stale. With its disk open, the client is fenced, superseded and suspended like any other.
#pragma once

#include <map>

#include "nbd/disk_session.h"
#include "runtime/node_context.h"

namespace fencevol::nbd {

class PendingReconnects {
 public:
  // `on_idle` is called whenever is_idle() may have become true.
  PendingReconnects(const NodeContext& context, ClientRegistry& registry, TrafficTable& traffic,
                    Callback<> on_idle);

  // Opens the disk of each suspended client, or finds that the client is stale.
  void on_epoch_start(DiskManager& disks);
  // Call it after Volume::close(). Destroys every DiskHandle.
  void on_epoch_end();
  // A connection of `client` now has the disk open.
  void on_disk_opened(const ProcessIdentity& client, uint64_t disk_id);
  // Closes every disk, and suspends its client again.
  void shut_down();
  // No disk is open, and none is being opened.
  bool is_idle() const { return tasks_.is_empty(); }

 private:
  struct Entry {
    Entry(PendingReconnects& owner, ProcessIdentity client_process);

    // Returns whether the client has reconnected or exited. The entry then goes on to close.
    bool check_released();

    Runtime& runtime;
    const ProcessIdentity client;
    bool is_released = false;
    Condition check_due;
    const std::unique_ptr<Timer> check_timer;
    TrafficRecorder recorder;
    DiskSession session;
  };

  using Key = std::pair<ProcessIdentity, uint64_t /*disk_id*/>;

  Task<Status> reopen_disks(DiskManager& disks);
  Task<Status> keep_disk_open(Entry& entry, DiskManager& disks, std::string name);

  NodeContext context_;
  ClientRegistry& registry_;
  TrafficTable& traffic_;
  Callback<> on_idle_;
  bool is_stopping_ = false;
  std::map<Key, Entry> entries_;
  TaskScope tasks_;
};

}  // namespace fencevol::nbd
