// Stands in for a shard's replica while the target has no usable store (I3, I16). It only reports
// its state, so that the peer continues alone.
#pragma once

#include "cluster/member.h"
#include "target/replication/peer_channel.h"

namespace fencevol {

class AbsentReplica {
 public:
  enum class Fault : uint8_t {
    blank,        // The store holds nothing.
    damaged,      // It is this target's, and cannot be recovered.
    unavailable,  // It may be intact.
  };

  // Unless it is blank, the store may hold the newest log, so the replica reports no position to
  // the monitors or to a recovering peer. `on_replaceable` is called when is_replaceable() becomes
  // true, and must not destroy the replica.
  AbsentReplica(const NodeContext& context, ShardId shard, TargetMember& member, Fault fault,
                Callback<> on_replaceable);

  ShardId get_shard() const { return shard_; }
  Status start_listening();
  // A running primary has shown a view in which this target is not in sync, so the damaged store
  // is not the only copy, and an empty one will not count as current.
  bool is_replaceable() const { return hello_time_.has_value(); }
  // Whether is_replaceable() rests on a hello that arrived before `time`.
  bool is_hello_older_than(TimePoint time) const { return hello_time_ && *hello_time_ < time; }
  // Makes is_replaceable() false until the next hello.
  void discard_hello() { hello_time_.reset(); }
  // That primary's ShardStore::get_data_capacity().
  uint64_t get_peer_capacity() const { return peer_capacity_; }
  // Whether that primary has verified its blocks since it learned of Fault::damaged.
  bool is_peer_verified() const { return is_peer_verified_; }

 private:
  void on_request(PeerConnectionId id, const PeerRequest& request);

  NodeContext context_;
  ShardId shard_;
  TargetMember& member_;
  Fault fault_;
  Callback<> on_replaceable_;
  std::optional<TimePoint> hello_time_;  // Of the last hello that showed this target out of sync.
  uint64_t peer_capacity_ = 0;
  bool is_peer_verified_ = false;
  PeerServer server_;
};

}  // namespace fencevol
