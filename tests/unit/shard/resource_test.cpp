// The connections, reads and messages that hosts cause on a primary have bounds.
#include <malloc.h>

#include "shard_fixture.h"

namespace fencevol {
namespace {

class SwitchedLease final : public Lease {
 public:
  TimePoint promise_expiry() const override { return TimePoint::max(); }
  bool is_held(TimePoint) const override { return is_granted; }
  Duration get_held_duration(TimePoint) const override { return is_granted ? 1h : 0h; }
  bool is_view_confirmed(uint64_t, TimePoint) const override { return true; }
  void request_heartbeat() const override {}

  bool is_granted = true;
};

using Resources = ShardFixture;

TEST_F(Resources, APrimaryWithoutALeaseKeepsNoAbandonedConnection) {
  const auto switched_lease = std::make_shared<SwitchedLease>();
  lease = switched_lease;
  start_cluster();
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  const size_t session_count = simulator.get_network().count_accepted_streams();
  switched_lease->is_granted = false;
  simulator.run_for(10min);
  // For each session: its old stream, one that is paused, and the current attempt.
  EXPECT_LE(simulator.get_network().count_accepted_streams(), 3 * session_count);
  switched_lease->is_granted = true;
  EXPECT_EQ(read_bytes(1, 0, block_size), Bytes(block_size, 1));
}

TEST_F(Resources, ConcurrentMissesStartFewReadAheads) {
  constexpr uint32_t extent_count = 32;
  start_cluster();
  for (BlockIndex block = 0; block < extent_count * blocks_per_extent; ++block) {
    get_data_log().get_blocks()[block] = Bytes(block_size, 1);
  }
  const Link& link =
      simulator.get_network().get_link(target->get_machine(), simulator.get_machine("host-0"));
  const uint64_t initial_bytes = link.sent_bytes;
  uint32_t pending_count = 0;
  for (uint32_t index = 0; index < 16 * extent_count; ++index, ++pending_count) {
    Bytes& output = buffers.emplace_back(block_size);
    if (index % 16 == 0) {
      hosts[0].volume->prefetch({data_shard, index / 16}, BlockMask::make_full(), {true});
    }
    hosts[0].volume->read({data_shard, index / 16}, 0, output,
                          [&pending_count, &output](const Status& status) {
                            EXPECT_TRUE(status && output == Bytes(block_size, 1));
                            --pending_count;
                          });
  }
  EXPECT_TRUE(simulator.run_until([&] { return pending_count == 0; }));
  // The reads need 2 MiB, and the prefetches of one shard at most 5 MiB.
  EXPECT_LE(link.sent_bytes - initial_bytes, 7 * mebibyte);
}

TEST_F(Resources, SavedWritesLeaveNoMemoryBehind) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "mallinfo2() does not count the allocations of AddressSanitizer";
#endif
  start_cluster();
  const auto save_writes = [this] {
    for (int index = 0; index < 50'000; ++index) {
      ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
      wait_for_result(start_flush(0));
      buffers.clear();
    }
  };
  save_writes();
  const size_t initial_size = mallinfo2().uordblks;
  save_writes();
  EXPECT_LT(mallinfo2().uordblks, initial_size + 256 * kibibyte);
}

TEST_F(Resources, AHostReclaimsMoreAdvisoryLocksThanFitIntoOneMessage) {
  constexpr uint64_t lock_count = 1'000'000;
  constexpr AdvisoryResource resource{AdvisoryNamespace::application, 1};
  start_cluster();
  uint64_t granted_count = 0;
  for (uint64_t index = 0; index < lock_count; ++index) {
    hosts[0].volume->acquire_advisory_lock(
        {resource, index, index + 1, LockMode::exclusive}, true,
        [&granted_count](bool is_granted) { granted_count += is_granted ? 1 : 0; });
  }
  ASSERT_TRUE(simulator.run_until([&] { return granted_count == lock_count; }));
  restart_primary(metadata_shard, true);
  for (const uint64_t index : {uint64_t{0}, lock_count - 1, lock_count}) {
    const bool is_granted = wait_for_result(start_operation<bool>([&](auto done) {
      hosts[1].volume->acquire_advisory_lock({resource, index, index + 1, LockMode::exclusive},
                                             false, done);
    }));
    EXPECT_EQ(is_granted, index == lock_count);
  }
}

class Reservations : public ShardFixture {
 protected:
  static constexpr uint32_t count_per_host = 300;

  // Each host reserves `count_per_host` extents of its own.
  void start_reservations() {
    for (uint32_t index = 0; index < host_count * count_per_host; ++index) {
      hosts[index % host_count].volume->execute_direct(
          {data_shard, index}, {0, extent_size}, DirectReserve{},
          [this](const Result<Bytes>& result) { ++(result ? success_count : failure_count); });
    }
  }

  uint32_t success_count = 0;
  uint32_t failure_count = 0;
};

// K982.
TEST_F(Reservations, ReadNoBlockAndAreBoundedForAllHostsTogether) {
  start_cluster();
  get_data_log().hold_commits(true);
  start_reservations();
  simulator.run_for(1s);
  EXPECT_EQ(get_data_log().count_uncommitted_records(), 64);
  get_data_log().hold_commits(false);
  EXPECT_TRUE(simulator.run_until([&] { return success_count == host_count * count_per_host; }));
  EXPECT_EQ(get_data_log().read_count, 0);
}

TEST_F(Reservations, ThatWaitAreAnsweredAfterOthersFailOrAreCancelled) {
  start_cluster();
  get_data_log().capacity = 100 * blocks_per_extent;
  get_data_log().hold_commits(true);
  start_reservations();
  simulator.run_for(1s);
  set_host_state(0, HostState::fencing);
  get_data_log().hold_commits(false);
  EXPECT_TRUE(simulator.run_until(
      [&] { return success_count + failure_count == (host_count - 1) * count_per_host; }));
  EXPECT_GT(failure_count, count_per_host);
}

// K1530. The zeroing of a clone writes such blocks, for which no request buffer is charged.
TEST_F(Resources, WritesWithoutCreditAreBoundedByTheDirtyLimit) {
  constexpr uint32_t extent_count = 64;
  constexpr uint64_t dirty_limit = 8 * mebibyte;
  start_cluster({.dirty_limit = dirty_limit});
  for (BlockIndex block = 0; block < extent_count * blocks_per_extent; ++block) {
    get_data_log().get_blocks()[block] = {};
  }
  get_data_log().capacity = extent_count * blocks_per_extent;
  get_data_log().request_quota(get_data_log().capacity);
  get_data_log().hold_commits(true);
  const Bytes zeros(extent_size);
  uint32_t success_count = 0;
  for (uint32_t index = 0; index < extent_count; ++index) {
    hosts[0].volume->write(*hosts[0].group, {data_shard, index}, 0, zeros,
                           [&](const Status& status) { success_count += status ? 1 : 0; });
  }
  simulator.run_for(2s);
  EXPECT_GT(get_data_log().count_uncommitted_bytes(), 0);
  EXPECT_LE(get_data_log().count_uncommitted_bytes(), dirty_limit);
  get_data_log().hold_commits(false);
  EXPECT_TRUE(simulator.run_until([&] { return success_count == extent_count; }));
}

}  // namespace
}  // namespace fencevol
