// Makes free segments usable for the log (I17), by removing their sectors of zeros.
#pragma once

#include "target/store/segment_pool.h"
#include "target/store/superblock.h"

namespace fencevol {

// Keeps a few segments ready. While the store is idle, it also fills the unwritten segments of a
// file, because the first write there is slower. Nothing records which segments are filled: after
// a restart each is read before its first use, and written only if it has zeros.
class SegmentPrewriter {
 public:
  // `file` has no ZeroPattern. Its read errors are in unused space, so nobody reports them.
  SegmentPrewriter(EventLoop& loop, std::unique_ptr<StoreFile> file, const Superblock& superblock,
                   SegmentPool& pool, Function<uint64_t()> count_log_writes);

  Task<> prewrite_segments();
  // Called when SegmentPool::count_missing_prewritten() may have become positive.
  void notify_demand() { has_work_.notify_all(); }
  // Thread-safe.
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  bool is_store_idle();
  bool is_urgent() const;
  Task<Status> prewrite_segment(SegmentPool::RawSegment segment);
  Task<Status> prewrite_piece(Location location, bool& has_zeros);

  EventLoop& loop_;
  const StoreLayout layout_;
  SegmentPool& pool_;
  Function<uint64_t()> count_log_writes_;
  const uint32_t piece_block_count_;
  AlignedBuffer pattern_;
  std::unique_ptr<StoreFile> file_;  // Its writes use `pattern_`.
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
  uint64_t log_write_count_ = 0;
  TimePoint log_write_time_;
  Condition has_work_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace fencevol
