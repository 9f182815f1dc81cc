// N5 and P7 for a clean stop that times out while no operation completes, as without a lease.
#include "unit/nbd/server_fixture.h"

namespace fencevol::nbd {
namespace {

class AbandonedStopTest : public ServerFixture {
 protected:
  void abandon_stop_and_restart() {
    get_manager().hold_operations();
    simulator.run_for(1s);
    start_shutdown();
    simulator.run_for(60s);
    ASSERT_FALSE(is_shut_down);
    get_server().abandon_shutdown();
    volume.is_summary_unavailable = false;
    kill_and_restart_host();
  }

  // The host's own reopen and the client's reconnect both wait for their commit.
  void start_reconnect_without_commit() {
    open_client();
    get_disk().record_foreign_open();
    stop_host_cleanly();
    start_host_process();
    start_epoch();
    volume.is_summary_unavailable = true;
    wait_until([this] { return get_manager().get_handle_count() == 1; });
    TestClient& client = connect_client();
    client.exchange_greeting();
    client.send_option(option_go, make_export_query("disk"));
    simulator.run_for(1s);
    ASSERT_EQ(get_manager().get_handle_count(), 2);
    ASSERT_FALSE(client.has_input());
  }

  bool is_refused() { return connect_client().open_export("disk").type != reply_ack; }
};

TEST_F(AbandonedStopTest, ClientWithFlushedWritesAndPendingRequestsContinues) {
  TestClient& client = open_client();
  client.run_write(0, Bytes(1));
  client.run_flush();
  open_client();
  get_manager().hold_operations();
  client.send_write(0, Bytes(1));
  client.send_read(0, 1);
  abandon_stop_and_restart();
  EXPECT_FALSE(is_refused());
}

TEST_F(AbandonedStopTest, UnflushedWriteOfAnyConnectionMakesTheClientStale) {
  open_client().run_flush();
  TestClient& client = open_client();
  client.run_flush();
  client.run_write(0, Bytes(1));
  get_manager().hold_operations();
  client.send_request({.command = command_flush});
  abandon_stop_and_restart();
  EXPECT_TRUE(is_refused());
}

TEST_F(AbandonedStopTest, ForeignOpenMakesTheClientStale) {
  open_client();
  get_disk().record_foreign_open();
  abandon_stop_and_restart();
  EXPECT_TRUE(is_refused());
}

TEST_F(AbandonedStopTest, ClientThatHasNotReconnectedSinceTheLastStopContinues) {
  open_client();
  stop_host_cleanly();
  start_host_process();
  start_epoch();
  simulator.run_for(1s);
  ASSERT_EQ(get_manager().get_handle_count(), 1);
  abandon_stop_and_restart();
  EXPECT_FALSE(is_refused());
}

TEST_F(AbandonedStopTest, ClientWhoseReconnectCannotCommitContinues) {
  start_reconnect_without_commit();
  abandon_stop_and_restart();
  EXPECT_FALSE(is_refused());
}

TEST_F(AbandonedStopTest, ForeignOpenAfterAnUncommittedReconnectMakesTheClientStale) {
  start_reconnect_without_commit();
  get_disk().record_foreign_open();
  abandon_stop_and_restart();
  EXPECT_TRUE(is_refused());
}

TEST_F(AbandonedStopTest, ClientIsUnsuspendedUntilItsDiskIsFlushed) {
  open_client().run_write(0, Bytes(1));
  volume.is_summary_unavailable = true;
  get_manager().hold_operations();
  start_shutdown();
  simulator.run_for(60s);
  EXPECT_TRUE(get_server().has_unsuspended_client());
  get_manager().release_operations();
  simulator.run_for(5s);
  ASSERT_FALSE(is_shut_down);
  EXPECT_FALSE(get_server().has_unsuspended_client());
}

TEST_F(AbandonedStopTest, FlushedClientOfACopiedDiskSurvivesAStopWithoutALease) {
  TestClient& client = open_client();
  client.run_write(0, Bytes(1));
  client.run_flush();
  get_disk().record_foreign_open();
  get_manager().hold_operations();
  start_shutdown();
  simulator.run_for(60s);
  ASSERT_FALSE(is_shut_down);
  // The node's process makes this decision at shutdown_timeout.
  if (get_server().has_unsuspended_client()) {
    get_manager().release_operations();
    simulator.run_for(5s);
    ASSERT_TRUE(is_shut_down);
  } else {
    get_server().abandon_shutdown();
  }
  kill_and_restart_host();
  EXPECT_FALSE(is_refused());
}

TEST_F(AbandonedStopTest, ExitedClientIsNotUnsuspended) {
  open_client().run_write(0, Bytes(1));
  get_manager().hold_operations();
  start_shutdown();
  simulator.run_for(1s);
  ASSERT_TRUE(get_server().has_unsuspended_client());
  client_process->kill_process();
  simulator.run_for(1s);
  ASSERT_FALSE(is_shut_down);
  EXPECT_FALSE(get_server().has_unsuspended_client());
}

}  // namespace
}  // namespace fencevol::nbd
