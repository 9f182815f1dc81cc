// I3 and I16 for monitors.
#include "unit/membership/test_cluster.h"

namespace fencevol {
namespace {

class RecoveryTest : public testing::Test, protected TestCluster {
 protected:
  void SetUp() override { start_cluster(); }

  // Commits a few views.
  void restart_host() {
    get_process("host-1").kill_process();
    start_node("host-1");
    ASSERT_TRUE(wait_until([this] { return is_healthy(); }));
  }

  void restart_with_disk(const std::string& name, const DiskSnapshot& disk) {
    get_process(name).kill_process();
    get_machine(name).get_disk().restore_snapshot(disk);
    start_node(name);
  }

  // monitor-0 waits while monitor-2 is down, and then catches up.
  void expect_recovery_from_both_peers(const DiskSnapshot& disk, const std::string& reason) {
    get_process("monitor-2").kill_process();
    restart_with_disk("monitor-0", disk);
    simulator.run_for(10s);
    EXPECT_FALSE(is_current("monitor-0"));
    EXPECT_FALSE(get_host("host-0").has_lease());
    EXPECT_EQ(find_leader(), "");
    const std::string description = find_monitor("monitor-0")->describe_wait();
    EXPECT_NE(description.find(reason), std::string::npos) << description;
    EXPECT_TRUE(description.ends_with("needs the state of monitor-2")) << description;

    start_node("monitor-2");
    ASSERT_TRUE(wait_until([this] { return is_current("monitor-0"); }));
    EXPECT_EQ(find_monitor("monitor-0")->get_view().version, get_view().version);
    restart_host();
  }
};

TEST_F(RecoveryTest, MarkerProvesAProcessRestart) {
  get_process("monitor-2").kill_process();
  get_process("monitor-0").kill_process();
  start_node("monitor-0");
  restart_host();
}

TEST_F(RecoveryTest, EmptyDiskWaitsForBothPeers) {
  expect_recovery_from_both_peers({}, "empty");
}

TEST_F(RecoveryTest, OldDiskWaitsForBothPeers) {
  const DiskSnapshot disk = get_machine("monitor-0").get_disk().take_snapshot();
  restart_host();
  expect_recovery_from_both_peers(disk, "lacks its last write");
}

TEST_F(RecoveryTest, OldDiskAfterARebootWaitsForBothPeers) {
  const DiskSnapshot disk = get_machine("monitor-0").get_disk().take_snapshot();
  restart_host();
  get_machine("monitor-0").cut_power();
  expect_recovery_from_both_peers(disk, "machine has restarted");
}

TEST_F(RecoveryTest, DiskOfAnotherClusterWaitsForBothPeers) {
  TestCluster other(3, 5);
  other.config.cluster_id = get_next(config.cluster_id);
  other.start_cluster();
  expect_recovery_from_both_peers(other.get_machine("monitor-0").get_disk().take_snapshot(),
                                  "belongs to");
}

TEST_F(RecoveryTest, CorruptSlotsCountAsAnEmptyDisk) {
  simulator.run_for(1s);
  FileImage& file = get_machine("monitor-0").get_disk().get_file("/data/monitor-0/monitor.state");
  for (const uint64_t offset : file.list_nonzero_pages()) {
    file.flip_bit(offset + 60, 0);
  }
  expect_recovery_from_both_peers(get_machine("monitor-0").get_disk().take_snapshot(), "empty");
}

TEST_F(RecoveryTest, FullPowerCutRecoversOnceAllMonitorsReport) {
  for (const NodeConfig& monitor : config.monitors) {
    get_machine(monitor.name).cut_power();
  }
  start_node("monitor-0");
  start_node("monitor-1");
  simulator.run_for(10s);
  EXPECT_EQ(find_leader(), "");
  start_node("monitor-2");
  restart_host();
  EXPECT_EQ(get_entry("host-0").epoch, HostEpoch{1});
}

TEST_F(RecoveryTest, RunningMembersExposeOldDisksOnEveryMonitor) {
  std::map<std::string, DiskSnapshot> disks;
  for (const NodeConfig& monitor : config.monitors) {
    disks[monitor.name] = get_machine(monitor.name).get_disk().take_snapshot();
  }
  restart_host();
  for (const auto& [name, disk] : disks) {
    get_machine(name).cut_power();
  }
  for (const auto& [name, disk] : disks) {
    restart_with_disk(name, disk);
  }
  simulator.run_for(10s);
  EXPECT_EQ(find_leader(), "");
  const std::string description = find_monitor("monitor-0")->describe_wait();
  EXPECT_NE(description.find("disks are old"), std::string::npos) << description;

  ASSERT_TRUE(find_monitor("monitor-0")->force_recovery());
  simulator.run_for(2s);
  EXPECT_EQ(get_entry("host-1").epoch, HostEpoch{2});
  restart_host();
  EXPECT_GE(get_entry("host-1").epoch, HostEpoch{override_generation_step});
}

TEST_F(RecoveryTest, StoppingHostDoesNotRejoinAfterAFence) {
  StubHost& host = get_host("host-1");
  const HostIdentity identity = *host.identity;
  host.get_member().stop_joining();
  find_monitor(find_leader())->request_fence(identity);
  simulator.run_for(5s);
  EXPECT_EQ(get_entry("host-1").state, HostState::fenced);
  EXPECT_EQ(get_entry("host-1").epoch, get_next(identity.epoch));
}

TEST_F(RecoveryTest, EmptyMajorityWaitsForTheOverrideAndUsesAMembersView) {
  for (const NodeConfig& monitor : config.monitors) {
    restart_with_disk(monitor.name, {});
  }
  simulator.run_for(10s);
  EXPECT_EQ(find_leader(), "");
  ASSERT_TRUE(find_monitor("monitor-0")->force_recovery());
  ASSERT_TRUE(find_monitor("monitor-1")->force_recovery());
  restart_host();
  EXPECT_TRUE(is_current("monitor-2"));
  EXPECT_EQ(get_entry("host-0").epoch, HostEpoch{1});
  EXPECT_FALSE(find_monitor("monitor-0")->force_recovery());
}

// The processes with the empty directories have taken newer generations.
TEST_F(RecoveryTest, MajorityResumesOnceItsDisksAreBack) {
  std::map<std::string, DiskSnapshot> disks;
  for (const char* name : {"monitor-0", "monitor-1"}) {
    get_process(name).kill_process();
    disks[name] = get_machine(name).get_disk().take_snapshot();
    restart_with_disk(name, {});
  }
  simulator.run_for(5s);
  ASSERT_EQ(find_leader(), "");
  for (const auto& [name, disk] : disks) {
    restart_with_disk(name, disk);
  }
  restart_host();
}

TEST_F(RecoveryTest, ReturningMonitorDoesNotUndoAnOverride) {
  for (size_t count = 0; count < 3; ++count) {
    get_machine("monitor-0").cut_power();
    start_node("monitor-0");
    ASSERT_TRUE(wait_until([this] { return is_current("monitor-0"); }));
  }
  get_process("monitor-2").kill_process();
  restart_with_disk("monitor-0", {});
  restart_with_disk("monitor-1", {});
  simulator.run_for(5s);
  ASSERT_TRUE(find_monitor("monitor-0")->force_recovery());
  ASSERT_TRUE(find_monitor("monitor-1")->force_recovery());
  restart_host();
  start_node("monitor-2");
  EXPECT_FALSE(wait_until([this] { return !is_current("monitor-0"); }, 2s));
}

TEST_F(RecoveryTest, FailedWriteEndsTheProcess) {
  get_machine("monitor-0").get_disk().set_conditions({.write_failure_probability = 1});
  restart_host();
  EXPECT_TRUE(get_process("monitor-0").get_exit_error());
}

TEST(BootstrapTest, UnformattedMonitorsStartNoCluster) {
  for (const size_t monitor_count : {1, 3}) {
    TestCluster cluster(monitor_count);
    for (const std::string& name : cluster.list_node_names()) {
      cluster.start_node(name);
    }
    cluster.simulator.run_for(10s);
    EXPECT_FALSE(cluster.checker.get_newest_view());
    EXPECT_FALSE(cluster.find_monitor("monitor-0")->force_recovery());
  }
}

TEST(BootstrapTest, FormatRefusesToOverwrite) {
  TestCluster cluster;
  cluster.format_monitors();
  const Status status = cluster.simulator.run_task(
      Monitor::format(cluster.simulator.start_process("monitor-0").get_context()));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::already_exists);
}

TEST(BootstrapTest, InterruptedFormatCanBeRepeated) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.get_machine("monitor-0")
                  .get_disk()
                  .create_file("/data/monitor-0/monitor.state", 4 * mebibyte));
  cluster.start_cluster();
}

TEST(BootstrapTest, MonitorThatIsFormattedAgainDoesNotVote) {
  TestCluster cluster;
  cluster.start_cluster();
  // Only monitors 0 and 1 learn of the host's next epoch, and then monitor 0 forgets it.
  cluster.get_process("monitor-2").kill_process();
  cluster.get_process("host-1").kill_process();
  cluster.start_node("host-1");
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_healthy(); }));
  cluster.get_process("monitor-1").kill_process();
  cluster.get_machine("monitor-0").cut_power();
  cluster.get_machine("monitor-0").get_disk().erase_files();
  SimulatedProcess& formatter = cluster.simulator.start_process("monitor-0");
  ASSERT_TRUE(cluster.simulator.run_task(Monitor::format(formatter.get_context())));
  formatter.kill_process();
  cluster.start_node("monitor-0");
  cluster.start_node("monitor-2");
  cluster.simulator.run_for(10s);
  EXPECT_EQ(cluster.find_leader(), "");

  cluster.start_node("monitor-1");
  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.is_current("monitor-0") && cluster.is_healthy(); }));
}

TEST(BootstrapTest, EvenMonitorCountIsRefused) {
  TestCluster cluster(2);
  EXPECT_FALSE(cluster.simulator.run_task(
      Monitor::format(cluster.simulator.start_process("monitor-0").get_context())));
}

TEST(FiveMonitorTest, EmptyDiskRecoversWhileAnotherMonitorIsDown) {
  TestCluster cluster(5);
  cluster.start_cluster();
  cluster.get_machine("monitor-4").cut_power();
  cluster.get_machine("monitor-0").cut_power();
  cluster.get_machine("monitor-0").get_disk().erase_files();
  cluster.start_node("monitor-0");
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_current("monitor-0"); }, 1s));
}

}  // namespace
}  // namespace fencevol
