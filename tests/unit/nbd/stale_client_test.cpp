// I6 and P7.
#include "protocol/application_wire.h"
#include "unit/nbd/server_fixture.h"

namespace fencevol::nbd {
namespace {

class StaleClientTest : public ServerFixture {
 protected:
  bool is_refused(const std::string& name = "disk") {
    const OptionReply reply = connect_client().open_export(name);
    if (reply.type == reply_ack) {
      return false;
    }
    EXPECT_EQ(reply.type, reply_error_policy);
    EXPECT_NE(reply.get_text().find("is stale for disk '" + name + "'"), std::string::npos);
    return true;
  }

  void start_host() {
    start_host_process();
    start_epoch();
  }

  void wait_for_handle_count(size_t count) {
    wait_until([&] { return get_manager().get_handle_count() == count; });
  }

  // Returns when the new host process has reopened the disk for a client that has not reconnected.
  void restart_host_with_idle_client() {
    stop_host_cleanly();
    start_host();
    simulator.run_for(1s);
    ASSERT_EQ(get_manager().get_handle_count(), 1);
  }
};

TEST_F(StaleClientTest, FencingFailsUnfinishedAndLaterRequests) {
  TestClient& client = open_client();
  get_manager().hold_operations();
  const uint64_t cookies[] = {
      client.send_read(0, 3 * mebibyte), client.send_request({.command = command_flush}),
      client.send_write(0, Bytes(10), command_flag_fua),
      client.send_request({.command = command_write, .length = 2 * mebibyte}, Bytes(10))};
  wait_for_held_operations(5);
  simulator.run_for(1s);
  end_epoch();
  start_epoch();
  client.send_bytes(Bytes(2 * mebibyte - 10));
  for (const uint64_t cookie : std::span(cookies).first(2)) {
    EXPECT_EQ(client.receive_reply(cookie).error, error_io);
  }
  // Until the fence ends, a target could still apply the writes.
  simulator.run_for(1s);
  EXPECT_FALSE(client.has_input());
  get_pair().on_fence_end();
  for (const uint64_t cookie : std::span(cookies).subspan(2)) {
    EXPECT_EQ(client.receive_reply(cookie).error, error_io);
  }
  EXPECT_EQ(client.run_flush().error, error_io);
  EXPECT_EQ(client.run_read(0, 1).error, error_io);
  EXPECT_EQ(client.run_write(0, Bytes(1)).error, error_io);
  EXPECT_TRUE(get_disk().allocated_extents.empty());
}

TEST_F(StaleClientTest, FencingAffectsOnlyTheProcessAndDiskThatWereOpen) {
  TestClient& client = open_client();
  end_epoch();
  start_epoch();
  client.close_stream();
  wait_for_connection_count(0);
  EXPECT_TRUE(is_refused());
  EXPECT_EQ(get_disk().history.open_count, 1);
  EXPECT_FALSE(is_refused("other"));
  EXPECT_EQ(connect_client(start_client_process()).open_export("disk").type, reply_ack);
}

TEST_F(StaleClientTest, ExportNameIsRefusedToo) {
  open_client();
  kill_and_restart_host();
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.send_option(option_export_name, get_string_bytes("disk"));
  ASSERT_TRUE(client.wait_for_close());
  EXPECT_FALSE(client.has_input());
}

TEST_F(StaleClientTest, StaysStaleAcrossRestartsUntilTheProcessExits) {
  open_client();
  kill_and_restart_host();
  EXPECT_TRUE(is_refused());
  stop_host_cleanly();
  start_host();
  EXPECT_TRUE(is_refused());
  EXPECT_EQ(get_pair().count_stale_clients(), 1);
  client_process->kill_process();
  EXPECT_EQ(get_pair().count_stale_clients(), 0);
}

TEST_F(StaleClientTest, IsRefusedForANewDiskOfTheSameName) {
  open_client();
  kill_and_restart_host();
  create_disk("disk", mebibyte);
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, ClientWhoseCloseHasFlushedIsNotStale) {
  open_client().close_stream();
  wait_for_connection_count(0);
  kill_and_restart_host();
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, ClientWhoseCloseHasNotFlushedIsStale) {
  TestClient& client = open_client();
  client.run_write(0, Bytes(1));
  get_manager().hold_operations();
  client.close_stream();
  wait_for_held_operations(1);
  kill_and_restart_host();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, RecordLastsUntilTheLastConnectionCloses) {
  open_client();
  open_client().close_stream();
  wait_for_connection_count(1);
  kill_and_restart_host();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, CleanStopAnswersStartedRequestsAndFlushes) {
  TestClient& client = open_client();
  get_manager().hold_operations();
  const uint64_t first = client.send_write(0, Bytes{1});
  const uint64_t second =
      client.send_request({.command = command_write, .offset = 1, .length = 2}, Bytes{2});
  simulator.run_for(1s);
  start_shutdown();
  client.send_bytes(Bytes{3});
  client.send_write(3, Bytes{4});
  simulator.run_for(3 * limits.close_timeout);
  EXPECT_FALSE(is_shut_down);
  get_manager().release_operations();
  EXPECT_EQ(client.receive_reply(first).error, 0);
  EXPECT_EQ(client.receive_reply(second).error, 0);
  wait_until([&] { return is_shut_down; });
  EXPECT_TRUE(has_disk_data(0, Bytes{1, 2, 3, 0}));
  EXPECT_FALSE(get_disk().has_unflushed_writes);
}

TEST_F(StaleClientTest, CleanRestartKeepsASharedDiskUsable) {
  open_client();
  open_client();
  get_disk().record_foreign_open();
  stop_host_cleanly();
  // Without an epoch the host reopens no disk, so its crash loses nothing of the client.
  start_host_process();
  kill_and_restart_host();
  EXPECT_FALSE(is_refused());
  get_disk().record_foreign_open();
  EXPECT_FALSE(is_refused());
  kill_and_restart_host();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, ForeignOpenWhileTheHostIsStoppedMakesTheClientStale) {
  open_client();
  stop_host_cleanly();
  get_disk().record_foreign_open();
  start_host();
  simulator.run_for(1h);
  EXPECT_EQ(get_manager().get_handle_count(), 0);
  EXPECT_TRUE(is_refused());
  EXPECT_EQ(get_disk().history.open_count, 2);
}

TEST_F(StaleClientTest, IdleClientKeepsItsDiskOpenAcrossCleanRestarts) {
  open_client();
  for (int restart = 0; restart < 2; ++restart) {
    restart_host_with_idle_client();
    simulator.run_for(1h);
    EXPECT_EQ(get_manager().probe_handles(), 0);
    get_disk().record_foreign_open();
  }
  open_client().close_stream();
  wait_for_handle_count(0);
  wait_for_connection_count(0);  // The registry records the close after the handle has gone.
  EXPECT_EQ(get_disk().history.open_count, 3);
  kill_and_restart_host();
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, FencingMakesAnIdleClientStaleBeforeItsReconnect) {
  open_client();
  restart_host_with_idle_client();
  end_epoch();
  start_epoch();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, CrashMakesAnIdleClientStaleBeforeItsReconnect) {
  open_client();
  restart_host_with_idle_client();
  kill_and_restart_host();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, DiskOfAnIdleClientIsClosedWhenItExits) {
  for (const bool is_probed : {false, true}) {
    client_process = &start_client_process();
    open_client();
    restart_host_with_idle_client();
    client_process->kill_process();
    EXPECT_TRUE(!is_probed || get_manager().probe_handles() == 1);
    wait_for_handle_count(0);
  }
}

TEST_F(StaleClientTest, ClientMayReconnectAndCloseAtAnyStepOfTheReopen) {
  for (int round = 0; round < 200; ++round) {
    open_client();
    const uint64_t open_count = get_disk().history.open_count;
    stop_host_cleanly();
    start_host();
    open_client().close_stream();
    simulator.run_for(100ms);
    ASSERT_EQ(get_manager().get_handle_count(), 0);
    ASSERT_EQ(get_disk().history.open_count, open_count);
  }
}

TEST_F(StaleClientTest, DiskStaysReservedUntilItsHeaderCanBeRead) {
  open_client();
  stop_host_cleanly();
  volume.are_headers_unavailable = true;
  start_host();
  simulator.run_for(5s);
  EXPECT_EQ(volume.reserved_disk_ids, std::vector{get_disk().info.id});
  volume.are_headers_unavailable = false;
  wait_for_handle_count(1);
  wait_until([&] { return volume.reserved_disk_ids.empty(); });
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, ApplicationIsNotToldThatAnUnreadableDiskDoesNotExist) {
  open_client();
  stop_host_cleanly();
  volume.are_headers_unavailable = true;
  start_host();
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.run_option(option_structured_reply);
  const Big32 version{application_protocol_version};
  const ByteView version_bytes = get_wire_bytes(version);
  client.run_option(option_applications, Bytes(version_bytes.begin(), version_bytes.end()));
  EXPECT_EQ(client.run_option(option_go, make_export_query("none")).back().type,
            reply_error_unknown);
  EXPECT_EQ(client.run_option(option_go, make_export_query("disk")).back().type,
            reply_error_unreadable);
}

TEST_F(StaleClientTest, StopAndStartWaitForAnUnavailableSummary) {
  open_client();
  volume.is_summary_unavailable = true;
  start_shutdown();
  simulator.run_for(5s);
  EXPECT_FALSE(is_shut_down);
  volume.is_summary_unavailable = false;
  stop_host_cleanly();
  EXPECT_EQ(volume.reserved_disk_ids, std::vector{get_disk().info.id});
  volume.is_summary_unavailable = true;
  start_host();
  simulator.run_for(5s);
  volume.is_summary_unavailable = false;
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, FlushedClientSurvivesAStopThatCannotCommit) {
  open_client().run_write(0, Bytes(1));
  open_client();
  volume.is_summary_unavailable = true;
  start_shutdown();
  simulator.run_for(5s);
  ASSERT_FALSE(is_shut_down);
  EXPECT_FALSE(get_disk().has_unflushed_writes);
  volume.is_summary_unavailable = false;
  kill_and_restart_host();
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, ReleaseClosesOnlyTheNamedDiskAndAProbeWaitsForIt) {
  open_client();
  restart_host_with_idle_client();
  EXPECT_TRUE(get_pair().get_pending_reconnects().release_disk("other").empty());
  EXPECT_EQ(get_manager().probe_handles(), 0);
  EXPECT_EQ(get_pair().get_pending_reconnects().release_disk("disk").size(), 1);
  EXPECT_EQ(get_manager().probe_handles(), 1);
  wait_for_handle_count(0);
  get_disk().record_foreign_open();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, ReleaseOutlastsACleanRestart) {
  open_client();
  restart_host_with_idle_client();
  get_pair().get_pending_reconnects().release_disk("disk");
  wait_for_handle_count(0);
  stop_host_cleanly();
  start_host();
  simulator.run_for(5s);
  EXPECT_EQ(get_manager().get_handle_count(), 0);
  EXPECT_TRUE(volume.reserved_disk_ids.empty());
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, RecordFollowsTheNewNameOfAReleasedDisk) {
  open_client();
  restart_host_with_idle_client();
  get_pair().get_pending_reconnects().release_disk("disk");
  wait_for_handle_count(0);
  auto node = volume.extract("disk");
  node.key() = node.mapped().info.name = "renamed";
  volume.insert(std::move(node));
  open_client("renamed");
  kill_and_restart_host();
  create_disk("renamed", mebibyte);
  create_disk("disk", mebibyte);
  EXPECT_TRUE(is_refused("renamed"));
  EXPECT_FALSE(is_refused("disk"));
}

// After its disconnect the client must be forgotten, so that a foreign open does not make it stale.
TEST_F(StaleClientTest, ReleaseMayInterruptAnyStepOfAReconnect) {
  for (Duration delay{}; delay < 1ms; delay += 5us) {
    open_client();
    restart_host_with_idle_client();
    TestClient& client = connect_client();
    client.exchange_greeting();
    client.send_option(option_go, make_export_query("disk"));
    simulator.run_for(delay);
    get_pair().get_pending_reconnects().release_disk("disk");
    ASSERT_EQ(client.receive_option_replies().back().type, reply_ack);
    wait_for_handle_count(1);
    client.close_stream();
    wait_for_handle_count(0);
    get_disk().record_foreign_open();
  }
}

TEST_F(StaleClientTest, CleanStopMayInterruptAnyStepOfTheReopen) {
  open_client();
  for (Duration delay{}; delay < 3ms; delay += 20us) {
    stop_host_cleanly();
    start_host();
    simulator.run_for(delay);
  }
  EXPECT_FALSE(is_refused());
}

TEST_F(StaleClientTest, DiskIsOpenOrReservedAtEveryStepOfARestart) {
  open_client();
  const auto run_and_check = [this](Function<bool()> is_done) {
    wait_until([&] {
      EXPECT_TRUE(get_manager().get_handle_count() > 0 || !volume.reserved_disk_ids.empty());
      return is_done();
    });
  };
  for (int step_count = 0; step_count < 12; ++step_count) {
    start_shutdown();
    run_and_check([this] { return is_shut_down; });
    end_epoch();
    kill_and_restart_host();
    run_and_check([step_count, step = 0]() mutable { return step++ >= step_count; });
  }
  run_and_check([this] { return volume.reserved_disk_ids.empty(); });
}

TEST_F(StaleClientTest, ReplacedOrRenamedDiskIsNotReopened) {
  open_client();
  stop_host_cleanly();
  volume["renamed"] = get_disk();
  volume["renamed"].info.name = "renamed";
  create_disk("disk", mebibyte);
  start_host();
  simulator.run_for(1s);
  EXPECT_EQ(get_manager().get_handle_count(), 0);
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, ForeignOpenDuringTheReconnectMakesTheClientStale) {
  open_client();
  stop_host_cleanly();
  start_host_process();
  start_epoch(/*holds_operations=*/true);
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.send_option(option_go, make_export_query("disk"));
  while (get_manager().get_handle_count() == 0) {
    get_manager().release_held_operations();
    simulator.run_for(10ms);
  }
  get_disk().record_foreign_open();
  get_manager().release_operations();
  EXPECT_EQ(client.receive_option_replies().back().type, reply_error_policy);
  wait_for_handle_count(0);
}

TEST_F(StaleClientTest, FencingDuringACleanStopMakesTheClientStale) {
  open_client().run_write(0, Bytes(1));
  get_manager().hold_operations();
  start_shutdown();
  wait_for_held_operations(1);
  get_manager().release_held_operations();
  simulator.run_for(1s);
  end_epoch();
  wait_until([&] { return is_shut_down; });
  kill_and_restart_host();
  EXPECT_TRUE(is_refused());
}

TEST_F(StaleClientTest, UnidentifiedClientIsRefused) {
  const auto registry = ClientRegistry::open_registry(host_process->get_context()).value();
  RegistryCommitter committer(host_process->get_main_loop(), *registry);
  TrafficTable traffic;
  TrafficRecorder recorder(host_process->get_main_loop(), traffic);
  DiskSession session(*registry, committer, recorder, make_error(ErrorCode::not_found, "no pid"),
                      [] { return false; });
  const Status status = simulator.run_task(session.open_disk(get_manager(), "disk"));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::unauthenticated);
  EXPECT_EQ(get_disk().history.open_count, 0);
}

}  // namespace
}  // namespace fencevol::nbd
