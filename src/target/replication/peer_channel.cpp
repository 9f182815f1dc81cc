#include "target/replication/peer_channel.h"

#include <algorithm>

namespace fencevol {

Status validate_sender(const Sender& sender, ClusterId cluster_id, ShardId shard) {
  const View& view = sender.view;
  if (view.cluster_id != cluster_id) {
    return make_error(ErrorCode::invalid_argument, "view belongs to cluster {:x}; expected {:x}",
                      to_integer(view.cluster_id), to_integer(cluster_id));
  }
  if (to_integer(shard) >= view.shards.size()) {
    return make_error(ErrorCode::protocol_violation, "view has no shard {}", shard);
  }
  const ShardEntry& entry = view.get_shard(shard);
  const auto is_known = [&](TargetId target) { return to_integer(target) < view.targets.size(); };
  if (entry.replicas.empty() || !is_known(sender.target) || !is_known(entry.primary) ||
      !std::ranges::all_of(entry.replicas, is_known) ||
      !std::ranges::all_of(entry.in_sync, is_known)) {
    return make_error(ErrorCode::protocol_violation,
                      "shard {} refers to a target outside the {} of the view", shard,
                      view.targets.size());
  }
  return {};
}

Status PeerServer::listen(EventLoop& loop, const Endpoint& endpoint) {
  return loop.listen(endpoint, [this](auto stream) { accept_stream(std::move(stream)); })
      .map([this](auto listener) { listener_ = std::move(listener); });
}

void PeerServer::send_reply(PeerConnectionId id, const Result<PeerReply>& reply) {
  if (const auto found = connections_.find(id); found != connections_.end()) {
    found->second->send(reply);
  }
}

void PeerServer::accept_stream(std::unique_ptr<Stream> stream) {
  if (connections_.size() >= max_connection_count) {
    const auto oldest = connections_.begin();
    connections_.erase(oldest->first == retained_id_ ? std::next(oldest) : oldest);
  }
  stream->prioritize_traffic();
  const PeerConnectionId id = ++last_id_;
  connections_[id] = std::make_unique<PeerConnection>(
      std::move(stream), [this, id](PeerRequest& request) { on_request_(id, request); },
      [this, id](const Error&) {
        connections_.erase(id);
        on_close_(id);
      });
  connections_[id]->set_partial_frame_handler([this, id] { on_partial_request_(id); });
}

}  // namespace fencevol
