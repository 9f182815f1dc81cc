// Faults of a target's store while records are being written.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fencevol {
namespace {

class StoreFault : public testing::TestWithParam<uint64_t> {
 protected:
  StoreFault() : cluster_({.seed = GetParam()}) {}

  void SetUp() override {
    cluster_.kill_target(1);
    ASSERT_TRUE(cluster_.wait_for_commits());
  }

  SimulatedDisk& get_disk() { return cluster_.get_machine(0).get_disk(); }

  TestCluster cluster_;
};

TEST_P(StoreFault, DeletedOnlyCopyReachesThePeerBeforeItsTargetExits) {
  get_disk().erase_files();
  cluster_.start_target(1);
  // An interrupted resync must not end the process either.
  cluster_.run_for(cluster_.get_simulator().get_random().draw_duration(0ms, 700ms));
  cluster_.kill_target(1);
  cluster_.run_for(2s);
  cluster_.start_target(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return !cluster_.get_process(0).is_alive(); }));
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

TEST_P(StoreFault, OnlyCopyStartsAfterARebootWithAllUnusedSpaceUnreadable) {
  cluster_.get_machine(0).cut_power();
  FileImage& file = get_disk().get_file(get_disk().list_files().front());
  ASSERT_LT(file.get_written_end(), file.get_size());
  for (uint64_t offset = file.get_written_end(); offset < file.get_size(); offset += block_size) {
    file.make_unreadable(offset);
  }
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

INSTANTIATE_TEST_SUITE_P(, StoreFault, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace fencevol
