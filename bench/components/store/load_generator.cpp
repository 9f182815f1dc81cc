#include "bench/components/store/load_generator.h"

#include <algorithm>
#include <numeric>

#include "base/codec.h"

namespace fencevol {
namespace {

constexpr uint32_t disk_count = 1200;
constexpr uint32_t prefill_blocks_per_record = 64;
constexpr size_t closed_loop_depth = 128;
constexpr uint32_t sample_count = 20000;

std::discrete_distribution<uint32_t> make_zipf(uint32_t count) {
  return {count, 0.5, count + 0.5, [](double rank) { return std::pow(rank, -0.9); }};
}

}  // namespace

LoadGenerator::LoadGenerator(EventLoop& loop, uint32_t slot_count, bool is_uniform, uint64_t seed)
    : loop_(loop),
      is_uniform_(is_uniform),
      random_(seed),
      disks_(make_zipf(disk_count)),
      blocks_(make_zipf(std::max(1U, slot_count / disk_count))),
      stamps_(std::max(slot_count, disk_count)),
      data_(prefill_blocks_per_record * block_size) {
  std::ranges::generate(data_, std::ref(random_));
}

Engine::DurableHandler LoadGenerator::make_durable_handler() {
  return [this](uint64_t record_count) {
    const TimePoint now = loop_.get_time();
    for (; durable_count_ < record_count; ++durable_count_, arrival_times_.pop_front()) {
      latencies_.push_back(now - arrival_times_.front());
    }
    is_durable_.notify_all();
  };
}

Task<> LoadGenerator::prefill_slots() {
  for (size_t first = 0; first < stamps_.size(); first += prefill_blocks_per_record) {
    std::vector<uint32_t> slots(
        std::min<size_t>(prefill_blocks_per_record, stamps_.size() - first));
    std::iota(slots.begin(), slots.end(), first);
    write_record(slots, loop_.get_time());
    co_await wait_for_pending_count(8);
  }
  co_await wait_for_pending_count(0);
}

Task<std::vector<Duration>> LoadGenerator::run_load(double records_per_second, Duration duration) {
  // Bounds the memory of an engine that cannot sustain the rate; latency still counts the delay.
  constexpr size_t max_pending_count = 4096;
  latencies_.clear();
  TimePoint arrival_time = loop_.get_time();
  const TimePoint end_time = arrival_time + duration;
  while (loop_.get_time() < end_time) {
    if (records_per_second == 0) {
      write_random_record(loop_.get_time());
      co_await wait_for_pending_count(closed_loop_depth);
      continue;
    }
    const double gap_seconds = std::exponential_distribution(records_per_second)(random_);
    arrival_time += Duration(static_cast<Duration::rep>(gap_seconds * 1e9));
    if (const Duration delay = arrival_time - loop_.get_time(); delay > 0ns) {
      co_await sleep_for(loop_, delay);
    }
    write_random_record(arrival_time);
    co_await wait_for_pending_count(max_pending_count);
  }
  co_await wait_for_pending_count(0);
  co_return std::move(latencies_);
}

Task<uint64_t> LoadGenerator::count_wrong_slots(ShardStore& store, bool is_dense) {
  uint64_t wrong_count = 0;
  for (uint32_t sample = 0; sample < sample_count; ++sample) {
    const uint32_t slot = sample % 2 == 0 ? draw_slot() : random_() % stamps_.size();
    const bool is_right = co_await await_callback<bool>([&](auto done) {
      store.read(BlockSet::make_single(get_slot_block(slot, is_dense)),
                 [done, stamp = stamps_[slot]](const StoreReadResult& result) {
                   uint64_t found = 0;
                   done(Decoder(result.blocks.data).read(found) && found == stamp);
                 });
    });
    wrong_count += is_right ? 0 : 1;
  }
  co_return wrong_count;
}

uint32_t LoadGenerator::draw_slot() {
  if (is_uniform_) {
    return random_() % stamps_.size();
  }
  // The multiplier scatters the busy blocks of a disk over its part of the working set.
  const uint64_t slots_per_disk = stamps_.size() / disk_count;
  return disks_(random_) * slots_per_disk + blocks_(random_) * uint64_t{1000003} % slots_per_disk;
}

void LoadGenerator::write_record(std::span<const uint32_t> slots, TimePoint arrival_time) {
  for (size_t index = 0; index < slots.size(); ++index) {
    stamps_[slots[index]] = random_();
    encode_into(&data_[index * block_size], stamps_[slots[index]]);
  }
  arrival_times_.push_back(arrival_time);
  engine_->write_record(slots, ByteView(data_).first(slots.size() * block_size));
}

void LoadGenerator::write_random_record(TimePoint arrival_time) {
  std::vector<uint32_t> slots;
  while (slots.size() < blocks_per_record) {
    if (const uint32_t slot = draw_slot(); std::ranges::find(slots, slot) == slots.end()) {
      slots.push_back(slot);
    }
  }
  write_record(slots, arrival_time);
}

Task<> LoadGenerator::wait_for_pending_count(size_t max_count) {
  while (arrival_times_.size() > max_count) {
    co_await is_durable_.wait();
  }
}

}  // namespace fencevol
