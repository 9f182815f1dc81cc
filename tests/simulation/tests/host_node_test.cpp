// The host's administration requests and its clean stop, at the start and the end of an epoch.
#include <gtest/gtest.h>

#include "host/host_admin.h"
#include "host/nbd/registry_file.h"
#include "simulation/client_call.h"
#include "simulation/cluster.h"

namespace fencevol {
namespace {

ClusterConfig make_small_config() {
  ClusterConfig config = make_cluster_config(3, 2, 1);
  config.volume_size = gibibyte;
  for (NodeConfig& target : config.targets) {
    target.settings.target.store_size = 8 * mebibyte;
  }
  config.hosts[0].settings.host = {.cache_size = mebibyte, .dirty_limit = mebibyte / 2};
  return config;
}

class HostNodeTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s))); }

  template <class Request>
  auto send_request(Request request) {
    return call_host(cluster.get_controller_loop(), cluster.get_config().hosts[0].address,
                     std::move(request), 50s);
  }

  HostReadiness fetch_readiness() {
    return simulator.run_task(send_request(HostReadinessRequest{})).value();
  }

  void set_paused(Role role, bool is_paused) {
    for (ClusterNode* node : cluster.get_nodes(role)) {
      is_paused ? node->process->pause_process() : node->process->resume_process();
    }
  }

  // The request cannot complete until the targets resume.
  void start_stalled_request() {
    set_paused(Role::target, true);
    tasks.spawn(send_request(CreateDisksRequest{{"disk"}, mebibyte}),
                [this](Result<std::monostate> result) { stalled_result = std::move(result); });
    simulator.run_for(100ms);
  }

  void start_fencing() {
    tasks.spawn(fence_host(cluster.get_controller_loop(), cluster.get_config(), "host-0", 50s),
                [](const Result<HostEpoch>&) {});
  }

  void restart_host_without_monitors() {
    set_paused(Role::monitor, true);
    host.process->kill_process();
    cluster.start_node(host);
    simulator.run_for(100ms);
  }

  [[nodiscard]] bool wait_for_exit() {
    return simulator.run_until([this] { return !host.is_running(); }) &&
           !host.process->get_exit_error();
  }

  SimulatedCluster cluster{1, make_small_config()};
  Simulator& simulator = cluster.get_simulator();
  ClusterNode& host = cluster.get_node(Role::host, 0);
  std::optional<Result<std::monostate>> stalled_result;
  TaskScope tasks;
};

TEST_F(HostNodeTest, ReadinessFollowsTheLease) {
  EXPECT_TRUE(fetch_readiness().is_ready);
  set_paused(Role::monitor, true);
  simulator.run_for(2s);
  const HostReadiness readiness = fetch_readiness();
  EXPECT_FALSE(readiness.is_ready);
  EXPECT_NE(readiness.waiting_reason.find("lease"), std::string::npos);
}

TEST_F(HostNodeTest, RequestWaitsForAnEpochForALimitedTime) {
  restart_host_without_monitors();
  const auto result = simulator.run_task(send_request(CreateDisksRequest{{"disk"}, mebibyte}));
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find("epoch"), std::string::npos);
  set_paused(Role::monitor, false);
  EXPECT_TRUE(simulator.run_task(send_request(ListDisksRequest{})).value().empty());
}

TEST_F(HostNodeTest, ChangesDoNotStartAfterTheirCallerHasTimedOutOrExited) {
  const CreateDisksRequest creation{{"a", "b", "c", "d"}, 2 * mebibyte, DiskPolicy::shared};
  ASSERT_TRUE(simulator.run_task(send_request(creation)));
  const auto get_catalog = [this] {
    return encode(simulator.run_task(send_request(ListDisksRequest{})).value());
  };
  const Bytes catalog = get_catalog();
  for (const Duration timeout : {Duration(50ms), Duration(1h)}) {
    set_paused(Role::target, true);
    const auto send_change = [&](auto request) {
      tasks.spawn(call_host(cluster.get_controller_loop(), cluster.get_config().hosts[0].address,
                            std::move(request), timeout),
                  [](const Result<std::monostate>& result) { EXPECT_FALSE(result); });
    };
    send_change(DeleteDisksRequest{{"a"}});
    send_change(ResizeDiskRequest{"b", mebibyte, true});
    send_change(ResizeDiskRequest{"c", 3 * mebibyte});
    send_change(RenameDiskRequest{"d", "renamed"});
    send_change(CreateDisksRequest{{"created"}, mebibyte});
    simulator.run_for(100ms);
    tasks.cancel_all();
    simulator.run_for(100ms);
    set_paused(Role::target, false);
    simulator.run_for(5s);
    EXPECT_EQ(get_catalog(), catalog);
  }
}

TEST_F(HostNodeTest, ChangesDoNotStartIfACutHidesTheExitOfTheirCaller) {
  const CreateDisksRequest creation{{"a", "b", "c", "d", "e"}, 2 * mebibyte, DiskPolicy::shared};
  ASSERT_TRUE(simulator.run_task(send_request(creation)));
  const auto get_catalog = [this] {
    Bytes catalog = encode(simulator.run_task(send_request(ListDisksRequest{})).value());
    return std::pair(catalog,
                     encode(simulator.run_task(send_request(DescribeDiskRequest{"e"})).value()));
  };
  const auto catalog = get_catalog();
  set_paused(Role::target, true);
  const auto send_change = [&](auto request) {
    tasks.spawn(send_request(std::move(request)), [](const Result<std::monostate>&) {});
  };
  send_change(DeleteDisksRequest{{"a"}});
  send_change(ResizeDiskRequest{"b", mebibyte, true});
  send_change(ResizeDiskRequest{"c", 3 * mebibyte});
  send_change(RenameDiskRequest{"d", "renamed"});
  send_change(SetDiskPolicyRequest{"e", {DiskPolicy::single_writer}});
  send_change(CreateDisksRequest{{"created"}, mebibyte});
  simulator.run_for(100ms);
  cluster.get_network().cut_both_links(simulator.get_machine("controller"), host.machine);
  tasks.cancel_all();
  set_paused(Role::target, false);
  simulator.run_for(15s);
  cluster.get_network().heal_all_links();
  EXPECT_EQ(get_catalog(), catalog);
}

TEST_F(HostNodeTest, CleanStopWaitsForOnlyOneProbeOfAnUnreachableCaller) {
  std::vector<std::string> names(300);
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("disk-{}", index);
  }
  ASSERT_TRUE(simulator.run_task(send_request(CreateDisksRequest{names, mebibyte})));
  set_paused(Role::target, true);
  tasks.spawn(send_request(DeleteDisksRequest{names}), [](const Result<std::monostate>&) {});
  simulator.run_for(100ms);
  cluster.get_network().cut_both_links(simulator.get_machine("controller"), host.machine);
  set_paused(Role::target, false);
  cluster.request_stop(host);
  simulator.run_for(15s);
  EXPECT_FALSE(host.is_running());
}

TEST_F(HostNodeTest, FencingFailsARequestInProgress) {
  start_stalled_request();
  start_fencing();
  ASSERT_TRUE(simulator.run_until([this] { return stalled_result.has_value(); }));
  ASSERT_FALSE(*stalled_result);
  EXPECT_NE(stalled_result->error().message.find("was fenced"), std::string::npos);
  set_paused(Role::target, false);
  EXPECT_TRUE(simulator.run_task(send_request(CreateDisksRequest{{"other"}, mebibyte})));
}

TEST_F(HostNodeTest, CleanStopFinishesRequestsInProgressAndRefusesNewOnes) {
  start_stalled_request();
  cluster.request_stop(host);
  simulator.run_for(100ms);
  const auto refused = simulator.run_task(send_request(ListDisksRequest{}));
  ASSERT_FALSE(refused);
  EXPECT_NE(refused.error().message.find("stopping"), std::string::npos);
  set_paused(Role::target, false);
  ASSERT_TRUE(wait_for_exit());
  EXPECT_TRUE(stalled_result.value());
  EXPECT_EQ(simulator.run_task(cluster.fetch_status())->view.hosts[0].state, HostState::stopped);
}

TEST_F(HostNodeTest, CleanStopWithoutAnEpochFinishes) {
  restart_host_without_monitors();
  cluster.request_stop(host);
  EXPECT_TRUE(wait_for_exit());
}

// K1161
TEST_F(HostNodeTest, OnlyAConnectedAttachmentProlongsAStalledStop) {
  ASSERT_TRUE(simulator.run_task(send_request(CreateDisksRequest{{"vm"}, mebibyte})));
  const std::string path = cluster.get_config().hosts[0].nbd_socket;
  SimulatedProcess& process = host.machine.start_process("vm");
  auto& client = process.create_object<NbdClient>(process.get_main_loop(), [] {});
  const NbdReply reply =
      simulator.run_task(run_in_client_process(cluster, process, client, [&](auto& nbd, auto done) {
        nbd.send_attachment_request(path, encode(AttachmentRequest{AttachRequest{{"vm"}}}),
                                    std::move(done));
      }));
  const ClientToken token = decode<AttachmentReply>(reply.data).value().value().at(0).token;
  const auto open_export = [&](NbdClient& nbd, auto done) {
    nbd.close_socket();
    nbd.open_export(path, format_export_name({format_client_token(token), "vm"}),
                    /*use_structured_replies=*/true, std::move(done));
  };
  ASSERT_EQ(
      simulator.run_task(run_in_client_process(cluster, process, client, open_export)).outcome,
      Outcome::success);
  set_paused(Role::target, true);
  set_paused(Role::monitor, true);
  simulator.run_for(30s);
  cluster.request_stop(host);
  simulator.run_for(1s);
  ASSERT_TRUE(host.is_running());
  EXPECT_TRUE(host.node->has_unsuspended_client());
  process.kill_process();
  simulator.run_for(1s);
  ASSERT_TRUE(host.is_running());
  EXPECT_FALSE(host.node->has_unsuspended_client());
}

// K1602, A18.
TEST_F(HostNodeTest, AttachmentResumesAfterACrashAtTheSaveOfItsToken) {
  ASSERT_TRUE(simulator.run_task(
      send_request(CreateDisksRequest{{"vm"}, mebibyte, DiskPolicy::single_writer})));
  const NodeConfig& config = cluster.get_config().hosts[0];
  SimulatedProcess& process = host.machine.start_process("vm");
  auto& client = process.create_object<NbdClient>(process.get_main_loop(), [] {});
  client.send_attachment_request(config.nbd_socket,
                                 encode(AttachmentRequest{AttachRequest{{"vm"}}}), [](auto) {});
  ASSERT_TRUE(simulator.run_until([&] {
    const auto snapshot = nbd::read_token_file(process, config.runtime_directory + "/tokens");
    return snapshot && !snapshot->tokens.empty();
  }));
  host.process->kill_process();
  cluster.start_node(host);
  simulator.run_for(30s);
  const NbdReply reply =
      simulator.run_task(run_in_client_process(cluster, process, client, [&](auto& nbd, auto done) {
        nbd.close_socket();
        nbd.send_attachment_request(
            config.nbd_socket, encode(AttachmentRequest{ListTokensRequest{}}), std::move(done));
      }));
  const AttachmentStatus status =
      decode<AttachmentReply>(reply.data).value().value().at(0).attachments.at(0);
  EXPECT_EQ(status.state, AttachmentState::owner) << status.stale_reason;
}

// K1320. The parameter is true for a record of release 0.3.0, which has kept the other disk in use.
class StaleRecordTest : public HostNodeTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Releases, StaleRecordTest, testing::Bool());

TEST_P(StaleRecordTest, RevokesItsTokenUnlessThePreviousReleaseHasSavedIt) {
  const bool is_previous_release = GetParam();
  ASSERT_TRUE(simulator.run_task(send_request(CreateDisksRequest{{"iso", "vm"}, mebibyte})));
  const NodeConfig& config = cluster.get_config().hosts[0];
  SimulatedProcess& process = host.machine.start_process("vm");
  auto& client = process.create_object<NbdClient>(process.get_main_loop(), [] {});
  const auto fetch_token_status = [&](const AttachmentRequest& request) {
    const auto send = [&](NbdClient& nbd, auto done) {
      nbd.close_socket();
      nbd.send_attachment_request(config.nbd_socket, encode(request), std::move(done));
    };
    const NbdReply reply =
        simulator.run_task(run_in_client_process(cluster, process, client, send));
    return decode<AttachmentReply>(reply.data).value().value().at(0);
  };
  const ClientToken token = fetch_token_status(AttachRequest{{"iso", "vm"}}).token;
  cluster.request_stop(host);
  ASSERT_TRUE(wait_for_exit());

  const std::string path = config.runtime_directory + "/clients";
  nbd::RegistrySnapshot snapshot = nbd::read_registry_file(process, path).value();
  nbd::SavedAttachment& record = snapshot.attachments.at({token, "iso"});
  record.mark_stale("its host has crashed while its disk is shared");
  record.position.was_fenced = true;
  if (!is_previous_release) {
    record.position.epoch = {};
  }
  ASSERT_TRUE(nbd::write_registry_file(process, path, snapshot));

  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.start_node(host);
    ASSERT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
    EXPECT_EQ(fetch_token_status(ListTokensRequest{}).attachments.at(1).state,
              is_previous_release ? AttachmentState::shared : AttachmentState::stale);
    cluster.request_stop(host);
    ASSERT_TRUE(wait_for_exit());
    snapshot = nbd::read_registry_file(process, path).value();
    EXPECT_EQ(snapshot.attachments.at({token, "iso"}).position.epoch, HostEpoch{});
  }
}

// The parameter selects what the stop waits for: a client's flush, or the metadata's.
class FencedStopTest : public HostNodeTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Steps, FencedStopTest, testing::Bool());

TEST_P(FencedStopTest, FinishesAndMakesTheClientStale) {
  const bool has_unflushed_write = GetParam();
  Client& client =
      cluster.start_client(0, simulator.run_task(cluster.create_disk(0, mebibyte, 30s)));
  ASSERT_EQ(simulator.run_task(client.open_disk()), Outcome::success);
  ASSERT_EQ(simulator.run_task(client.execute_request(OperationKind::write, {0, 8})),
            Outcome::success);
  if (!has_unflushed_write) {
    ASSERT_EQ(simulator.run_task(client.execute_request(OperationKind::flush)), Outcome::success);
  }
  set_paused(Role::target, true);
  cluster.request_stop(host);
  simulator.run_for(200ms);
  ASSERT_TRUE(host.is_running());
  start_fencing();
  simulator.run_for(200ms);
  set_paused(Role::target, false);
  ASSERT_TRUE(wait_for_exit());
  cluster.start_node(host);
  ASSERT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
  EXPECT_EQ(fetch_readiness().stale_client_count, 1);
}

class SuspendedClientTest : public HostNodeTest {
 protected:
  // Returns when the stopping host has suspended its client, and has not yet left.
  void SetUp() override {
    HostNodeTest::SetUp();
    Client& client =
        cluster.start_client(0, simulator.run_task(cluster.create_disk(0, mebibyte, 30s)));
    ASSERT_EQ(simulator.run_task(client.open_disk()), Outcome::success);
    ASSERT_EQ(simulator.run_task(client.execute_request(OperationKind::write, {0, 8})),
              Outcome::success);
    cluster.request_stop(host);
    const std::string path = cluster.get_config().hosts[0].runtime_directory + "/clients";
    ASSERT_TRUE(simulator.run_until([&] {
      return nbd::read_registry_file(*host.process, path).value().clients.at(0).state ==
             nbd::ClientState::suspended;
    }));
  }

  Result<std::monostate> restart_host_and_delete_disk() {
    cluster.start_node(host);
    EXPECT_TRUE(simulator.run_task(cluster.wait_until_healthy(30s)));
    const DiskInfo disk = simulator.run_task(send_request(ListDisksRequest{})).value().at(0);
    return simulator.run_task(send_request(DeleteDisksRequest{{disk.name}}));
  }
};

TEST_F(SuspendedClientTest, SurvivesAnAutomaticFenceLaterInTheStop) {
  host.process->kill_process();
  const auto result = restart_host_and_delete_disk();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::busy);
  EXPECT_EQ(fetch_readiness().stale_client_count, 0);
}

TEST_F(SuspendedClientTest, IsNotReleasedAfterTheCallerHasExited) {
  ASSERT_TRUE(wait_for_exit());
  ASSERT_FALSE(restart_host_and_delete_disk());
  const std::string name = simulator.run_task(send_request(ListDisksRequest{})).value().at(0).name;
  const SimulatedMachine& controller = simulator.get_machine("controller");
  cluster.get_network().get_link(controller, host.machine).conditions = {100ms, 100ms};
  for (const bool is_link_cut : {false, true}) {
    tasks.spawn(send_request(ReleaseDiskRequest{name}), [](const auto&) {});
    simulator.run_for(150ms);  // The request is in transit.
    if (is_link_cut) {
      cluster.get_network().cut_both_links(controller, host.machine);
    }
    tasks.cancel_all();
    simulator.run_for(1s);
    cluster.get_network().heal_all_links();
    simulator.run_for(15s);
  }
  EXPECT_EQ(simulator.run_task(send_request(ReleaseDiskRequest{name})).value().size(), 1);
}

TEST_F(SuspendedClientTest, EndsWithARebootWhichIsNoLossOfTheRegistry) {
  host.machine.cut_power();
  EXPECT_TRUE(restart_host_and_delete_disk());
  EXPECT_TRUE(simulator.run_task(send_request(HostEventsRequest{})).value().empty());
}

}  // namespace
}  // namespace fencevol
