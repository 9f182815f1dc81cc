#include "nbd/client_registry.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace fencevol::nbd {
namespace {

class ClientRegistryTest : public testing::Test {
 protected:
  static constexpr size_t capacity = 2;

  // Leaves the region as a crash of the previous host process would.
  Status reopen_registry(ClusterId cluster_id = ClusterId{1}) {
    registry.reset();
    if (host != nullptr) {
      host->kill_process();
    }
    host = &start_process();
    return ClientRegistry::open_registry(*host, path, cluster_id, capacity).map([&](auto opened) {
      registry = std::move(opened);
    });
  }

  void SetUp() override { ASSERT_TRUE(reopen_registry()); }
  SimulatedProcess& start_process() { return simulator.start_process("host-0"); }

  const std::string path = "/run/clients";
  const DiskInfo disk{.id = 1, .name = "disk"};
  Simulator simulator;
  SimulatedProcess* host = nullptr;
  std::unique_ptr<ClientRegistry> registry;
};

TEST_F(ClientRegistryTest, DistinguishesProcessesThatShareAPid) {
  const ProcessIdentity client = start_process().get_identity();
  ASSERT_TRUE(registry->add_handle(client, disk));
  ASSERT_TRUE(reopen_registry());
  EXPECT_FALSE(registry->check_client(client, disk));
  EXPECT_FALSE(registry->add_handle(client, disk));
  EXPECT_TRUE(registry->check_client({client.pid, client.start_time + 1}, disk));
}

TEST_F(ClientRegistryTest, RecyclesOnlyTheSlotsOfExitedProcesses) {
  SimulatedProcess& first = start_process();
  const ProcessIdentity second = start_process().get_identity();
  const ProcessIdentity third = start_process().get_identity();
  ASSERT_TRUE(registry->add_handle(first.get_identity(), disk));
  ASSERT_TRUE(registry->add_handle(second, disk));
  EXPECT_EQ(registry->mark_open_clients_stale(), 2);
  EXPECT_EQ(registry->add_handle(third, disk).error().code, ErrorCode::busy);
  first.kill_process();
  EXPECT_TRUE(registry->add_handle(third, disk));
  EXPECT_FALSE(registry->check_client(second, disk));
}

TEST_F(ClientRegistryTest, KeepsTheRecordOfAnExitedProcessUntilItsHandleIsClosed) {
  SimulatedProcess& client = start_process();
  ASSERT_TRUE(registry->add_handle(client.get_identity(), disk));
  client.kill_process();
  registry->remove_exited_clients();
  registry->remove_handle(client.get_identity(), disk.id, 1);
  EXPECT_TRUE(registry->is_suspended(client.get_identity(), disk.id));
}

TEST_F(ClientRegistryTest, DiscardsTheRecordsOfAnotherCluster) {
  const ProcessIdentity client = start_process().get_identity();
  ASSERT_TRUE(registry->add_handle(client, disk));
  ASSERT_TRUE(reopen_registry(ClusterId{2}));
  EXPECT_TRUE(registry->check_client(client, disk));
}

TEST_F(ClientRegistryTest, RefusesARegionOfAnUnknownFormat) {
  host->get_machine().get_volatile_regions().at(path)->front() ^= 1;
  const Status status = reopen_registry();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace fencevol::nbd
