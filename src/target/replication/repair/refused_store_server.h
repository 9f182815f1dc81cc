// Answers FetchBlocks while the monitors refuse the target, without a write to its store. After a
// replacement by a spare, that store can have the only intact copy of a block (I3).
#pragma once

#include <deque>

#include "target/replication/peer_channel.h"
#include "target/store/read_only_store.h"

namespace fencevol {

// It recovers the store at the first request. Its replies prove no version, so only a block's keyed
// checksum can show the receiver that it is current.
class RefusedStoreServer {
 public:
  RefusedStoreServer(const NodeContext& context, size_t shard_count);

 private:
  struct Fetch {
    ShardId shard{};
    PeerConnectionId connection_id = 0;
    FetchBlocks request;
  };

  void on_request(ShardId shard, PeerConnectionId id, PeerRequest& request);
  void on_recovery_end(Result<std::unique_ptr<ReadOnlyStore>> store);
  void send_blocks(const Fetch& fetch);

  const NodeContext context_;
  std::deque<PeerServer> servers_;  // By ShardId.
  std::unique_ptr<ReadOnlyStore> store_;
  bool is_recovering_ = false;
  std::vector<Fetch> waiting_fetches_;
  TaskScope tasks_;
};

}  // namespace fencevol
