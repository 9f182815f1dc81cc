#include "simulation/simulator/simulator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace fencevol {
namespace {

struct Peer final : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->set_handler(*this);
  }
  void send_bytes(ByteView data) const {
    std::ranges::copy(data, stream->append_output(data.size()).begin());
  }
  size_t on_data(ByteView data) override {
    received.insert(received.end(), data.begin(), data.end());
    return data.size();
  }
  void on_close(const Error& error) override { close_code = error.code; }
  void on_drain() override { ++drain_count; }

  std::unique_ptr<Stream> stream;
  Bytes received;
  std::optional<ErrorCode> close_code;
  size_t drain_count = 0;
};

class SimulatedStreamTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = *server_process.get_main_loop().listen(
        endpoint, [this](auto stream) { server.attach_stream(std::move(stream)); });
    client.attach_stream(client_process.get_main_loop().connect(endpoint));
    simulator.run_for(10ms);
  }

  Bytes make_random_bytes(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return simulator.get_random().draw_bits(); });
    return bytes;
  }

  Simulator simulator;
  SimulatedProcess& server_process = simulator.start_process("server");
  SimulatedProcess& client_process = simulator.start_process("client");
  Endpoint endpoint{"server:1", 3};
  std::unique_ptr<Listener> listener;
  Peer server;
  Peer client;
};

TEST_F(SimulatedStreamTest, PausedReceiverCausesBackpressure) {
  const Bytes data = make_random_bytes(4 * mebibyte);
  server.stream->pause_input();
  client.send_bytes(data);
  simulator.run_for(1s);
  EXPECT_GE(client.stream->get_queued_bytes(), 3 * mebibyte);
  EXPECT_EQ(client.drain_count, 0);
  server.stream->resume_input();
  simulator.run_for(1s);
  EXPECT_EQ(server.received, data);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_F(SimulatedStreamTest, BandwidthLimitsThroughput) {
  simulator.get_network()
      .get_link(client_process.get_machine(), server_process.get_machine())
      .conditions.bytes_per_second = 2 * mebibyte;
  client.send_bytes(make_random_bytes(4 * mebibyte));
  ASSERT_TRUE(simulator.run_until([&] { return server.received.size() == 4 * mebibyte; }));
  EXPECT_NEAR(simulator.get_time() / 1.0s, 2, 0.1);
}

TEST_F(SimulatedStreamTest, CutLinkHoldsOneDirectionUntilHealed) {
  simulator.get_network().cut_link(client_process.get_machine(), server_process.get_machine());
  client.send_bytes(Bytes{1});
  server.send_bytes(Bytes{2});
  simulator.run_for(1s);
  EXPECT_EQ(server.received, Bytes{});
  EXPECT_EQ(client.received, Bytes{2});
  simulator.get_network().heal_all_links();
  simulator.run_for(1s);
  EXPECT_EQ(server.received, Bytes{1});
}

TEST_F(SimulatedStreamTest, ResetClosesBothEnds) {
  simulator.get_network().reset_connections(client_process.get_machine(),
                                            server_process.get_machine());
  simulator.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::connection_closed);
  EXPECT_EQ(server.close_code, ErrorCode::connection_closed);
}

TEST_F(SimulatedStreamTest, KillResetsPeersAndRefusesConnections) {
  server_process.kill_process();
  Peer second;
  second.attach_stream(client_process.get_main_loop().connect(endpoint));
  simulator.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::connection_closed);
  EXPECT_EQ(second.close_code, ErrorCode::connection_refused);
  EXPECT_FALSE(server.close_code);
}

TEST_F(SimulatedStreamTest, PowerLossIsSilentUntilTheNextBoot) {
  server_process.get_machine().cut_power();
  client.send_bytes(Bytes{1});
  simulator.run_for(10s);
  EXPECT_FALSE(client.close_code);
  server_process.get_machine().restore_power();
  simulator.run_for(1s);
  EXPECT_EQ(client.close_code, ErrorCode::connection_closed);
}

TEST(SimulatedLoopTest, PausedProcessRunsItsTimersAfterResume) {
  Simulator simulator;
  SimulatedProcess& process = simulator.start_process("node");
  bool has_expired = false;
  const auto timer = process.get_main_loop().create_timer([&] { has_expired = true; });
  timer->start(1ms);
  process.pause_process();
  simulator.run_for(1s);
  EXPECT_FALSE(has_expired);
  process.resume_process();
  simulator.run_for(1ms);
  EXPECT_TRUE(has_expired);
}

TEST(SimulatedLoopTest, TimerFollowsTheDriftingClock) {
  Simulator simulator;
  SimulatedProcess& process = simulator.start_process("node");
  process.get_machine().get_clock().set_drift(-0.5);
  simulator.run_task(sleep_for(process.get_main_loop(), 1s));
  EXPECT_NEAR(simulator.get_time() / 1.0s, 2, 0.001);
}

TEST(SimulatedMachineTest, VolatileRegionSurvivesKillButNotPowerLoss) {
  Simulator simulator;
  const auto exchange_byte = [&](uint8_t value) {
    SimulatedProcess& process = simulator.start_process("node");
    const auto region = *process.map_volatile_region("/run/marker", 1);
    const uint8_t previous = std::exchange(region->get_bytes()[0], value);
    process.kill_process();
    region->get_bytes()[0] = 99;
    return previous;
  };
  EXPECT_EQ(exchange_byte(7), 0);
  EXPECT_EQ(exchange_byte(8), 7);
  simulator.get_machine("node").cut_power();
  EXPECT_EQ(exchange_byte(9), 0);
}

// Returns how many bytes of a completed one-page write survive a power loss.
size_t count_surviving_bytes(uint64_t seed, WriteMode mode, bool is_synced) {
  Simulator simulator(seed);
  SimulatedProcess& process = simulator.start_process("node");
  EXPECT_TRUE(process.create_file("/file", file_alignment));
  const AlignedBuffer buffer(file_alignment);
  std::ranges::fill(buffer.get_bytes(), 1);
  const auto file = *process.get_main_loop().open_file("/file");
  file->write(0, buffer.get_bytes(), mode, [&](Status) {
    if (is_synced) {
      file->sync([](Status) {});
    }
  });
  simulator.run_for(1s);
  process.get_machine().cut_power();
  process.get_machine().get_disk().get_file("/file").read_bytes(0, buffer.get_bytes());
  return std::ranges::count(buffer.get_bytes(), 1);
}

TEST(SimulatedDiskTest, PowerLossDropsOrTearsOnlyUnsyncedWrites) {
  std::set<size_t> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    EXPECT_EQ(count_surviving_bytes(seed, WriteMode::durable, false), file_alignment);
    EXPECT_EQ(count_surviving_bytes(seed, WriteMode::unsynced, true), file_alignment);
    outcomes.insert(count_surviving_bytes(seed, WriteMode::unsynced, false));
  }
  EXPECT_TRUE(outcomes.contains(0));
  EXPECT_TRUE(outcomes.contains(file_alignment));
  EXPECT_GT(outcomes.size(), 2);
}

}  // namespace
}  // namespace fencevol
