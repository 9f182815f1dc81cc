#include "host/disk/allocation/transient_locks.h"

#include "unit/shard/shard_fixture.h"

namespace fencevol {
namespace {

using TransientLock = ShardFixture;

TEST_F(TransientLock, AReleaseThatIsRefusedDuringARequestIsRepeated) {
  constexpr BlockIndex block = 1;
  start_cluster();
  simulator.run_for(100ms);
  Volume& volume = *hosts[0].volume;
  TransientLocks locks(target->get_context().loop, volume);
  bool is_granted = false;
  volume.pin_block(block, LockMode::shared,
                   [&is_granted](const Result<BlockPin>& pin) { is_granted = pin.has_value(); });
  locks.release_lock(block);
  ASSERT_TRUE(simulator.run_until([&] { return is_granted; }));
  EXPECT_EQ(volume.get_report().lock_count, 1);
  EXPECT_TRUE(simulator.run_until([&] { return volume.get_report().lock_count == 0; }, 1s));
}

}  // namespace
}  // namespace fencevol
