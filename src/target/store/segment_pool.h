// The free segments of a store, which all groups share. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/callback.h"
#include "target/store/store_layout.h"

namespace fencevol {

// I18: the log needs compaction to get segments, and compaction needs a checkpoint to free them,
// so each use leaves a reserve for the uses after it.
enum class SegmentUse : uint8_t { log, compaction, checkpoint };

class SegmentPool {
 public:
  // A free segment that may have sectors of zeros, so that the log cannot use it (I17).
  struct RawSegment {
    SegmentIndex index = 0;
    bool is_unwritten = false;        // See File::find_unwritten_offset().
    uint32_t filled_block_count = 0;  // At its start, which the log has written.
  };

  explicit SegmentPool(const StoreLayout& layout);

  // Recovery. Returns false if `segment` is out of range or already claimed.
  bool claim_segment(SegmentIndex segment, SegmentUse use);
  // Ends recovery: the unclaimed segments are free. `on_change` is called, on any thread, when a
  // refused allocation may succeed or a group should reconsider compaction. Likewise,
  // `on_prewrite_demand` is called when count_missing_prewritten() may have become positive.
  void finish_claims(const std::vector<bool>& is_unwritten, Callback<> on_change,
                     Callback<> on_prewrite_demand);

  // Returns `count` segments, or none. The log gets only prewritten ones.
  std::vector<SegmentIndex> allocate_segments(SegmentUse use, uint32_t count);
  // Returns a segment for the log that may have zeros, if taking a prewritten one would cause a
  // prewrite.
  std::optional<SegmentIndex> allocate_raw_segment();
  // The log has written the first `block_count` blocks of such a segment.
  void record_filled_blocks(SegmentIndex segment, uint32_t block_count);
  // The segments are preferably allocated for the same generation as `use` again, so that young
  // data stays in one small part of the disk.
  void release_segments(std::span<const SegmentIndex> segments, SegmentUse use);
  // Whether the reserves permit an allocation. It can still have to wait for a prewrite.
  bool can_allocate_segment(SegmentUse use) const;
  // I18: lets an overcommitted store log the discards that empty it. The log and compaction may use
  // half of the unused checkpoint budget, until the deficit is zero again.
  void reduce_checkpoint_reserve();

  // Of StoreLayout::get_prewritten_segment_count().
  uint32_t count_missing_prewritten() const;
  bool has_unwritten_segment() const;
  // Returns up to `max_count` of the segments that the log lacks. If it lacks none and
  // `includes_unwritten` is set, returns unwritten ones. They still count as free.
  std::vector<RawSegment> begin_prewrite(uint32_t max_count, bool includes_unwritten);
  void finish_prewrite(std::span<const RawSegment> segments, SegmentUse use);
  // Counts the calls of finish_prewrite() for the log.
  uint64_t get_prewrite_count() const { return prewrite_count_.load(std::memory_order_relaxed); }

  uint32_t get_free_count() const;
  // The number of further free segments that compaction aims for. From
  // StoreLayout::get_compaction_margin() on, the log may have to wait.
  uint32_t get_deficit() const { return deficit_.load(std::memory_order_relaxed); }
  // Whether the deficit begins within StoreLayout::get_compaction_margin() further segments.
  bool is_space_short() const { return is_space_short_.load(std::memory_order_relaxed); }

  // Records the score of the best compaction victim of `group`; returns the best of all groups.
  double publish_victim_score(uint32_t group, double score);
  // Counts allocations; the unit in which the age of a segment is measured.
  uint64_t get_clock() const { return clock_.load(std::memory_order_relaxed); }

 private:
  uint32_t count_free_segments() const;
  uint32_t count_prewritten_segments() const;
  SegmentIndex take_segment(SegmentUse use);
  uint32_t get_unused_checkpoint_budget() const;
  uint32_t get_reserve(SegmentUse use) const;
  void update_deficit();
  void report_prewrite_demand();

  const StoreLayout layout_;
  Callback<> on_change_;
  Callback<> on_prewrite_demand_;
  std::atomic<uint64_t> prewrite_count_ = 0;
  std::atomic<uint32_t> deficit_ = 0;
  std::atomic<bool> is_space_short_ = false;
  std::atomic<uint64_t> clock_ = 0;

  mutable std::mutex mutex_;
  std::vector<bool> is_claimed_;
  std::vector<uint32_t> filled_block_counts_;  // The blocks without zeros at each segment's start.
  // Stacks of free segments. The prewritten ones are divided by what they held last.
  std::vector<SegmentIndex> young_segments_;
  std::vector<SegmentIndex> old_segments_;
  std::vector<SegmentIndex> raw_segments_;  // Without the unwritten ones.
  std::vector<SegmentIndex> unwritten_segments_;
  uint32_t prewriting_count_ = 0;  // The free segments that are in no stack.
  uint32_t checkpoint_segment_count_ = 0;
  bool is_checkpoint_reserve_reduced_ = false;
  std::vector<double> victim_scores_;
};

}  // namespace fencevol
