#include "host/disk/access/read_set.h"
#include "host/host_admin.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class SingleWriterScenario : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    disk = simulator.run_task(cluster.create_disk(0, 4 * gibibyte, 10s, DiskPolicy::single_writer));
  }

  Outcome try_write(Client& client, uint64_t block) {
    return run_request(client, OperationKind::write, CellRange::make_blocks(block));
  }

  PendingRequest start_waiting_write(Client& client, uint64_t block) {
    PendingRequest request =
        send_request(client, OperationKind::write, CellRange::make_blocks(block));
    simulator.run_task(cluster.sleep(1s));
    EXPECT_FALSE(request->has_value());
    return request;
  }

  // Reads more blocks than a ReadSet has entries, so that the last ones need the read barrier.
  void read_past_barrier(Client& client, uint64_t last_block) {
    for (uint64_t block = last_block - ReadSet{}.entries.size(); block <= last_block; ++block) {
      read_block(client, block);
    }
  }

  void stop_host(size_t host) {
    cluster.request_stop(get_host(host));
    ASSERT_TRUE(simulator.run_until([&] { return !get_host(host).is_running(); }));
  }

  void start_host(size_t host) {
    cluster.start_node(get_host(host));
    wait_until_healthy();
  }

  void set_policy(DiskPolicy policy) {
    ASSERT_TRUE(simulator.run_task(
        call_host(cluster.get_controller_loop(), cluster.get_config().hosts[2].address,
                  SetDiskPolicyRequest{history.disks[disk].name, {policy}}, 10s)));
  }
};

// The older client is on host 0. The parameter is the host of the newer one.
class TakeoverScenario : public SingleWriterScenario, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr uint64_t stalled_block = blocks_per_extent;

  // Host 2 has the lock of `stalled_block`, and has closed the disk so that no probe waits for it.
  void SetUp() override {
    SingleWriterScenario::SetUp();
    Client& lock_holder = open_client(2);
    save_blocks(lock_holder, stalled_block);
    lock_holder.get_process().kill_process();
  }

  PendingRequest start_stalled_write(Client& client) {
    save_blocks(client, 0);
    get_host(2).process->pause_process();
    PendingRequest request =
        send_request(client, OperationKind::write, CellRange::make_blocks(stalled_block));
    simulator.run_task(cluster.sleep(10ms));
    return request;
  }

  void expect_wait_for_stalled_write(const PendingRequest& request) {
    simulator.run_task(cluster.sleep(200ms));
    EXPECT_FALSE(request->has_value());
    get_host(2).process->resume_process();
    EXPECT_EQ(wait_for_answer(request), Outcome::success);
  }
};

INSTANTIATE_TEST_SUITE_P(Hosts, TakeoverScenario, testing::Values(0, 1));

TEST_F(SingleWriterScenario, MigrationMovesTheWriterAndCommitsItsUnflushedWrites) {
  Client& source = open_client(0);
  Client& destination = open_client(1);
  const CellValue first = write_blocks(source, 0);
  EXPECT_EQ(read_block(destination, 0), first);
  const CellValue unflushed = write_blocks(source, 1000);

  const PendingRequest takeover = start_waiting_write(destination, 2);
  EXPECT_EQ(read_block(source, 2), zero_value);
  source.get_process().kill_process();
  EXPECT_EQ(wait_for_answer(takeover), Outcome::success);

  allow_fence(0);
  get_host(0).process->kill_process();
  EXPECT_EQ(read_block(destination, 1000), unflushed);
  start_host(0);
}

TEST_P(TakeoverScenario, FailedMigrationResumesOnTheSource) {
  Client& source = open_client(0);
  const CellValue value = write_blocks(source, 0);
  Client& destination = open_client(GetParam());
  EXPECT_EQ(read_block(destination, 0), value);
  EXPECT_EQ(run_request(destination, OperationKind::flush), Outcome::success);
  destination.get_process().kill_process();
  save_blocks(source, 0);
}

TEST_P(TakeoverScenario, ClientWithAnOverwrittenReadBecomesStaleInsteadOfTheWriter) {
  Client& writer = open_client(0);
  write_blocks(writer, 5);
  Client& duplicate = open_client(GetParam());
  read_block(duplicate, 5);
  const CellValue value = write_blocks(writer, 5);
  // The client may still use the first value.
  EXPECT_EQ(read_block(duplicate, 5), value);

  EXPECT_EQ(try_write(duplicate, 9), Outcome::failure);
  EXPECT_EQ(simulator.run_task(duplicate.open_disk()), Outcome::failure);
  EXPECT_EQ(read_block(writer, 9), zero_value);
  save_blocks(writer, 5);
}

TEST_P(TakeoverScenario, WriteAfterTheReadBarrierRefusesTheTakeover) {
  Client& writer = open_client(0);
  write_blocks(writer, 100);
  Client& duplicate = open_client(GetParam());
  read_past_barrier(duplicate, 100);
  write_blocks(writer, 100);
  EXPECT_EQ(try_write(duplicate, 9), Outcome::failure);
  save_blocks(writer, 100);
}

TEST_P(TakeoverScenario, DestinationMayReadMuchAfterTheSourcesLastWrite) {
  Client& source = open_client(0);
  Client& destination = open_client(GetParam());
  read_block(destination, 1);
  save_blocks(source, 100);
  read_past_barrier(destination, 100);
  read_past_barrier(open_client(2), 100);
  EXPECT_EQ(run_request(source, OperationKind::flush), Outcome::success);
  source.get_process().kill_process();
  write_blocks(destination, 100);
}

// The write starts at each step of the barrier's creation. A running write must either be visible
// to the read that needed the barrier, or refuse the takeover.
TEST_P(TakeoverScenario, ReadBarrierCoversRunningWrites) {
  for (Duration delay{}; delay < 4ms; delay += 100us) {
    Client& writer = open_client(0);
    const uint64_t block = (1 + delay / 100us) * 100 * blocks_per_extent;
    write_blocks(writer, 0);
    Client& duplicate = open_client(GetParam());
    for (size_t count = ReadSet{}.entries.size(); count > 0; --count) {
      read_block(duplicate, 1);
    }
    const PendingRequest read =
        send_request(duplicate, OperationKind::read, CellRange::make_blocks(block));
    simulator.run_task(cluster.sleep(delay));
    const size_t read_index = get_last_value();
    const CellValue value = write_blocks(writer, block);
    ASSERT_EQ(wait_for_answer(read), Outcome::success);
    const bool is_read_current = history.operations[read_index].values[0] == value;
    writer.get_process().kill_process();
    EXPECT_TRUE(is_read_current || try_write(duplicate, 9) == Outcome::failure);
    duplicate.get_process().kill_process();
  }
}

TEST_F(SingleWriterScenario, ReadsAreRememberedAcrossACleanRestart) {
  Client& writer = open_client(0);
  write_blocks(writer, 5);
  Client& duplicate = open_client(1);
  read_block(duplicate, 5);
  stop_host(1);
  write_blocks(writer, 5);
  start_host(1);
  ASSERT_EQ(simulator.run_task(duplicate.open_disk()), Outcome::success);
  EXPECT_EQ(try_write(duplicate, 9), Outcome::failure);
  save_blocks(writer, 5);
}

// The overwrite falls before, into and after each step of the takeover.
TEST_P(TakeoverScenario, OverwriteDuringTheTakeoverExcludesIt) {
  for (Duration delay{}; delay < 10ms; delay += 250us) {
    Client& writer = open_client(0);
    write_blocks(writer, 5);
    Client& duplicate = open_client(GetParam());
    read_block(duplicate, 5);
    const PendingRequest takeover =
        send_request(duplicate, OperationKind::write, CellRange::make_blocks(9));
    simulator.run_task(cluster.sleep(delay));
    write_blocks(writer, 5);
    writer.get_process().kill_process();
    EXPECT_EQ(wait_for_answer(takeover), Outcome::failure);
    duplicate.get_process().kill_process();
  }
}

TEST_P(TakeoverScenario, OlderReaderContinuesUntilItWrites) {
  Client& reader = open_client(0);
  Client& writer = open_client(GetParam());
  const CellValue value = write_blocks(writer, 0);
  EXPECT_EQ(read_block(reader, 0), value);
  EXPECT_EQ(try_write(reader, 0), Outcome::failure);
  save_blocks(writer, 0);
}

TEST_P(TakeoverScenario, TakeoverWaitsForARunningWrite) {
  Client& older = open_client(0);
  Client& newer = open_client(GetParam());
  start_stalled_write(older);
  const CellValue value = get_last_value();
  older.get_process().kill_process();
  const PendingRequest takeover =
      send_request(newer, OperationKind::write, CellRange::make_blocks(0));
  expect_wait_for_stalled_write(takeover);
  EXPECT_EQ(read_block(newer, stalled_block), value);
}

TEST_P(TakeoverScenario, ReadBarrierWaitsForARunningWrite) {
  Client& older = open_client(0);
  Client& newer = open_client(GetParam());
  const PendingRequest running = start_stalled_write(older);
  for (size_t count = ReadSet{}.entries.size(); count > 0; --count) {
    read_block(newer, 1);
  }
  expect_wait_for_stalled_write(
      send_request(newer, OperationKind::read, CellRange::make_blocks(1)));
  EXPECT_EQ(wait_for_answer(running), Outcome::success);
}

TEST_F(SingleWriterScenario, ExactlyOneOfConcurrentFirstWritersWins) {
  const std::array clients{&open_client(0), &open_client(1), &open_client(2)};
  std::vector<PendingRequest> requests;
  requests.reserve(clients.size());
  for (Client* client : clients) {
    requests.push_back(send_request(*client, OperationKind::write, CellRange::make_blocks(0)));
  }
  size_t success_count = 0;
  for (size_t index = 0; index < clients.size(); ++index) {
    const Outcome outcome = wait_for_answer(requests[index]);
    EXPECT_NE(outcome, Outcome::unanswered);
    EXPECT_EQ(try_write(*clients[index], 0), outcome);
    success_count += outcome == Outcome::success ? 1 : 0;
  }
  EXPECT_EQ(success_count, 1U);
}

TEST_P(TakeoverScenario, WaitingWriteFailsWhenTheWriterWritesAgain) {
  Client& writer = open_client(0);
  write_blocks(writer, 0);
  Client& newer = open_client(GetParam());
  const PendingRequest request = start_waiting_write(newer, 1);
  write_blocks(writer, 0);
  simulator.run_task(cluster.sleep(100ms));
  EXPECT_EQ(*request, Outcome::failure);
  writer.get_process().kill_process();
  EXPECT_EQ(try_write(newer, 1), Outcome::failure);
}

TEST_P(TakeoverScenario, WaitingWritesTimeOutTogetherAndCanBeRepeated) {
  Client& writer = open_client(0);
  write_blocks(writer, 0);
  Client& newer = open_client(GetParam());
  const std::array requests{start_waiting_write(newer, 1), start_waiting_write(newer, 2)};
  simulator.run_task(cluster.sleep(29s));
  EXPECT_EQ(*requests[0], Outcome::failure);
  EXPECT_EQ(*requests[1], Outcome::failure);
  EXPECT_EQ(read_block(writer, 1), zero_value);
  writer.get_process().kill_process();
  save_blocks(newer, 1);
}

TEST_F(SingleWriterScenario, CleanStopLeavesAWaitingWriteUnanswered) {
  Client& writer = open_client(0);
  write_blocks(writer, 0);
  Client& newer = open_client(1);
  const PendingRequest request = start_waiting_write(newer, 1);
  stop_host(1);
  EXPECT_EQ(wait_for_answer(request), Outcome::unanswered);
  writer.get_process().kill_process();
  start_host(1);
  ASSERT_EQ(simulator.run_task(newer.open_disk()), Outcome::success);
  save_blocks(newer, 1);
}

TEST_F(SingleWriterScenario, WriterKeepsItsOrderAcrossACleanRestart) {
  Client& source = open_client(0);
  write_blocks(source, 0);
  Client& destination = open_client(1);
  stop_host(0);
  start_host(0);
  ASSERT_EQ(simulator.run_task(source.open_disk()), Outcome::success);
  write_blocks(source, 0);
  source.get_process().kill_process();
  write_blocks(destination, 0);
}

TEST_F(SingleWriterScenario, WriterOfAStoppedHostCountsAsConnected) {
  Client& writer = open_client(0);
  write_blocks(writer, 0);
  Client& newer = open_client(1);
  stop_host(0);
  const PendingRequest request = start_waiting_write(newer, 0);
  start_host(0);
  ASSERT_EQ(simulator.run_task(writer.open_disk()), Outcome::success);
  save_blocks(writer, 0);
  EXPECT_EQ(wait_for_answer(request), Outcome::failure);
}

TEST_F(SingleWriterScenario, TakeoverWhileTheHostIsStoppedRefusesTheReconnect) {
  Client& source = open_client(0);
  write_blocks(source, 0);
  stop_host(0);
  Client& destination = open_client(1);
  write_blocks(destination, 0);
  start_host(0);
  EXPECT_EQ(simulator.run_task(source.open_disk()), Outcome::failure);
  save_blocks(destination, 0);
}

TEST_F(SingleWriterScenario, TakeoverFromAPausedHostWaitsForItsFencing) {
  Client& source = open_client(0);
  save_blocks(source, 0);
  Client& destination = open_client(1);
  allow_fence(0);
  get_host(0).process->pause_process();
  const PendingRequest late = send_request(source, OperationKind::write, CellRange::make_blocks(0));
  write_blocks(destination, 5000);
  EXPECT_EQ(count_fences(), 1U);
  get_host(0).process->resume_process();
  EXPECT_EQ(wait_for_answer(late), Outcome::failure);
}

TEST_F(SingleWriterScenario, PolicyOfAnOpenDiskCannotChange) {
  set_policy(DiskPolicy::shared);
  history.disks[disk].policy_start_time = never;
  Client& older = open_client(0);
  Client& newer = open_client(1);
  EXPECT_FALSE(simulator.run_task(cluster.enable_single_writer(2, disk, 10s)));
  write_blocks(newer, 0);
  write_blocks(older, 0);

  older.get_process().kill_process();
  newer.get_process().kill_process();
  EXPECT_TRUE(simulator.run_task(cluster.enable_single_writer(2, disk, 10s)));
}

}  // namespace
}  // namespace fencevol
