#include "target/store/log/segment_prewriter.h"

#include "base/counters.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/pacing.h"

namespace fencevol {
namespace {

constexpr uint32_t max_piece_block_count = 128;
// The pieces in flight while the log is about to wait.
constexpr uint32_t urgent_piece_count = 8;
// A store is idle when its log has not been written for this long.
constexpr Duration idle_time = 100ms;
// The pause after a piece, as a multiple of its duration. Even an idle store may share its disk.
constexpr int idle_pause_factor = 1;
constexpr int busy_pause_factor = 3;
constexpr Duration max_pause = 10ms;

}  // namespace

SegmentPrewriter::SegmentPrewriter(EventLoop& loop, std::unique_ptr<StoreFile> file,
                                   const Superblock& superblock, SegmentPool& pool,
                                   Function<uint64_t()> count_log_writes)
    : loop_(loop),
      layout_(superblock.layout),
      pool_(pool),
      count_log_writes_(std::move(count_log_writes)),
      piece_block_count_(std::min(max_piece_block_count, layout_.segment_block_count)),
      pattern_(piece_block_count_ == max_piece_block_count
                   ? AlignedBuffer::make_contiguous(size_t{piece_block_count_} * block_size)
                   : AlignedBuffer(size_t{piece_block_count_} * block_size)),
      file_(std::move(file)),
      log_write_time_(loop.get_time()),
      idle_timer_(loop.create_timer([this] { has_work_.notify_all(); })) {
  std::ranges::fill(pattern_.get_bytes(), 0);
  ZeroPattern(superblock.nonce).exchange_sectors(pattern_.get_bytes());
}

bool SegmentPrewriter::is_store_idle() {
  if (const uint64_t count = count_log_writes_(); count != std::exchange(log_write_count_, count)) {
    log_write_time_ = loop_.get_time();
  }
  return loop_.get_time() - log_write_time_ >= idle_time;
}

bool SegmentPrewriter::is_urgent() const {
  return pool_.count_missing_prewritten() * 2 > layout_.get_prewritten_segment_count();
}

Task<> SegmentPrewriter::prewrite_segments() {
  while (true) {
    const uint32_t block_count = (is_urgent() ? urgent_piece_count : 1) * max_piece_block_count;
    const bool is_needed = pool_.count_missing_prewritten() > 0;
    const std::vector<SegmentPool::RawSegment> segments = pool_.begin_prewrite(
        std::max(1U, block_count / layout_.segment_block_count), is_store_idle());
    if (segments.empty()) {
      if (pool_.has_unwritten_segment()) {
        idle_timer_->start(idle_time);
      }
      co_await has_work_.wait();
      continue;
    }
    const auto prewrite_at = [&](uint64_t index) { return prewrite_segment(segments[index]); };
    static_cast<void>(co_await for_each_index(segments.size(), segments.size(), prewrite_at));
    pool_.finish_prewrite(segments, is_needed ? SegmentUse::log : SegmentUse::compaction);
  }
}

Task<Status> SegmentPrewriter::prewrite_segment(SegmentPool::RawSegment segment) {
  bool has_zeros = segment.is_unwritten || segment.filled_block_count > 0;
  const uint32_t piece_count = layout_.segment_block_count / piece_block_count_;
  for (uint32_t first = segment.filled_block_count / piece_block_count_; first < piece_count;) {
    const TimePoint start_time = loop_.get_time();
    const uint32_t count = std::min(is_urgent() ? urgent_piece_count : 1, piece_count - first);
    const auto prewrite_at = [&](uint64_t index) {
      return prewrite_piece(layout_.get_start(segment.index) + (first + index) * piece_block_count_,
                            has_zeros);
    };
    static_cast<void>(co_await for_each_index(count, count, prewrite_at));
    first += count;
    if (!is_urgent()) {
      const int factor = is_store_idle() ? idle_pause_factor : busy_pause_factor;
      co_await sleep_after_io(loop_, loop_.get_time() - start_time, factor, max_pause);
    }
  }
  if (has_zeros) {
    increment_counter<"store.segment_prewritten">();
  }
  co_return {};
}

// After the first zeros of a segment, its other pieces are written without a read.
Task<Status> SegmentPrewriter::prewrite_piece(Location location, bool& has_zeros) {
  if (!has_zeros) {
    const AlignedBuffer stored = co_await file_->read_blocks(location, piece_block_count_);
    read_bytes_ += stored.get_bytes().size();
    if (!has_zero_sector(stored.get_bytes())) {
      co_return {};
    }
    has_zeros = true;
  }
  co_await file_->write_blocks(location, pattern_.get_bytes());
  written_bytes_ += pattern_.get_bytes().size();
  co_return {};
}

}  // namespace fencevol
