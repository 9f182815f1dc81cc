#include "base/counters.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

using HostFailure = Scenario;

TEST_F(HostFailure, HostsSeeEachOthersUnflushedWrites) {
  Client& first = open_client(0);
  Client& second = open_client(1);
  for (int round = 0; round < 50; ++round) {
    const CellValue value = write_blocks(round % 2 == 0 ? first : second, 7);
    EXPECT_EQ(read_block(round % 2 == 0 ? second : first, 7), value);
  }
}

TEST_F(HostFailure, S2DeadHostIsFencedAndReplayedBeforeItsLocksAreHandedOn) {
  Client& owner = open_client(0);
  Client& waiter = open_client(1);
  Client& unrelated_client =
      cluster.start_client(2, simulator.run_task(cluster.create_disk(2, gibibyte, 10s)));
  ASSERT_EQ(simulator.run_task(unrelated_client.open_disk()), Outcome::success);
  save_blocks(unrelated_client, 0);
  std::vector<CellValue> values;
  values.reserve(500);
  for (uint64_t extent = 0; extent < 500; ++extent) {
    values.push_back(write_blocks(owner, extent * blocks_per_extent));
  }
  ASSERT_EQ(run_request(owner, OperationKind::flush), Outcome::success);
  simulator.run_for(2s);
  const HostReport report = fetch_status().hosts.at(get_host_id(0)).report;
  ASSERT_GE(report.lock_count, 500);
  ASSERT_GT(report.journal_transaction_count, 0);

  allow_fence(0);
  get_host(0).machine.cut_power();
  const Duration crash_time = simulator.get_time();
  const PendingRequest blocked_read =
      send_request(waiter, OperationKind::read, CellRange::make_blocks(0));
  save_blocks(unrelated_client, 0);
  EXPECT_LT(simulator.get_time() - crash_time, 50ms);

  EXPECT_EQ(wait_for_answer(blocked_read), Outcome::success);
  EXPECT_EQ(fetch_status().hosts.at(get_host_id(0)).state, HostState::fenced);
  EXPECT_LT(simulator.get_time() - crash_time, 2s);
  for (uint64_t extent = 0; extent < values.size(); ++extent) {
    EXPECT_EQ(read_block(waiter, extent * blocks_per_extent), values[extent]);
  }
  cluster.start_node(get_host(0));
}

TEST_F(HostFailure, S3PausedHostNeverAppliesOrServesItsDirtyCache) {
  Client& old_client = open_client(0);
  const CellValue saved_value = save_blocks(old_client, 0, 256);
  write_blocks(old_client, 0, 256);
  simulator.run_for(500ms);
  ASSERT_GE(fetch_status().hosts.at(get_host_id(0)).report.dirty_bytes, mebibyte);

  allow_fence(0);
  get_host(0).process->pause_process();
  Client& new_client = open_client(1);
  const CellValue new_value = save_blocks(new_client, 0, 128);
  const PendingRequest cached_read =
      send_request(old_client, OperationKind::read, CellRange::make_blocks(0));
  const PendingRequest late_flush = send_request(old_client, OperationKind::flush);
  simulator.run_for(30s);
  get_host(0).process->resume_process();

  EXPECT_EQ(wait_for_answer(cached_read), Outcome::failure);
  EXPECT_EQ(wait_for_answer(late_flush), Outcome::failure);
  wait_until_healthy();
  EXPECT_EQ(simulator.run_task(old_client.open_disk()), Outcome::failure);
  Client& local_client = open_client(0);
  EXPECT_EQ(read_block(local_client, 0), new_value);
  EXPECT_EQ(read_block(local_client, 200), saved_value);
}

TEST_F(HostFailure, S3TargetsRejectAFencedHostThatStillTrustsItsLease) {
  Client& old_client = open_client(0);
  const CellValue saved_value = save_blocks(old_client, 0);
  write_blocks(old_client, 0);
  simulator.run_for(2s);

  allow_fence(0);
  get_host(0).machine.get_clock().set_drift(-0.98);
  for (const ClusterNode* monitor : cluster.get_nodes(Role::monitor)) {
    network.cut_both_links(get_host(0).machine, monitor->machine);
  }
  ASSERT_TRUE(simulator.run_task(
      fence_host(cluster.get_controller_loop(), cluster.get_config(), "host-0")));
  const uint64_t rejection_count = get_counters().at("shard.reject_host_epoch");
  const PendingRequest late_flush = send_request(old_client, OperationKind::flush);
  simulator.run_for(20s);

  EXPECT_GT(get_counters().at("shard.reject_host_epoch"), rejection_count);
  EXPECT_NE(*late_flush, Outcome::success);
  EXPECT_EQ(read_block(open_client(1), 0), saved_value);
  get_host(0).machine.get_clock().set_drift(0);
  get_host(0).process->kill_process();
  cluster.start_node(get_host(0));
  network.heal_all_links();
}

TEST_F(HostFailure, TrimsDoNotGetAPausedReaderOfAnotherExtentFenced) {
  Client& trimmer = open_client(0);
  Client& reader = open_client(1);
  save_blocks(trimmer, 0, 3 * blocks_per_extent);
  const CellValue value = read_block(reader, 2 * blocks_per_extent);
  simulator.run_for(2s);
  get_host(1).process->pause_process();
  simulator.run_for(2s);

  const PendingRequest trim =
      send_request(trimmer, OperationKind::trim, CellRange::make_blocks(0, blocks_per_extent));
  // A new reader of the map passes the trim's request.
  EXPECT_EQ(read_block(open_client(2), 2 * blocks_per_extent), value);
  EXPECT_FALSE(trim->has_value());
  simulator.run_for(1100ms);
  ASSERT_EQ(*trim, Outcome::success);
  for (const uint64_t half : {2, 3}) {
    const uint64_t count = blocks_per_extent / 2;
    const PendingRequest part =
        send_request(trimmer, OperationKind::trim, CellRange::make_blocks(half * count, count));
    simulator.run_for(100ms);
    ASSERT_EQ(*part, Outcome::success);
  }
  simulator.run_for(3s);
  EXPECT_EQ(count_fences(), 0);

  get_host(1).process->resume_process();
  EXPECT_NE(read_block(reader, 0), value);
  EXPECT_NE(read_block(reader, blocks_per_extent), value);
  save_blocks(reader, 3 * blocks_per_extent);
}

TEST_F(HostFailure, ATrimOfBlocksThatAPausedHostHasCachedWaitsForItsFence) {
  Client& trimmer = open_client(0);
  save_blocks(trimmer, 0);
  read_block(open_client(1), 0);
  simulator.run_for(2s);
  allow_fence(1);
  get_host(1).process->pause_process();
  const PendingRequest trim =
      send_request(trimmer, OperationKind::trim, CellRange::make_blocks(0, blocks_per_extent));
  simulator.run_for(2s);
  EXPECT_EQ(*trim, Outcome::success);
  EXPECT_EQ(count_fences(), 1);
  get_host(1).process->resume_process();
}

TEST_F(HostFailure, RestartQuickerThanAnyTimeoutMakesClientsStale) {
  Client& client = open_client(0);
  write_blocks(client, 0);
  allow_fence(0);
  get_host(0).process->kill_process();
  cluster.start_node(get_host(0));
  simulator.run_for(3s);
  EXPECT_EQ(count_fences(), 1);
  EXPECT_EQ(simulator.run_task(client.open_disk()), Outcome::failure);
  save_blocks(open_client(0), 0);
}

TEST_F(HostFailure, CleanRestartLosesNothingAndKeepsItsClients) {
  Client& client = open_client(0);
  const CellValue value = write_blocks(client, 0);
  cluster.request_stop(get_host(0));
  ASSERT_TRUE(simulator.run_until([&] { return !get_host(0).is_running(); }));
  cluster.start_node(get_host(0));
  wait_until_healthy();
  ASSERT_EQ(simulator.run_task(client.open_disk()), Outcome::success);
  EXPECT_EQ(read_block(client, 0), value);
}

TEST_F(HostFailure, CleanRestartOfAllHostsKeepsTheClientsOfASharedDisk) {
  const std::array clients{&open_client(0), &open_client(1)};
  const CellValue value = write_blocks(*clients[0], 0);
  for (size_t host = 0; host < clients.size(); ++host) {
    cluster.request_stop(get_host(host));
    ASSERT_TRUE(simulator.run_until([&] { return !get_host(host).is_running(); }));
    cluster.start_node(get_host(host));
    wait_until_healthy();
  }
  for (Client* client : clients) {
    ASSERT_EQ(simulator.run_task(client->open_disk()), Outcome::success);
    EXPECT_EQ(read_block(*client, 0), value);
  }
}

TEST_F(HostFailure, StalledWriteOfAReplacedClientNeverLandsLate) {
  Client& other_client = open_client(1);
  save_blocks(other_client, 0);
  Client& old_client = open_client(0);
  for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
    network.cut_both_links(get_host(0).machine, target->machine);
  }
  send_request(old_client, OperationKind::write, CellRange::make_blocks(0));
  simulator.run_for(100ms);
  old_client.get_process().kill_process();

  Client& new_client = cluster.start_client(2, disk);
  std::optional<Outcome> open_outcome;
  new_client.get_tasks().spawn(new_client.open_disk(),
                               [&](Outcome outcome) { open_outcome = outcome; });
  simulator.run_for(400ms);
  EXPECT_FALSE(open_outcome);
  network.heal_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return open_outcome.has_value(); }));
  const CellValue value = save_blocks(new_client, 0);
  simulator.run_for(5s);
  EXPECT_EQ(read_block(other_client, 0), value);
}

}  // namespace
}  // namespace fencevol
