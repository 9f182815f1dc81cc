// Random calls, kills, power losses and bit flips, checked against a model.
// FENCEVOL_STORE_SEEDS=FIRST:COUNT selects other seeds.
#include <gtest/gtest.h>

#include "base/counters.h"
#include "unit/store/shard_driver.h"

namespace fencevol {
namespace {

std::vector<uint32_t> draw_shard_groups(Random random) {
  return random.draw_one_of<std::vector<uint32_t>>({{0, 0}, {1, 0, 1}, {1, 0, 0, 1, 1}});
}

class ModelRun {
 public:
  ModelRun(uint64_t seed, uint64_t store_size)
      : harness_(seed, store_size, draw_shard_groups(Random(seed))),
        random_(harness_.simulator.get_random()),
        environment_{harness_},
        crash_probability_(random_.draw_one_of({0.0005, 0.003, 0.03})),
        flip_probability_(random_.draw_one_of({0.0, 0.0, 0.002})),
        max_delay_(random_.draw_one_of<Duration>({20us, 300us, 3ms})) {
    // The model expects a read to notice a flipped bit, which a cached copy would hide.
    if (flip_probability_ == 0) {
      harness_.set_cache_size(random_.draw_one_of<uint64_t>({0, 256 * kibibyte, 16 * mebibyte}));
    }
  }

  void run_steps() {
    ASSERT_TRUE(harness_.format());
    create_drivers();
    reopen_store();
    for (size_t step = 0; step < 3000 && !testing::Test::HasFailure(); ++step) {
      random_.draw_element(drivers_).make_random_call();
      harness_.simulator.run_for(random_.draw_duration(0ns, max_delay_));
      if (random_.draw_chance(crash_probability_)) {
        crash_target();
        reopen_store();
      } else if (random_.draw_chance(flip_probability_)) {
        flip_random_bit();
      }
    }
    ASSERT_FALSE(testing::Test::HasFailure());
    ASSERT_NO_FATAL_FAILURE(drain_and_check());
    // I18: a full store can always be emptied.
    std::ranges::for_each(drivers_, &ShardDriver::discard_all_blocks);
    drain_and_check();
  }

 private:
  void create_drivers() {
    drivers_.clear();
    for (uint32_t shard = 0; shard < harness_.parameters.shard_groups.size(); ++shard) {
      drivers_.emplace_back(environment_, shard);
    }
  }

  void crash_target() {
    if (random_.draw_chance(0.5)) {
      harness_.kill_process();
    } else {
      harness_.cut_power();
    }
  }

  void reopen_store() {
    while (random_.draw_chance(0.3)) {
      harness_.begin_open();
      harness_.simulator.run_for(random_.draw_duration(0ns, 10ms));
      crash_target();
    }
    const Duration max_latency = random_.draw_one_of<Duration>({50us, 400us, 5ms});
    harness_.get_disk().set_conditions(
        {.max_latency = max_latency, .reports_unwritten_space = true});
    Status status = harness_.open();
    if (!status && status.error().code == ErrorCode::corruption && is_metadata_damaged_) {
      ASSERT_TRUE(harness_.format(FormatMode::reinitialize));
      create_drivers();
      status = harness_.open();
      is_metadata_damaged_ = false;
    }
    ASSERT_TRUE(status) << status.error().message;
    std::ranges::for_each(drivers_, &ShardDriver::check_recovery);
  }

  void drain_and_check() {
    ASSERT_TRUE(harness_.simulator.run_until([this] {
      return std::ranges::count_if(drivers_, &ShardDriver::drain_tail) == std::ssize(drivers_);
    })) << "the store makes no progress; free_segment_count="
        << harness_.get_store().get_statistics().free_segment_count;
    std::ranges::for_each(drivers_, &ShardDriver::check_contents);
  }

  // Damage to the last batch looks like a torn write, so that batch is made redundant first.
  void flip_random_bit() {
    ASSERT_NO_FATAL_FAILURE(drain_and_check());
    for (uint32_t shard = 0; shard < drivers_.size(); ++shard) {
      ASSERT_TRUE(harness_.wait_until_durable(shard));
    }
    const std::vector<uint64_t> pages = harness_.get_file().list_nonzero_pages();
    const uint64_t page = random_.draw_element(pages);
    Bytes bytes(block_size);
    harness_.get_file().read_bytes(page, bytes);
    if (const auto version = peek_version(bytes)) {
      environment_.damaged_versions.insert(*version);
    } else if (std::exchange(is_metadata_damaged_, true)) {
      return;
    }
    const auto range = random_.draw_one_of<uint64_t>({64, 256, block_size});
    harness_.get_file().flip_bit(page + random_.draw_index(range), random_.draw_index(8));
    if (random_.draw_chance(0.5)) {
      reopen_store();
    }
  }

  StoreHarness harness_;
  Random& random_;
  DriverEnvironment environment_;
  const double crash_probability_;
  const double flip_probability_;
  const Duration max_delay_;
  std::deque<ShardDriver> drivers_;
  bool is_metadata_damaged_ = false;
};

TEST(StoreModelTest, MatchesModelUnderFaults) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 12;
  const char* seeds = std::getenv("FENCEVOL_STORE_SEEDS");
  if (seeds != nullptr) {
    char separator = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first_seed >> separator >> seed_count) << seeds;
  }
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun(seed, Random(~seed).draw_one_of<uint64_t>({4, 4, 6, 16}) * mebibyte).run_steps();
    if (seed % 4 == 0) {
      ModelRun(seed, 64 * mebibyte).run_steps();  // The smallest store that writes summaries.
    }
  }
  if (seeds != nullptr) {
    for (const auto& [name, count] : get_counters()) {
      fmt::print("{} {}\n", name, count);
    }
  }
}

}  // namespace
}  // namespace fencevol
