#include "base/counters.h"
#include "protocol/stamp_table.h"
#include "target/store/checkpoint/checkpoint_format.h"
#include "target/store/checksummed_value.h"
#include "target/store/store_ownership.h"

namespace fencevol {
namespace {

constexpr size_t max_shard_count = 256;

Result<StoreLayout> make_layout(const std::string& path, uint64_t size,
                                const StoreParameters& parameters, uint64_t data_capacity = 0) {
  if (parameters.shard_groups.empty() || parameters.shard_groups.size() > max_shard_count ||
      std::ranges::max(parameters.shard_groups) >= max_shard_count) {
    return make_error(ErrorCode::invalid_argument,
                      "store {} needs 1 to {} shards and groups, but has {} shards in {} groups",
                      path, max_shard_count, parameters.shard_groups.size(),
                      parameters.get_group_count());
  }
  const auto layout =
      StoreLayout::make_for_capacity(size, parameters.get_group_count(), data_capacity);
  if (size < min_store_size || layout.get_capacity_block_count() == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "store {} has {} bytes, which is too few for {} groups; the minimum is {}",
                      path, size, layout.group_count, min_store_size);
  }
  if (subtract_stamp_blocks(layout.get_data_capacity(), parameters.shard_groups.size()) == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "store {} has {} bytes, which leave no space for data beside {} shards; "
                      "raise store_size or lower data_shard_count",
                      path, size, parameters.shard_groups.size());
  }
  return layout;
}

Status create_store_file(const NodeContext& context, const StoreParameters& parameters) {
  const uint64_t size = context.node.settings.target.store_size;
  return make_layout(context.node.store_path, size, parameters).and_then([&](const StoreLayout&) {
    return context.runtime.create_file(context.node.store_path, size);
  });
}

// Returns whether `file` is a damaged store of the owner in `parameters`.
Task<Result<bool>> check_may_overwrite(StoreFile& file, StoreParameters parameters,
                                       FormatMode mode) {
  const Result<Superblock> existing =
      co_await identify_store(file, {parameters.cluster_id, parameters.target});
  if (existing || existing.error().code == ErrorCode::corruption) {
    if (mode == FormatMode::reinitialize ||
        (existing && existing->nonce == incomplete_format_nonce)) {
      co_return !existing;
    }
    co_return make_error(ErrorCode::already_exists,
                         "store {} is already formatted for target {} of cluster {:016x}",
                         file.get_path(), parameters.target, to_integer(parameters.cluster_id));
  }
  if (existing.error().code == ErrorCode::not_found) {
    co_return (co_await check_range_is_blank(file, 0, file.get_size())).map([] { return false; });
  }
  if (existing.error().code == ErrorCode::io_error) {
    co_return forward_error(existing);
  }
  co_return make_error(ErrorCode::already_exists, "{}", existing.error().message);
}

struct PreparedStore {
  std::unique_ptr<StoreFile> file;
  StoreLayout layout;
};

Task<Result<PreparedStore>> prepare_store(NodeContext context, StoreParameters parameters,
                                          FormatMode mode, uint64_t peer_data_capacity,
                                          ReadCounter read_counter) {
  const std::string& path = context.node.store_path;
  auto file = StoreFile::open(context, std::move(read_counter));
  const bool is_new = !file && file.error().code == ErrorCode::not_found;
  if (is_new) {
    file =
        create_store_file(context, parameters).and_then([&] { return StoreFile::open(context); });
  }
  if (!file) {
    co_return forward_error(file);
  }
  const Result<bool> is_damaged =
      is_new ? Result<bool>(false) : co_await check_may_overwrite(**file, parameters, mode);
  if (!is_damaged) {
    co_return forward_error(is_damaged);
  }
  if (const Status status = (*file)->get_file().check_alignment(); !status) {
    co_return forward_error(status);
  }
  // An empty file gets the configured size, and so does a store that was truncated.
  const bool has_own_size = !*is_damaged && (*file)->get_size() != 0;
  const Result<StoreLayout> layout =
      (*file)
          ->get_file()
          .reserve_space(has_own_size ? 0 : context.node.settings.target.store_size)
          .and_then([&] {
            return make_layout(path, (*file)->get_size(), parameters, peer_data_capacity);
          });
  co_return layout.map([&](const StoreLayout& value) {
    return PreparedStore{std::move(*file), value};
  });
}

// The segments of an earlier layout may have covered the space around the roots and after the last
// segment, where a tenant's data would be misidentified as a foreign signature.
Task<Status> erase_unused_space(StoreFile& file, StoreLayout layout) {
  constexpr uint64_t max_block_count = mebibyte / block_size;
  const uint64_t end = std::min(file.get_size(), max_store_size - 1) / block_size;
  const std::array<std::pair<uint64_t, uint64_t>, 2> ranges{
      {{layout.get_block_count(), end},
       {superblock_copy_count, layout.get_start(layout.get_first_segment())}}};
  for (const auto& [first, last] : ranges) {
    for (uint64_t location = first; location < last; location += max_block_count) {
      AlignedBuffer zeros(std::min(max_block_count, last - location) * block_size);
      std::ranges::fill(zeros.get_bytes(), 0);
      if (Status status = co_await file.try_write_blocks(location, std::move(zeros)); !status) {
        co_return status;
      }
    }
  }
  co_return {};
}

// A first superblock shows that a store whose format is interrupted has this owner and no data.
Task<Status> write_empty_store(StoreFile& file, Superblock superblock) {
  const Superblock incomplete{superblock.parameters, incomplete_format_nonce, superblock.layout};
  if (const Status status = co_await repair_superblock(file, incomplete); !status) {
    co_return status;
  }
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
  co_return co_await repair_superblock(file, superblock);
}

}  // namespace

uint32_t StoreParameters::get_group_count() const {
  return shard_groups.empty() ? 0 : std::ranges::max(shard_groups) + 1;
}

Task<Status> prepare_blank_store(NodeContext context, StoreParameters parameters) {
  const auto prepared =
      co_await prepare_store(context, parameters, FormatMode::preserve_data, 0, {});
  co_return prepared.map([](const PreparedStore&) {});
}

Task<Status> begin_format(NodeContext context, StoreParameters parameters) {
  const auto file = StoreFile::open(context);
  if (!file) {
    co_return forward_error(file);
  }
  const Result<StoreLayout> layout =
      make_layout(context.node.store_path, (*file)->get_size(), parameters);
  if (!layout) {
    co_return forward_error(layout);
  }
  const Superblock incomplete{std::move(parameters), incomplete_format_nonce, *layout};
  co_return co_await repair_superblock(**file, incomplete);
}

Task<Status> format_store(NodeContext context, StoreParameters parameters, FormatMode mode,
                          uint64_t peer_data_capacity, uint64_t checksum_key,
                          ReadCounter read_counter) {
  const auto prepared = co_await prepare_store(context, parameters, mode, peer_data_capacity,
                                               std::move(read_counter));
  if (!prepared) {
    co_return forward_error(prepared);
  }
  const auto& [file, layout] = *prepared;
  if (mode == FormatMode::reinitialize) {
    increment_counter<"store.reinitialized">();
    if (const Status status = co_await erase_unused_space(*file, layout); !status) {
      co_return status;
    }
  }
  const StoreNonce nonce{std::max<uint64_t>(context.loop.get_random(), 1)};
  const StoreIdentity identity{derive_store_id(nonce), checksum_key};
  co_return co_await write_empty_store(*file, {std::move(parameters), nonce, layout, identity});
}

}  // namespace fencevol
