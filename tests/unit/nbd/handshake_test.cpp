#include "unit/nbd/server_fixture.h"

namespace fencevol::nbd {
namespace {

using HandshakeTest = ServerFixture;

TEST_F(HandshakeTest, ListsExports) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  const auto replies = client.run_option(option_list);
  ASSERT_EQ(replies.size(), 3);
  EXPECT_EQ(replies[0].type, reply_server);
  EXPECT_EQ(replies[0].get_text().substr(sizeof(Big32)), "disk");
  EXPECT_EQ(replies[1].get_text().substr(sizeof(Big32)), "other");
}

TEST_F(HandshakeTest, ListsMoreExportsThanAConnectionHasMemoryFor) {
  const size_t count = limits.connection_memory / 200;
  for (size_t index = 0; index < count; ++index) {
    create_disk(fmt::format("{:0255}", index), 1);
  }
  TestClient& client = connect_client();
  client.exchange_greeting();
  const auto replies = client.run_option(option_list);
  EXPECT_EQ(replies.size(), count + 3);
  EXPECT_EQ(replies.back().type, reply_ack);
}

TEST_F(HandshakeTest, ConcurrentListsShareAScan) {
  get_manager().hold_operations();
  std::vector<TestClient*> clients;
  for (int index = 0; index < 10; ++index) {
    clients.push_back(&connect_client());
    clients.back()->exchange_greeting();
    clients.back()->send_option(option_list);
  }
  simulator.run_for(100ms);
  EXPECT_EQ(get_manager().get_held_count(), 1);
  get_manager().release_operations();
  for (TestClient* client : clients) {
    EXPECT_EQ(client->receive_option_replies().size(), 3);
  }
}

TEST_F(HandshakeTest, InfoDescribesAnExportWithoutOpeningIt) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  const auto replies = client.run_option(option_info, make_export_query("disk", {99, info_name}));
  ASSERT_EQ(replies.size(), 4);
  const auto info = load_structure<ExportInfo>(replies[0].data);
  EXPECT_EQ(info.size, disk_size);
  EXPECT_NE(info.export_flags & export_flag_can_multi_conn, 0);
  const auto sizes = load_structure<BlockSizeInfo>(replies[1].data);
  EXPECT_EQ(sizes.minimum, 1);
  EXPECT_EQ(sizes.preferred, 4096);
  EXPECT_EQ(sizes.maximum, 32 * mebibyte);
  EXPECT_EQ(replies[2].get_text().substr(sizeof(Big16)), "disk");
  EXPECT_EQ(get_disk().history.open_count, 0);
}

TEST_F(HandshakeTest, ExportNameIsPaddedUnlessNoZeroesIsNegotiated) {
  for (const bool is_padded : {true, false}) {
    TestClient& client = connect_client();
    client.exchange_greeting(is_padded ? 0 : handshake_flag_no_zeroes);
    client.send_option(option_export_name, get_string_bytes("disk"));
    const Bytes reply = client.receive_bytes(is_padded ? 134 : 10);
    EXPECT_EQ(load_structure<ExportNameReply>(reply).size, disk_size);
    EXPECT_EQ(client.run_read(0, 512).data, Bytes(512));
  }
}

TEST_F(HandshakeTest, UnknownExportNameClosesTheConnection) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.send_option(option_export_name, get_string_bytes("missing"));
  ASSERT_TRUE(client.wait_for_close());
  EXPECT_FALSE(client.has_input());
}

TEST_F(HandshakeTest, RejectedOptionsLeaveTheConnectionUsable) {
  TestClient& client = connect_client();
  const OptionReply unknown = client.open_export("missing\nname", false);
  EXPECT_EQ(unknown.type, reply_error_unknown);
  EXPECT_EQ(unknown.get_text(), "disk 'missing?name' does not exist");
  EXPECT_EQ(client.run_option(1000, Bytes(100)).back().type, reply_error_unsupported);
  EXPECT_EQ(client.run_option(option_list, Bytes(1)).back().type, reply_error_invalid);
  EXPECT_EQ(client.run_option(option_structured_reply, Bytes(1)).back().type, reply_error_invalid);
  EXPECT_EQ(client.run_option(option_set_meta_context, make_context_query("disk", {})).back().type,
            reply_error_invalid);
  EXPECT_EQ(client.run_option(option_go, make_export_query(std::string(4097, 'a'))).back().type,
            reply_error_invalid);
  EXPECT_EQ(client.run_option(option_go, make_export_query("disk")).back().type, reply_ack);
}

TEST_F(HandshakeTest, RejectsOptionDataOfEveryWrongLength) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  const std::pair<uint32_t, Bytes> options[] = {
      {option_go, make_export_query("disk", {info_block_size})},
      {option_list_meta_context, make_context_query("disk", {"base:", "x-test:"})}};
  for (const auto& [option, valid_data] : options) {
    for (size_t size = 0; size < valid_data.size() + 3; ++size) {
      Bytes data = valid_data;
      data.resize(size);
      if (size != valid_data.size()) {
        EXPECT_EQ(client.run_option(option, data).back().type, reply_error_invalid) << size;
      }
    }
  }
}

TEST_F(HandshakeTest, MatchesMetaContextQueries) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.run_option(option_structured_reply);
  const auto count_contexts = [&](uint32_t option, const std::vector<std::string>& queries) {
    return client.run_option(option, make_context_query("disk", queries)).size() - 1;
  };
  EXPECT_EQ(count_contexts(option_list_meta_context, {}), 1);
  EXPECT_EQ(count_contexts(option_list_meta_context, {"base:", "base:allocation"}), 1);
  EXPECT_EQ(count_contexts(option_list_meta_context, {"qemu:"}), 0);
  EXPECT_EQ(count_contexts(option_set_meta_context, {}), 0);
  EXPECT_EQ(count_contexts(option_set_meta_context, {"base:"}), 0);
  EXPECT_EQ(count_contexts(option_set_meta_context, {"x-test:a", "base:allocation"}), 1);

  // The selection applies only to the export that it named.
  client.run_option(option_go, make_export_query("other"));
  EXPECT_EQ(client.run_request({.command = command_block_status, .length = 1}).error,
            error_invalid);
}

TEST_F(HandshakeTest, AbortIsAcknowledged) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  EXPECT_EQ(client.run_option(option_abort).back().type, reply_ack);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(HandshakeTest, ProtocolViolationsCloseTheConnection) {
  TestClient& unknown_flags = connect_client();
  unknown_flags.exchange_greeting(1 << 7);
  TestClient& wrong_magic = connect_client();
  wrong_magic.exchange_greeting();
  wrong_magic.send_bytes(get_wire_bytes(OptionHeader{.magic = 1}));
  TestClient& oversized = connect_client();
  oversized.exchange_greeting();
  oversized.send_bytes(get_wire_bytes(OptionHeader{.option = option_go, .length = UINT32_MAX}));
  EXPECT_EQ(oversized.receive_option_replies().back().type, reply_error_invalid);
  simulator.run_for(1s);
  EXPECT_TRUE(unknown_flags.is_closed() && wrong_magic.is_closed() && oversized.is_closed());
}

TEST_F(HandshakeTest, LongOptionsAreSkippedAndRefused) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.run_option(option_structured_reply);
  client.run_option(option_set_meta_context, make_context_query("disk", {allocation_context_name}));
  const Bytes data = make_random_bytes(mebibyte + 1);
  for (const auto& [option, expected_type] : {std::pair{1000U, reply_error_unsupported},
                                              {option_list, reply_error_invalid},
                                              {option_go, reply_error_too_big},
                                              {option_set_meta_context, reply_error_too_big}}) {
    EXPECT_EQ(client.run_option(option, data).back().type, expected_type) << option;
  }
  ASSERT_EQ(client.run_option(option_go, make_export_query("disk")).back().type, reply_ack);
  EXPECT_EQ(client.run_request({.command = command_block_status, .length = 1}).error, error_invalid)
      << "a failed option_set_meta_context also replaces the selection";
}

TEST_F(HandshakeTest, AcceptsPipelinedOptionsAndRequests) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.send_option(option_structured_reply);
  client.send_option(option_go, make_export_query("disk"));
  const uint64_t cookie = client.send_read(0, 100);
  EXPECT_EQ(client.receive_option_replies().back().type, reply_ack);
  EXPECT_EQ(client.receive_option_replies().back().type, reply_ack);
  EXPECT_EQ(client.receive_reply(cookie).data, Bytes(100));
}

TEST_F(HandshakeTest, TimeoutAppliesOnlyToTheClientsTurnInTheHandshake) {
  TestClient& idle = open_client();
  TestClient& silent = connect_client();
  TestClient& waiting = connect_client();
  waiting.exchange_greeting();
  get_manager().hold_operations();
  waiting.send_option(option_go, make_export_query("disk"));
  simulator.run_for(3 * limits.handshake_timeout);
  EXPECT_TRUE(silent.is_closed());
  get_manager().release_operations();
  EXPECT_EQ(waiting.receive_option_replies().back().type, reply_ack);
  EXPECT_EQ(idle.run_flush().error, 0);
}

TEST_F(HandshakeTest, WaitsForAnEpoch) {
  end_epoch();
  TestClient& client = connect_client();
  TestClient& departed = connect_client();
  for (TestClient* each : {&client, &departed}) {
    each->exchange_greeting();
    each->send_option(option_go, make_export_query("disk"));
  }
  simulator.run_for(1s);
  departed.close_stream();
  wait_for_connection_count(1);
  EXPECT_FALSE(client.has_input());
  start_epoch();
  EXPECT_EQ(client.receive_option_replies().back().type, reply_ack);
}

TEST_F(HandshakeTest, OpenThatIsInterruptedByFencingContinuesInTheNextEpoch) {
  TestClient& client = connect_client();
  client.exchange_greeting();
  get_manager().hold_operations();
  client.send_option(option_go, make_export_query("disk"));
  wait_for_held_operations(1);
  end_epoch();
  start_epoch();
  EXPECT_EQ(client.receive_option_replies().back().type, reply_ack);
  EXPECT_EQ(client.run_flush().error, 0);
}

TEST_F(HandshakeTest, ClosesTheDiskOfAClientThatLeftDuringTheOpen) {
  // A client that leaves during the lookup of the name does not count as an open.
  for (const bool has_open_started : {false, true}) {
    TestClient& client = connect_client();
    client.exchange_greeting();
    get_manager().hold_operations();
    client.send_option(option_go, make_export_query("disk"));
    wait_for_held_operations(1);
    if (has_open_started) {
      get_manager().release_held_operations();
      wait_for_held_operations(1);
    }
    client.close_stream();
    get_manager().release_operations();
    wait_for_connection_count(0);
    EXPECT_EQ(get_disk().history.open_count, has_open_started ? 1 : 0);
    EXPECT_EQ(get_manager().get_handle_count(), 0);
  }
}

}  // namespace
}  // namespace fencevol::nbd
