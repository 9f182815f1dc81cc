#include "runtime/net/spare_streams.h"

#include <gtest/gtest.h>

#include "base/counters.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

struct SpareStreamsCase {
  size_t client_count = 0;
  uint64_t attempt_count = 0;  // In 16 s of a cut, after its first 2 s.
  Duration max_connect_delay{};
};

class SpareStreamsTest : public testing::TestWithParam<SpareStreamsCase> {};

TEST_P(SpareStreamsTest, LaterAttemptsAreFurtherApartWithMoreClients) {
  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  network.get_options().max_retransmission_delay = 1min;
  const Endpoint endpoint{"server:1", 3};
  std::list<IdleStream> accepted;
  const auto listener = simulator.start_process("server").get_main_loop().listen(
      endpoint, [&accepted](auto stream) { accepted.emplace_back(std::move(stream), [] {}); });
  bool is_connected = false;
  SpareStreams spares(simulator.start_process("client").get_main_loop(), 100ms,
                      [&is_connected](auto) { is_connected = true; });
  const auto count_attempts = [&simulator](Duration duration) {
    const uint64_t initial_count = named_counter<"network.spare_stream_attempted">;
    simulator.run_for(duration);
    return static_cast<double>(named_counter<"network.spare_stream_attempted"> - initial_count);
  };

  network.cut_both_links(simulator.get_machine("client"), simulator.get_machine("server"));
  spares.start_attempts(endpoint, GetParam().client_count);
  EXPECT_GE(count_attempts(2s), 16);
  EXPECT_NEAR(count_attempts(16s), static_cast<double>(GetParam().attempt_count), 1);
  network.heal_all_links();
  EXPECT_TRUE(simulator.run_until([&] { return is_connected; }, GetParam().max_connect_delay));
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, SpareStreamsTest,
                         testing::Values(SpareStreamsCase{64, 160, 200ms},
                                         SpareStreamsCase{1024, 10, 1700ms}));

}  // namespace
}  // namespace fencevol
