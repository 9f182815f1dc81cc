// A target whose disk, link or reads stay far worse than its peer's is excluded, and stays out.
#include <gtest/gtest.h>

#include "target/replication/disk_speed.h"
#include "test_cluster.h"

namespace fencevol {
namespace {

constexpr DiskConditions slow_disk{.min_latency = 200ms, .max_latency = 250ms};

void set_disk_conditions(TestCluster& cluster, size_t target, const DiskConditions& conditions) {
  cluster.get_machine(target).get_disk().set_conditions(conditions);
}

// The parameter is the slow target.
class SlowDisk : public testing::TestWithParam<size_t> {
 protected:
  bool wait_for_exclusion() {
    const std::vector kept{static_cast<TargetId>(1 - GetParam())};
    const auto is_alone = [&](const ShardEntry& entry) { return entry.in_sync == kept; };
    return cluster_.wait_until(
        [&] { return std::ranges::all_of(cluster_.get_view().shards, is_alone); }, 3s);
  }

  void set_link_latency(SimulatedMachine& other, Duration latency) {
    SimulatedMachine& slow = cluster_.get_machine(GetParam());
    cluster_.get_network().get_link(slow, other).conditions = {latency, latency + 200us};
    cluster_.get_network().get_link(other, slow).conditions = {latency, latency + 200us};
  }

  void set_machine_latency(Duration latency) {
    set_link_latency(cluster_.get_machine(1 - GetParam()), latency);
    for (const char* name : {"monitor-0", "monitor-1", "monitor-2"}) {
      set_link_latency(cluster_.get_simulator().get_machine(name), latency);
    }
  }

  void expect_lasting_exclusion(SlowPart part) {
    ASSERT_TRUE(wait_for_exclusion()) << cluster_.describe_state();
    const std::vector<uint64_t> revisions = cluster_.get_revisions();
    cluster_.run_for(70s);
    EXPECT_EQ(cluster_.get_revisions(), revisions);
    EXPECT_EQ(cluster_.get_view().targets[GetParam()].slow_part, part);
  }

  TestCluster cluster_{{.store_size = 64 * mebibyte, .workload = {.interval = 40ms}}};
};

TEST_P(SlowDisk, IsNamedAndExcludedUntilItRecovers) {
  set_disk_conditions(cluster_, GetParam(), slow_disk);
  expect_lasting_exclusion(SlowPart::disk);
  EXPECT_NE(cluster_.describe_state().find("its disk is slow"), std::string::npos);
  set_disk_conditions(cluster_, GetParam(), {});
  cluster_.verify_replicas();
}

TEST_P(SlowDisk, Of20MillisecondsIsExcluded) {
  set_disk_conditions(cluster_, GetParam(), {.min_latency = 20ms, .max_latency = 21ms});
  expect_lasting_exclusion(SlowPart::disk);
}

TEST_P(SlowDisk, ThatCannotReadIsExcludedUntilItRecovers) {
  set_disk_conditions(cluster_, GetParam(), {.read_failure_probability = 1});
  expect_lasting_exclusion(SlowPart::reads);
  set_disk_conditions(cluster_, GetParam(), {});
  cluster_.verify_replicas();
}

TEST_P(SlowDisk, ThatRelapsesStaysOutLongerEachTime) {
  Duration previous_duration{};
  for (int round = 0; round < 3; ++round) {
    set_disk_conditions(cluster_, GetParam(), slow_disk);
    ASSERT_TRUE(wait_for_exclusion()) << cluster_.describe_state();
    set_disk_conditions(cluster_, GetParam(), {});
    const Duration start_time = cluster_.get_simulator().get_time();
    ASSERT_TRUE(cluster_.wait_until_healthy());
    const Duration duration = cluster_.get_simulator().get_time() - start_time;
    EXPECT_GT(duration, previous_duration + 8s);
    previous_duration = duration;
  }
}

TEST_P(SlowDisk, ForLessThanASecondIsKept) {
  const std::vector<uint64_t> revisions = cluster_.get_revisions();
  for (int round = 0; round < 10; ++round) {
    set_disk_conditions(cluster_, GetParam(), slow_disk);
    cluster_.run_for(700ms);
    set_disk_conditions(cluster_, GetParam(), {});
    cluster_.run_for(1500ms);
  }
  EXPECT_EQ(cluster_.get_revisions(), revisions);
}

// Each write then takes 30 ms, as on a data thread with a backlog or without a CPU.
TEST_P(SlowDisk, IsNotInferredFromALateThread) {
  const std::vector<uint64_t> revisions = cluster_.get_revisions();
  set_disk_conditions(cluster_, GetParam(), {.min_latency = 1ms, .max_latency = 1ms});
  for (int round = 0; round < 300; ++round) {
    cluster_.get_process(GetParam()).pause_process();
    cluster_.run_for(30ms);
    cluster_.get_process(GetParam()).resume_process();
    cluster_.run_for(500us);
  }
  EXPECT_EQ(cluster_.get_view().targets[GetParam()].slow_part, SlowPart::none);
  EXPECT_EQ(cluster_.get_revisions(), revisions);
}

using SlowLink = SlowDisk;

TEST_P(SlowLink, OfOneMachineExcludesItUntilItRecovers) {
  for (const Duration latency : {30ms, 200ms}) {
    set_machine_latency(latency);
    expect_lasting_exclusion(SlowPart::link);
    set_machine_latency(20us);
    cluster_.verify_replicas();
  }
}

TEST_P(SlowLink, OfBothMachinesExcludesNeither) {
  const std::vector<uint64_t> revisions = cluster_.get_revisions();
  set_machine_latency(50ms);
  for (const char* name : {"monitor-0", "monitor-1", "monitor-2"}) {
    cluster_.get_network()
        .get_link(cluster_.get_machine(1 - GetParam()), cluster_.get_simulator().get_machine(name))
        .conditions = {30ms, 40ms};
  }
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_revisions(), revisions);
}

// The peer's link is loaded, although far less. It would also have to serve the other's hosts.
TEST_P(SlowLink, IsKeptIfItsPeerHasNoSpareCapacity) {
  const std::vector<uint64_t> revisions = cluster_.get_revisions();
  cluster_.run_for(2s);
  for (const char* name : {"monitor-0", "monitor-1", "monitor-2"}) {
    cluster_.get_network()
        .get_link(cluster_.get_machine(1 - GetParam()), cluster_.get_simulator().get_machine(name))
        .conditions = {10ms, 14ms};
  }
  set_machine_latency(110ms);
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_revisions(), revisions);
}

TEST_P(SlowLink, IsNotInferredFromPauses) {
  const std::vector<uint64_t> revisions = cluster_.get_revisions();
  for (int round = 0; round < 20; ++round) {
    cluster_.get_process(GetParam()).pause_process();
    cluster_.run_for(450ms);
    cluster_.get_process(GetParam()).resume_process();
    cluster_.run_for(500ms);
  }
  EXPECT_EQ(cluster_.get_revisions(), revisions);
}

INSTANTIATE_TEST_SUITE_P(, SlowLink, testing::Values(0, 1));

TEST_P(SlowDisk, RejoinsOnceItsPeerIsSlowToo) {
  set_disk_conditions(cluster_, GetParam(), slow_disk);
  ASSERT_TRUE(wait_for_exclusion()) << cluster_.describe_state();
  set_disk_conditions(cluster_, 1 - GetParam(), slow_disk);
  EXPECT_TRUE(cluster_.wait_until([&] { return cluster_.get_entry(1).in_sync.size() == 2; }, 60s))
      << cluster_.describe_state();
}

INSTANTIATE_TEST_SUITE_P(, SlowDisk, testing::Values(0, 1));

TEST(SlowDisks, OfBothTargetsExcludeNeither) {
  TestCluster cluster({.store_size = 64 * mebibyte, .workload = {.interval = 40ms}});
  const std::vector<uint64_t> revisions = cluster.get_revisions();
  set_disk_conditions(cluster, 0, slow_disk);
  cluster.run_for(1s);
  set_disk_conditions(cluster, 1, {.min_latency = 100ms, .max_latency = 150ms});
  cluster.run_for(40s);
  set_disk_conditions(cluster, 1, slow_disk);
  cluster.run_for(30s);
  set_disk_conditions(cluster, 1, {});
  cluster.run_for(1s);
  set_disk_conditions(cluster, 0, {});
  cluster.verify_replicas();
  EXPECT_EQ(cluster.get_revisions(), revisions);
}

TEST(SlowDisks, AreNotExcludedIfWritesNeedBothCopies) {
  TestCluster cluster({.store_size = 64 * mebibyte, .min_copies = 2});
  const std::vector<uint64_t> revisions = cluster.get_revisions();
  set_disk_conditions(cluster, 0, slow_disk);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_revisions(), revisions);
}

// Repeats `durations` as consecutive requests for 20 s.
DiskSpeed measure_speed(const std::vector<Duration>& durations) {
  DiskSpeedTracker tracker(700ms);
  Duration total{};
  for (uint64_t count = 1; total < 20s; ++count) {
    total += durations[count % durations.size()];
    tracker.record_sample(count, total, TimePoint{} + total);
  }
  return tracker.get_speed();
}

TEST(DiskSpeedTracker, AFewFastRequestsDoNotHideASlowDisk) {
  std::vector<Duration> durations(18, 450ms);
  durations.resize(20, 60ms);
  EXPECT_TRUE(measure_speed(durations).was_slow);
}

TEST(DiskSpeedTracker, AFewLongRequestsDoNotMakeADiskSlow) {
  std::vector<Duration> durations(6, 1ms);
  durations.push_back(5s);
  EXPECT_FALSE(measure_speed(durations).was_slow);
  EXPECT_FALSE(measure_speed({300ms, 40ms}).was_slow);
}

class SlowReads : public testing::Test {
 protected:
  // Issues overlapping reads to shard 1.
  void read_for(Duration duration) {
    for (; duration > 0s; duration -= 50ms) {
      if (OracleService* service = cluster_.get_oracle(1).service) {
        service->get_log().read({0, BlockMask::make_full()}, [](const auto&) {});
      }
      cluster_.run_for(50ms);
    }
  }

  static constexpr DiskConditions slow_reads{.read_delay = 250ms};
  TestCluster cluster_{{.store_size = 64 * mebibyte, .workload = {.interval = 40ms}}};
  const TargetId preferred_ = cluster_.get_entry(1).primary;
};

TEST_F(SlowReads, MoveThePrimaryUntilTheyEndAndExcludeNobody) {
  cluster_.run_for(2s);
  const uint64_t resync_count = get_counter("replication.resync_completed");
  set_disk_conditions(cluster_, to_integer(preferred_), slow_reads);
  read_for(10s);
  EXPECT_EQ(cluster_.get_entry(1).primary, preferred_);
  read_for(10s);
  ASSERT_NE(cluster_.get_entry(1).primary, preferred_) << cluster_.describe_state();
  const uint64_t revision = cluster_.get_entry(1).revision;
  read_for(60s);
  EXPECT_EQ(cluster_.get_entry(1).revision, revision);
  EXPECT_NE(cluster_.describe_state().find("reads take over"), std::string::npos);
  set_disk_conditions(cluster_, to_integer(preferred_), {});
  cluster_.verify_replicas();
  EXPECT_EQ(get_counter("replication.resync_completed"), resync_count);
}

TEST_F(SlowReads, OfBothTargetsMoveThePrimaryOnlyOnce) {
  cluster_.run_for(2s);
  set_disk_conditions(cluster_, 0, slow_reads);
  set_disk_conditions(cluster_, 1, slow_reads);
  read_for(20s);
  const uint64_t revision = cluster_.get_entry(1).revision;
  read_for(90s);
  EXPECT_EQ(cluster_.get_entry(1).revision, revision);
}

}  // namespace
}  // namespace fencevol
