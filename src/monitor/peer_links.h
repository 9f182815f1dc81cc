// The connections between monitors: one for each pair, opened by the lower MonitorId.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "monitor/consensus/consensus.h"
#include "monitor/identity_conflicts.h"
#include "monitor/policy/member_registry.h"
#include "protocol/connection.h"

namespace fencevol {

struct PeerState {
  ConsensusMessage consensus;
  Observation observation;
  std::vector<std::string> conflicts;  // For `status`: the leader cannot see a duplicate of itself.
  Release release = get_own_release();
};

// A Heartbeat is relayed for a member that does not reach the receiver.
using PeerPayload = std::variant<PeerState, Heartbeat>;

class PeerLinks {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void on_peer_message(MonitorId peer, PeerPayload& payload) = 0;
    virtual void on_peer_disconnect(MonitorId peer) = 0;
    // Returns where to connect to `peer`; the first address is the one in the accepted view. The
    // result is empty if there is no such monitor.
    virtual std::vector<std::string> list_peer_addresses(MonitorId peer) const = 0;
    // Whether a process that has sent `status` may act as `peer`, although `address` is not the
    // one in the accepted view.
    virtual bool is_peer_admitted(MonitorId peer, const std::string& address,
                                  const ConsensusStatus& status) const = 0;
  };

  PeerLinks(const NodeContext& context, MonitorIdentity identity, IdentityConflicts& conflicts,
            Observer& observer);

  Status listen();
  // Closes silent connections and opens missing ones.
  void run_tick(Duration consensus_timeout);
  // Whether there is a connection with room in its output queue.
  bool can_send(MonitorId peer) const;
  // Returns the address that the connected process has; empty if none has been heard.
  std::string_view get_peer_address(MonitorId peer) const;
  // Requires can_send().
  void send(MonitorId peer, PeerPayload payload);

 private:
  struct Message {
    MonitorIdentity receiver;
    MonitorId sender{};
    std::string sender_address;
    Incarnation sender_incarnation{};
    PeerPayload payload;
  };

  struct Link {
    std::unique_ptr<Connection<Message, Message>> connection;
    std::optional<MonitorId> peer;  // Unknown until an accepted connection's first message.
    TimePoint receive_time;
    std::string peer_address;  // Empty until the first message.
    Incarnation peer_incarnation{};
  };

  uint64_t add_link(std::unique_ptr<Stream> stream, std::optional<MonitorId> peer);
  void handle_message(uint64_t link_id, Message& message);
  bool is_acceptable(const Link& link, const Message& message);
  bool is_sender_unique(const Link& link, const Message& message);
  void close_link(uint64_t link_id);

  const NodeContext context_;
  const MonitorIdentity identity_;
  const Incarnation incarnation_;
  IdentityConflicts& conflicts_;
  Observer& observer_;
  std::map<uint64_t, Link> links_;
  std::vector<std::optional<uint64_t>> peer_link_ids_;  // Indexed by MonitorId.
  uint64_t next_link_id_ = 0;
  bool has_logged_mismatch_ = false;
  std::unique_ptr<Listener> listener_;
};

}  // namespace fencevol
