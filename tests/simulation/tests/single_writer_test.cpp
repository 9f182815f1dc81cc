#include "admin/host_admin.h"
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
                  SetDiskPolicyRequest{history.disks[disk].name, policy}, 10s)));
  }
};

TEST_F(SingleWriterScenario, MigrationMovesTheWriterAndCommitsItsUnflushedWrites) {
  Client& source = open_client(0);
  Client& destination = open_client(1);
  const CellValue first = write_blocks(source, 0);
  EXPECT_EQ(read_block(destination, 0), first);
  const CellValue unflushed = write_blocks(source, 1000);

  write_blocks(destination, 2);
  EXPECT_EQ(try_write(source, 3), Outcome::failure);
  EXPECT_EQ(run_request(source, OperationKind::read, CellRange::make_blocks(0)), Outcome::failure);
  EXPECT_EQ(simulator.run_task(source.open_disk()), Outcome::failure);

  allow_fence(0);
  get_host(0).process->kill_process();
  EXPECT_EQ(read_block(destination, 1000), unflushed);
  start_host(0);
}

TEST_F(SingleWriterScenario, FailedMigrationResumesOnTheSource) {
  Client& source = open_client(0);
  const CellValue value = write_blocks(source, 0);
  Client& destination = open_client(1);
  EXPECT_EQ(read_block(destination, 0), value);
  EXPECT_EQ(run_request(destination, OperationKind::flush), Outcome::success);
  destination.get_process().kill_process();
  save_blocks(source, 0);
}

TEST_F(SingleWriterScenario, OlderReaderContinuesUntilItWrites) {
  Client& reader = open_client(0);
  Client& writer = open_client(1);
  const CellValue value = write_blocks(writer, 0);
  EXPECT_EQ(read_block(reader, 0), value);
  EXPECT_EQ(try_write(reader, 0), Outcome::failure);
  save_blocks(writer, 0);
}

TEST_F(SingleWriterScenario, ClientsOfOneHostDoNotSupersedeEachOther) {
  Client& older = open_client(0);
  Client& newer = open_client(0);
  write_blocks(newer, 0);
  write_blocks(older, 0);
  save_blocks(newer, 0);
}

TEST_F(SingleWriterScenario, NewestOfConcurrentFirstWritersWins) {
  const std::array clients{&open_client(0), &open_client(1), &open_client(2)};
  std::vector<PendingRequest> requests;
  requests.reserve(clients.size());
  for (Client* client : clients) {
    requests.push_back(send_request(*client, OperationKind::write, CellRange::make_blocks(0)));
  }
  for (const PendingRequest& request : requests) {
    EXPECT_NE(wait_for_answer(request), Outcome::unanswered);
  }
  EXPECT_EQ(try_write(*clients[0], 0), Outcome::failure);
  EXPECT_EQ(try_write(*clients[1], 0), Outcome::failure);
  save_blocks(*clients[2], 0);
}

TEST_F(SingleWriterScenario, WriterKeepsItsOrderAcrossACleanRestart) {
  Client& source = open_client(0);
  write_blocks(source, 0);
  Client& destination = open_client(1);
  stop_host(0);
  start_host(0);
  ASSERT_EQ(simulator.run_task(source.open_disk()), Outcome::success);
  write_blocks(source, 0);
  write_blocks(destination, 0);
  EXPECT_EQ(try_write(source, 0), Outcome::failure);
}

TEST_F(SingleWriterScenario, TakeoverWhileTheHostIsStoppedRefusesTheReconnect) {
  Client& source = open_client(0);
  write_blocks(source, 0);
  Client& destination = open_client(1);
  stop_host(0);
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

TEST_F(SingleWriterScenario, PolicyChangesApplyToOpenClients) {
  set_policy(DiskPolicy::shared);
  history.disks[disk].policy_start_time = never;
  Client& older = open_client(0);
  Client& newer = open_client(1);
  write_blocks(newer, 0);
  write_blocks(older, 0);

  ASSERT_TRUE(simulator.run_task(cluster.enable_single_writer(2, disk, 10s)));
  write_blocks(older, 0);
  write_blocks(newer, 0);
  EXPECT_EQ(try_write(older, 0), Outcome::failure);
}

}  // namespace
}  // namespace fencevol
