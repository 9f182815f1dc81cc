// Keeps open the disks of the clients that a clean stop has disconnected, until they reconnect
// (I6), or until they exit if they have block nodes.
//
// QEMU reconnects only for its next request, which on an idle disk can be days away. If the disk
// stayed closed meanwhile, it could be deleted, and the destination of a migration would make the
// source stale. With its disk open, the client is fenced, superseded and suspended like any other.
#pragma once

#include <map>

#include "host/nbd/disk_session.h"
#include "runtime/loop/concurrency.h"
#include "runtime/node_context.h"

namespace fencevol::nbd {

class PendingReconnects {
 public:
  // `on_idle` is called whenever is_idle() may have become true.
  PendingReconnects(const NodeContext& context, ClientRegistry& registry,
                    RegistryCommitter& committer, TrafficTable& traffic, Callback<> on_idle);

  // Opens the disk of each suspended client, or finds that the client is stale.
  void on_epoch_start(DiskManager& disks);
  // Call it after Volume::close(). Destroys every DiskHandle.
  void on_epoch_end();
  // A connection of `client` now has the disk open. If `has_block_nodes`, the disk stays open after
  // its close, because no request shows whether another block node is still disconnected.
  void on_disk_opened(const ProcessIdentity& client, uint64_t disk_id, bool has_block_nodes);
  // A connection of a VM or daemon that has written is closed, and not by a clean stop.
  void on_writer_closed(const ProcessIdentity& client, uint64_t disk_id);
  // Closes the disk `name` and suspends its clients again, because a client that has detached it
  // while disconnected never reconnects. Returns their pids. A later probe waits for the close.
  // It forgets a client that has made no connection since on_writer_closed().
  std::vector<uint32_t> release_disk(const std::string& name);
  // These three are for a move. The sessions are those that are open and not closing.
  std::vector<const DiskSession*> list_sessions(uint64_t disk_id) const;
  void close_moved_disk(uint64_t disk_id);
  // Does nothing if the disk is already being opened for `client`.
  void start_reopen(const SuspendedClient& client, DiskManager& disks);
  // Closes every disk, and suspends its client again.
  void shut_down();
  // As ClientRegistry::forbid_resume_if_under_lock(), for every client that has not reconnected.
  void forbid_resume_if_under_lock(const std::set<ProcessIdentity>& holders);
  // As Server::has_unsuspended_client().
  bool has_unsuspended_client() const;
  // As Server::abandon_shutdown().
  void abandon_shutdown();
  // Whether the first attempt to open each disk has ended. Later attempts can go on without limit.
  bool has_tried_all_disks() const { return first_attempt_count_ == 0; }
  // No disk is open, and none is being opened.
  bool is_idle() const { return tasks_.is_empty(); }

 private:
  struct Entry {
    Entry(PendingReconnects& owner, const SuspendedClient& suspended);

    // Once it returns true, the entry goes on to close.
    bool check_closing();
    void start_closing(CloseReason reason);

    Runtime& runtime;
    const ProcessIdentity client;
    const uint64_t disk_id;
    const std::string disk_name;
    bool is_open = false;
    bool has_reconnected = false;  // Until the next check after the client's last close.
    std::optional<CloseReason> close_reason;
    Condition check_due;
    const std::unique_ptr<Timer> check_timer;
    TrafficRecorder recorder;
    DiskSession session;
  };

  using Key = std::pair<ProcessIdentity, uint64_t /*disk_id*/>;

  bool is_connected(const Entry& entry) const;
  Task<Status> reopen_disks(DiskManager& disks);
  Task<Status> keep_disk_open(Entry& entry, DiskManager& disks);
  Task<Status> reopen_disk(Entry& entry, DiskManager& disks);

  NodeContext context_;
  ClientRegistry& registry_;
  RegistryCommitter& committer_;
  TrafficTable& traffic_;
  Callback<> on_idle_;
  bool is_stopping_ = false;
  size_t first_attempt_count_ = 0;  // The running ones, including that of the list of disks.
  std::map<Key, Entry> entries_;
  std::set<Key> early_reconnects_;  // The calls of on_disk_opened() before the entry was open.
  TaskScope tasks_;
};

}  // namespace fencevol::nbd
