#include "target/store/compaction/segment_summaries.h"

#include <cstring>

#include "base/counters.h"

namespace fencevol {

static_assert(sizeof(SummaryEntry) == summary_entry_size);

void SegmentSummaries::record_block(Location location, ShardId shard, BlockIndex block) {
  Summary& summary = get_or_create_summary(layout_.get_segment(location));
  summary.entries[location % layout_.segment_block_count] = {shard, block};
}

void SegmentSummaries::set_writable(SegmentIndex segment, bool is_writable) {
  get_or_create_summary(segment).is_writable = is_writable && layout_.get_summary_block_count() > 0;
}

void SegmentSummaries::evict_summary(SegmentIndex segment) {
  if (layout_.get_size() > gibibyte) {
    drop_summary(segment);
  }
}

Task<> SegmentSummaries::write_summary(StoreFile& file, SegmentIndex segment) {
  const auto found = summaries_.find(segment);
  if (found == summaries_.end() || !found->second.is_writable) {
    evict_summary(segment);
    co_return;
  }
  AlignedBuffer buffer(size_t{layout_.get_summary_block_count()} * block_size);
  const MutableByteView bytes = buffer.get_bytes();
  std::ranges::fill(bytes, 0);
  std::memcpy(bytes.data(), found->second.entries.data(),
              layout_.segment_block_count * summary_entry_size);
  summaries_.erase(found);
  increment_counter<"store.summary_written">();
  co_await await_callback([&](auto done) {
    file.write(layout_.get_summary_location(segment), bytes, WriteMode::unsynced,
               [buffer = std::move(buffer), done] { done(); });
  });
}

Task<SegmentSummary> SegmentSummaries::read_summary(StoreFile& file, SegmentIndex segment) const {
  if (const auto found = summaries_.find(segment); found != summaries_.end()) {
    co_return found->second.entries;
  }
  SegmentSummary entries(layout_.segment_block_count);
  if (const uint32_t block_count = layout_.get_summary_block_count(); block_count > 0) {
    const AlignedBuffer buffer =
        co_await file.read_blocks(layout_.get_summary_location(segment), block_count);
    std::memcpy(entries.data(), buffer.get_bytes().data(), entries.size() * summary_entry_size);
  }
  co_return entries;
}

SegmentSummaries::Summary& SegmentSummaries::get_or_create_summary(SegmentIndex segment) {
  Summary& summary = summaries_[segment];
  summary.entries.resize(layout_.segment_block_count);
  return summary;
}

}  // namespace fencevol
