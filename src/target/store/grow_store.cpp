// Grows a store that is not open. Only the segment count in the superblock changes.
#include "base/units.h"
#include "target/store/log/log_reader.h"
#include "target/store/store_ownership.h"

namespace fencevol {
namespace {

uint64_t get_segment_size(const StoreLayout& layout) {
  return uint64_t{layout.segment_block_count} * block_size;
}

uint64_t get_max_size(const StoreLayout& layout) {
  return layout.get_max_segment_count() * get_segment_size(layout);
}

Result<StoreLayout> make_grown_layout(const std::string& path, StoreLayout layout, uint64_t size) {
  const uint64_t segment_count = size / get_segment_size(layout);
  if (segment_count < layout.segment_count || segment_count > layout.get_max_segment_count()) {
    return make_error(
        ErrorCode::invalid_argument,
        "store {} can have {} to {}, not {}; for another size, replace it with an empty store",
        path, format_size(layout.get_size()), format_size(get_max_size(layout)), format_size(size));
  }
  layout.segment_count = segment_count;
  return layout;
}

// After a smaller image of the store was restored to its device, the rest of the device still has
// batches with the store's nonce. Recovery would take those for the continuation of the log (I17).
Task<Status> check_added_segments(StoreFile& file, std::string path, StoreLayout old_layout,
                                  Superblock grown) {
  for (const LogSegments& segments : co_await find_log_segments(file, grown)) {
    for (const auto& [sequence, segment] : segments.by_sequence) {
      if (segment >= old_layout.segment_count) {
        co_return make_error(ErrorCode::invalid_argument,
                             "store {} has a log of an earlier growth at offset {}; fill it with "
                             "zeros from offset {} on, and grow it again",
                             path, segment * get_segment_size(old_layout), old_layout.get_size());
      }
    }
  }
  co_return add_error_context(
      fmt::format("the space from offset {} on is not blank", old_layout.get_size()),
      co_await check_range_is_blank(file, old_layout.get_size(), grown.layout.get_size()));
}

// Requires that both copies are intact, so that an interruption leaves one of them.
Task<Status> replace_superblock(StoreFile& file, Superblock superblock) {
  Status status;
  for (Location copy = 0; status && copy < superblock_copy_count; ++copy) {
    status = co_await file.try_write_blocks(copy, encode_superblock(superblock));
  }
  co_return status;
}

// The sync makes the file's size durable, also if an interrupted process has extended it.
Task<Status> apply_layout(StoreFile& file, std::string path, Superblock superblock,
                          StoreLayout layout) {
  const Superblock grown{superblock.parameters, superblock.nonce, layout, superblock.identity};
  Status status = co_await file.try_sync();
  if (status) {
    status = co_await check_added_segments(file, path, superblock.layout, grown);
  }
  if (status) {
    status = co_await repair_superblock(file, superblock);
  }
  co_return status ? co_await replace_superblock(file, grown) : status;
}

}  // namespace

Task<Result<uint64_t>> grow_store(NodeContext context, std::optional<uint64_t> size,
                                  Function<Status()> extend_file) {
  const std::string& path = context.node.store_path;
  auto file = StoreFile::open(context);
  if (!file) {
    co_return forward_error(file);
  }
  const Result<Superblock> superblock =
      co_await identify_store(**file, StoreOwner::make_for_node(context));
  if (!superblock) {
    co_return forward_error(superblock);
  }
  const Result<StoreLayout> layout = make_grown_layout(
      path, superblock->layout,
      size.value_or(std::min((*file)->get_size(), get_max_size(superblock->layout))));
  if (!layout) {
    co_return forward_error(layout);
  }
  if ((*file)->get_size() < layout->get_size()) {
    file = extend_file().and_then([&] { return StoreFile::open(context); });
    if (!file) {
      co_return forward_error(file);
    }
  }
  const Status status = co_await apply_layout(**file, path, *superblock, *layout);
  co_return status.map([&] { return layout->get_size(); });
}

}  // namespace fencevol
