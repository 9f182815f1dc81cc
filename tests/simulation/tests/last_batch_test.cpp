// A power cut directly after a commit, two bad blocks in that batch, and a blank peer.
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class DamagedLastBatch : public Scenario {
 protected:
  // Returns the value of the write whose batch is damaged on target-0.
  CellValue save_and_cut_power(Client& writer) {
    save_blocks(writer, 0, 2);
    simulator.run_for(6s);
    const PendingRequest write =
        send_request(writer, OperationKind::write, CellRange::make_blocks(0, 2), true);
    const CellValue value = get_last_value();
    EXPECT_EQ(wait_for_answer(write), Outcome::success);
    for (const size_t index : {0, 1}) {
      get_target(index).machine.cut_power(PowerLossMode::drop_all);
    }
    get_target(1).machine.get_disk().erase_files();
    return value;
  }

  void damage_block(CellValue value, uint64_t block) {
    SimulatedDisk& disk = get_target(0).machine.get_disk();
    FileImage& file = disk.get_file(disk.list_files().front());
    const Bytes expected = encode_cells(0, CellRange::make_blocks(block), value);
    Bytes page(block_size);
    int copy_count = 0;
    for (const uint64_t offset : file.list_nonzero_pages()) {
      if (file.read_bytes(offset, page); page == expected) {
        file.flip_bit(offset + 100, 0);
        ++copy_count;
      }
    }
    ASSERT_EQ(copy_count, 1);
  }
};

TEST_F(DamagedLastBatch, WaitsForAnOverrideIfNoHostRemembersTheCommit) {
  const CellValue value = save_and_cut_power(open_client(0));
  get_host(0).machine.cut_power();
  // The batch's parity would restore a single block.
  ASSERT_NO_FATAL_FAILURE(damage_block(value, 0));
  ASSERT_NO_FATAL_FAILURE(damage_block(value, 1));
  cluster.start_node(get_target(0));
  cluster.start_node(get_target(1));
  allow_fence(0);
  cluster.start_node(get_host(0));
  simulator.run_for(30s);
  std::string reasons;
  for (const ShardStatus& shard : fetch_status().shards) {
    reasons += shard.waiting_reason + "\n";
  }
  ASSERT_NE(reasons.find("its last batch was torn or damaged"), std::string::npos) << reasons;

  cluster.get_observer().allow_rollback(never);
  allow_fence(1);
  allow_fence(2);
  const uint64_t volume_epoch = cluster.get_observer().get_view().volume_epoch;
  ASSERT_TRUE(simulator.run_task(force_primary(cluster.get_controller_loop(), cluster.get_config(),
                                               get_target(0).get_name())));
  wait_until_healthy();
  EXPECT_GT(cluster.get_observer().get_view().volume_epoch, volume_epoch);
}

}  // namespace
}  // namespace fencevol
