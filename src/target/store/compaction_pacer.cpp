#include "target/store/compaction_pacer.h"

#include "runtime/loop/pacing.h"

namespace fencevol {
namespace {

// A log write waits behind a request, so requests are short while compaction keeps up.
constexpr uint32_t paced_read_block_count = 40;
constexpr uint32_t paced_write_block_count = 48;

constexpr Duration max_counted_io_time = 10ms;
constexpr Duration slice_time = 20us;
constexpr int64_t max_slice_count = 64;

}  // namespace

CompactionPacer::CompactionPacer(const GroupContext& context)
    : context_(context), yield_timer_(context.loop.create_timer([this] { finish_yield(); })) {}

uint32_t CompactionPacer::get_read_block_count() const {
  return get_slack() > 0 ? paced_read_block_count : max_io_block_count;
}

uint32_t CompactionPacer::get_write_block_count() const {
  return get_slack() > 0 ? paced_write_block_count : max_io_block_count;
}

// Compaction uses the disk a quarter of the time at first, and all the time once no slack is left.
// It thus settles at the lowest rate that keeps up, and yields more when the disk is slow.
Task<> CompactionPacer::pause_after_io(TimePoint start_time) const {
  const Duration io_time = std::min(context_.loop.get_time() - start_time, max_counted_io_time);
  return sleep_after_io(context_.loop, io_time, 3 * get_slack());
}

void CompactionPacer::start_yield(std::coroutine_handle<> task) {
  yielding_task_ = task;
  yield_start_time_ = context_.loop.get_time();
  yield_timer_->start(1ns);
}

// A busy loop has long iterations. The number of slices between two of them follows their length,
// so that compaction keeps a third of the thread, or half once no slack is left.
void CompactionPacer::finish_yield() {
  const Duration yield_time = context_.loop.get_time() - yield_start_time_;
  const Duration time_per_slice = get_slack() > 0 ? 2 * slice_time : slice_time;
  remaining_slice_count_ = std::min(yield_time / time_per_slice, max_slice_count) - 1;
  yielding_task_.resume();
}

double CompactionPacer::get_slack() const {
  return 1 -
         std::min(1.0, 2.0 * context_.pool.get_deficit() / context_.layout.get_compaction_margin());
}

}  // namespace fencevol
