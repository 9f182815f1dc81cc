#include "store/checkpoint_reader.h"

#include "base/counters.h"
#include "store/checksummed_value.h"

namespace fencevol {
namespace {

bool is_consistent(const CheckpointRoot& root, const GroupContext& context) {
  const StoreLayout& layout = context.layout;
  return root.nonce == context.nonce && root.group == context.group && root.begin <= root.end &&
         root.segments.size() == divide_round_up(root.end, layout.segment_block_count) -
                                     root.begin / layout.segment_block_count &&
         std::ranges::all_of(root.segments,
                             [&](SegmentIndex segment) { return segment < layout.segment_count; });
}

Task<Result<CheckpointRoot>> load_root(GroupContext& context) {
  const StoreLayout& layout = context.layout;
  std::array<std::optional<CheckpointRoot>, root_copy_count> copies;
  std::optional<CheckpointRoot> newest;
  for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
    const AlignedBuffer buffer = co_await context.file->read_blocks(
        layout.get_root_location(context.group, copy), layout.get_root_block_count());
    const auto root = decode<CheckpointRoot>(get_checksummed_payload(buffer.get_bytes()));
    if (root && is_consistent(*root, context)) {
      copies[copy] = root;
      if (!newest || root->generation > newest->generation) {
        newest = root;
      }
    }
  }
  if (!newest) {
    co_return make_error(ErrorCode::corruption, "no checkpoint root of group {} is intact",
                         context.group);
  }
  // An older copy refers to segments that are about to be reused.
  for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
    if (!copies[copy] || copies[copy]->generation != newest->generation) {
      increment_counter<"store.root_copy_rewritten">();
      const Status status = co_await context.file->try_write_blocks(
          layout.get_root_location(context.group, copy), encode_checksummed(*newest));
      if (!status) {
        co_return forward_error(status);
      }
    }
  }
  co_return *newest;
}

bool apply_chunk(ByteView chunk, GroupContents& contents) {
  Decoder decoder(chunk);
  CheckpointOperation operation;
  while (!decoder.get_remaining().empty()) {
    ShardContents* shard =
        decoder.read(operation) ? find_shard_contents(contents, operation.shard) : nullptr;
    if (shard == nullptr) {
      return false;
    }
    shard->apply_operation(operation);
  }
  return true;
}

}  // namespace

Task<Result<CheckpointRoot>> load_checkpoint(GroupContext& context, GroupContents& contents) {
  const Result<CheckpointRoot> root = co_await load_root(context);
  if (!root) {
    co_return root;
  }
  const uint32_t segment_block_count = context.layout.segment_block_count;
  Bytes chunk;
  StreamPosition position = root->begin;
  for (const SegmentIndex segment : root->segments) {
    const uint32_t first = position % segment_block_count;
    const uint32_t count = std::min<uint64_t>(segment_block_count - first, root->end - position);
    const AlignedBuffer buffer =
        co_await context.file->read_blocks(context.layout.get_start(segment) + first, count);
    for (uint32_t index = 0; index < count; ++index, ++position) {
      const auto page =
          decode_page(get_blocks(buffer, index, 1), {context.nonce, context.group, position});
      if (page) {
        chunk.insert(chunk.end(), page->payload.begin(), page->payload.end());
      }
      if (!page || (page->is_last && !apply_chunk(chunk, contents))) {
        increment_counter<"store.corrupt_checkpoint">();
        co_return make_error(ErrorCode::corruption,
                             "page {} of the checkpoint of group {}, in segment {}, is damaged",
                             position, context.group, segment);
      }
      if (page->is_last) {
        chunk.clear();
      }
    }
  }
  co_return root;
}

}  // namespace fencevol
