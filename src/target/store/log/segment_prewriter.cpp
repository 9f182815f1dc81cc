#include "target/store/log/segment_prewriter.h"

#include "base/counters.h"
#include "runtime/loop/pacing.h"

namespace fencevol {
namespace {

constexpr uint32_t max_write_block_count = 128;
// A store is idle when its log has not been written for this long.
constexpr Duration idle_time = 100ms;
// A busy store keeps only this many written segments ready.
constexpr uint32_t busy_ready_count = 8;
// The pause after a write, as a multiple of its duration. Even an idle store may share its disk.
constexpr int idle_pause_factor = 1;
constexpr int busy_pause_factor = 9;
constexpr Duration max_pause = 100ms;
constexpr Duration poll_interval = 50ms;

}  // namespace

Task<> prewrite_segments(EventLoop& loop, StoreFile& file, StoreLayout layout, SegmentPool& pool,
                         Function<uint64_t()> count_log_writes) {
  if (pool.get_unwritten_count() == 0) {
    co_return;
  }
  const uint32_t block_count = std::min(max_write_block_count, layout.segment_block_count);
  const auto zeros =
      std::make_shared<AlignedBuffer>(AlignedBuffer::make_contiguous(block_count * block_size));
  uint64_t log_write_count = 0;
  IdleDetector log_activity(idle_time);
  log_activity.record_activity(loop.get_time());
  const auto is_idle = [&] {
    if (const uint64_t count = count_log_writes(); count != std::exchange(log_write_count, count)) {
      log_activity.record_activity(loop.get_time());
    }
    return log_activity.is_idle(loop.get_time());
  };
  while (pool.get_unwritten_count() > 0) {
    const bool is_due =
        is_idle() || pool.get_free_count() < pool.get_unwritten_count() + busy_ready_count;
    const auto segment = is_due ? pool.allocate_unwritten_segment() : std::nullopt;
    if (!segment && pool.get_deficit() > 0) {
      co_return;  // The remaining free segments are about to be used.
    }
    if (!segment) {
      co_await sleep_for(loop, poll_interval);
      continue;
    }
    for (uint32_t offset = 0; offset < layout.segment_block_count; offset += block_count) {
      const TimePoint start_time = loop.get_time();
      co_await await_callback([&](auto done) {
        file.write(layout.get_start(*segment) + offset, zeros->get_bytes(), WriteMode::durable,
                   [zeros, done] { done(); });
      });
      const int factor = is_idle() ? idle_pause_factor : busy_pause_factor;
      co_await sleep_after_io(loop, loop.get_time() - start_time, factor, max_pause);
    }
    increment_counter<"store.segment_prewritten">();
    pool.release_segments({&*segment, 1}, is_idle() ? SegmentUse::compaction : SegmentUse::log);
  }
}

}  // namespace fencevol
