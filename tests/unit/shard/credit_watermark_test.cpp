// I18: credit leaves the space that the largest write needs.
#include "shard_fixture.h"
#include "target/space/space_account.h"
#include "unit/lock/recording_sender.h"

namespace fencevol {
namespace {

using CreditWatermark = ShardFixture;

// The write may wait on another shard, of which this one knows nothing.
TEST_F(CreditWatermark, CreditNeverTakesTheLastExtentOfAStore) {
  start_cluster();
  EventLoop& loop = target->get_context().loop;
  for (const uint64_t capacity : {blocks_per_extent, 16 * blocks_per_extent}) {
    MemoryLog log(loop);
    log.capacity = capacity;
    log.request_quota(capacity);
    RecordingSender sender;
    SpaceAccount account(loop, log, sender);
    account.finish_recovery();
    uint64_t credit = 0;
    while (account.grant_credit(HostId{0}, 1) != 0) {
      ++credit;
    }
    EXPECT_GE(capacity - credit, blocks_per_extent);
    EXPECT_GE(credit + 2 * blocks_per_extent, capacity);
  }
}

}  // namespace
}  // namespace fencevol
