// Connections on a shard's replication channel.
#pragma once

#include <map>

#include "protocol/channels.h"
#include "protocol/rpc.h"
#include "target/replication/messages.h"

namespace fencevol {

inline Endpoint get_peer_endpoint(const View& view, ShardId shard, TargetId target) {
  return {view.get_target(target).address, get_replication_channel(shard)};
}

// Sends a PeerProbe or FetchBlocks, and returns the reply if it has the type `Reply`.
template <class Reply>
Task<Result<Reply>> call_peer(EventLoop& loop, Endpoint endpoint, PeerRequest request,
                              Duration timeout) {
  co_return take_alternative<Reply>(
      co_await call_remote<PeerReply>(loop, endpoint, std::move(request), timeout),
      endpoint.address);
}

// Checks that the view of `sender` belongs to `cluster_id` and can be indexed by the identifiers
// that concern `shard`.
Status validate_sender(const Sender& sender, ClusterId cluster_id, ShardId shard);

using PeerConnectionId = uint64_t;

// Accepts connections. Calls with the identifier of a closed connection do nothing.
class PeerServer {
 public:
  // A caller that loses power never closes its connection, so the oldest ones are evicted.
  static constexpr size_t max_connection_count = 64;

  // `on_partial_request` is called whenever input ends within a request. It closes no connection.
  PeerServer(Callback<PeerConnectionId, PeerRequest&> on_request,
             Callback<PeerConnectionId> on_partial_request, Callback<PeerConnectionId> on_close)
      : on_request_(std::move(on_request)),
        on_partial_request_(std::move(on_partial_request)),
        on_close_(std::move(on_close)) {}

  Status listen(EventLoop& loop, const Endpoint& endpoint);
  void send_reply(PeerConnectionId id, const Result<PeerReply>& reply);
  // Does not call `on_close`.
  void close_connection(PeerConnectionId id) { connections_.erase(id); }
  // Exempts `id`, instead of the previous one, from eviction.
  void retain_connection(PeerConnectionId id) { retained_id_ = id; }

 private:
  using PeerConnection = Connection<PeerRequest, Result<PeerReply>>;

  void accept_stream(std::unique_ptr<Stream> stream);

  Callback<PeerConnectionId, PeerRequest&> on_request_;
  Callback<PeerConnectionId> on_partial_request_;
  Callback<PeerConnectionId> on_close_;
  std::unique_ptr<Listener> listener_;
  std::map<PeerConnectionId, std::unique_ptr<PeerConnection>> connections_;
  PeerConnectionId last_id_ = 0;
  PeerConnectionId retained_id_ = 0;
};

}  // namespace fencevol
