#include "host/nbd/client_registry.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "simulation/simulator/simulator.h"

namespace fencevol::nbd {
namespace {

class ClientRegistryTest : public testing::Test {
 protected:
  static constexpr size_t capacity = 2;

  // Replaces the host process, as after a crash. The new one has no epoch yet.
  Status restart_process() {
    registry.reset();
    if (host != nullptr) {
      host->kill_process();
    }
    host = &start_process();
    return ClientRegistry::open_registry(host->get_context(), capacity).map([&](auto opened) {
      registry = std::move(opened);
    });
  }

  void commit_registry() {
    registry->save_file();
    evidence.summary = registry->make_summary();
    evidence.is_initialized = true;
    evidence.is_overridden = false;
  }

  Status reopen_registry() {
    return restart_process().map([this] {
      evidence.epoch = get_next(evidence.epoch);
      registry->apply_evidence(evidence);
      commit_registry();
    });
  }

  ProcessIdentity start_client(bool is_suspended = false) {
    const ProcessIdentity client = start_process().get_identity();
    EXPECT_TRUE(registry->add_handle(client, disk));
    if (is_suspended) {
      registry->remove_handle(client, disk.id, OpenHistory{.open_count = 1});
    }
    commit_registry();
    return client;
  }

  Bytes& get_file(const std::string& name = "clients") {
    return *host->get_machine().get_volatile_regions().at("/run/host-0/" + name);
  }

  void SetUp() override { ASSERT_TRUE(reopen_registry()); }
  SimulatedProcess& start_process() { return simulator.start_process("host-0"); }

  ClientEvidence evidence;
  const DiskInfo disk{.id = 1, .name = "disk"};
  Simulator simulator;
  SimulatedProcess* host = nullptr;
  std::unique_ptr<ClientRegistry> registry;
};

TEST_F(ClientRegistryTest, DistinguishesProcessesThatShareAPid) {
  const ProcessIdentity client = start_client();
  ASSERT_TRUE(reopen_registry());
  EXPECT_FALSE(registry->check_client(client, disk));
  EXPECT_FALSE(registry->add_handle(client, disk));
  EXPECT_TRUE(registry->check_client({client.pid, client.start_time + 1}, disk));
}

// The disk has moved, and the host has yet to learn that it is fenced in the source.
TEST_F(ClientRegistryTest, ClientThatIsOpenInTheSourceIsStaleInTheDestination) {
  const ProcessIdentity client = start_client();
  const auto destination =
      ClientRegistry::open_registry(simulator.start_process("host-1").get_context()).value();
  destination->apply_evidence(ClientEvidence{.epoch = HostEpoch{1}});
  destination->add_other_pair(*registry);
  const DiskInfo moved_disk{.id = 7, .name = disk.name};
  const Status status = destination->check_client(client, moved_disk);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::stale);
  EXPECT_TRUE(destination->check_client(client, {.id = 8, .name = "other"}));
  destination->add_moved_client(client, moved_disk, {}, OpenHistory{});
  EXPECT_TRUE(destination->check_client(client, moved_disk));
}

TEST_F(ClientRegistryTest, AnotherHostWaitsForTheCloseOfADetachedClient) {
  static Bytes file;
  static constexpr RegionFunctions functions{
      [](const std::string&) -> Result<Bytes> { return file; },
      [](const std::string&) { return std::vector<std::string>{"host-0"}; }};
  const ProcessIdentity client = start_client();
  registry->set_detached(client, disk.id, true);
  commit_registry();
  file = get_file();
  const NodeContext context = simulator.start_process("host-1").get_context();
  const auto other_registry = ClientRegistry::open_registry(context).value();
  other_registry->set_region_reader(&functions);
  const auto probe_disk = [](Callback<Status> done) { done({}); };
  EXPECT_FALSE(simulator.run_task(other_registry->check_other_hosts(client, disk, probe_disk)));

  const auto close_timer = context.loop.create_timer([&] {
    registry->remove_handle(client, disk.id, std::nullopt);
    commit_registry();
    file = get_file();
  });
  close_timer->start(100ms);
  EXPECT_TRUE(simulator.run_task(other_registry->check_other_hosts(client, disk, probe_disk)));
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

TEST_F(ClientRegistryTest, StaleRecordsOfOneProcessDoNotExcludeOthers) {
  const ProcessIdentity client = start_client();
  ASSERT_TRUE(registry->add_handle(client, {.id = 2, .name = "other"}));
  EXPECT_EQ(registry->mark_open_clients_stale(), capacity);
  EXPECT_TRUE(registry->add_handle(start_process().get_identity(), disk));
  EXPECT_FALSE(registry->check_client(client, disk));
}

TEST_F(ClientRegistryTest, KeepsTheRecordOfAnExitedProcessUntilItsHandleIsClosed) {
  SimulatedProcess& client = start_process();
  ASSERT_TRUE(registry->add_handle(client.get_identity(), disk));
  client.kill_process();
  registry->remove_exited_clients();
  registry->remove_handle(client.get_identity(), disk.id, OpenHistory{.open_count = 1});
  EXPECT_TRUE(registry->is_suspended(client.get_identity(), disk.id));
}

TEST_F(ClientRegistryTest, DiscardsTheRecordsOfAnotherCluster) {
  const ProcessIdentity client = start_client();
  simulator.get_cluster_config().cluster_id = ClusterId{2};
  evidence = {};
  ASSERT_TRUE(reopen_registry());
  EXPECT_TRUE(registry->check_client(client, disk));
}

TEST_F(ClientRegistryTest, DamageOfAnyByteMakesOnlyTheClientsStale) {
  const ProcessIdentity other_process = start_process().get_identity();
  for (size_t offset = 0, size = SIZE_MAX; offset < size; ++offset) {
    SimulatedProcess& client = start_process();
    ASSERT_TRUE(registry->add_handle(client.get_identity(), disk));
    commit_registry();
    size = std::min(size, get_file().size());
    get_file()[offset] ^= 3;
    ASSERT_TRUE(reopen_registry());
    EXPECT_FALSE(registry->check_client(client.get_identity(), disk)) << offset;
    EXPECT_TRUE(registry->check_client(other_process, disk)) << offset;
    client.kill_process();
    get_file() = {};  // A damaged size field may have enlarged it.
    ASSERT_TRUE(reopen_registry());
  }
}

TEST_F(ClientRegistryTest, LossOutlastsCrashesAndTheReturnOfTheFile) {
  const ProcessIdentity client = start_client(/*is_suspended=*/true);
  const Bytes old_file = std::exchange(get_file(), {});
  ASSERT_TRUE(restart_process());
  registry->save_file();
  for (const Bytes& file : {Bytes(get_file()), old_file, Bytes()}) {
    get_file() = file;
    ASSERT_TRUE(reopen_registry());
    EXPECT_FALSE(registry->check_client(client, disk));
    EXPECT_TRUE(registry->list_reserved_disks().empty());
  }
}

TEST_F(ClientRegistryTest, LossWithoutAReliableSummaryMakesEveryOlderProcessStale) {
  for (const bool is_overridden : {false, true}) {
    const ProcessIdentity client = start_client();
    evidence = {
        .epoch = evidence.epoch, .is_initialized = is_overridden, .is_overridden = is_overridden};
    std::ranges::fill(get_file(), is_overridden ? 0 : 1);
    ASSERT_TRUE(reopen_registry());
    EXPECT_FALSE(registry->check_client(client, disk));
    EXPECT_TRUE(registry->check_client(start_process().get_identity(), disk));
  }
}

TEST_F(ClientRegistryTest, LostSummaryValidatesNoFile) {
  const Bytes old_file = get_file();
  const ProcessIdentity client = start_client();
  get_file() = old_file;
  evidence = {
      .epoch = evidence.epoch, .is_initialized = true, .is_overridden = true, .is_lost = true};
  ASSERT_TRUE(reopen_registry());
  EXPECT_FALSE(registry->check_client(client, disk));
  EXPECT_TRUE(registry->check_client(start_process().get_identity(), disk));
}

TEST_F(ClientRegistryTest, RevocationAppliesOnlyToEarlierClients) {
  const ProcessIdentity revoked = start_client(/*is_suspended=*/true);
  evidence.revoked_epoch = evidence.epoch;
  ASSERT_TRUE(reopen_registry());
  const ProcessIdentity later = start_client(/*is_suspended=*/true);
  ASSERT_TRUE(reopen_registry());
  EXPECT_FALSE(registry->check_client(revoked, disk));
  EXPECT_TRUE(registry->is_suspended(later, disk.id));
}

TEST_F(ClientRegistryTest, FileOfAnEarlierVersionCountsAsLost) {
  const ProcessIdentity client = start_client(/*is_suspended=*/true);
  encode_into(&get_file()[8], uint32_t{3});
  ASSERT_TRUE(reopen_registry());
  EXPECT_FALSE(registry->check_client(client, disk));
}

// K922: the new volume has no summary, and its epoch has passed that of the file.
TEST_F(ClientRegistryTest, FileOfAnotherVolumeAdmitsNoClient) {
  const ProcessIdentity client = start_client(/*is_suspended=*/true);
  evidence = {.epoch = evidence.epoch};
  ASSERT_TRUE(reopen_registry());
  EXPECT_FALSE(registry->check_client(client, disk));
}

// K948.
TEST_F(ClientRegistryTest, CrashAtAnyByteOfASaveLosesNoClient) {
  const ProcessIdentity client = start_client(/*is_suspended=*/true);
  const Bytes old_file = get_file();
  start_client(/*is_suspended=*/true);
  const Bytes new_file = get_file();
  const ClientEvidence saved_evidence = evidence;
  const auto old_end = std::ranges::mismatch(old_file, new_file).in2 - new_file.begin();
  for (auto size = old_end + 1; size < std::ssize(new_file); ++size) {
    get_file() = old_file;
    get_file().resize(new_file.size());
    std::copy_n(new_file.begin(), size, get_file().begin());
    get_file("clients.redo") = new_file;
    ASSERT_TRUE(restart_process());
    get_file("clients.redo") = {};  // The next save is interrupted too.
    evidence = saved_evidence;
    ASSERT_TRUE(reopen_registry());
    ASSERT_TRUE(registry->check_client(client, disk)) << size;
  }
}

TEST_F(ClientRegistryTest, SuspensionNeedsNoFurtherSpace) {
  const ProcessIdentity client = start_client();
  const size_t size = get_file().size();
  registry->remove_handle(client, disk.id, OpenHistory{.open_count = 1});
  commit_registry();
  EXPECT_EQ(get_file().size(), size);
}

TEST(ProcessSetTest, KeepsEveryProcessWhenItsListIsFull) {
  constexpr uint32_t count = 3 * ProcessSet::max_listed_count;
  ProcessSet set;
  for (uint32_t index = 0; index < count; ++index) {
    set.add_processes({.processes = {{count - index, index / 2}}});
  }
  EXPECT_EQ(set.processes.size(), ProcessSet::max_listed_count);
  for (uint32_t index = 0; index < count; ++index) {
    EXPECT_TRUE(set.contains({count - index, index / 2}));
  }
  EXPECT_FALSE(set.contains({count + 1, count / 2 - 1}));
}

}  // namespace
}  // namespace fencevol::nbd
