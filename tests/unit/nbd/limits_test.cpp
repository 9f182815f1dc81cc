#include "known_bugs/known_bug.h"
#include "protocol/application_wire.h"
#include "unit/nbd/server_fixture.h"

namespace fencevol::nbd {
namespace {

class LimitsTest : public ServerFixture {
 protected:
  // Runs the simulator for a second, and returns the highest memory usage of the server.
  size_t measure_peak_memory() {
    size_t peak = 0;
    std::ignore = simulator.run_until(
        [&] {
          peak = std::max(peak, get_server().get_memory_usage());
          return false;
        },
        1s);
    return peak;
  }

  // Starts a process that requests large reads on many connections, and takes no reply.
  void stall_process() {
    SimulatedProcess& process = start_client_process();
    for (int index = 0; index < 32; ++index) {
      TestClient& client = connect_client(process);
      ASSERT_EQ(client.open_export("disk").type, reply_ack);
      client.get_stream().pause_input();
      client.send_read(0, 16 * mebibyte);
    }
    simulator.run_for(1s);
  }

  // Reads `length` bytes as another process. Returns how many the server reads at a time.
  size_t measure_read_part_size(uint32_t length) {
    TestClient& reader = open_client();
    const size_t initial_usage = get_server().get_memory_usage();
    get_manager().hold_operations();
    const uint64_t cookie = reader.send_read(0, length);
    simulator.run_for(1s);
    const size_t usage = get_server().get_memory_usage();
    get_manager().release_operations();
    EXPECT_EQ(reader.receive_reply(cookie).data.size(), length);
    return usage - std::min(usage, initial_usage);
  }
};

TEST_F(LimitsTest, ClientThatDoesNotReadIsBoundedAndServedLater) {
  TestClient& client = open_client();
  client.get_stream().pause_input();
  std::vector<uint64_t> cookies(4);
  for (uint64_t& cookie : cookies) {
    cookie = client.send_read(0, max_payload_size);
  }
  get_manager().hold_operations();
  EXPECT_GT(measure_peak_memory(), limits.connection_memory / 2);
  get_manager().release_operations();
  const size_t peak = measure_peak_memory();
  EXPECT_LE(peak, limits.connection_memory);
  client.get_stream().resume_input();
  for (const uint64_t cookie : cookies) {
    EXPECT_EQ(client.receive_reply(cookie).data.size(), max_payload_size);
  }
}

TEST_F(LimitsTest, StalledClientsDoNotBlockAnother) {
  constexpr size_t stalled_count = 60;
  for (size_t index = 0; index < stalled_count; ++index) {
    TestClient& stalled = open_client("disk", index % 3 != 0);
    stalled.get_stream().pause_input();
    if (index % 2 == 0) {
      stalled.send_read(0, max_payload_size);
    } else {
      stalled.send_request({.command = command_write, .length = max_payload_size}, Bytes(100));
    }
  }
  const size_t peak = measure_peak_memory();
  EXPECT_GT(peak, limits.host_memory - mebibyte);
  EXPECT_LE(peak, limits.host_memory + stalled_count * limits.guaranteed_memory);

  for (const bool is_structured : {true, false}) {
    TestClient& client = open_client("disk", is_structured);
    const Bytes data = make_random_bytes(3 * mebibyte);
    EXPECT_EQ(client.run_write(777, data).error, 0);
    EXPECT_TRUE(client.run_read(777, data.size()).data == data);
  }
  client_process->kill_process();
  wait_for_connection_count(0);
  EXPECT_EQ(get_server().get_memory_usage(), 0);
}

TEST_F(LimitsTest, ConnectionsGetOneBlockEachOnceTheReserveIsTaken) {
  constexpr size_t stalled_count = 200;
  limits.host_memory = 2 * mebibyte;
  limits.reserve_memory = 256 * kibibyte;
  kill_and_restart_host();
  std::vector<TestClient*> stalled_clients(stalled_count);
  std::ranges::generate(stalled_clients, [this] { return &open_client(); });
  get_manager().hold_operations();
  for (TestClient* stalled : stalled_clients) {
    stalled->send_request({.command = command_write, .length = max_payload_size},
                          Bytes(64 * kibibyte));
  }
  EXPECT_LE(measure_peak_memory(),
            limits.host_memory + limits.reserve_memory + stalled_count * 5 * kibibyte);
  get_manager().release_operations();
  TestClient& client = open_client();
  constexpr uint64_t offset = mebibyte + 777;  // Beyond what the stalled clients write.
  const Bytes data = make_random_bytes(mebibyte);
  EXPECT_EQ(client.run_write(offset, data).error, 0);
  EXPECT_TRUE(client.run_read(offset, data.size()).data == data);
}

// An unlock, which is charged like the atomic operation, waits for such a write.
TEST_F(LimitsTest, StartedWriteDoesNotWaitForTheMemoryOfAnApplicationRequest) {
  limits.host_memory = 0;
  limits.reserve_memory = block_size;
  kill_and_restart_host();
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.run_option(option_structured_reply);
  client.run_option(option_applications, get_wire_bytes(Big32(application_protocol_version)));
  ASSERT_EQ(client.run_option(option_go, make_export_query("disk")).back().type, reply_ack);
  get_manager().hold_operations();
  client.send_request({.command = command_set_bit, .length = 1}, Bytes(1));
  const uint64_t cookie = client.send_write(0, Bytes(2 * block_size));
  simulator.run_for(1s);
  EXPECT_EQ(get_manager().get_held_count(), 2);
  get_manager().release_operations();
  EXPECT_EQ(client.receive_reply(cookie).error, 0);
}

TEST_F(LimitsTest, RequestsInProgressAreBounded) {
  TestClient& client = open_client();
  get_manager().hold_operations();
  std::vector<uint64_t> cookies(10000);
  for (uint64_t& cookie : cookies) {
    cookie = client.send_request({.command = command_flush});
  }
  simulator.run_for(1s);
  EXPECT_EQ(get_manager().get_held_count(), limits.max_requests_per_connection);
  get_manager().release_operations();
  for (const uint64_t cookie : cookies) {
    ASSERT_EQ(client.receive_reply(cookie).error, 0);
  }
}

// K983.
TEST_F(LimitsTest, UnreadBitmapRepliesAreBounded) {
  constexpr uint32_t length = 16 * mebibyte;
  constexpr size_t bitmap_count = 30;
  create_disk("disk@newest", length);
  TestClient& client = open_bitmap_client("disk@newest", bitmap_count);
  client.get_stream().pause_input();
  std::vector<uint64_t> cookies(16);
  for (uint64_t& cookie : cookies) {
    cookie = client.send_request({.command = command_block_status, .length = length});
  }
  EXPECT_LE(measure_peak_memory(), limits.connection_memory);
  client.get_stream().resume_input();
  for (const uint64_t cookie : cookies) {
    EXPECT_EQ(client.receive_reply(cookie).descriptors.size(), bitmap_count * length / block_size);
  }
}

// K1531. Each of these takes at least a block's size in the layers below the server.
TEST_F(LimitsTest, ShortReadsAndTheExtentsOfZeroingsAreCharged) {
  constexpr size_t client_count = 32;
  limits.host_memory = mebibyte;
  limits.reserve_memory = 0;
  constexpr size_t max_count = mebibyte / block_size + client_count;
  for (const uint16_t command : {command_read, command_write_zeroes}) {
    kill_and_restart_host();
    client_process = &start_client_process();  // The restart has made the earlier one stale.
    std::vector<TestClient*> clients(client_count);
    std::ranges::generate(clients, [this] { return &open_client(); });
    get_manager().hold_operations();
    const uint32_t length = command == command_read ? 1 : disk_size;
    for (TestClient* client : clients) {
      for (int index = 0; index < 64; ++index) {
        client->send_request({.command = command, .length = length});
      }
    }
    simulator.run_for(1s);
    EXPECT_GE(get_manager().get_held_count(), client_count);
    EXPECT_LE(get_manager().get_held_count(), max_count);
    EXPECT_LE(get_disk().started_zeroing_size / extent_size, max_count);
  }
}

TEST_F(LimitsTest, ZeroingThatIsSplitCoversExactlyItsRange) {
  limits.host_memory = 0;
  kill_and_restart_host();
  std::ranges::fill(get_disk().data, 1);
  constexpr uint32_t offset = 777;
  constexpr uint32_t length = 9 * mebibyte;
  const RequestHeader header{.command = command_write_zeroes, .offset = offset, .length = length};
  EXPECT_EQ(open_client().run_request(header).error, 0);
  EXPECT_TRUE(has_disk_data(offset, Bytes(length)));
  EXPECT_EQ(std::ranges::count(get_disk().data, 0), length);
}

// K1259.
TEST_F(LimitsTest, ZeroingOfAClosedConnectionIsCancelledUnlessADisconnectFollowsIt) {
  for (const bool sends_disconnect : {true, false}) {
    TestClient& client = open_client();
    get_manager().hold_operations();
    client.send_request({.command = command_write_zeroes, .length = 8 * mebibyte});
    if (sends_disconnect) {
      client.send_request({.command = command_disconnect});
    }
    simulator.run_for(1s);
    client.close_stream();
    simulator.run_for(1s);
    get_manager().probe_handles();
    simulator.run_for(1s);
    EXPECT_EQ(get_disk().has_cancelled_modifications, !sends_disconnect);
    get_manager().release_operations();
    wait_for_connection_count(0);
  }
}

// K971: as a proxy with blocking sends, the client reads no reply until it has sent everything.
class BlockingSenderTest : public LimitsTest,
                           public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  static constexpr uint32_t pair_count = 8;
  static constexpr uint32_t read_length = 3 * mebibyte;
  static constexpr uint64_t write_offset = 32 * mebibyte;

  TestClient& send_requests() {
    const auto [is_structured, has_memory] = GetParam();
    limits.host_memory = has_memory ? limits.host_memory : 0;
    limits.reserve_memory = 0;
    kill_and_restart_host();
    initial_data = make_random_bytes(pair_count * read_length);
    std::ranges::copy(initial_data, get_disk().data.begin());
    payload = make_random_bytes(mebibyte);
    TestClient& client = open_client("disk", is_structured);
    client.get_stream().pause_input();
    for (uint64_t index = 0; index < pair_count; ++index) {
      read_cookies.push_back(client.send_read(index * read_length, read_length));
      write_cookies.push_back(client.send_write(write_offset + index * mebibyte, payload));
    }
    const size_t max_memory = (has_memory ? limits.connection_memory : 0) + 32 * kibibyte;
    wait_until([&] {
      EXPECT_LE(get_server().get_memory_usage(), max_memory);
      return client.get_stream().get_queued_bytes() == 0;
    });
    return client;
  }

  void receive_replies(TestClient& client) {
    client.get_stream().resume_input();
    for (uint64_t index = 0; index < pair_count; ++index) {
      const ByteView expected = ByteView(initial_data).subspan(index * read_length, read_length);
      EXPECT_TRUE(std::ranges::equal(client.receive_reply(read_cookies[index]).data, expected));
      EXPECT_EQ(client.receive_reply(write_cookies[index]).error, 0);
      EXPECT_TRUE(has_disk_data(write_offset + index * mebibyte, payload));
    }
  }

  Bytes initial_data;
  Bytes payload;
  std::vector<uint64_t> read_cookies;
  std::vector<uint64_t> write_cookies;
};

TEST_P(BlockingSenderTest, GetsEveryReplyEvenAfterItsDisconnect) {
  limits.close_timeout = 1min;
  TestClient& client = send_requests();
  client.send_request({.command = command_disconnect});
  simulator.run_for(1s);
  receive_replies(client);
  wait_for_connection_count(0);
}

TEST_P(BlockingSenderTest, LeavesNoMemoryBehindAtItsExit) {
  send_requests().close_stream();
  wait_for_connection_count(0);
  EXPECT_EQ(get_server().get_memory_usage(), 0);
}

TEST_P(BlockingSenderTest, GetsNoOtherReplyAsTheDataOfAFailedRead) {
  TestClient& client = send_requests();
  get_disk().failing_offset = pair_count * read_length - 1;
  client.get_stream().resume_input();
  for (uint32_t index = 0; index + 1 < pair_count; ++index) {
    EXPECT_EQ(client.receive_reply(read_cookies[index]).data.size(), read_length);
  }
  const uint64_t cookie = client.send_request({.command = command_flush});
  if (std::get<0>(GetParam())) {
    EXPECT_EQ(client.receive_reply(read_cookies.back()).error, error_io);
    EXPECT_EQ(client.receive_reply(cookie).error, 0);
    return;
  }
  client.get_stream().pause_input();
  simulator.run_for(1s);
  client.get_stream().resume_input();
  ASSERT_TRUE(client.wait_for_close());
  Bytes input;
  while (client.has_input()) {
    input.push_back(client.receive_bytes(1).front());
  }
  const ByteView expected = ByteView(initial_data).last(read_length);
  const auto data = std::ranges::search(input, expected.first(16)).begin();
  ASSERT_NE(data, input.end());
  EXPECT_EQ(std::mismatch(data, input.end(), expected.begin(), expected.end()).first, input.end());
}

INSTANTIATE_TEST_SUITE_P(RepliesAndMemory, BlockingSenderTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(LimitsTest, ErrorRepliesAreBounded) {
  limits.connection_memory = 2 * mebibyte;
  kill_and_restart_host();
  TestClient& client = open_client();
  client.get_stream().pause_input();
  for (int index = 0; index < 100000; ++index) {
    client.send_bytes(get_wire_bytes(RequestHeader{.command = 999}));
  }
  const size_t peak = measure_peak_memory();
  EXPECT_GT(peak, mebibyte);
  EXPECT_LE(peak, limits.connection_memory);
}

TEST_F(LimitsTest, OptionRepliesAreBounded) {
  NetworkOptions& options = simulator.get_network().get_options();
  options.max_buffer_size = options.min_buffer_size;
  TestClient& client = connect_client();
  client.exchange_greeting();
  client.get_stream().pause_input();
  for (int index = 0; index < 5000; ++index) {
    client.send_option(1000);
  }
  EXPECT_LE(measure_peak_memory(), kibibyte);
  wait_for_connection_count(0);
}

TEST_F(LimitsTest, ConnectionsAreBoundedPerProcessAndPerHost) {
  limits.max_connections_per_process = 2;
  limits.max_connections = 3;
  kill_and_restart_host();
  TestClient& first = open_client();
  open_client();
  EXPECT_THROW(connect_client().exchange_greeting(), std::runtime_error);
  EXPECT_EQ(connect_client(start_client_process()).open_export("disk").type, reply_ack);
  EXPECT_THROW(connect_client(start_client_process()).exchange_greeting(), std::runtime_error);
  first.close_stream();
  wait_for_connection_count(2);
  open_client();
}

TEST_F(LimitsTest, CloseTimeoutExcludesTheWaitForTheCluster) {
  TestClient& client = open_client();
  get_manager().hold_operations();
  const uint64_t cookie = client.send_read(0, 4 * mebibyte);
  client.send_request({.command = command_disconnect});
  client.get_stream().pause_input();
  simulator.run_for(limits.close_timeout * 9 / 10);
  get_manager().release_operations();
  simulator.run_for(limits.close_timeout / 2);
  client.get_stream().resume_input();
  EXPECT_EQ(client.receive_reply(cookie).data.size(), 4 * mebibyte);
}

// K1600, N3.
TEST_F(LimitsTest, DisconnectDoesNotStartTheCloseTimeoutOfDeferredReads) {
  for (const bool is_structured : {true, false}) {
    TestClient& client = open_client("disk", is_structured);
    client.get_stream().pause_input();
    std::vector<uint64_t> cookies(16);
    std::ranges::generate(cookies, [&] { return client.send_read(0, 2 * mebibyte); });
    client.send_request({.command = command_disconnect});
    simulator.run_for(2 * limits.close_timeout);
    ASSERT_EQ(get_server().get_connection_count(), 1);
    client.get_stream().resume_input();
    for (const uint64_t cookie : cookies) {
      EXPECT_EQ(client.receive_reply(cookie).data.size(), 2 * mebibyte);
    }
    wait_for_connection_count(0);
  }
}

TEST_F(LimitsTest, StalledClientsDoNotBlockAShutdown) {
  TestClient& reader = open_client();
  reader.get_stream().pause_input();
  reader.send_read(0, max_payload_size);
  open_client().send_request({.command = command_write, .length = 100}, Bytes(50));
  connect_client().exchange_greeting();
  simulator.run_for(1s);
  const Duration start_time = simulator.get_time();
  stop_host_cleanly();
  EXPECT_LT(simulator.get_time() - start_time, limits.close_timeout + 1s);
}

TEST_F(LimitsTest, UnreadRepliesOfOneProcessDoNotSplitTheReadsOfAnother) {
  stall_process();
  ASSERT_GT(get_server().get_memory_usage(), limits.host_memory - mebibyte);
  EXPECT_GE(measure_read_part_size(mebibyte), mebibyte);
  for (int index = 0; index < 2; ++index) {
    stall_process();
    EXPECT_GE(measure_read_part_size(mebibyte / 2), mebibyte / 2) << index;
  }
  stall_process();
  EXPECT_LE(get_server().get_memory_usage(),
            limits.host_memory + limits.isolation_memory + limits.reserve_memory + mebibyte);
}

TEST_F(LimitsTest, UnreadRepliesOfTenProcessesDoNotSplitTheReadsOfAnother) {
  for (int index = 0; index < 10; ++index) {
    stall_process();
  }
  constexpr uint32_t length = 64 * kibibyte;
  const size_t part_size = measure_read_part_size(length);
  expect_bug("K51", part_size < length, fmt::format("a read has parts of {} bytes", part_size));
}

}  // namespace
}  // namespace fencevol::nbd
