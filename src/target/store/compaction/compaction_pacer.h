// Decides how much of the disk and of the group's thread compaction may use. Both serve the log
// too, so compaction uses idle time while it keeps up, and takes more as free space falls.
#pragma once

#include "runtime/loop/task.h"
#include "target/store/group_context.h"

namespace fencevol {

class CompactionPacer {
 public:
  static constexpr uint32_t max_io_block_count = 512;

  // Yields to the loop if that is due. It allocates nothing.
  class [[nodiscard]] SliceAwaiter {
   public:
    explicit SliceAwaiter(CompactionPacer& pacer) : pacer_(pacer) {}
    SliceAwaiter(const SliceAwaiter&) = delete;
    ~SliceAwaiter() { pacer_.yield_timer_->cancel(); }

    bool await_ready() { return pacer_.context_.loop.get_time() < pacer_.turn_end_time_; }
    void await_suspend(std::coroutine_handle<> task) { pacer_.start_yield(task); }
    void await_resume() {}

   private:
    CompactionPacer& pacer_;
  };

  // The pacer serves one task, and outlives it.
  explicit CompactionPacer(const GroupContext& context);

  // The limits of one round of reads, with their gaps, or of writes.
  uint32_t get_block_count() const;
  uint32_t get_request_count() const;
  // The number of dead blocks to fill in one segment.
  uint32_t get_dead_block_count() const;
  Task<> pause_after_io(TimePoint start_time) const;

  // Called after each slice of computation, which takes about 10 us.
  SliceAwaiter finish_slice() { return SliceAwaiter(*this); }

 private:
  // Falls from 1, when compaction starts, to 0 when three quarters of the margin are used.
  double get_space_slack() const;
  // The same, but it also falls while the young generation exceeds its limit.
  double get_slack() const;
  // Rises from `min_value` to `max_value` as the slack falls.
  uint32_t scale_limit(double min_value, double max_value) const;
  void start_yield(std::coroutine_handle<> task);
  void finish_yield();

  const GroupContext& context_;
  TimePoint turn_end_time_;
  TimePoint yield_start_time_;
  Duration idle_wait_{};
  std::coroutine_handle<> yielding_task_;
  std::unique_ptr<Timer> yield_timer_;
};

}  // namespace fencevol
