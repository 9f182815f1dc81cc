#include "target/store/log/log_cache.h"

#include <algorithm>

namespace fencevol {
namespace {

constexpr uint32_t huge_page_block_count = HugePageSupply::page_size / block_size;

// A cached block is read much later, if at all, so it should not evict the index from the
// processor's cache. Both addresses are aligned to a block.
void copy_past_processor_cache(const uint8_t* source, uint8_t* destination) {
  using Vector = uint8_t __attribute__((vector_size(16)));
  for (size_t index = 0; index < block_size / sizeof(Vector); ++index) {
    __builtin_nontemporal_store(reinterpret_cast<const Vector*>(source)[index],
                                reinterpret_cast<Vector*>(destination) + index);
  }
}

}  // namespace

LogCache::LogCache(const StoreLayout& layout, uint64_t size)
    : layout_(layout),
      chunk_block_count_(std::min(huge_page_block_count, layout.segment_block_count)),
      max_chunk_count_(size / block_size / chunk_block_count_),
      segments_(layout.segment_count) {
  if (chunk_block_count_ == huge_page_block_count) {
    huge_pages_ = std::make_unique<HugePageSupply>(max_chunk_count_);
  }
}

void LogCache::insert_block(Location location, ByteView data) {
  if (!ensure_free_block()) {
    return;
  }
  copy_past_processor_cache(data.data(), free_blocks_.back());
  get_or_create_slot(location) = free_blocks_.back();
  free_blocks_.pop_back();
}

void LogCache::move_block(Location source, Location destination) {
  if (find_block(source) != nullptr && find_block(destination) == nullptr) {
    get_or_create_slot(destination) = std::exchange(get_or_create_slot(source), nullptr);
  }
  drop_block(source);
}

uint8_t*& LogCache::get_or_create_slot(Location location) {
  const SegmentIndex index = layout_.get_segment(location);
  CachedSegment& segment = segments_[index];
  if (segment.blocks.empty()) {
    segment = {next_age_rank_++, std::vector<uint8_t*>(layout_.segment_block_count)};
    segments_by_age_.emplace(segment.age_rank, index);
  }
  return segment.blocks[location - layout_.get_start(index)];
}

const uint8_t* LogCache::find_block(Location location) const {
  const SegmentIndex index = layout_.get_segment(location);
  const std::vector<uint8_t*>& blocks = segments_[index].blocks;
  return blocks.empty() ? nullptr : blocks[location - layout_.get_start(index)];
}

void LogCache::prefetch_entry(Location location) const {
  const SegmentIndex index = layout_.get_segment(location);
  if (const std::vector<uint8_t*>& blocks = segments_[index].blocks; !blocks.empty()) {
    __builtin_prefetch(static_cast<const void*>(&blocks[location - layout_.get_start(index)]));
  }
}

void LogCache::drop_block(Location location) {
  // The first condition spares recovery, which has cached nothing, a memory access for each block.
  if (!segments_by_age_.empty() && find_block(location) != nullptr) {
    const SegmentIndex index = layout_.get_segment(location);
    free_blocks_.push_back(
        std::exchange(segments_[index].blocks[location - layout_.get_start(index)], nullptr));
  }
}

void LogCache::drop_segment(SegmentIndex segment) {
  const CachedSegment dropped = std::exchange(segments_[segment], {});
  if (!dropped.blocks.empty()) {
    segments_by_age_.erase(dropped.age_rank);
    std::ranges::copy_if(dropped.blocks, std::back_inserter(free_blocks_),
                         [](const uint8_t* block) { return block != nullptr; });
  }
}

MutableByteView LogCache::allocate_chunk() {
  ++chunk_count_;
  return huge_pages_
             ? huge_pages_->take_page()
             : small_chunks_.emplace_back(size_t{chunk_block_count_} * block_size).get_bytes();
}

bool LogCache::ensure_free_block() {
  // The segments' tables cost memory even when their blocks are dead, so their number is bounded.
  constexpr uint64_t max_span_factor = 16;
  const uint64_t max_span = max_chunk_count_ * chunk_block_count_ * max_span_factor;
  if (segments_by_age_.size() * layout_.segment_block_count > max_span) {
    drop_segment(segments_by_age_.begin()->second);
  }
  if (free_blocks_.empty() && chunk_count_ < max_chunk_count_) {
    const MutableByteView chunk = allocate_chunk();
    for (size_t offset = 0; offset < chunk.size(); offset += block_size) {
      free_blocks_.push_back(&chunk[offset]);
    }
  }
  while (free_blocks_.empty() && !segments_by_age_.empty()) {
    drop_segment(segments_by_age_.begin()->second);
  }
  return !free_blocks_.empty();
}

}  // namespace fencevol
