#include "unit/nbd/server_fixture.h"

namespace fencevol::nbd {
namespace {

// The parameter selects structured replies.
class TransmissionTest : public ServerFixture, public testing::WithParamInterface<bool> {
 protected:
  TestClient& open_disk() { return open_client("disk", GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(ReplyTypes, TransmissionTest, testing::Bool());

TEST_P(TransmissionTest, TransfersTheMaximumPayloadAtAnOddOffset) {
  TestClient& client = open_disk();
  const Bytes data = make_random_bytes(max_payload_size);
  EXPECT_EQ(client.run_write(4097, data).error, 0);
  EXPECT_TRUE(has_disk_data(4097, data));
  EXPECT_TRUE(client.run_read(4097, data.size()).data == data);
  wait_until([&] { return get_server().get_memory_usage() == 0; });
}

TEST_P(TransmissionTest, AnswersConcurrentRequestsOfMixedSizes) {
  constexpr uint64_t region_size = 4 * mebibyte;
  TestClient& client = open_disk();
  get_disk().data = make_random_bytes(disk_size);
  Random& random = simulator.get_random();
  for (int round = 0; round < 30; ++round) {
    std::vector<std::tuple<uint64_t, uint64_t, Bytes>> requests;  // Cookie, offset, written data.
    for (uint64_t region = 0; region < disk_size; region += region_size) {
      const uint64_t length = random.draw_between(1, random.draw_chance(0.3) ? 3 * mebibyte : 9000);
      const uint64_t offset = region + random.draw_between(0, region_size - length);
      const Bytes data = make_random_bytes(random.draw_chance(0.5) ? length : 0);
      const uint16_t flags = random.draw_chance(0.3) ? command_flag_fua : 0;
      requests.emplace_back(
          data.empty() ? client.send_read(offset, length) : client.send_write(offset, data, flags),
          offset, data);
    }
    for (const auto& [cookie, offset, data] : requests) {
      const Reply reply = client.receive_reply(cookie);
      ASSERT_EQ(reply.error, 0);
      ASSERT_TRUE(has_disk_data(offset, data.empty() ? reply.data : data));
    }
  }
}

TEST_P(TransmissionTest, FlushAndFuaAreAnsweredAfterTheFlush) {
  TestClient& client = open_disk();
  client.run_write(0, Bytes(10, 1));
  EXPECT_TRUE(get_disk().has_unflushed_writes);
  client.run_flush();
  EXPECT_FALSE(get_disk().has_unflushed_writes);
  for (const uint16_t command : {command_write, command_trim, command_write_zeroes}) {
    const Bytes payload(command == command_write ? 3 * mebibyte : 0);
    const RequestHeader header{
        .flags = command_flag_fua, .command = command, .length = 3 * mebibyte};
    EXPECT_EQ(client.run_request(header, payload).error, 0);
    EXPECT_FALSE(get_disk().has_unflushed_writes) << command;
  }
  EXPECT_EQ(client.run_request({.flags = command_flag_fua, .command = command_flush}).error, 0);
  EXPECT_EQ(client.run_request({.flags = command_flag_fua, .length = 1}).data.size(), 1);
}

TEST_P(TransmissionTest, InvalidRequestsFailAndLeaveTheConnectionUsable) {
  const std::pair<RequestHeader, uint32_t> cases[] = {
      {{.command = 5, .length = 1}, error_invalid},
      {{.command = 999}, error_invalid},
      {{.command = command_read}, error_invalid},
      {{.command = command_write}, error_invalid},
      {{.flags = 1 << 9, .command = command_write, .length = 5000}, error_invalid},
      {{.flags = command_flag_no_hole, .command = command_trim, .length = 1}, error_invalid},
      {{.command = command_flush, .length = 1}, error_invalid},
      {{.command = command_read, .offset = disk_size - 1, .length = 2}, error_invalid},
      {{.command = command_read, .offset = UINT64_MAX, .length = 2}, error_invalid},
      {{.command = command_read, .length = max_payload_size + 1}, error_invalid},
      {{.command = command_write, .length = max_payload_size + 1}, error_invalid},
      {{.command = command_write, .offset = disk_size - 1, .length = 2}, error_no_space},
      {{.command = command_write_zeroes, .length = UINT32_MAX}, error_no_space},
      {{.command = command_trim, .length = UINT32_MAX}, error_invalid},
      {{.command = command_block_status, .offset = disk_size, .length = 1}, error_invalid}};
  TestClient& client = open_disk();
  for (const auto& [header, expected_error] : cases) {
    const Bytes payload(header.command == command_write ? header.length.value() : 0, 7);
    const Reply reply = client.run_request(header, payload);
    EXPECT_EQ(reply.error, expected_error) << header.command << " " << header.length;
    EXPECT_EQ(reply.message.empty(), !GetParam());
  }
  EXPECT_TRUE(get_disk().allocated_extents.empty());
  EXPECT_EQ(client.run_read(disk_size - 1, 1).data, Bytes(1));
}

TEST_P(TransmissionTest, WriteFailsIfAnyPartFails) {
  TestClient& client = open_disk();
  get_disk().failing_offset = 2 * mebibyte;
  get_disk().failure_code = ErrorCode::no_space;
  EXPECT_EQ(client.run_write(0, Bytes(20 * mebibyte), command_flag_fua).error, error_no_space);
  EXPECT_EQ(client.run_flush().error, 0);
}

TEST_P(TransmissionTest, ReadThatFailsMidwayNeverSucceeds) {
  TestClient& client = open_disk();
  get_disk().failing_offset = 2 * mebibyte;
  EXPECT_EQ(client.run_read(2 * mebibyte, 4 * mebibyte).error, error_io);
  if (GetParam()) {
    EXPECT_EQ(client.run_read(0, 20 * mebibyte).error, error_io);
    EXPECT_EQ(client.run_read(0, 1).error, 0);
  } else {
    EXPECT_THROW(client.run_read(0, 20 * mebibyte), std::runtime_error);
    EXPECT_TRUE(client.is_closed());
  }
}

TEST_P(TransmissionTest, DisconnectAndWrongMagicCloseAfterEarlierRequests) {
  for (const RequestHeader header : {RequestHeader{.command = command_disconnect}, {.magic = 1}}) {
    TestClient& client = open_disk();
    const uint64_t write = client.send_write(0, Bytes(100, 1));
    const uint64_t read = client.send_read(mebibyte, 5 * mebibyte);
    client.send_request(header);
    client.send_write(0, Bytes(100, 2));
    ASSERT_TRUE(client.wait_for_close());
    EXPECT_FALSE(get_disk().has_unflushed_writes);
    EXPECT_EQ(client.receive_reply(write).error, 0);
    EXPECT_EQ(client.receive_reply(read).data.size(), 5 * mebibyte);
    EXPECT_TRUE(has_disk_data(0, Bytes(100, 1)));
  }
}

// I7
TEST_P(TransmissionTest, ProbeDiscardsTheUnreadRequestsOfAClosedClient) {
  limits.max_requests_per_connection = 2;
  kill_and_restart_host();
  TestClient& client = open_disk();
  get_manager().hold_operations();
  for (uint64_t offset = 0; offset < 10; ++offset) {
    client.send_write(offset, Bytes{1});
  }
  wait_for_held_operations(2);
  EXPECT_EQ(get_manager().probe_handles(), 0);
  client.close_stream();
  EXPECT_EQ(get_manager().probe_handles(), 1);
  simulator.run_for(10s);
  EXPECT_EQ(get_manager().get_handle_count(), 1);

  get_manager().release_operations();
  wait_for_connection_count(0);
  EXPECT_TRUE(has_disk_data(0, Bytes{1, 1, 0, 0, 0, 0, 0, 0, 0, 0}));
  EXPECT_FALSE(get_disk().has_unflushed_writes);
}

TEST_P(TransmissionTest, PartialPayloadOfAClosedClientIsNotWritten) {
  TestClient& client = open_disk();
  client.send_request({.command = command_write, .length = 8192}, Bytes(5000, 1));
  simulator.run_for(1s);
  client.close_stream();
  wait_for_connection_count(0);
  EXPECT_TRUE(has_disk_data(0, Bytes(8192)));
  EXPECT_EQ(get_server().get_memory_usage(), 0);
}

using AllocationTest = ServerFixture;

TEST_F(AllocationTest, BlockStatusFollowsWritesTrimsAndZeroes) {
  using Descriptors = std::vector<std::pair<uint32_t, uint32_t>>;
  constexpr uint32_t hole = allocation_flag_hole | allocation_flag_zero;
  TestClient& client = open_client();
  client.run_write(0, Bytes(6 * mebibyte, 1));
  client.run_request({.command = command_trim, .offset = 2 * mebibyte, .length = mebibyte});
  client.run_request({.command = command_write_zeroes, .offset = 3 * mebibyte, .length = mebibyte});
  client.run_request({.flags = command_flag_no_hole,
                      .command = command_write_zeroes,
                      .offset = 5 * mebibyte,
                      .length = 2 * mebibyte});
  RequestHeader header{.command = command_block_status, .offset = 100, .length = 9 * mebibyte};
  EXPECT_EQ(client.run_request(header).descriptors, (Descriptors{{2 * mebibyte - 100, 0},
                                                                 {2 * mebibyte, hole},
                                                                 {3 * mebibyte, 0},
                                                                 {2 * mebibyte + 100, hole}}));
  header.flags = command_flag_req_one;
  EXPECT_EQ(client.run_request(header).descriptors, (Descriptors{{2 * mebibyte - 100, 0}}));
}

}  // namespace
}  // namespace fencevol::nbd
