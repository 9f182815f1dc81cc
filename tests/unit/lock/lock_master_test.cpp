#include "target/locks/lock_master.h"

#include <gtest/gtest.h>

#include "recording_sender.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

constexpr ExtentIndex extent = 7;
constexpr BlockMask first_block = BlockMask::make_single(0);
constexpr BlockMask second_block = BlockMask::make_single(1);
constexpr LockRights first_block_rights{first_block, first_block};

class LockMasterTest : public testing::Test, public LockMaster::Delegate {
 public:
  LockMasterTest() { master.set_suspended(false); }

  BlockMask get_uncommitted_blocks(ExtentIndex) const override { return uncommitted; }
  bool has_mapped_blocks(ExtentIndex) const override { return false; }
  void on_grant(HostId, const LockRequest&, const LockRights&) override {}

  void request_lock(HostId host, const BlockMask& blocks, LockMode mode,
                    bool allows_direct = false) {
    master.request_lock(host, {++request_id, {extent, blocks}, mode, allows_direct});
    simulator.run_for(1ms);
  }

  void acquire_lock(HostId host, const BlockMask& blocks, LockMode mode) {
    request_lock(host, blocks, mode);
    ASSERT_TRUE(sender.take_message<LockGrant>(host));
  }

  void answer_recall(HostId host) {
    master.release_lock(host, sender.take_message<LockRecall>(host).value().lock);
    simulator.run_for(1ms);
  }

  bool reclaim_lock(HostId host, const ExtentLock& lock) {
    RegionRights rights;
    rights.set_rights(lock.extent, lock.rights);
    return master.reclaim_region(host, {get_region(lock.extent), rights});
  }

  Simulator simulator;
  RecordingSender sender;
  BlockMask uncommitted;
  uint64_t request_id = 0;
  LockMaster master{simulator.start_process("target").get_context().loop, sender, *this,
                    LockMasterOptions{.widens_grants = true, .uses_direct_mode = true}};
};

TEST_F(LockMasterTest, WidensAnUncontendedGrantToTheExtent) {
  request_lock(host_a, first_block, LockMode::exclusive);
  EXPECT_EQ(sender.take_message<LockGrant>(host_a).value().added.rights, all_rights);
}

TEST_F(LockMasterTest, RecallsOnlyTheConflictingBlocks) {
  acquire_lock(host_a, first_block, LockMode::exclusive);
  request_lock(host_b, first_block, LockMode::exclusive);
  EXPECT_FALSE(sender.has_message(host_b));
  answer_recall(host_a);
  EXPECT_EQ(sender.take_message<LockGrant>(host_b).value().added.rights, first_block_rights);
  EXPECT_TRUE(master.holds_lock(host_a, {extent, ~first_block}, LockMode::exclusive));
  EXPECT_FALSE(master.holds_lock(host_a, {extent, first_block}, LockMode::shared));
}

TEST_F(LockMasterTest, DowngradesAWriterForAReader) {
  acquire_lock(host_a, first_block, LockMode::exclusive);
  request_lock(host_b, first_block, LockMode::shared);
  answer_recall(host_a);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_b));
  EXPECT_TRUE(master.holds_lock(host_a, {extent, first_block}, LockMode::shared));
  EXPECT_FALSE(master.holds_lock(host_a, {extent, first_block}, LockMode::exclusive));
}

TEST_F(LockMasterTest, ServesConflictingWaitersInArrivalOrder) {
  acquire_lock(host_a, first_block, LockMode::shared);
  request_lock(host_b, first_block, LockMode::exclusive);
  request_lock(host_c, first_block, LockMode::shared);
  EXPECT_FALSE(sender.has_message(host_c));
  answer_recall(host_a);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_b));
  EXPECT_FALSE(sender.has_message(host_c));
  answer_recall(host_b);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_c));
}

TEST_F(LockMasterTest, LetsReadersPassAWaiterThatAnUnresponsiveHolderBlocks) {
  acquire_lock(host_a, first_block, LockMode::shared);
  request_lock(host_b, first_block, LockMode::exclusive);
  request_lock(host_c, first_block, LockMode::shared);
  simulator.run_for(50ms);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_c));
  EXPECT_FALSE(sender.has_message(host_b));
}

TEST_F(LockMasterTest, SlowReadersDoNotLetEachOtherPassAWaiter) {
  acquire_lock(host_a, first_block, LockMode::shared);
  request_lock(host_b, first_block, LockMode::exclusive);
  request_lock(host_c, first_block, LockMode::shared);
  simulator.run_for(50ms);
  ASSERT_TRUE(sender.take_message<LockGrant>(host_c));
  master.retry_extent(extent);
  simulator.run_for(50ms);
  answer_recall(host_a);
  request_lock(host_a, first_block, LockMode::shared);
  simulator.run_for(50ms);
  EXPECT_FALSE(sender.has_message(host_a));
  answer_recall(host_c);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_b));
}

// Work that is quadratic in the queue's length does not end within the suite's timeout.
TEST_F(LockMasterTest, ServesAMillionQueuedReadsOfOneBlock) {
  constexpr uint64_t read_count = 1'000'000;
  acquire_lock(host_a, first_block, LockMode::exclusive);
  uint64_t served_count = 0;
  for (uint64_t index = 0; index < read_count; ++index) {
    master.request_direct(host_b, {extent, first_block}, LockMode::shared,
                          [&served_count] { return ++served_count > 0; });
  }
  simulator.run_for(1ms);
  EXPECT_EQ(served_count, 0);
  answer_recall(host_a);
  EXPECT_EQ(served_count, read_count);
}

TEST_F(LockMasterTest, KeepsTheLocksOfADisconnectedHostUntilItIsDropped) {
  acquire_lock(host_a, first_block, LockMode::exclusive);
  master.cancel_requests(host_a);
  request_lock(host_b, first_block, LockMode::exclusive);
  simulator.run_for(10s);
  EXPECT_FALSE(sender.has_message(host_b));
  std::vector<std::pair<HostId, HostId>> blockers;
  master.for_each_blocker(
      [&](HostId waiter, HostId holder) { blockers.emplace_back(waiter, holder); });
  EXPECT_EQ(blockers, (std::vector{std::pair(host_b, host_a)}));
  master.drop_host(host_a);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_b));
}

TEST_F(LockMasterTest, DelaysAGrantUntilEarlierRecordsCommit) {
  uncommitted = first_block;
  request_lock(host_a, first_block, LockMode::shared);
  EXPECT_FALSE(sender.has_message(host_a));
  uncommitted = second_block;
  master.retry_extent(extent);
  simulator.run_for(1ms);
  EXPECT_EQ(sender.take_message<LockGrant>(host_a).value().added.rights.shared, ~second_block);
}

TEST_F(LockMasterTest, ReplacesLocksByTheReclaimedOnes) {
  acquire_lock(host_a, first_block, LockMode::exclusive);
  master.start_reclaim(host_a);
  EXPECT_TRUE(reclaim_lock(host_a, {extent + 1, first_block_rights}));
  master.finish_reclaim(host_a);
  EXPECT_FALSE(master.holds_lock(host_a, {extent, first_block}, LockMode::shared));
  EXPECT_TRUE(master.holds_lock(host_a, {extent + 1, first_block}, LockMode::exclusive));
  EXPECT_FALSE(reclaim_lock(host_b, {extent + 1, {first_block, {}}}));
}

TEST_F(LockMasterTest, RunsADirectOperationOnlyAfterTheRequesterHasReleasedToo) {
  acquire_lock(host_a, first_block, LockMode::exclusive);
  bool is_executed = false;
  master.request_direct(host_a, {extent, first_block}, LockMode::exclusive, [&] {
    is_executed = true;
    return true;
  });
  simulator.run_for(1ms);
  EXPECT_FALSE(is_executed);
  answer_recall(host_a);
  EXPECT_TRUE(is_executed);
}

TEST_F(LockMasterTest, EntersDirectModeAtTheThirdConflictAndLeavesItWhenQuiet) {
  acquire_lock(host_a, first_block, LockMode::exclusive);
  for (const auto& [holder, requester] : {std::pair(host_a, host_b), std::pair(host_b, host_a)}) {
    request_lock(requester, first_block, LockMode::exclusive, true);
    answer_recall(holder);
    EXPECT_TRUE(sender.take_message<LockGrant>(requester).value().direct_blocks.is_empty());
  }
  request_lock(host_b, first_block, LockMode::exclusive, true);
  EXPECT_EQ(sender.take_message<LockGrant>(host_b).value().direct_blocks, first_block);
  simulator.run_for(2 * ContentionTracker::period);
  EXPECT_TRUE(master.get_direct_blocks(extent).is_empty());
}

// host_a never answers the recall of `second_block`, which is in the same extent.
class OverdueRecallTest : public LockMasterTest {
 public:
  OverdueRecallTest() {
    acquire_lock(host_a, first_block, LockMode::shared);
    request_lock(host_b, second_block, LockMode::exclusive);
    EXPECT_TRUE(sender.take_message<LockRecall>(host_a));
    simulator.run_for(2s);
  }
};

TEST_F(OverdueRecallTest, ReadersDoNotPassTheWaiterOfAnotherBlock) {
  request_lock(host_b, first_block, LockMode::exclusive);
  request_lock(host_c, first_block, LockMode::shared);
  EXPECT_FALSE(sender.has_message(host_c));
  answer_recall(host_a);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_b));
}

TEST_F(OverdueRecallTest, AnOptionalRequestForAnotherBlockIsNotRefused) {
  master.request_lock(host_c, {.id = ++request_id,
                               .blocks = {extent, first_block},
                               .mode = LockMode::exclusive,
                               .priority = LockPriority::optional});
  simulator.run_for(500ms);
  EXPECT_FALSE(sender.has_message(host_c));
  answer_recall(host_a);
  EXPECT_EQ(sender.take_message<LockGrant>(host_c).value().added.rights, first_block_rights);
}

TEST_F(OverdueRecallTest, ALaterRecallDoesNotRenewIt) {
  request_lock(host_b, first_block, LockMode::exclusive);
  request_lock(host_c, second_block, LockMode::shared);
  EXPECT_TRUE(sender.take_message<LockGrant>(host_c));
}

}  // namespace
}  // namespace fencevol
