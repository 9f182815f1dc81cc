#include "target/store/checkpoint/checkpoint_reader.h"

#include "base/counters.h"
#include "target/store/checkpoint/checkpoint_chunk.h"
#include "target/store/checkpoint/chunk_assembler.h"
#include "target/store/checksummed_value.h"
#include "target/store/recovery_validation.h"

namespace fencevol {
namespace {

bool is_consistent(const CheckpointRoot& root, const GroupContext& context) {
  const StoreLayout& layout = context.layout;
  return root.nonce == context.nonce && root.group == context.group && root.begin <= root.end &&
         is_valid_location(root.log.location, layout) &&
         is_valid_location(root.compaction_location, layout) &&
         root.segments.size() == divide_round_up(root.end, layout.segment_block_count) -
                                     root.begin / layout.segment_block_count &&
         std::ranges::all_of(root.segments,
                             [&](SegmentIndex segment) { return segment < layout.segment_count; });
}

Task<Result<CheckpointRoot>> load_root(GroupContext& context) {
  const StoreLayout& layout = context.layout;
  std::array<std::optional<CheckpointRoot>, root_copy_count> copies;
  std::optional<CheckpointRoot> newest;
  Bytes read_bytes;
  for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
    const AlignedBuffer buffer = co_await context.file->read_blocks(
        layout.get_root_location(context.group, copy), layout.get_root_block_count());
    read_bytes.insert(read_bytes.end(), buffer.get_bytes().begin(), buffer.get_bytes().end());
    const auto root = decode<CheckpointRoot>(get_checksummed_payload(buffer.get_bytes()));
    if (root && is_consistent(*root, context)) {
      copies[copy] = root;
      if (!newest || root->generation > newest->generation) {
        newest = root;
      }
    }
  }
  if (!newest) {
    co_return make_error(ErrorCode::corruption, "no checkpoint root of group {} is intact, {}",
                         context.group, describe_read(read_bytes));
  }
  // An older copy refers to segments that are about to be reused. One that reads as the newest may
  // be only in a cache, after a failed write.
  for (const bool writes_newest : {false, true}) {
    for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
      if (writes_newest != (copies[copy] && copies[copy]->generation == newest->generation)) {
        continue;
      }
      if (!writes_newest) {
        increment_counter<"store.root_copy_rewritten">();
      }
      const Status status = co_await context.file->try_write_blocks(
          layout.get_root_location(context.group, copy), encode_checksummed(*newest));
      if (!status) {
        co_return forward_error(status);
      }
    }
  }
  co_return *newest;
}

// Reads the pages of a stream in order. The disk fills the next pieces while one is applied.
class StreamReader {
 public:
  StreamReader(GroupContext& context, const CheckpointRoot& root)
      : context_(context),
        root_(root),
        piece_block_count_(std::min(context.layout.segment_block_count, max_piece_block_count)),
        next_position_(root.begin) {
    while (pieces_.size() < max_piece_count && next_position_ < root_.end) {
      start_read(context_.allocate_buffer(piece_block_count_));
    }
  }

  // Returns the next pages, valid until the next call; none at the end of the stream.
  Task<ByteView> read_pages() {
    if (current_ && next_position_ < root_.end) {
      start_read(std::move(*current_->buffer));
    }
    if (pieces_.empty()) {
      co_return {};
    }
    current_ = std::move(pieces_.front());
    pieces_.pop_front();
    if (!current_->buffer) {
      co_await current_->is_read.wait();
    }
    co_return get_blocks(*current_->buffer, 0, current_->block_count);
  }

 private:
  static constexpr uint32_t max_piece_block_count = 2 * mebibyte / block_size;
  static constexpr size_t max_piece_count = 4;

  struct Piece {
    uint32_t block_count = 0;
    std::optional<AlignedBuffer> buffer;  // Set when the read has completed.
    Condition is_read;
  };

  void start_read(AlignedBuffer buffer) {
    const StoreLayout& layout = context_.layout;
    const Location location = root_.locate_page(layout, next_position_);
    const auto piece = pieces_.emplace_back(std::make_shared<Piece>());
    piece->block_count = std::min<uint64_t>(
        {piece_block_count_, layout.count_remaining_blocks(location), root_.end - next_position_});
    next_position_ += piece->block_count;
    context_.file->read(TransferPlan({location, piece->block_count}), std::move(buffer),
                        [piece](TransferResult filled) {
                          piece->buffer = std::move(filled.buffer);
                          piece->is_read.notify_all();
                        });
  }

  GroupContext& context_;
  const CheckpointRoot& root_;
  const uint32_t piece_block_count_;
  StreamPosition next_position_;
  std::deque<std::shared_ptr<Piece>> pieces_;
  std::shared_ptr<Piece> current_;
};

}  // namespace

Task<Result<CheckpointRoot>> load_checkpoint(GroupContext& context, GroupContents& contents) {
  const Result<CheckpointRoot> root = co_await load_root(context);
  if (!root) {
    co_return root;
  }
  StreamReader reader(context, *root);
  ChunkAssembler assembler({context.nonce, context.group, root->begin});
  Bytes chunk_pages;  // As read. An error may be due to any of them.
  for (StreamPosition position = root->begin; position < root->end;) {
    for (ByteView pages = co_await reader.read_pages(); !pages.empty();
         pages = pages.subspan(block_size), ++position) {
      chunk_pages.insert(chunk_pages.end(), pages.begin(), pages.begin() + block_size);
      const bool is_valid = assembler.add_page(pages.first(block_size)) &&
                            (assembler.is_complete() ? apply_chunk(assembler.get_chunk(), position,
                                                                   *root, context.layout, contents)
                                                     : position + 1 < root->end);
      if (!is_valid) {
        increment_counter<"store.corrupt_checkpoint">();
        co_return make_error(ErrorCode::corruption,
                             "the checkpoint of group {} is damaged at or before page {}, {}",
                             context.group, position, describe_read(chunk_pages));
      }
      if (!assembler.is_complete()) {
        continue;
      }
      if (const std::optional<StreamPosition> damaged = assembler.get_damaged_position()) {
        increment_counter<"store.checkpoint_page_rewritten">();
        const Status status = co_await context.file->try_write_blocks(
            root->locate_page(context.layout, *damaged), assembler.encode_damaged_page());
        if (!status) {
          co_return forward_error(status);
        }
      }
      assembler.start_next_chunk();
      chunk_pages.clear();
    }
  }
  std::ranges::for_each(contents, &ShardContents::finish_loading);
  co_return root;
}

}  // namespace fencevol
