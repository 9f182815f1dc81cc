// A damaged record that was never committed does not replace the peer's saved block.
#include <gtest/gtest.h>

#include "idle_cluster.h"

namespace fencevol {
namespace {

// The parameter is the target whose log is longer. Target 1 is the primary.
class DamagedTail : public testing::TestWithParam<size_t> {
 protected:
  static constexpr BlockIndex block = 5;

  size_t get_peer() const { return 1 - GetParam(); }
  SimulatedDisk& get_disk(size_t target) { return cluster_.get_machine(target).get_disk(); }

  // Overwrites `block`, and then another block in a later batch.
  void append_two_batches() {
    for (const BlockIndex index : {block, block + 1}) {
      get_service(cluster_).write_blocks({index});
      cluster_.run_for(50ms);
    }
  }

  void damage_block(uint64_t value) {
    FileImage& file =
        get_disk(GetParam())
            .get_file(cluster_.get_simulator().get_cluster_config().targets[GetParam()].store_path);
    Bytes page(block_size);
    size_t count = 0;
    for (const uint64_t offset : file.list_nonzero_pages()) {
      file.read_bytes(offset, page);
      if (page == ShardOracle::make_block(value)) {
        cluster_.flip_bit(GetParam(), offset);
        ++count;
      }
    }
    ASSERT_EQ(count, 1U);
  }

  void SetUp() override {
    write_blocks(cluster_, 0, 16);
    cluster_.run_for(1s);
    old_disk_ = get_disk(get_peer()).take_snapshot();
    next_value_ = cluster_.get_oracle(data_shard).take_value() + 1;
  }

  void cut_power_and_restart() {
    for (const size_t target : {0, 1}) {
      cluster_.get_machine(target).cut_power();
      get_disk(target).set_conditions({});
    }
    get_disk(get_peer()).restore_snapshot(*old_disk_);
    damage_block(next_value_);
    cluster_.start_target(0);
    cluster_.start_target(1);
  }

  TestCluster cluster_{make_idle_options(4, 16 * mebibyte)};
  std::optional<DiskSnapshot> old_disk_;
  uint64_t next_value_ = 0;
};

TEST_P(DamagedTail, IsDroppedIfThePeerLacksIt) {
  get_disk(get_peer()).set_conditions({.is_stalled = true});
  append_two_batches();
  cut_power_and_restart();
  cluster_.verify_replicas();
}

TEST_P(DamagedTail, IsKeptIfItsCommitShowsThatThePeerIsAnOldCopy) {
  append_two_batches();
  cluster_.run_for(200ms);
  cut_power_and_restart();
  ASSERT_TRUE(cluster_.wait_until_healthy());
  EXPECT_EQ(read_block(cluster_, block), ErrorCode::corruption);
  EXPECT_EQ(read_block(cluster_, block + 1), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(, DamagedTail, testing::Values(0, 1));

}  // namespace
}  // namespace fencevol
