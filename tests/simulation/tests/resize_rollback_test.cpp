// A rollback keeps the metadata of a resize or a merge, and loses the data that was written with
// it.
#include "host/host_admin.h"
#include "simulation/tests/scenario.h"

namespace fencevol {
namespace {

class ResizeRollback : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    Client& writer = open_client(0);
    old_value_ = save_blocks(writer, 0, 2);
    writer.get_process().kill_process();
  }

  void shrink_to_one_cell() {
    ASSERT_TRUE(simulator.run_task(cluster.shrink_disk(0, disk, 1, 10s)));
  }
  void regrow_disk() { ASSERT_TRUE(simulator.run_task(cluster.regrow_disk(0, disk, 10s))); }

  template <class Request>
  void run_command(Request request) {
    ASSERT_TRUE(simulator.run_task(call_host(cluster.get_controller_loop(),
                                             cluster.get_config().hosts[0].address, request, 10s)));
  }

  void stop_second_target() {
    cluster.get_observer().allow_rollback(cluster.get_time());
    get_target(1).process->kill_process();
  }

  // The first shard group holds the disk's data, and another one the metadata.
  void force_second_target_with_new_metadata() {
    pause_source_loop("shard-group-0");
    cluster.start_node(get_target(1));
    ASSERT_TRUE(simulator.run_until([&] {
      return cluster.get_observer().get_view().get_shard(metadata_shard).is_in_sync(TargetId{1});
    }));
    force_second_target();
  }

  void force_second_target_with_new_data() {
    pause_source_loop("shard-group-2");  // It has the metadata shard.
    cluster.start_node(get_target(1));
    simulator.run_for(2s);
    force_second_target();
  }

  void pause_source_loop(std::string_view name) {
    for (const auto& loop : get_target(0).process->get_loops()) {
      if (loop->get_name().ends_with(name)) {
        loop->pause_loop();
      }
    }
  }

  void force_second_target() {
    get_target(0).machine.cut_power();
    simulator.run_for(3s);
    ASSERT_TRUE(simulator.run_task(
        force_primary(cluster.get_controller_loop(), cluster.get_config(), "target-1")));
    cluster.start_node(get_target(0));
    wait_until_healthy();
    ASSERT_EQ(history.rollbacks.size(), 1U);
  }

  void expect_old_data_only_in_first_cell() {
    std::vector<CellValue> expected(2 * cells_per_block, zero_value);
    expected.front() = old_value_;
    ASSERT_EQ(run_request(open_client(1), OperationKind::read, CellRange::make_blocks(0, 2)),
              Outcome::success);
    EXPECT_EQ(history.operations.back().values, expected);
  }

 private:
  CellValue old_value_ = 0;
};

TEST_F(ResizeRollback, GrowthAfterItExposesNoOldData) {
  stop_second_target();
  shrink_to_one_cell();
  force_second_target_with_new_metadata();
  regrow_disk();
  expect_old_data_only_in_first_cell();
}

TEST_F(ResizeRollback, GrowthBeforeItExposesNoOldData) {
  shrink_to_one_cell();
  stop_second_target();
  regrow_disk();
  force_second_target_with_new_metadata();
  expect_old_data_only_in_first_cell();
}

// K905.
TEST_F(ResizeRollback, SnapshotDeletionBeforeItUndoesNoEarlierWrite) {
  const std::string snapshot = history.disks[disk].name + "@old";
  run_command(CreateSnapshotsRequest{{snapshot}});
  const CellValue value = save_blocks(open_client(0), 0);
  stop_second_target();
  run_command(DeleteSnapshotsRequest{{snapshot}});
  force_second_target_with_new_metadata();
  EXPECT_EQ(read_block(open_client(1), 0), value);
}

// K1371.
TEST_F(ResizeRollback, TrimUnderASnapshotIsKeptOrLost) {
  run_command(CreateSnapshotsRequest{{history.disks[disk].name + "@old"}});
  Client& writer = open_client(0);
  const CellValue value = save_blocks(writer, 0);
  simulator.run_for(1s);
  stop_second_target();
  ASSERT_EQ(run_request(writer, OperationKind::trim, CellRange::make_blocks(0, blocks_per_extent)),
            Outcome::success);
  ASSERT_EQ(run_request(writer, OperationKind::flush), Outcome::success);
  force_second_target_with_new_data();
  const CellValue actual = read_block(open_client(1), 0);
  EXPECT_TRUE(actual == value || actual == zero_value) << actual;
}

// K1660.
TEST_F(ResizeRollback, TrimAboveADeletedSnapshotIsKeptOrLost) {
  const std::string name = history.disks[disk].name;
  run_command(CreateSnapshotsRequest{{name + "@old"}});
  Client& writer = open_client(0);
  const CellValue value = save_blocks(writer, 0);
  run_command(CreateSnapshotsRequest{{name + "@new"}});
  simulator.run_for(1s);
  stop_second_target();
  ASSERT_EQ(run_request(writer, OperationKind::trim, CellRange::make_blocks(0, blocks_per_extent)),
            Outcome::success);
  ASSERT_EQ(run_request(writer, OperationKind::flush), Outcome::success);
  run_command(DeleteSnapshotsRequest{{name + "@new"}});
  force_second_target_with_new_data();
  const CellValue actual = read_block(open_client(1), 0);
  EXPECT_TRUE(actual == value || actual == zero_value) << actual;
}

// K1661.
TEST_F(ResizeRollback, RollbackToAnOlderSnapshotIsKeptOrLost) {
  const std::string name = history.disks[disk].name;
  run_command(CreateSnapshotsRequest{{name + "@old"}});
  Client& writer = open_client(0);
  const CellValue snapshot_value = save_blocks(writer, 0);
  run_command(CreateSnapshotsRequest{{name + "@new"}});
  save_blocks(writer, 0);
  writer.get_process().kill_process();
  simulator.run_for(1s);
  stop_second_target();
  run_command(RollBackRequest{{name + "@old"}});
  force_second_target_with_new_data();
  EXPECT_NE(read_block(open_client(1), 0), snapshot_value);
}

}  // namespace
}  // namespace fencevol
