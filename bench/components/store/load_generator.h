// The writes of one shard group: a prefill of its working set, then skewed overwrites.
#pragma once

#include <deque>
#include <random>

#include "bench/components/store/engine.h"
#include "runtime/loop/task.h"

namespace fencevol {

inline constexpr uint32_t blocks_per_record = 5;

class LoadGenerator {
 public:
  LoadGenerator(EventLoop& loop, uint32_t slot_count, bool is_uniform, uint64_t seed);

  Engine::DurableHandler make_durable_handler();
  void set_engine(std::unique_ptr<Engine> engine) { engine_ = std::move(engine); }

  Task<> prefill_slots();
  // Open loop with Poisson arrivals, or closed loop if `records_per_second` is 0. Returns the time
  // from each record's arrival until it was durable.
  Task<std::vector<Duration>> run_load(double records_per_second, Duration duration);
  // Reads a random sample of the slots, and returns how many do not hold their last write.
  Task<uint64_t> count_wrong_slots(ShardStore& store, bool is_dense);

 private:
  uint32_t draw_slot();
  void write_record(std::span<const uint32_t> slots, TimePoint arrival_time);
  void write_random_record(TimePoint arrival_time);
  Task<> wait_for_pending_count(size_t max_count);

  EventLoop& loop_;
  const bool is_uniform_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint32_t> disks_;
  std::discrete_distribution<uint32_t> blocks_;
  std::vector<uint64_t> stamps_;  // Of each slot's last write.
  Bytes data_;
  uint64_t durable_count_ = 0;
  std::deque<TimePoint> arrival_times_;  // Of the records that are not durable.
  std::vector<Duration> latencies_;
  Condition is_durable_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace fencevol
