// K980: whatever has arrived, one iteration of the host's loop starts a bounded part of it.
#include "unit/nbd/server_fixture.h"

namespace fencevol::nbd {
namespace {

class BoundedTurnsTest : public ServerFixture {
 protected:
  // Resumes the host. Returns the most operations that one iteration has started, of `count`.
  size_t measure_largest_burst(size_t count) {
    get_manager().hold_operations();
    simulator.run_for(1s);
    host_process->resume_process();
    size_t largest_burst = 0;
    size_t previous_count = 0;
    wait_until([&] {
      const size_t held_count = get_manager().get_held_count();
      largest_burst =
          std::max(largest_burst, held_count - std::exchange(previous_count, held_count));
      return held_count == count;
    });
    return largest_burst;
  }
};

TEST_F(BoundedTurnsTest, PipelinedTrimsStartInSeveralIterations) {
  limits.host_memory = gibibyte;  // Otherwise the memory limits the running trims.
  kill_and_restart_host();
  std::vector<TestClient*> clients(16);
  std::ranges::generate(clients, [this] { return &open_client(); });
  host_process->pause_process();
  for (TestClient* client : clients) {
    for (size_t index = 0; index < limits.max_requests_per_connection; ++index) {
      client->send_request({.command = command_trim, .length = block_size});
    }
  }
  EXPECT_LT(measure_largest_burst(clients.size() * limits.max_requests_per_connection), 1000);
}

TEST_F(BoundedTurnsTest, ABurstOfOpensStartsInSeveralIterations) {
  std::vector<TestClient*> clients(3000);
  for (TestClient*& client : clients) {
    client = &connect_client();
    client->exchange_greeting();
  }
  host_process->pause_process();
  for (TestClient* client : clients) {
    client->send_option(option_go, make_export_query("disk"));
  }
  EXPECT_LT(measure_largest_burst(clients.size()), 1000);
}

TEST_F(BoundedTurnsTest, TheContextsOfBitmapQueriesStartInSeveralIterations) {
  constexpr size_t request_count = 100;
  limits.host_memory = limits.connection_memory = gibibyte;
  kill_and_restart_host();
  constexpr size_t bitmap_count = 30;
  create_disk("disk@newest", mebibyte);
  TestClient& client = open_bitmap_client("disk@newest", bitmap_count);
  host_process->pause_process();
  for (size_t index = 0; index < request_count; ++index) {
    client.send_request({.command = command_block_status, .length = block_size});
  }
  EXPECT_LT(measure_largest_burst(request_count * bitmap_count), 1000);
}

}  // namespace
}  // namespace fencevol::nbd
