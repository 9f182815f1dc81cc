// The NBD server of a host. It outlives host epochs, and exports the disks of all pairs on one
// socket.
#pragma once

#include <map>
#include <memory>

#include "host/nbd/client_connection.h"
#include "runtime/marker_reader.h"
#include "runtime/node_context.h"

namespace fencevol::nbd {

// Before destruction, the volume of each pair must be closed.
class Server final : private PairObserver {
 public:
  // Listens on NodeConfig::nbd_socket, and adds pair 0 with `context`. Connections wait until there
  // is an epoch.
  static Result<std::unique_ptr<Server>> start_server(const NodeContext& context,
                                                      const Limits& limits = {},
                                                      MarkerReader read_markers = nullptr,
                                                      RegionReader read_region = nullptr,
                                                      EmulatorScanner scan_emulators = nullptr);

  // Adds the next pair, whose context is `context`.
  Result<PairServer*> add_pair(const NodeContext& context);
  PairRouter& get_router() { return state_.router; }

  // Stops accepting connections and requests, and calls `done` from the event loop once the started
  // requests are answered and every connection and DiskHandle is closed.
  void shut_down(Callback<> done);
  // Whether the clean stop has yet to flush and suspend a running client that is not stale.
  bool has_unsuspended_client() const;
  // Suspends the clients that lose no acknowledged write if the process ends now. It needs no
  // lease. No callback may run afterwards.
  void abandon_shutdown();

  size_t get_connection_count() const { return connections_.size(); }
  size_t get_memory_usage() const;
  const Limits& get_limits() const { return state_.limits; }

 private:
  friend class ClientTransfer;

  Server(const NodeContext& context, const Limits& limits);

  void on_pair_change(PairServer& pair) override;
  void on_pair_fence(PairServer& pair) override;
  void on_pair_epoch_end(PairServer& pair) override;
  void on_pair_fence_end(PairServer& pair) override;
  void on_pair_idle() override { finish_shutdown_if_idle(); }

  void accept_connection(std::unique_ptr<Stream> stream);
  // Closes the oldest connection, of `pid` or of any process, that waits for a pair.
  void evict_waiting_connection(std::optional<uint32_t> pid);
  size_t count_connections(uint32_t pid) const;
  void remove_connection(uint64_t id, uint32_t pid);
  LockHolders list_lock_holders() const;
  void check_holder_exits();
  void finish_shutdown_if_idle();
  void save_files();

  NodeContext context_;
  RegionReader read_region_ = nullptr;
  ServerState state_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, std::unique_ptr<ClientConnection>> connections_;
  std::map<uint32_t, size_t> connection_counts_;  // By pid.
  uint64_t next_connection_id_ = 0;
  Callback<> on_shutdown_finished_;
};

}  // namespace fencevol::nbd
