#include "target/replication/recovery/absent_replica.h"

#include "target/replication/replica_core.h"

namespace fencevol {

AbsentReplica::AbsentReplica(const NodeContext& context, ShardId shard, TargetMember& member,
                             Fault fault, Callback<> on_replaceable)
    : context_(context),
      shard_(shard),
      member_(member),
      fault_(fault),
      on_replaceable_(std::move(on_replaceable)),
      server_([this](PeerConnectionId id, PeerRequest& request) { on_request(id, request); },
              [](PeerConnectionId) {}, [](PeerConnectionId) {}) {
  if (fault == Fault::blank) {
    member_.set_shard_report({.shard = shard, .role = ReplicaRole::waiting, .has_store = false});
  }
}

Status AbsentReplica::start_listening() {
  return server_.listen(context_.loop, {context_.node.address, get_replication_channel(shard_)});
}

void AbsentReplica::on_request(PeerConnectionId id, const PeerRequest& request) {
  const auto* hello = std::get_if<PeerHello>(&request);
  const auto* probe = std::get_if<PeerProbe>(&request);
  // Only a blank store is known to hold no log and no copy of a block.
  if (hello == nullptr && fault_ != Fault::blank) {
    server_.send_reply(
        id, make_error(ErrorCode::unavailable, "{} cannot read its store", context_.node.name));
    return;
  }
  if (hello == nullptr && probe == nullptr) {
    server_.send_reply(id, FetchedBlocks{});
    return;
  }
  const Sender& sender = hello != nullptr ? hello->sender : probe->sender;
  if (const Status status = validate_sender(sender, context_.cluster.cluster_id, shard_); !status) {
    server_.send_reply(id, forward_error(status));
    return;
  }
  const ShardEntry& entry = sender.view.get_shard(shard_);
  server_.send_reply(id, ReplicaStatus{.incarnation = member_.get_incarnation(),
                                       .revision = entry.revision,
                                       .disk = DiskState::absent,
                                       .has_damaged_store = fault_ == Fault::damaged});
  if (hello != nullptr) {
    peer_capacity_ = hello->data_capacity;
    is_peer_verified_ = hello->is_copy_verified;
  }
  if (hello != nullptr && !entry.is_in_sync(member_.get_target_id()) &&
      !std::exchange(hello_time_, context_.loop.get_time())) {
    on_replaceable_();
  }
}

}  // namespace fencevol
