#include "target/store/compaction/compaction_pacer.h"

#include <cmath>

#include "runtime/loop/pacing.h"

namespace fencevol {
namespace {

// The limits of one round of requests while compaction has all its slack.
constexpr uint32_t min_io_block_count = 24;
constexpr uint32_t min_request_count = 4;
constexpr uint32_t max_request_count = 32;

constexpr Duration max_counted_io_time = 10ms;
// The longest computation between two iterations of the loop, with and without slack.
constexpr Duration paced_turn_time = 50us;
constexpr Duration max_turn_time = 1ms;
// How long a slice waits for an idle loop while compaction has all its slack.
constexpr Duration max_idle_wait = 400us;

}  // namespace

CompactionPacer::CompactionPacer(const GroupContext& context)
    : context_(context), yield_timer_(context.loop.create_timer([this] { finish_yield(); })) {}

uint32_t CompactionPacer::get_block_count() const {
  return scale_limit(min_io_block_count, max_io_block_count);
}

uint32_t CompactionPacer::get_request_count() const {
  return scale_limit(min_request_count, max_request_count);
}

// Long runs take fewer requests, but each segment adds a read and a write of its summary in series.
uint32_t CompactionPacer::get_dead_block_count() const {
  const double segment_block_count = context_.layout.segment_block_count;
  return scale_limit(segment_block_count / 16, segment_block_count);
}

// A log write waits behind a round, so rounds settle at the lowest size that keeps up.
uint32_t CompactionPacer::scale_limit(double min_value, double max_value) const {
  const double urgency = 1 - get_slack();
  return std::lround(min_value * std::pow(max_value / min_value, urgency * urgency));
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
  idle_wait_ = std::chrono::duration_cast<Duration>(max_idle_wait * get_slack());
  yield_timer_->start_when_idle(idle_wait_);
}

// An idle loop runs one slice at a time. On a busy one a turn is no longer than the wait before it,
// so compaction takes at most half of the thread.
void CompactionPacer::finish_yield() {
  const TimePoint now = context_.loop.get_time();
  const Duration yield_time = now - yield_start_time_ - 1ns;
  const Duration turn_time =
      std::min(yield_time, get_space_slack() > 0 ? paced_turn_time : max_turn_time);
  turn_end_time_ = yield_time < idle_wait_ ? now : now + turn_time;
  yielding_task_.resume();
}

double CompactionPacer::get_space_slack() const {
  const double paced_deficit = 0.75 * context_.layout.get_compaction_margin();
  return 1 - std::min(1.0, context_.pool.get_deficit() / paced_deficit);
}

double CompactionPacer::get_slack() const {
  const YoungGeneration& young = context_.young;
  const double excess = 8.0 * young.count_expired_segments() / (1 + young.get_size_limit());
  return std::min(get_space_slack(), 1 - std::min(1.0, excess));
}

}  // namespace fencevol
