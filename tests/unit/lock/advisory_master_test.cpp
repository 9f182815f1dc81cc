#include "target/locks/advisory_master.h"

#include <gtest/gtest.h>

#include "recording_sender.h"

namespace fencevol {
namespace {

constexpr AdvisoryResource resource{AdvisoryNamespace::application, 1};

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

  RecordingSender sender;
  AdvisoryMaster master{sender};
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
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_b));
  EXPECT_FALSE(sender.has_message(host_c));
}

TEST_F(AdvisoryMasterTest, KeepsAReclaimedLockAndDropsAFencedHostsLock) {
  EXPECT_EQ(request_lock(host_a, 0, 10, LockMode::exclusive), true);
  EXPECT_EQ(request_lock(host_b, 0, 10, LockMode::exclusive), std::nullopt);
  master.cancel_requests(host_a);
  master.reclaim_locks(host_a, {{1, {resource, 0, 10, LockMode::exclusive}}});
  EXPECT_FALSE(sender.has_message(host_b));
  master.drop_host(host_a);
  EXPECT_TRUE(sender.take_message<AdvisoryReply>(host_b));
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

}  // namespace
}  // namespace fencevol
