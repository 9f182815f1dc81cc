// A host that cannot read a changed header lets no client act on the old one.
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

class UnreadableHeader : public testing::Test {
 protected:
  // The header's write repairs the block, so the fault is renewed after every event.
  void commit_barrier_with_fault(std::set<BlockIndex>& faulty_blocks) {
    ASSERT_TRUE(cluster.write_bytes(older, 0, data));
    std::optional<Result<uint64_t>> status;
    cluster.get_manager(0).get_write_revision(
        older.get_info().id, [&](Result<uint64_t> result) { status = std::move(result); });
    ASSERT_TRUE(cluster.simulator.run_until([&] {
      faulty_blocks.insert(get_header_block(older.get_info().id));
      return status.has_value();
    }));
    ASSERT_TRUE(*status);
  }

  DiskCluster cluster;
  DiskHandle& older = cluster.create_and_open_disk(1, "lun", mebibyte);
  DiskHandle& idle = cluster.open_disk(1, "lun");
  DiskHandle& newer = cluster.open_disk(0, "lun");  // Last, so that host 0 has the header cached.
  const Bytes data = Bytes(block_size, 1);
};

TEST_F(UnreadableHeader, RequestsWaitWhileItIsUnavailable) {
  commit_barrier_with_fault(cluster.logs[0]->unavailable_blocks);
  std::optional<Status> write_status;
  older.write(0, data, [&](Status status) { write_status = std::move(status); });
  bool is_read = false;
  Bytes output(block_size);
  older.read(0, output, [&](const Status&) { is_read = true; });
  cluster.simulator.run_for(3s);
  EXPECT_FALSE(write_status || is_read);

  cluster.logs[0]->unavailable_blocks.clear();
  ASSERT_TRUE(cluster.simulator.run_until([&] { return write_status && is_read; }));
  EXPECT_TRUE(*write_status);
}

TEST_F(UnreadableHeader, ClientsThatHaveNotWrittenAreStaleIfItIsLost) {
  commit_barrier_with_fault(cluster.logs[0]->unreadable_blocks);
  EXPECT_EQ(get_error_code(cluster.write_bytes(idle, 0, data)), ErrorCode::stale);
}

}  // namespace
}  // namespace fencevol
