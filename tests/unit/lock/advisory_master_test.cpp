#include "target/locks/advisory_master.h"

#include <gtest/gtest.h>

#include "base/counters.h"
#include "recording_sender.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {
namespace {

constexpr AdvisoryResource resource{AdvisoryNamespace::application, 1};
constexpr AdvisoryLock nested_lock{.resource = get_nesting_resource(7), .mode = LockMode::shared};
constexpr AdvisoryLock owner_lock{nested_lock.resource, 0, nesting_owner_lock_end,
                                  LockMode::shared};

class AdvisoryMasterTest : public testing::Test {
 public:
  AdvisoryMasterTest() { master.set_suspended(false); }

  // Returns the immediate answer, if there is one.
  std::optional<bool> request_lock(HostId host, uint64_t begin, uint64_t end, LockMode mode,
                                   bool wait = true) {
    master.request_lock(host, {++id, {resource, begin, end, mode}, wait});
    const auto reply = sender.take_message<AdvisoryReply>(host);
    return reply ? std::optional(reply->is_granted) : std::nullopt;
  }

  std::set<std::pair<HostId, HostId>> list_blockers() const {
    std::set<std::pair<HostId, HostId>> blockers;
    master.for_each_blocker(
        [&](HostId waiter, HostId holder) { blockers.emplace(waiter, holder); });
    return blockers;
  }

  Simulator simulator;
  RecordingSender sender;
  AdvisoryMaster master{simulator.start_process("target").get_context().loop, sender};
  uint64_t id = 0;
};

TEST_F(AdvisoryMasterTest, GrantsDisjointAndSharedRanges) {
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  EXPECT_EQ(request_lock(host_b, 10, 20, LockMode::shared), true);
  EXPECT_EQ(request_lock(host_c, 15, 30, LockMode::shared), true);
  EXPECT_EQ(request_lock(host_a, 9, 10, LockMode::shared, false), false);
}

TEST_F(AdvisoryMasterTest, DoesNotLetReadersStarveAWriter) {
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::shared), true);
  EXPECT_EQ(request_lock(host_b, 0, 10, LockMode::exclusive), std::nullopt);
  EXPECT_EQ(request_lock(host_c, 0, 10, LockMode::shared), std::nullopt);
  master.release_lock(host_a, 1);
  simulator.run_for(1ms);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_b));
  EXPECT_FALSE(sender.has_message(host_c));
}

TEST_F(AdvisoryMasterTest, ScansOnlyTheResourcesThatHaveAWaiter) {
  for (uint64_t disk_id = 1; disk_id <= 10'000; ++disk_id) {
    master.request_lock(host_c, {disk_id, {{AdvisoryNamespace::open_disk, disk_id}}, true});
  }
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  EXPECT_EQ(request_lock(host_b, 0, 10, LockMode::exclusive), std::nullopt);
  const uint64_t scanned_count = get_counters()["lock.advisory_resource_scanned"];
  EXPECT_EQ(list_blockers(), (std::set{std::pair{host_b, host_a}}));
  master.release_lock(host_b, id);
  EXPECT_TRUE(list_blockers().empty());
  EXPECT_EQ(get_counters()["lock.advisory_resource_scanned"], scanned_count + 1);
}

TEST_F(AdvisoryMasterTest, KeepsTheOrderOfAWaiterThatReconnects) {
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  EXPECT_EQ(request_lock(host_b, 0, 10, LockMode::exclusive), std::nullopt);
  EXPECT_EQ(request_lock(host_c, 0, 10, LockMode::exclusive), std::nullopt);
  master.cancel_requests(host_b);
  master.finish_reclaim(host_b);
  master.request_lock(host_b, {2, {resource, 0, 10, LockMode::exclusive}, true});
  master.release_lock(host_a, 1);
  simulator.run_for(1ms);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_b));
  EXPECT_FALSE(sender.has_message(host_c));
}

TEST_F(AdvisoryMasterTest, KeepsAReclaimedLockAndDropsAFencedHostsLock) {
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  EXPECT_EQ(request_lock(host_b, 0, 10, LockMode::exclusive), std::nullopt);
  master.cancel_requests(host_a);
  master.reclaim_locks(host_a, {{1, {resource, 0, 10, LockMode::exclusive}}});
  master.finish_reclaim(host_a);
  EXPECT_FALSE(sender.has_message(host_b));
  master.drop_host(host_a);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_b));
}

TEST_F(AdvisoryMasterTest, ReleasesOnlyTheLocksThatNoBatchOfAReclaimNames) {
  for (uint64_t begin = 0; begin < 3; ++begin) {
    EXPECT_EQ(request_lock(host_a, begin, begin + 1, LockMode::exclusive), true);
  }
  EXPECT_EQ(request_lock(host_b, 0, 2, LockMode::exclusive), std::nullopt);
  EXPECT_EQ(request_lock(host_c, 2, 3, LockMode::exclusive), std::nullopt);
  EXPECT_EQ(list_blockers(), (std::set{std::pair(host_b, host_a), std::pair(host_c, host_a)}));
  master.cancel_requests(host_a);
  master.reclaim_locks(host_a, {{1, {resource, 0, 1, LockMode::exclusive}}});
  master.reclaim_locks(host_a, {{2, {resource, 1, 2, LockMode::exclusive}}});
  EXPECT_FALSE(sender.has_message(host_c));
  master.finish_reclaim(host_a);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_c));
  EXPECT_FALSE(sender.has_message(host_b));
  EXPECT_EQ(list_blockers(), std::set{std::pair(host_b, host_a)});
}

// Work that is quadratic in the number of locks does not end within the suite's timeout.
TEST_F(AdvisoryMasterTest, ReportsAndCancelsManyWaitersOfManyHolders) {
  constexpr uint64_t lock_count = 200'000;
  for (uint64_t index = 0; index < lock_count; ++index) {
    ASSERT_EQ(request_lock(host_a, 0, lock_count, LockMode::shared), true);
  }
  for (const HostId host : {host_c, host_b}) {
    for (uint64_t index = 0; index < lock_count; ++index) {
      const uint64_t begin = host == host_c ? index : 0;
      ASSERT_EQ(request_lock(host, begin, begin + 1, LockMode::exclusive), std::nullopt);
    }
  }
  EXPECT_EQ(list_blockers(), (std::set{std::pair(host_b, host_a), std::pair(host_c, host_a)}));
  for (uint64_t index = 1; index < lock_count; ++index) {
    master.release_lock(host_b, 2 * lock_count + index);
  }
  master.cancel_requests(host_c);
  master.drop_host(host_a);
  EXPECT_EQ(sender.take_message<AdvisoryReply>(host_b).value().id, 3 * lock_count);
  EXPECT_TRUE(list_blockers().empty());
}

TEST_F(AdvisoryMasterTest, AReleaseExaminesOnlyTheFirstWaiterOfAConvoy) {
  constexpr uint64_t lock_count = 1000;
  for (uint64_t index = 0; index < lock_count; ++index) {
    ASSERT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive).has_value(), index == 0);
  }
  const uint64_t examined_count = get_counters()["lock.advisory_waiter_examined"];
  for (uint64_t released_id = 1; released_id < lock_count; ++released_id) {
    master.release_lock(host_a, released_id);
    simulator.run_for(100ms);
    ASSERT_EQ(sender.take_message<AdvisoryReply>(host_a).value().id, released_id + 1);
  }
  EXPECT_LE(get_counters()["lock.advisory_waiter_examined"] - examined_count, lock_count);
}

TEST_F(AdvisoryMasterTest, ServesManyWaitersInSeveralIterations) {
  constexpr uint64_t waiter_count = 10'000;
  ASSERT_EQ(request_lock(host_a, 0, waiter_count, LockMode::exclusive), true);
  for (uint64_t index = 0; index < waiter_count; ++index) {
    ASSERT_EQ(request_lock(host_b, index, index + 1, LockMode::exclusive), std::nullopt);
  }
  master.release_lock(host_a, 1);
  ASSERT_TRUE(simulator.run_until([&] { return sender.has_message(host_b); }));
  EXPECT_LT(master.get_served_count(), waiter_count / 2);
  master.release_lock(host_b, id);
  simulator.run_for(1s);
  EXPECT_EQ(master.get_served_count(), waiter_count);
}

TEST_F(AdvisoryMasterTest, AnswersAProbeOnceEveryOtherHolderHasAnsweredOrIsDropped) {
  for (const HostId host : {host_a, host_b, host_c}) {
    EXPECT_EQ(request_lock(host, 0, 10, LockMode::shared), true);
  }
  master.start_probe(host_a, {42, resource});
  master.record_probe_answer(host_b, sender.take_message<Probe>(host_b).value().id);
  EXPECT_FALSE(sender.has_message(host_a));
  master.drop_host(host_c);
  EXPECT_EQ(sender.take_message<ProbeAnswer>(host_a).value().id, 42);
}

TEST_F(AdvisoryMasterTest, DelaysTheRangesOfADroppedHostUntilItsNestedHostsAreDropped) {
  master.reclaim_locks(host_a, {{++id, owner_lock}});
  master.reclaim_locks(host_b, {{++id, nested_lock}});
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  master.drop_host(host_a);
  EXPECT_TRUE(sender.take_message<Probe>(host_b));
  EXPECT_EQ(request_lock(host_c, 10, 20, LockMode::exclusive), true);
  EXPECT_TRUE(list_blockers().empty());
  EXPECT_EQ(request_lock(host_c, 0, 10, LockMode::exclusive, false), std::nullopt);
  EXPECT_TRUE(list_blockers().contains({host_c, host_b}));
  master.drop_host(host_b);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_c).value().is_granted);
}

TEST_F(AdvisoryMasterTest, DelaysNoGrantForACommonAncestor) {
  master.reclaim_locks(host_a, {{++id, nested_lock}});
  master.reclaim_locks(host_b, {{++id, nested_lock}});
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  master.drop_host(host_a);
  EXPECT_EQ(request_lock(host_c, 0, 10, LockMode::exclusive), true);
}

TEST_F(AdvisoryMasterTest, GrantsTheLockOfADescendantOnlyBesideThatOfItsAncestor) {
  master.request_lock(host_b, {1, nested_lock, false});
  EXPECT_FALSE(sender.take_message<AdvisoryReply>(host_b).value().is_granted);
  master.request_lock(host_a, {1, owner_lock, true});
  master.request_lock(host_b, {2, nested_lock, false});
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_b).value().is_granted);
  master.drop_host(host_a);
  master.request_lock(host_c, {1, nested_lock, false});
  EXPECT_FALSE(sender.take_message<AdvisoryReply>(host_c).value().is_granted);
}

TEST_F(AdvisoryMasterTest, TheBarrierOfANewMasterIsAWaitForTheNestedHost) {
  AdvisoryMaster new_master{simulator.start_process("peer").get_context().loop, sender};
  new_master.reclaim_locks(host_a, {{1, owner_lock}});
  new_master.reclaim_locks(host_b, {{1, nested_lock}});
  new_master.request_lock(host_c, {1, {.resource = resource}, true});
  new_master.set_suspended(false);
  std::vector<std::pair<HostId, HostId>> blockers;
  new_master.for_each_blocker(
      [&](HostId waiter, HostId holder) { blockers.emplace_back(waiter, holder); });
  EXPECT_EQ(blockers, (std::vector{std::pair(host_c, host_b)}));
  EXPECT_FALSE(sender.has_message(host_c));
  new_master.drop_host(host_b);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_c).value().is_granted);
}

TEST_F(AdvisoryMasterTest, AnUnnestedLockCommandDelaysNoGrantOfANewMaster) {
  AdvisoryMaster new_master{simulator.start_process("peer").get_context().loop, sender};
  const AdvisoryLock ancestor_lock{.resource = get_nesting_resource(8), .mode = LockMode::shared};
  for (const AdvisoryRequest& request :
       {AdvisoryRequest{1, owner_lock, true}, AdvisoryRequest{2, ancestor_lock, false}}) {
    master.request_lock(host_b, request);
    if (sender.take_message<AdvisoryReply>(host_b).value().is_granted) {
      new_master.reclaim_locks(host_b, {request});
    }
  }
  new_master.request_lock(host_c, {1, {.resource = resource}, true});
  new_master.set_suspended(false);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_c).value().is_granted);
}

TEST_F(AdvisoryMasterTest, OpensOfReadersSendNoProbeToAnyHost) {
  for (uint32_t index = 0; index < 1000; ++index) {
    const HostId host{index};
    master.request_lock(
        host, {1, {.resource = {AdvisoryNamespace::open_disk, 1}, .mode = LockMode::shared}, true});
    master.start_probe(host, {2, {AdvisoryNamespace::writable_disk, 1}});
    ASSERT_TRUE(sender.take_message<AdvisoryReply>(host));
    ASSERT_TRUE(sender.take_message<ProbeAnswer>(host));
  }
  EXPECT_FALSE(sender.has_message(HostId{0}));
}

TEST_F(AdvisoryMasterTest, ProbesNestedHostsBeforeTheFirstApplicationGrant) {
  AdvisoryMaster new_master{simulator.start_process("peer").get_context().loop, sender};
  new_master.reclaim_locks(host_b, {{1, nested_lock}});
  new_master.request_lock(host_a, {1, {.resource = {AdvisoryNamespace::open_disk, 1}}, true});
  new_master.request_lock(host_c, {1, {.resource = resource}, true});
  new_master.set_suspended(false);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_a));
  EXPECT_FALSE(sender.has_message(host_c));
  new_master.record_probe_answer(host_b, sender.take_message<Probe>(host_b).value().id);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_c));
}

}  // namespace
}  // namespace fencevol
