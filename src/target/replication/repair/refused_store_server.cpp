#include "target/replication/repair/refused_store_server.h"

#include "base/log.h"
#include "target/replication/log_history.h"

namespace fencevol {

RefusedStoreServer::RefusedStoreServer(const NodeContext& context, size_t shard_count)
    : context_(context) {
  for (uint32_t index = 0; index < shard_count; ++index) {
    const ShardId shard{index};
    PeerServer& server = servers_.emplace_back(
        [this, shard](PeerConnectionId id, PeerRequest& request) {
          on_request(shard, id, request);
        },
        [](PeerConnectionId) {},
        [this, shard](PeerConnectionId id) {
          std::erase_if(waiting_fetches_, [&](const Fetch& fetch) {
            return fetch.shard == shard && fetch.connection_id == id;
          });
        });
    if (const Status status =
            server.listen(context_.loop, {context_.node.address, get_replication_channel(shard)});
        !status) {
      log_warning("cannot offer the blocks of shard {}: {}", shard, status.error().message);
    }
  }
}

void RefusedStoreServer::on_request(ShardId shard, PeerConnectionId id, PeerRequest& request) {
  auto* fetch = std::get_if<FetchBlocks>(&request);
  if (fetch == nullptr) {
    servers_[to_integer(shard)].close_connection(id);
  } else if (store_) {
    send_blocks({shard, id, std::move(*fetch)});
  } else {
    waiting_fetches_.push_back({shard, id, std::move(*fetch)});
    if (!std::exchange(is_recovering_, true)) {
      tasks_.spawn(open_read_only_store(context_),
                   [this](auto store) { on_recovery_end(std::move(store)); });
    }
  }
}

void RefusedStoreServer::on_recovery_end(Result<std::unique_ptr<ReadOnlyStore>> store) {
  is_recovering_ = false;
  if (store) {
    log_info("reading {} to supply blocks that its peer cannot read", context_.node.store_path);
    store_ = std::move(*store);
  }
  for (const Fetch& fetch : std::exchange(waiting_fetches_, {})) {
    if (store_) {
      send_blocks(fetch);
    } else {
      servers_[to_integer(fetch.shard)].send_reply(fetch.connection_id, forward_error(store));
    }
  }
}

// The commit mark lags, and the records after the common one were never committed.
void RefusedStoreServer::send_blocks(const Fetch& fetch) {
  const auto& [shard, id, request] = fetch;
  store_->commit(shard, find_common_lsn(store_->get_appended_state(shard), request.epoch_starts,
                                        request.position));
  PeerServer& server = servers_[to_integer(shard)];
  store_->read(shard, request.blocks, [&server, id = id](const StoreReadResult& result) {
    server.send_reply(id, FetchedBlocks{.mapped = result.blocks.mapped,
                                        .data{result.blocks.data.begin(), result.blocks.data.end()},
                                        .changed = BlockMask::make_full()});
  });
}

}  // namespace fencevol
