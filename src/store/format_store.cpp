#include "base/counters.h"
#include "store/checkpoint_format.h"
#include "store/checksummed_value.h"
#include "store/store.h"

namespace fencevol {
namespace {

constexpr size_t max_shard_count = 256;

Result<StoreLayout> make_layout(const std::string& path, uint64_t size,
                                const StoreParameters& parameters) {
  if (parameters.shard_groups.empty() || parameters.shard_groups.size() > max_shard_count ||
      std::ranges::max(parameters.shard_groups) >= max_shard_count) {
    return make_error(ErrorCode::invalid_argument,
                      "store {} needs 1 to {} shards and groups, but has {} shards in {} groups",
                      path, max_shard_count, parameters.shard_groups.size(),
                      parameters.get_group_count());
  }
  const auto layout = StoreLayout::make_for_size(size, parameters.get_group_count());
  if (size < min_store_size || layout.get_capacity_block_count() == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "store {} has {} bytes, which is too few for {} groups; the minimum is {}",
                      path, size, layout.group_count, min_store_size);
  }
  return layout;
}

Result<std::unique_ptr<StoreFile>> open_or_create_file(const NodeContext& context,
                                                       const StoreParameters& parameters) {
  auto file = StoreFile::open(context);
  if (file || file.error().code != ErrorCode::not_found) {
    return file;
  }
  const uint64_t size = context.node.settings.target.store_size;
  if (const auto layout = make_layout(context.node.store_path, size, parameters); !layout) {
    return forward_error(layout);
  }
  if (const Status status = context.runtime.create_file(context.node.store_path, size); !status) {
    return forward_error(status);
  }
  return StoreFile::open(context);
}

Status check_may_overwrite(const Result<Superblock>& existing, const std::string& path,
                           const StoreParameters& parameters, FormatMode mode) {
  if (existing) {
    const StoreParameters& owner = existing->parameters;
    if (mode == FormatMode::reinitialize && owner.cluster_id == parameters.cluster_id &&
        owner.target == parameters.target) {
      return {};
    }
    return make_error(ErrorCode::already_exists,
                      "store {} is already formatted for target {} of cluster {:016x}", path,
                      owner.target, to_integer(owner.cluster_id));
  }
  const ErrorCode code = existing.error().code;
  if (code == ErrorCode::io_error) {
    return forward_error(existing);
  }
  if (code == ErrorCode::not_found ||
      (code == ErrorCode::corruption && mode == FormatMode::reinitialize)) {
    return {};
  }
  return make_error(ErrorCode::already_exists, "refusing to overwrite data: {}",
                    existing.error().message);
}

// The roots carry the new nonce, so an interrupted format leaves a store that fails to open.
Task<Status> write_empty_store(StoreFile& file, Superblock superblock) {
  const StoreLayout& layout = superblock.layout;
  for (uint32_t group = 0; group < layout.group_count; ++group) {
    for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
      const Status status = co_await file.try_write_blocks(
          layout.get_root_location(group, copy),
          encode_checksummed(CheckpointRoot{.nonce = superblock.nonce, .group = group}));
      if (!status) {
        co_return status;
      }
    }
  }
  for (Location copy = 0; copy < superblock_copy_count; ++copy) {
    const Status status = co_await file.try_write_blocks(copy, encode_superblock(superblock));
    if (!status) {
      co_return status;
    }
  }
  co_return Status{};
}

}  // namespace

uint32_t StoreParameters::get_group_count() const {
  return shard_groups.empty() ? 0 : std::ranges::max(shard_groups) + 1;
}

Task<Status> format_store(NodeContext context, StoreParameters parameters, FormatMode mode) {
  const std::string& path = context.node.store_path;
  const auto file = open_or_create_file(context, parameters);
  if (!file) {
    co_return forward_error(file);
  }
  const Result<Superblock> existing = co_await read_superblock(**file, path);
  if (const Status status = check_may_overwrite(existing, path, parameters, mode); !status) {
    co_return status;
  }
  const Result<StoreLayout> layout = make_layout(path, (*file)->get_size(), parameters);
  if (!layout) {
    co_return forward_error(layout);
  }
  if (mode == FormatMode::reinitialize) {
    increment_counter<"store.reinitialized">();
  }
  const StoreNonce nonce{context.loop.get_random()};
  co_return co_await write_empty_store(**file, {std::move(parameters), nonce, *layout});
}

}  // namespace fencevol
