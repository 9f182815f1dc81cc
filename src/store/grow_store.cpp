#include "base/units.h"
#include "store/superblock.h"

namespace fencevol {

Task<Result<uint64_t>> grow_store(NodeContext context, uint64_t size,
                                  Function<Status()> extend_file) {
  const std::string& path = context.node.store_path;
  auto file = StoreFile::open(context);
  if (!file) {
    co_return forward_error(file);
  }
  Result<Superblock> superblock = co_await read_superblock(**file, path);
  if (!superblock) {
    co_return forward_error(superblock);
  }
  if (superblock->parameters.cluster_id != context.cluster.cluster_id) {
    co_return make_error(ErrorCode::invalid_argument, "store {} belongs to cluster {:016x}", path,
                         to_integer(superblock->parameters.cluster_id));
  }
  StoreLayout& layout = superblock->layout;
  const uint64_t segment_size = uint64_t{layout.segment_block_count} * block_size;
  if (size / segment_size < layout.segment_count ||
      size / segment_size > layout.get_max_segment_count()) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "store {} can have {} to {}, not {}; for another size, replace it with an empty store",
        path, format_size(layout.get_size()),
        format_size(layout.get_max_segment_count() * segment_size), format_size(size));
  }
  if ((*file)->get_size() < size) {
    file = extend_file().and_then([&] { return StoreFile::open(context); });
    if (!file) {
      co_return forward_error(file);
    }
  }
  layout.segment_count = size / segment_size;
  // Copy 0 is read first and written last, so no new segment is used while a copy lacks it.
  for (Location copy = superblock_copy_count; copy-- > 0;) {
    if (const Status status =
            co_await (*file)->try_write_blocks(copy, encode_superblock(*superblock));
        !status) {
      co_return forward_error(status);
    }
  }
  co_return layout.get_size();
}

}  // namespace fencevol
