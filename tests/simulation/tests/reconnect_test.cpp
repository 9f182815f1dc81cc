#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class RepeatedResets : public Scenario {
 protected:
  RepeatedResets() {
    network.get_options().min_buffer_size = network.get_options().max_buffer_size = 8 * kibibyte;
    network.get_options().split_probability = 0;  // Small segments ignore the rate of a link.
  }

  // A write of 64 blocks takes 4 s at 64 KiB/s. Zero removes the limit.
  void limit_upload(size_t host, uint64_t bytes_per_second) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.get_link(get_host(host).machine, target->machine).conditions.bytes_per_second =
          bytes_per_second;
    }
  }

  void limit_download(size_t host, uint64_t bytes_per_second) {
    for (const ClusterNode* target : cluster.get_nodes(Role::target)) {
      network.get_link(target->machine, get_host(host).machine).conditions.bytes_per_second =
          bytes_per_second;
    }
  }

  // Host 0 pins its locks until the reply of 4 s has arrived. Returns the value of the blocks.
  CellValue start_slow_read(Client& holder, Client& waiter) {
    const CellValue value = save_blocks(waiter, 0, 64);
    limit_download(0, 64 * kibibyte);
    send_request(holder, OperationKind::read, CellRange::make_blocks(0, 64));
    simulator.run_for(200ms);
    return value;
  }

  // The same, but later sessions carry less than one block, so that splitting is of no use.
  CellValue start_stalled_read(Client& holder, Client& waiter) {
    const CellValue value = start_slow_read(holder, waiter);
    network.get_options().min_buffer_size = network.get_options().max_buffer_size = 2 * kibibyte;
    reset_interval = 40ms;
    return value;
  }

  // Resets the connections between `hosts` and reset_targets repeatedly, for at most `timeout`.
  void reset_until_answered(const std::vector<size_t>& hosts, const PendingRequest& request,
                            Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout && !request->has_value();
         elapsed += reset_interval) {
      for (const size_t host : hosts) {
        for (const ClusterNode* target : reset_targets) {
          if (target == rarely_reset_target && elapsed % 1s != 0s) {
            continue;
          }
          network.reset_connections(get_host(host).machine, target->machine);
          network.get_link(target->machine, get_host(host).machine).busy_until = {};
        }
      }
      simulator.run_for(reset_interval);
    }
  }

  // Target 1 becomes the primary of the disk's data, and target 0 is that of the metadata. The
  // shard follows from the creator's id, which depends on the order in which the hosts have joined.
  void create_disk_on_second_target() {
    size_t creator = 0;
    while (get_host_id(creator) != 0) {
      ++creator;
    }
    for (size_t count = creator == 0 ? 1 : 2; count > 0; --count) {
      disk = simulator.run_task(cluster.create_disk(creator, gibibyte, 10s));
    }
  }

  // Returns a first write of host 1, which needs a map lock on the metadata shard. Host 0 has
  // pinned that lock for a large read on a data shard.
  PendingRequest start_write_behind_map_lock() {
    Client& holder = open_client(0);
    Client& waiter = open_client(1);
    start_stalled_read(holder, waiter);
    return send_request(waiter, OperationKind::write, CellRange::make_blocks(blocks_per_extent));
  }

  void expect_map_lock_holder_fenced_after(Duration min_wait) {
    const PendingRequest write = start_write_behind_map_lock();
    reset_until_answered({0}, write, min_wait);
    EXPECT_FALSE(write->has_value());

    allow_fence(0);
    reset_until_answered({0}, write, 4s);
    ASSERT_EQ(*write, Outcome::success);
    EXPECT_EQ(count_fences(), 1);
    limit_download(0, 0);
  }

  std::vector<ClusterNode*> reset_targets = cluster.get_nodes(Role::target);
  Duration reset_interval = 1s;
  const ClusterNode* rarely_reset_target = nullptr;  // It is reset only once a second.
};

TEST_F(RepeatedResets, HolderIsFencedAndItsWaiterServed) {
  Client& holder = open_client(0);
  Client& waiter = open_client(1);
  const CellValue saved_value = start_stalled_read(holder, waiter);
  const PendingRequest write =
      send_request(waiter, OperationKind::write, CellRange::make_blocks(0));
  reset_until_answered({0}, write, 15s);
  EXPECT_EQ(count_fences(), 0);

  allow_fence(0);
  reset_until_answered({0}, write, 4s);
  ASSERT_EQ(*write, Outcome::success);
  EXPECT_EQ(count_fences(), 1);
  EXPECT_EQ(read_block(waiter, 1), saved_value);
  limit_download(0, 0);
}

TEST_F(RepeatedResets, HolderIsFencedForAWaiterOnAnotherTarget) {
  create_disk_on_second_target();
  reset_targets = {&get_target(1)};
  expect_map_lock_holder_fenced_after(15s);
}

// The reclaims on the metadata shard count as progress for another stall_timeout.
TEST_F(RepeatedResets, HolderIsFencedForAWaiterOnAnotherShardThatIsResetToo) {
  create_disk_on_second_target();
  rarely_reset_target = &get_target(0);
  expect_map_lock_holder_fenced_after(30s);
}

TEST_F(RepeatedResets, OfAllHostsFenceNobody) {
  Client& holder = open_client(0);
  Client& waiter = open_client(1);
  const CellValue value = start_stalled_read(holder, waiter);
  const PendingRequest write =
      send_request(waiter, OperationKind::write, CellRange::make_blocks(0));
  reset_until_answered({0, 1, 2}, write, 60s);
  EXPECT_FALSE(write->has_value());

  EXPECT_EQ(wait_for_answer(write), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
  EXPECT_EQ(read_block(waiter, 1), value);
  limit_download(0, 0);
}

TEST_F(RepeatedResets, OfAllHostsDoNotBlockAWaiterBehindARead) {
  Client& holder = open_client(0);
  Client& waiter = open_client(1);
  start_slow_read(holder, waiter);
  const PendingRequest write =
      send_request(waiter, OperationKind::write, CellRange::make_blocks(0));
  reset_until_answered({0, 1, 2}, write, 12s);
  EXPECT_TRUE(write->has_value());
  limit_download(0, 0);
  EXPECT_EQ(wait_for_answer(write), Outcome::success);
  EXPECT_EQ(count_fences(), 0);
}

TEST_F(RepeatedResets, OfAHolderWithALargeReadFenceNobody) {
  Client& holder = open_client(0);
  Client& waiter = open_client(1);
  start_slow_read(holder, waiter);
  const size_t read_index = history.operations.size() - 1;
  const PendingRequest write =
      send_request(waiter, OperationKind::write, CellRange::make_blocks(0));
  reset_until_answered({0}, write, 8s);
  EXPECT_EQ(*write, Outcome::success);
  EXPECT_EQ(history.operations[read_index].outcome, Outcome::success);
  EXPECT_EQ(count_fences(), 0);
  limit_download(0, 0);
}

TEST_F(RepeatedResets, OfAllHostsDoNotBlockAWriteBack) {
  Client& holder = open_client(0);
  Client& waiter = open_client(1);
  save_blocks(holder, 0, 64);
  const CellValue value = write_blocks(holder, 0, 64);
  limit_upload(0, 64 * kibibyte);
  const PendingRequest read =
      send_request(waiter, OperationKind::read, CellRange::make_blocks(0, 64));
  reset_until_answered({0, 1, 2}, read, 60s);
  ASSERT_EQ(*read, Outcome::success);
  EXPECT_EQ(count_fences(), 0);
  EXPECT_EQ(read_block(waiter, 0), value);
  limit_upload(0, 0);
}

}  // namespace
}  // namespace fencevol
