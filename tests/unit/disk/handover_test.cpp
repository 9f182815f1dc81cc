#include <malloc.h>

#include "host/disk/attachment/attachment.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

std::shared_ptr<Attachment> attach_disk(DiskCluster& cluster, size_t host, ClientToken token,
                                        AttachMode mode, ClientToken predecessor) {
  auto attachment = cluster.run_operation<Result<std::shared_ptr<Attachment>>>([&](auto done) {
    cluster.get_manager(host).open_attachment(
        "vm", token, [] { return false; }, done);
  });
  EXPECT_TRUE(cluster.simulator.run_task(attachment.value()->prepare_attach(mode, predecessor)));
  EXPECT_TRUE(cluster.simulator.run_task(attachment.value()->commit_attach()));
  return *attachment;
}

TEST(HandoverTest, WriteOfASuccessorTimesOutAndCanBeRepeated) {
  DiskCluster cluster;
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(0).create_disks({"vm"}, mebibyte, DiskPolicy::single_writer, done);
  }));
  const auto owner = attach_disk(cluster, 0, ClientToken{1}, AttachMode::start, {});
  const auto successor =
      attach_disk(cluster, 1, ClientToken{2}, AttachMode::from_token, ClientToken{1});
  const std::unique_ptr<DiskHandle> handle =
      cluster.simulator.run_task(successor->open_handle([] { return false; })).value();

  const TimePoint start_time = cluster.get_loop(1).get_time();
  const Status status = cluster.write_bytes(*handle, 0, Bytes(block_size, 1));
  ASSERT_EQ(get_error_code(status), ErrorCode::timeout);
  EXPECT_EQ((cluster.get_loop(1).get_time() - start_time) / 1s, 30);
  EXPECT_NE(status.error().message.find("fencevol handover 0000000000000002"), std::string::npos);
  EXPECT_EQ(owner->get_position().state, AttachmentState::owner);
  EXPECT_EQ(cluster.read_bytes(*handle, 0, block_size), Bytes(block_size, 0));

  ASSERT_TRUE(cluster.simulator.run_task(owner->detach_disk(DetachMode::migrated)));
  EXPECT_TRUE(cluster.write_bytes(*handle, 0, Bytes(block_size, 1)));
  cluster.close_disk(*handle);
  for (const auto& attachment : {owner, successor}) {
    cluster.simulator.run_task(attachment->close_attachment());
  }
}

// K983.
TEST(HandoverTest, FlushesOfASuccessorLeaveNoMemoryBehind) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "mallinfo2() does not count the allocations of AddressSanitizer";
#endif
  DiskCluster cluster;
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(0).create_disks({"vm"}, mebibyte, DiskPolicy::single_writer, done);
  }));
  const auto owner = attach_disk(cluster, 0, ClientToken{1}, AttachMode::start, {});
  const auto successor =
      attach_disk(cluster, 1, ClientToken{2}, AttachMode::from_token, ClientToken{1});
  const std::unique_ptr<DiskHandle> handle =
      cluster.simulator.run_task(successor->open_handle([] { return false; })).value();
  const auto run_flushes = [&] {
    for (int index = 0; index < 5000; ++index) {
      ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) { handle->flush(done); }));
    }
  };
  run_flushes();
  const size_t initial_size = mallinfo2().uordblks;
  run_flushes();
  EXPECT_LT(mallinfo2().uordblks, initial_size + 256 * kibibyte);
  cluster.close_disk(*handle);
  for (const auto& attachment : {owner, successor}) {
    cluster.simulator.run_task(attachment->close_attachment());
  }
}

}  // namespace
}  // namespace fencevol
