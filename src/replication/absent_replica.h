// Stands in for a shard's replica while the target has no usable store (I3, I16). It only reports
// its state, so that the peer continues alone.
#pragma once

#include "membership/member.h"
#include "replication/peer_channel.h"

namespace fencevol {

class AbsentReplica {
 public:
  // `cause` says why the store is unusable. `on_replaceable` is called whenever is_replaceable()
  // is confirmed, and must not destroy the replica.
  AbsentReplica(const NodeContext& context, ShardId shard, TargetMember& member,
                const std::string& cause, Callback<> on_replaceable);

  Status start_listening();
  // A running primary has shown a view in which this target is not in sync, so the damaged store
  // is not the only copy, and an empty one will not count as current.
  bool is_replaceable() const { return is_replaceable_; }

 private:
  void on_request(PeerConnectionId id, const PeerRequest& request);

  NodeContext context_;
  ShardId shard_;
  TargetMember& member_;
  Callback<> on_replaceable_;
  bool is_replaceable_ = false;
  PeerServer server_;
};

}  // namespace fencevol
