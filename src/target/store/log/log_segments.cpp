#include "target/store/log/log_segments.h"

#include "target/store/log/log_format.h"

namespace fencevol {
namespace {

// The blocks of a segment in which a batch that starts it has its two headers.
constexpr uint32_t header_copy_count = 2;

}  // namespace

Task<std::vector<LogSegments>> find_log_segments(StoreFile& file, const Superblock& superblock) {
  constexpr uint32_t segments_per_read = 128;
  const StoreLayout& layout = superblock.layout;
  std::vector<LogSegments> groups(layout.group_count);
  AlignedBuffer buffer(segments_per_read * header_copy_count * block_size);
  for (SegmentIndex first = layout.get_first_segment(); first < layout.segment_count;
       first += segments_per_read) {
    const uint32_t block_count =
        std::min(segments_per_read, layout.segment_count - first) * header_copy_count;
    TransferPlan plan;
    for (uint32_t index = 0; index < block_count; ++index) {
      plan.add_block(layout.get_start(first + index / header_copy_count) +
                     index % header_copy_count);
    }
    TransferResult result = co_await await_callback<TransferResult>(
        [&](auto done) { file.read(plan, std::move(buffer), std::move(done)); });
    buffer = std::move(result.buffer);
    for (uint32_t index = 0; index < block_count; index += header_copy_count) {
      const auto is_bad = [&](uint32_t copy) {
        return result.is_unreadable(copy) ||
               has_damaged_batch_header(get_blocks(buffer, copy, 1), superblock.nonce);
      };
      if (is_bad(index) && is_bad(index + 1)) {
        const SegmentIndex segment = first + index / header_copy_count;
        for (LogSegments& group : groups) {
          group.unreadable_segments.push_back(segment);
          group.read_status = file.get_unreadable_block_count() > 0
                                  ? file.make_read_error()
                                  : make_error(ErrorCode::inconclusive,
                                               "both headers of segment {} are damaged", segment);
        }
      }
    }
    for (uint32_t index = 0; index < block_count; ++index) {
      const auto header = decode_batch_header(get_blocks(buffer, index, 1), superblock.nonce);
      if (header && header->group < layout.group_count) {
        groups[header->group].by_sequence[header->sequence] = first + index / header_copy_count;
      }
    }
  }
  co_return groups;
}

}  // namespace fencevol
