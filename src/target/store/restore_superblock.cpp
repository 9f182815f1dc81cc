// Derives a lost superblock from the configuration, the file's size and the checkpoint roots.
#include "base/counters.h"
#include "target/store/checkpoint/checkpoint_format.h"
#include "target/store/checksummed_value.h"
#include "target/store/superblock.h"

namespace fencevol {
namespace {

// Returns the store's nonce if every group has a root, and that root the first page of its stream,
// where `layout` expects them.
Task<std::optional<StoreNonce>> verify_layout(StoreFile& file, StoreLayout layout) {
  std::optional<StoreNonce> nonce;
  for (uint32_t index = 0; index < layout.group_count * root_copy_count; ++index) {
    const uint32_t group = index / root_copy_count;
    const AlignedBuffer buffer = co_await file.read_blocks(
        layout.get_root_location(group, index % root_copy_count), layout.get_root_block_count());
    const auto root = decode<CheckpointRoot>(get_checksummed_payload(buffer.get_bytes()));
    if (!root || root->segments.empty() || root->segments.front() >= layout.segment_count) {
      co_return std::nullopt;
    }
    nonce = nonce.value_or(root->nonce);
    file.enable_zero_pattern(*nonce, layout);
    const AlignedBuffer page = co_await file.read_blocks(root->locate_page(layout, root->begin), 1);
    if (!decode_page(page.get_bytes(), {*nonce, group, root->begin})) {
      co_return std::nullopt;
    }
  }
  co_return nonce;
}

}  // namespace

Task<Status> restore_superblock(NodeContext context, StoreParameters parameters) {
  const auto opened = StoreFile::open(context);
  if (!opened) {
    co_return forward_error(opened);
  }
  StoreFile& file = **opened;
  if (co_await read_superblock(file)) {
    co_return Status{};
  }
  // A store that has grown has smaller segments than a new one of its size.
  StoreLayout layout = StoreLayout::make_for_size(file.get_size(), parameters.get_group_count());
  const uint64_t block_count = std::min(file.get_size(), max_store_size - 1) / block_size;
  for (; layout.segment_block_count > 1; layout.segment_block_count /= 2) {
    layout.segment_count = block_count / layout.segment_block_count;
    if (layout.get_capacity_block_count() == 0 || layout.get_first_segment() > layout.group_count) {
      continue;  // No format gives the roots that many segments.
    }
    if (const std::optional<StoreNonce> nonce = co_await verify_layout(file, layout)) {
      increment_counter<"store.superblock_restored">();
      co_return co_await repair_superblock(
          file, {std::move(parameters), *nonce, layout, {derive_store_id(*nonce)}});
    }
  }
  co_return make_error(ErrorCode::corruption,
                       "store {} has no intact superblock, and no checkpoints of {} groups from "
                       "which to derive one",
                       file.get_path(), layout.group_count);
}

}  // namespace fencevol
