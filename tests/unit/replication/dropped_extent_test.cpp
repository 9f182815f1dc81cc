// I15: a joiner gets back each extent that it has dropped for its stamp.
#include <gtest/gtest.h>

#include "idle_cluster.h"
#include "protocol/stamp_table.h"

namespace fencevol {
namespace {

// The source tracks the changes after an old disk coarsely, and more exactly after its restart.
TEST(DroppedExtents, AreCopiedInFullAfterARestartOfTheSource) {
  constexpr uint32_t extent_count = 16;
  constexpr BlockIndex stamp_block = first_stamp_extent * blocks_per_extent;
  TestCluster cluster(make_idle_options(extent_count, 256 * mebibyte));
  write_blocks(cluster, stamp_block, 1);
  write_blocks(cluster, 0, extent_count * blocks_per_extent);
  cluster.run_for(1s);
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  const DiskSnapshot old_disk = disk.take_snapshot();
  for (const uint32_t offset : {1, 2}) {
    for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
      write_blocks(cluster, extent * blocks_per_extent + offset, 1);
    }
    cluster.run_for(200ms);
  }
  write_blocks(cluster, stamp_block, 1);
  write_blocks(cluster, 1000 * blocks_per_extent, 9 * blocks_per_extent);  // Causes a checkpoint.
  exclude_target_0(cluster);
  cluster.get_machine(0).cut_power();
  disk.restore_snapshot(old_disk);

  LinkConditions& link =
      cluster.get_network().get_link(cluster.get_machine(1), cluster.get_machine(0)).conditions;
  link.bytes_per_second = mebibyte;
  const uint64_t dropped_count = get_counter("replication.restamped_extent_dropped");
  cluster.start_target(0);
  cluster.run_for(2s);
  ASSERT_GT(get_counter("replication.restamped_extent_dropped"), dropped_count);
  cluster.kill_target(1);
  link = {};
  cluster.start_target(1);
  cluster.verify_replicas();
}

}  // namespace
}  // namespace fencevol
