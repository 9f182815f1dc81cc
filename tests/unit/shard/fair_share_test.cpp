// Under overload the busiest disks wait and the others do not, whichever hosts they are on.
#include <random>

#include "known_bugs/known_bug.h"
#include "shard_fixture.h"

namespace fencevol {
namespace {

// The data shard's log writes one batch at a time to a disk with a latency and a bandwidth.
class FairShare : public ShardFixture {
 protected:
  // Saves groups of blocks that arrive at random, or without a pause if `write_rate` is zero.
  struct Disk {
    Volume* volume = nullptr;
    std::unique_ptr<WriteGroup> group;
    ExtentIndex first_extent = 0;
    double write_rate = 0;  // Blocks per second.
    uint32_t group_block_count = 0;
    std::unique_ptr<Timer> timer;
    uint32_t next_block = 0;
    uint32_t pending_count = 0;
    uint64_t saved_block_count = 0;
    std::vector<Duration> latencies;
  };

  static constexpr uint32_t extents_per_disk = 8;
  static constexpr uint32_t max_pending_count = 64;

  void SetUp() override {
    start_cluster({.writeback_window = writeback_window});
    get_data_log().hold_commits(true);
    batch_timer = get_loop().create_timer([this] { finish_batch(); });
    finish_batch();
  }

  void TearDown() override {
    disks.clear();
    batch_timer.reset();
  }

  EventLoop& get_loop() { return target->get_context().loop; }

  void finish_batch() {
    MemoryLog& log = get_data_log();
    if (batch_record_count > 0) {
      log.commit_records(batch_record_count);
    }
    batch_record_count = log.count_uncommitted_records();
    const auto block_count = static_cast<int64_t>(log.count_uncommitted_bytes() / block_size);
    batch_timer->start(
        batch_record_count == 0 ? 20us : draw_latency() + Duration(1s) * block_count / disk_rate);
  }

  Duration draw_latency() {
    const Duration jitter = std::chrono::duration_cast<Duration>(
        mean_jitter * std::exponential_distribution<>()(disk_random));
    return disk_latency + jitter + std::exchange(next_stall, {});
  }

  Disk& add_disk(size_t host, double write_rate, uint32_t group_block_count) {
    Disk& disk = disks.emplace_back();
    disk.volume = hosts[host].volume.get();
    disk.group = disk.volume->create_write_group(nullptr);
    disk.first_extent = disks.size() * extents_per_disk;
    disk.write_rate = write_rate;
    disk.group_block_count = group_block_count;
    disk.timer = hosts[host].loop->create_timer([this, &disk] { save_blocks(disk); });
    schedule_arrival(disk);
    return disk;
  }

  void schedule_arrival(Disk& disk) {
    const double mean_seconds = disk.write_rate == 0 ? 0 : disk.group_block_count / disk.write_rate;
    disk.timer->start(std::chrono::duration_cast<Duration>(
        1s * mean_seconds * std::exponential_distribution<>()(random)));
  }

  void save_blocks(Disk& disk) {
    if (disk.write_rate != 0) {
      schedule_arrival(disk);
    }
    if (disk.pending_count == max_pending_count) {
      return;
    }
    ++disk.pending_count;
    const uint32_t block = disk.next_block;
    disk.next_block = (block + disk.group_block_count) % (extents_per_disk * blocks_per_extent);
    const auto finish = [this, &disk, start_time = get_loop().get_time()] {
      --disk.pending_count;
      disk.saved_block_count += disk.group_block_count;
      disk.latencies.push_back(get_loop().get_time() - start_time);
      if (disk.write_rate == 0) {
        schedule_arrival(disk);
      }
    };
    disk.volume->write(*disk.group, {data_shard, disk.first_extent + block / blocks_per_extent},
                       block % blocks_per_extent * block_size,
                       ByteView(data).first(disk.group_block_count * block_size),
                       [&disk, finish](const Status&) { disk.volume->flush(*disk.group, finish); });
  }

  // One sixth of the main job: 17,500 blocks per second, of which four disks write 40%.
  void add_fleet() {
    for (size_t index = 0; index < 400; ++index) {
      add_disk(index % host_count, index < busy_disk_count ? 1750 : 26.5, 4);
    }
  }

  void measure(Duration warmup_time, Duration duration) {
    simulator.run_for(warmup_time);
    for (Disk& disk : disks) {
      disk.saved_block_count = 0;
      disk.latencies.clear();
    }
    simulator.run_for(duration);
    measured_seconds = std::chrono::duration<double>(duration).count();
  }

  // In milliseconds, over the disks from index `first`.
  double get_p99(size_t first) const {
    std::vector<Duration> latencies;
    for (size_t index = first; index < disks.size(); ++index) {
      latencies.insert(latencies.end(), disks[index].latencies.begin(),
                       disks[index].latencies.end());
    }
    std::ranges::sort(latencies);
    return std::chrono::duration<double, std::milli>(latencies.at(latencies.size() * 99 / 100))
        .count();
  }

  double get_rate(const Disk& disk) const {
    return static_cast<double>(disk.saved_block_count) / measured_seconds;
  }

  double get_total_rate() const {
    double rate = 0;
    for (const Disk& disk : disks) {
      rate += get_rate(disk);
    }
    return rate;
  }

  LinkConditions& get_link_conditions(size_t host) {
    return simulator.get_network()
        .get_link(simulator.get_machine(fmt::format("host-{}", host)), target->get_machine())
        .conditions;
  }

  static constexpr size_t busy_disk_count = 4;

  uint64_t writeback_window = mebibyte;
  Duration disk_latency = 200us;
  Duration mean_jitter{};
  Duration next_stall{};
  int64_t disk_rate = 250'000;  // Blocks per second.
  size_t batch_record_count = 0;
  double measured_seconds = 0;
  const Bytes data = Bytes(extent_size, 1);
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  std::mt19937_64 disk_random{2};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::unique_ptr<Timer> batch_timer;
  std::deque<Disk> disks;
};

TEST_F(FairShare, NoDiskIsLimitedWithoutAnOverload) {
  add_fleet();
  measure(500ms, 1s);
  EXPECT_GT(get_total_rate(), 16'500);
  EXPECT_LT(get_p99(0), 2);
}

// A load that the disk can carry delays the busiest disks no more than the others.
class WorkConservation : public FairShare {
 protected:
  // Each of the fixture's few hosts stands for many, and has the sum of their windows.
  WorkConservation() { writeback_window = 16 * mebibyte; }
};

// The load is 92% of the bandwidth, which only batches of 30 ms on average can carry.
TEST_F(WorkConservation, ANearlyFullDiskWithJitterCarriesTheWholeLoad) {
  disk_rate = 19'000;
  mean_jitter = 2ms;
  add_fleet();
  measure(1s, 6s);
  EXPECT_GT(get_total_rate(), 17'000);
  EXPECT_LT(get_p99(0), 1.5 * get_p99(busy_disk_count));
}

TEST_F(WorkConservation, AStallLeavesNoBacklogAtTheBusiestDisks) {
  disk_rate = 22'000;
  mean_jitter = 1ms;
  add_fleet();
  for (int round = 0; round < 3; ++round) {
    next_stall = 300ms;
    measure(1500ms, 500ms);
    EXPECT_GT(get_total_rate(), 16'500);
    EXPECT_LT(get_p99(0), 1.5 * get_p99(busy_disk_count));
  }
}

TEST_F(WorkConservation, AnOverloadedDiskWithJitterStaysBusy) {
  disk_rate = 15'000;
  mean_jitter = 1ms;
  add_fleet();
  measure(2s, 4s);
  EXPECT_GT(get_total_rate(), 0.93 * disk_rate);
  EXPECT_LT(get_p99(busy_disk_count), 100);
}

// The primary's thread is the limit. A request and its notice together wait for one or two of its
// iterations, and the commit takes two more.
class BusyThread : public WorkConservation {
 protected:
  void SetUp() override {
    WorkConservation::SetUp();
    batch_timer = get_loop().create_timer([this] { run_iteration(); });
    run_iteration();
  }

  void run_iteration() {
    MemoryLog& log = get_data_log();
    if (batch_record_count > 0) {
      log.commit_records(batch_record_count);
    }
    batch_record_count = appended_record_count;
    appended_record_count = log.count_uncommitted_records() - batch_record_count;
    const auto block_count = static_cast<int64_t>(log.count_uncommitted_bytes() / block_size);
    const Duration duration = iteration_cost + block_cost * block_count / 2;
    for (size_t host = 0; host < host_count; ++host) {
      get_link_conditions(host).min_latency = std::min<Duration>(duration, 15ms);
      get_link_conditions(host).max_latency = 2 * get_link_conditions(host).min_latency;
    }
    batch_timer->start(duration);
  }

  Duration iteration_cost = 50us;
  Duration block_cost{};
  size_t appended_record_count = 0;
};

TEST_F(BusyThread, TheLimitEndsAfterAnOverloadAlthoughIterationsStayLong) {
  add_fleet();
  simulator.run_for(100ms);
  iteration_cost = 300us;
  block_cost = 65us;
  simulator.run_for(1s);
  block_cost = 46us;  // The blocks take 80% of the thread's time.
  measure(1s, 2s);
  EXPECT_GT(get_total_rate(), 17'000);
  EXPECT_LT(get_p99(0), 1.5 * get_p99(busy_disk_count));
}

// The host's machine is starved of processor time, so its round trips vary by far more than the
// queue that a limit would keep on its link.
class JitteryLink : public WorkConservation {
 protected:
  void SetUp() override {
    // A smaller socket buffer would limit the throughput at these round trips.
    NetworkOptions& options = simulator.get_network().get_options();
    options.min_buffer_size = options.max_buffer_size = 4 * mebibyte;
    WorkConservation::SetUp();
    latency_timer = get_loop().create_timer([this] { draw_link_latency(); });
    draw_link_latency();
  }

  void TearDown() override {
    latency_timer.reset();
    WorkConservation::TearDown();
  }

  void draw_link_latency() {
    const Duration jitter = std::chrono::duration_cast<Duration>(
        mean_link_jitter * std::exponential_distribution<>()(disk_random));
    get_link_conditions(0).min_latency = get_link_conditions(0).max_latency = 750us + jitter;
    latency_timer->start(5ms);
  }

  Duration mean_link_jitter{};
  std::unique_ptr<Timer> latency_timer;
};

TEST_F(JitteryLink, DelaysTheBusiestDiskNoMoreThanTheOthers) {
  for (size_t index = 0; index < 8; ++index) {
    add_disk(0, index == 0 ? 1000 : 26.5, 4);
  }
  simulator.run_for(200ms);
  for (const Duration jitter : {20ms, 8ms, 15ms, 5ms}) {
    mean_link_jitter = jitter;
    measure(0s, 4s);
    EXPECT_GT(get_rate(disks[0]), 900) << fmt::format("mean jitter {} ns", jitter.count());
    EXPECT_LT(get_p99(0), 1.5 * get_p99(1)) << fmt::format("mean jitter {} ns", jitter.count());
  }
}

// Without a limit the quiet disks' p99 is about 300 ms.
TEST_F(JitteryLink, AnOverloadDelaysOnlyTheBusiestDisks) {
  constexpr int64_t link_rate = 14'000;
  get_link_conditions(0).bytes_per_second = link_rate * block_size;
  mean_link_jitter = 3ms;
  for (size_t index = 0; index < 400; ++index) {
    add_disk(0, index < busy_disk_count ? 1750 : 26.5, 4);
  }
  measure(2s, 4s);
  EXPECT_LT(get_p99(busy_disk_count), 30);
  EXPECT_GT(get_total_rate(), 0.9 * link_rate);
}

// The main job at half its rate, on a disk that is shared by all logs.
class SevereOverload : public WorkConservation {
 protected:
  static constexpr int64_t quiet_block_rate = 5250;

  SevereOverload() { mean_jitter = 1ms; }

  void add_half_fleet() {
    for (size_t index = 0; index < 400; ++index) {
      add_disk(index % host_count, index < busy_disk_count ? 875 : 13.25, 4);
    }
  }
};

// The share of each busy disk is about 100 blocks per second.
TEST_F(SevereOverload, QuietDisksDoNotWaitWhileTheDiskCanCarryThem) {
  add_half_fleet();
  simulator.run_for(500ms);
  disk_rate = quiet_block_rate + 750;
  measure(3s, 8s);
  EXPECT_GT(get_total_rate(), 0.9 * disk_rate);
  EXPECT_LT(get_p99(busy_disk_count), 250);
  for (size_t index = 0; index < busy_disk_count; ++index) {
    EXPECT_GT(get_rate(disks[index]), 50);
  }
}

// Direct writes, recalls and metadata have no rate, and wait for the whole queue of the log.
TEST_F(SevereOverload, TheQueueStaysAtTheHostsIfEvenTheQuietDisksOverloadTheDisk) {
  add_half_fleet();
  simulator.run_for(500ms);
  disk_rate = quiet_block_rate * 6 / 10;
  measure(10s, 5s);
  EXPECT_GT(get_total_rate(), 0.9 * disk_rate);
  EXPECT_LT(get_data_log().count_uncommitted_bytes() / block_size, disk_rate / 2);
  for (const Disk& disk : disks) {
    EXPECT_GT(disk.saved_block_count, 0);
  }
  disk_rate = 250'000;
  measure(2s, 1s);
  EXPECT_LT(get_p99(0), 20);
}

// At its fair share of about 8 blocks per second, this flush would take two minutes.
TEST_F(SevereOverload, ALargeFlushEndsWithinTheTimeoutOfAGuest) {
  add_half_fleet();
  disk_rate = quiet_block_rate * 6 / 10;
  simulator.run_for(5s);
  Disk& disk = add_disk(0, 0, blocks_per_extent);
  disk.pending_count = max_pending_count - 4;
  for (int index = 0; index < 4; ++index) {
    hosts[0].loop->post([&] { save_blocks(disk); });
  }
  simulator.run_for(25s);
  EXPECT_GE(disk.saved_block_count, 4 * blocks_per_extent);
}

TEST_F(FairShare, OnlyTheBusiestDisksWaitForAnOverloadedDisk) {
  disk_rate = 15'000;
  add_fleet();
  measure(1s, 4s);
  EXPECT_GT(get_total_rate(), 0.97 * disk_rate);
  for (size_t index = 1; index < busy_disk_count; ++index) {
    EXPECT_NEAR(get_rate(disks[index]) / get_rate(disks[0]), 1, 0.1);
  }
  const double quiet_p99 = get_p99(busy_disk_count);
  // Without a limit it is 130 ms.
  measure(0s, 2s);
  EXPECT_LT(get_p99(busy_disk_count), 75);
  expect_bug("K690", quiet_p99 >= 10, fmt::format("the quiet disks' p99 is {} ms", quiet_p99));
}

// The primary has seen the low latency of its unloaded disk before the overload starts.
class Slowdown : public WorkConservation {
 protected:
  void slow_down(int64_t block_rate, Duration latency) {
    simulator.run_for(200ms);
    disk_rate = block_rate;
    disk_latency = latency;
  }
};

// The disk carries 80% of the load. With the long queue the p99 is about 50 ms.
TEST_F(Slowdown, ADiskWithALowLatencyKeepsAShortQueue) {
  add_fleet();
  slow_down(14'000, 200us);
  measure(2s, 3s);
  EXPECT_LT(get_p99(busy_disk_count), 20);
  EXPECT_GT(get_total_rate(), 0.94 * disk_rate);
}

// Small batches would cost a quarter of the throughput, and the quiet disks need three quarters.
TEST_F(Slowdown, TheQueueBecomesLongIfTheQuietDisksNeedTheThroughput) {
  add_fleet();
  slow_down(14'000, 1500us);
  measure(4s, 2s);
  EXPECT_LT(get_p99(busy_disk_count), 75);
  EXPECT_GT(get_total_rate(), 0.9 * disk_rate);
}

TEST_F(Slowdown, TheQueueBecomesLongIfBulkWritersLoseThroughput) {
  add_disk(0, 1000, 1);
  slow_down(30'000, 3ms);
  for (size_t index = 0; index < 16; ++index) {
    add_disk(index % host_count, 0, blocks_per_extent);
  }
  measure(3s, 2s);
  EXPECT_GT(get_total_rate(), 0.8 * disk_rate);
}

TEST_F(FairShare, OnlyTheBusiestDisksWaitForAnOverloadedLink) {
  constexpr int64_t link_rate = 14'000;
  get_link_conditions(0).bytes_per_second = link_rate * block_size;
  for (size_t index = 0; index < 400; ++index) {
    add_disk(0, index < busy_disk_count ? 1750 : 26.5, 4);
  }
  measure(1s, 4s);
  EXPECT_LT(get_p99(busy_disk_count), 10);
  EXPECT_GT(get_total_rate(), 0.9 * link_rate);
}

TEST_F(FairShare, TheLimitEndsWithTheOverload) {
  disk_rate = 15'000;
  add_fleet();
  simulator.run_for(1s);
  disk_rate = 250'000;
  measure(300ms, 1s);
  EXPECT_GT(get_total_rate(), 16'500);
  EXPECT_LT(get_p99(0), 2);
}

TEST_F(FairShare, BulkWritersOfOtherHostsShareTheDiskAndDelayNoSmallWrite) {
  disk_rate = 50'000;
  for (size_t index = 0; index < busy_disk_count; ++index) {
    add_disk(index == 0 ? 0 : 1, 0, blocks_per_extent);
  }
  add_disk(2, 200, 1);
  measure(2500ms, 2s);
  EXPECT_GT(get_total_rate(), 0.95 * disk_rate);
  const double share_ratio = get_rate(disks[0]) / get_rate(disks[1]);
  const double quiet_p99 = get_p99(busy_disk_count);
  EXPECT_LT(quiet_p99, 20);
  expect_bug("K690", quiet_p99 >= 10 && std::abs(share_ratio - 1) > 0.2,
             fmt::format("the small write's p99 is {} ms, and the ratio of two shares {}",
                         quiet_p99, share_ratio));
}

TEST_F(FairShare, AnAlmostIdleNeighbourDoesNotSlowABulkWriterOnALongLink) {
  get_link_conditions(0).min_latency = get_link_conditions(0).max_latency = 2ms;
  const Disk& writer = add_disk(0, 0, blocks_per_extent);
  measure(100ms, 500ms);
  const double sole_rate = get_total_rate();
  add_disk(0, 10, 1);
  measure(500ms, 500ms);
  EXPECT_GT(get_rate(writer), 0.95 * sole_rate);
}

// A higher latency first looks like a queue.
TEST_F(FairShare, ABulkWriterRegainsItsWindowOnADiskThatHasBecomeSlow) {
  add_disk(0, 0, blocks_per_extent);
  simulator.run_for(100ms);
  disk_latency = 20ms;
  measure(6s, 2s);
  EXPECT_GT(get_total_rate(), 0.4 * blocks_per_extent / 0.021);
}

}  // namespace
}  // namespace fencevol
