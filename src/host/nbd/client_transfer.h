// Takes this host's clients of a disk from one pair to another, without closing their connections.
//
// To both pairs it is a clean stop in the source, followed by a restart in the destination: each
// client is drained, gets a suspended record there, and resumes by the ordinary rules.
#pragma once

#include "host/nbd/server.h"

namespace fencevol::nbd {

class ClientTransfer {
 public:
  ClientTransfer(Server& server, PairReference source, PairReference destination, DiskInfo disk)
      : server_(server),
        source_(std::move(source)),
        destination_(std::move(destination)),
        disk_(std::move(disk)) {}

  // Fails unless the `handle_count` handles of the disk all belong to clients that can move.
  Status check_clients(size_t handle_count, DiskPolicy policy) const;
  // Requires that check_clients() has just succeeded. Returns false, and pauses nothing, while a
  // command uses one of the attachments. Otherwise resume_clients() must follow.
  bool try_pause_clients();
  bool is_drained() const;
  // Whether a connection that is not drained has a client that takes no reply during the pause.
  bool is_waiting_for_client() const;
  std::vector<ClientToken> list_tokens() const;
  // For drained clients, directly before the commit. Requires both epochs.
  void prepare_records(uint64_t disk_id);
  // Follows the commit, while the source's epoch lasts. Plain clients become stale without
  // `history`, which requires the destination's epoch.
  void transfer_records(uint64_t disk_id, std::optional<OpenHistory> history);
  // Follows transfer_records(). It has ended once is_drained().
  void start_reopen();
  void resume_clients();

 private:
  std::vector<ClientConnection*> list_connections() const;
  // The clients for which the host keeps the disk open since its restart.
  std::vector<const DiskSession*> list_host_sessions() const {
    return source_->get_pending_reconnects().list_sessions(disk_.id);
  }
  void unlock_tokens();

  Server& server_;
  const PairReference source_;
  const PairReference destination_;
  const DiskInfo disk_;
  // These two are empty unless the clients are paused.
  std::vector<ClientConnection*> connections_;
  std::vector<AttachmentKey> keys_;
  std::vector<ClientToken> locked_tokens_;     // From the pause until prepare_records().
  std::vector<ProcessIdentity> host_clients_;  // Those of list_host_sessions() at the commit.
  uint64_t destination_disk_id_ = 0;           // Zero before transfer_records().
};

}  // namespace fencevol::nbd
