#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

TEST(ClientSummary, IsUnreliableOnlyAfterAnOverrideThatMayHaveLostCommits) {
  DiskCluster cluster;
  cluster.fence_host(0);
  cluster.start_host(0);
  DiskManager& manager = cluster.get_manager(0);
  ASSERT_TRUE(
      cluster.run_operation<Status>([&](auto done) { manager.save_client_summary({}, {}, done); }));
  const auto is_overridden = [&] {
    cluster.publish_view();
    const auto evidence = cluster.run_operation<Result<ClientEvidence>>(
        [&](auto done) { manager.load_client_evidence(done); });
    return evidence.value().is_overridden;
  };
  cluster.view.shards[0].override_epoch = cluster.view.shards[0].epoch;
  EXPECT_FALSE(is_overridden());
  ++cluster.view.volume_epoch;
  EXPECT_TRUE(is_overridden());
}

}  // namespace
}  // namespace fencevol
