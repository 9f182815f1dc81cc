#include <gtest/gtest.h>

#include "simulation/application_client.h"
#include "simulation/seed_run.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

// Passing runs prove little unless they reach these paths. Seeds are added until all are reached.
TEST(ApplicationSeedTest, RunsReachModeChangesResendsAndLockLoss) {
  std::set<std::string> missing_counters{
      "application.bit_allocated",        "application.compare_failed",
      "application.lock_granted",         "disk.lock_released_by_close",
      "lock.enter_direct_mode",           "lock.leave_direct_mode",
      "nbd.lock_lost_by_fencing",         "nbd.lock_wait_cancelled",
      "nbd.lock_wait_cancelled_by_close", "shard.duplicate_direct_request"};
  for (uint64_t seed = 1; seed <= 200 && !missing_counters.empty(); ++seed) {
    const RunResult result =
        run_seed(seed, {.profile = FaultProfile::concurrent, .has_applications = true});
    ASSERT_FALSE(result.violation) << format_report(seed, result);
    std::erase_if(missing_counters,
                  [&](const std::string& name) { return result.counters.at(name) > 0; });
  }
  EXPECT_EQ(missing_counters, std::set<std::string>{});
}

class ApplicationScenario : public Scenario {
 protected:
  ApplicationClient& open_application(size_t host) {
    SimulatedProcess& process = get_host(host).machine.start_process("application");
    auto& client = process.create_object<ApplicationClient>(process);
    EXPECT_TRUE(run_in_process(client, client.open_disk(history.disks[disk].name)));
    return client;
  }

  template <class Value>
  Value run_in_process(ApplicationClient& client, Task<Value> task) {
    std::optional<Value> result;
    client.get_loop().post([&] {
      client.get_tasks().spawn(std::move(task), [&](Value value) { result = std::move(value); });
    });
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }, 60s));
    return result.value();
  }

  ApplicationReply run_command(ApplicationClient& client, nbd::RequestHeader header,
                               Bytes payload) {
    return run_in_process(client, client.run_request(header, std::move(payload)));
  }

  // Returns the lock's cookie.
  uint64_t send_lock_request(ApplicationClient& client) {
    std::optional<uint64_t> cookie;
    client.get_loop().post([&] {
      cookie = client.send_request({.command = nbd::command_lock}, Bytes{0, 0, 0, 0, 0, 0, 0, 1});
    });
    EXPECT_TRUE(simulator.run_until([&] { return client.has_promise(); }, 60s));
    return cookie.value();
  }

  ApplicationReply lock_first_byte(ApplicationClient& client) {
    return run_command(client, {.command = nbd::command_lock}, {0, 0, 0, 0, 0, 0, 0, 1});
  }
};

TEST_F(ApplicationScenario, MalformedCommandsAreRefused) {
  ApplicationClient& client = open_application(0);
  const std::vector<std::pair<nbd::RequestHeader, Bytes>> requests{
      {{.command = nbd::command_lock}, Bytes(7, 1)},
      {{.flags = 4, .command = nbd::command_lock}, {0, 0, 0, 0, 0, 0, 0, 1}},
      {{.command = nbd::command_unlock, .offset = 77}, {}},
      {{.command = nbd::command_compare_and_write}, {}},
      {{.command = nbd::command_compare_and_write}, Bytes(3)},
      {{.command = nbd::command_compare_and_write, .offset = UINT64_MAX}, Bytes(2)},
      {{.command = nbd::command_set_bit}, {8}},
      {{.command = nbd::command_set_bit}, {}},
      {{.flags = 1, .command = nbd::command_clear_bit}, {0}}};
  for (const auto& [header, payload] : requests) {
    EXPECT_EQ(run_command(client, header, payload).error, nbd::error_invalid) << header.command;
  }
  EXPECT_NE(lock_first_byte(client).value, 0);
  // A payload above the maximum closes the connection.
  const Bytes payload(nbd::max_application_payload_size + 2);
  EXPECT_EQ(run_command(client, {.command = nbd::command_compare_and_write}, payload).error,
            nbd::error_io);
}

TEST_F(ApplicationScenario, FenceByCommandWaitsForThePromise) {
  ApplicationClient& holder = open_application(0);
  ApplicationClient& waiter = open_application(1);
  ASSERT_NE(lock_first_byte(holder).value, 0);
  allow_fence(0);
  TaskScope fence;
  fence.spawn(
      fence_host(cluster.get_controller_loop(), cluster.get_config(), get_host(0).get_name(), 60s),
      [](const auto&) {});
  EXPECT_NE(lock_first_byte(waiter).value, 0);
  EXPECT_FALSE(holder.has_promise());
}

TEST_F(ApplicationScenario, UnlockCancelsTheWaitsOfAnEndedClientForASilentHost) {
  ApplicationClient& holder = open_application(0);
  disk = simulator.run_task(cluster.create_disk(0, gibibyte, 10s));
  Client& writer = open_client(0);
  Client& reader = open_client(1);
  const CellValue value = save_blocks(writer, 0, 2);
  send_request(reader, OperationKind::read, CellRange::make_blocks(0, 2));
  const uint64_t cookie = send_lock_request(holder);
  simulator.run_for(100ms);

  get_host(1).process->pause_process();
  send_request(writer, OperationKind::write, CellRange::make_blocks(0));
  send_request(writer, OperationKind::trim, CellRange::make_blocks(1));
  send_request(writer, OperationKind::write, CellRange::make_blocks(blocks_per_extent));
  simulator.run_for(100ms);
  writer.get_process().kill_process();
  const Duration start_time = simulator.get_time();
  EXPECT_EQ(run_command(holder, {.command = nbd::command_unlock, .offset = cookie}, {}).error, 0);
  EXPECT_LT(simulator.get_time() - start_time, 100ms);

  get_host(1).process->resume_process();
  simulator.run_for(1s);
  EXPECT_EQ(read_block(reader, 0), value);
  EXPECT_EQ(read_block(reader, 1), value);
  // The grants that nobody has used are released again.
  save_blocks(reader, 0);
  save_blocks(reader, blocks_per_extent);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(ApplicationScenario, CleanStopWaitsForThePromise) {
  ApplicationClient& holder = open_application(0);
  ApplicationClient& waiter = open_application(1);
  ASSERT_NE(lock_first_byte(holder).value, 0);
  cluster.request_stop(get_host(0));
  EXPECT_NE(lock_first_byte(waiter).value, 0);
  EXPECT_FALSE(holder.has_promise());
  ASSERT_TRUE(simulator.run_until([&] { return !get_host(0).is_running(); }, 60s));
  cluster.start_node(get_host(0));
}

TEST_F(ApplicationScenario, PromiseContinuesThroughAFailover) {
  ApplicationClient& holder = open_application(0);
  ASSERT_NE(lock_first_byte(holder).value, 0);
  get_target(0).machine.cut_power();
  EXPECT_FALSE(simulator.run_until([&] { return !holder.has_promise(); }, 10s));
  const ApplicationReply reply =
      run_command(open_application(1), {.flags = nbd::lock_flag_try, .command = nbd::command_lock},
                  {0, 0, 0, 0, 0, 0, 0, 1});
  EXPECT_EQ(std::pair(reply.error, reply.value), std::pair(0U, uint64_t{0}));
  cluster.start_node(get_target(0));
}

}  // namespace
}  // namespace fencevol
