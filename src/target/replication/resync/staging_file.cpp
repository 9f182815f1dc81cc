#include "target/replication/resync/staging_file.h"

#include "base/counters.h"
#include "base/log.h"
#include "target/store/checksummed_value.h"
#include "target/store/old_states.h"

namespace fencevol {
namespace {

constexpr uint32_t staging_format_version = 2;
constexpr Duration read_retry_delay = 1s;
// A wrong checksum is no misread once this many consecutive reads have returned the same bytes.
constexpr int min_equal_read_count = 5;

template <class State>
struct StoredCopy {
  uint32_t version = staging_format_version;
  ClusterId cluster_id{};
  uint64_t data_capacity = 0;  // Of the store in which it fitted.
  State state;
  MemoryBlocks blocks;
};

using SavedCopy = StoredCopy<ShardState>;

std::optional<SavedCopy> decode_copy(ByteView payload) {
  if (uint32_t version = 0; !Decoder(payload).read(version) || version != 1) {
    return decode<SavedCopy>(payload);
  }
  auto old = decode<StoredCopy<ShardStateVersion3>>(payload);
  if (!old) {
    return std::nullopt;
  }
  return SavedCopy{.cluster_id = old->cluster_id,
                   .data_capacity = old->data_capacity,
                   .state = old->state.convert_to_state(),
                   .blocks = std::move(old->blocks)};
}

std::string get_staging_path(const NodeContext& context) {
  return context.node.data_directory + "/metadata.staged";
}

Task<Status> save_copy(const NodeContext& context, const SavedCopy& copy) {
  const std::string path = get_staging_path(context);
  const AlignedBuffer buffer = encode_checksummed(copy);
  const Result<std::unique_ptr<File>> file =
      context.runtime.remove_file(path)
          .and_then([&] { return context.runtime.create_file(path, buffer.get_bytes().size()); })
          .and_then([&] { return context.loop.open_file(path); });
  if (!file) {
    co_return forward_error(file);
  }
  co_return co_await await_callback<Status>([&](auto done) {
    (*file)->write(0, buffer.get_bytes(), WriteMode::durable, std::move(done));
  });
}

// The file may have the only metadata, so it is read until it is intact or has been removed, or
// until its damage is permanent and a running primary has the shard.
Task<Result<AlignedBuffer>> read_staging_file(EventLoop& loop, std::string path,
                                              Function<bool()> poll_resync_request) {
  uint32_t last_checksum = 0;
  int equal_read_count = 0;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    AlignedBuffer buffer;  // It outlives the file's operations.
    const Result<std::unique_ptr<File>> file = loop.open_file(path);
    Status status;
    if (file) {
      // Only damage leaves a partial block, which direct I/O cannot read.
      buffer = AlignedBuffer((*file)->get_size() / block_size * block_size);
      status = co_await await_callback<Status>(
          [&](auto done) { (*file)->read(0, buffer.get_bytes(), std::move(done)); });
    } else if (file.error().code == ErrorCode::not_found) {
      co_return forward_error(file);
    } else {
      status = forward_error(file);
    }
    if (status && !get_checksummed_payload(buffer.get_bytes()).empty()) {
      co_return buffer;
    }
    if (status) {
      const uint32_t checksum = compute_crc32c(buffer.get_bytes());
      equal_read_count =
          std::exchange(last_checksum, checksum) == checksum ? equal_read_count + 1 : 1;
    } else {
      equal_read_count = 0;
    }
    if (poll_resync_request() && equal_read_count >= min_equal_read_count) {
      co_return make_error(ErrorCode::corruption,
                           "{} is damaged, so the metadata is copied from the peer", path);
    }
    if (is_first_attempt) {
      log_warning(
          "{}; the metadata shard waits until {} is readable. Remove it only if the peer is in "
          "sync",
          status ? "wrong checksum" : status.error().message, path);
    }
    co_await sleep_for(loop, read_retry_delay);
  }
}

Task<Result<SavedCopy>> load_copy(const NodeContext& context,
                                  Function<bool()> poll_resync_request) {
  const std::string path = get_staging_path(context);
  const Result<AlignedBuffer> buffer =
      co_await read_staging_file(context.loop, path, std::move(poll_resync_request));
  if (!buffer) {
    co_return forward_error(buffer);
  }
  std::optional<SavedCopy> copy = decode_copy(get_checksummed_payload(buffer->get_bytes()));
  if (!copy || copy->version != staging_format_version ||
      copy->cluster_id != context.cluster.cluster_id) {
    co_return make_error(ErrorCode::corruption, "{} is incomplete, damaged or foreign", path);
  }
  co_return std::move(*copy);
}

Task<> wait_until_durable(ShardStore& store) {
  co_await await_callback([&](auto done) { store.wait_until_durable(std::move(done)); });
}

Task<Status> install_copy(const NodeContext& context, ShardStore& store, const SavedCopy& copy) {
  store.clear();
  co_await wait_until_durable(store);
  for (const auto& [block, data] : copy.blocks) {
    const auto [extent, mask] = BlockSet::make_single(block);
    const BlockMask lost = data.empty() ? mask : BlockMask{};
    store.install_blocks({first_staging_extent + extent, mask}, {mask - lost, data}, lost,
                         copy.state.position.lsn);
  }
  store.publish_staged_blocks({.state = copy.state, .discards_all_blocks = true});
  co_await wait_until_durable(store);
  co_return context.runtime.remove_file(get_staging_path(context));
}

}  // namespace

Task<Status> replace_through_file(NodeContext context, ShardStore& store, ShardState state,
                                  MemoryBlocks blocks) {
  const SavedCopy copy{.cluster_id = context.cluster.cluster_id,
                       .data_capacity = store.get_data_capacity(),
                       .state = std::move(state),
                       .blocks = std::move(blocks)};
  if (const Status status = co_await save_copy(context, copy); !status) {
    co_return make_error(ErrorCode::io_error,
                         "neither the store nor data_directory can hold the new metadata: {}",
                         status.error().message);
  }
  co_return co_await install_copy(context, store, copy);
}

void remove_staging_file(const NodeContext& context) {
  if (const Status status = context.runtime.remove_file(get_staging_path(context)); !status) {
    log_warning("the staging file of the replaced store remains: {}", status.error().message);
  }
}

// The saved copy is a prefix of a log, so in a store that was replaced since, it is an old copy.
Task<Status> resume_replacement(NodeContext context, ShardStore& store,
                                Function<bool()> poll_resync_request) {
  if (store.get_appended_state().position.lsn != 0) {
    co_return context.runtime.remove_file(get_staging_path(context));
  }
  const Result<SavedCopy> copy = co_await load_copy(context, std::move(poll_resync_request));
  if (!copy) {
    co_return copy.error().code == ErrorCode::not_found ? Status() : forward_error(copy);
  }
  if (copy->data_capacity > store.get_data_capacity()) {
    co_return make_error(ErrorCode::inconclusive, "{} belongs to a larger store",
                         get_staging_path(context));
  }
  increment_counter<"replication.metadata_replacement_resumed">();
  co_return co_await install_copy(context, store, *copy);
}

}  // namespace fencevol
