// I25: a request relies on no metadata that is uncommitted or outdated, whichever task changed it.
#include "host/disk/attachment/attachment.h"
#include "host/disk/repair/block_kind.h"
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

using HandleResult = Result<std::unique_ptr<DiskHandle>>;

// The parameter is the number of blocks of the write. Two lie in two extents, and so take a task.
class UpwardMerge : public testing::TestWithParam<size_t>, public SnapshotCluster {};

INSTANTIATE_TEST_SUITE_P(BlockCounts, UpwardMerge, testing::Values(1, 2));

TEST_P(UpwardMerge, AFlushCommitsTheMappingThatTheMergeHasAdded) {
  // The first mapping of a map block is sent at once, with the write intent.
  const uint64_t offset = 2 * extent_size - block_size;
  ASSERT_TRUE(create_disks(0, {"a"}, 3 * extent_size));
  write_values(1, "a", {0, offset, offset + block_size}, 1);
  ASSERT_TRUE(create_snapshots(0, {"a@old"}));
  ASSERT_TRUE(clone_snapshot(0, "a@old", {"clone"}));
  ASSERT_TRUE(delete_disk(0, "clone"));
  DiskHandle& handle = open_disk(0, "a");
  simulator.run_for(1s);
  // The merge stalls at its copy, and so never commits its mappings.
  for (size_t shard = 1; shard < logs.size(); ++shard) {
    logs[shard]->are_reads_stalled = true;
  }
  std::optional<BlockIndex> head_block;  // The merge reads it before the parent's.
  logs[0]->on_block_read = [&](BlockIndex block) {
    if (!head_block && get_block_kind(block) == BlockKind::map) {
      head_block = block;
    }
  };
  get_manager(0).delete_snapshots({{"a@old"}}, [](const Status&) {}, {});
  // The write queues for the head's map block while the merge is about to map its extents.
  const auto is_head_readable = [&] {
    return head_block && !hosts[0]->volume->find_block_bytes(*head_block).empty();
  };
  ASSERT_TRUE(simulator.run_until(is_head_readable));
  ASSERT_TRUE(simulator.run_until(std::not_fn(is_head_readable)));
  logs[0]->on_block_read = nullptr;
  ASSERT_TRUE(write_bytes(handle, offset, Bytes(GetParam() * block_size, 2)));
  flush_disk(handle);
  crash_host(0);
  for (const auto& log : logs) {
    log->are_reads_stalled = false;
  }
  fence_host(0);
  EXPECT_EQ(read_values(1, "a", {0, offset}), (std::vector{1, 2}));
}

// The merge relies on a change of the second map block by a modification that has not ended.
class MergeBesideTrim : public testing::Test, public SnapshotCluster {
 protected:
  static constexpr uint64_t trimmed_extent_offset = map_block_span + extent_size;

  MergeBesideTrim() : SnapshotCluster({.volume_size = 4 * gibibyte, .data_shard_count = 1}) {}

  void SetUp() override {
    ASSERT_TRUE(create_disks(0, {"a"}, 2 * map_block_span));
    for (const uint8_t value : {1, 2}) {
      write_values(1, "a",
                   {5 * uint64_t{block_size}, map_block_span, map_block_span + block_size,
                    trimmed_extent_offset},
                   value);
      ASSERT_TRUE(create_snapshots(0, {fmt::format("a@{}", value)}));
    }
  }

  void crash_during_trim(uint64_t offset) {
    write_values(1, "a", {6 * uint64_t{block_size}, trimmed_extent_offset + extent_size}, 3);
    DiskHandle& handle = open_disk(0, "a");
    ASSERT_TRUE(write_bytes(handle, trimmed_extent_offset + 2 * extent_size, Bytes(block_size, 3)));
    flush_disk(handle);
    simulator.run_for(10s);  // After the checkpoints, the release of a map block needs no commit.
    // The copy of extent 0 stalls and then fails, so the first batch needs no commit.
    logs[1]->corrupt_blocks = BlockMask::make_covering(5 * block_size, 2 * block_size);
    logs[1]->are_reads_stalled = true;
    const uint64_t read_count = logs[1]->read_count;
    get_manager(0).delete_snapshots({{"a@2"}}, [](const Status&) {}, {});
    ASSERT_TRUE(simulator.run_until([&] { return logs[1]->read_count != read_count; }));
    logs[1]->are_reads_stalled = false;
    logs[0]->hold_commits(true);
    handle.zero(offset, trimmed_extent_offset + extent_size - offset, true, [](const Status&) {});
    simulator.run_for(5ms);
    restart_primary(ShardId{1}, true);
    simulator.run_for(1s);
    crash_host(0);
    restart_primary(metadata_shard, false);
    fence_host(0);
  }
};

TEST_F(MergeBesideTrim, AnUncommittedOpaqueFlagExposesNoOlderSnapshot) {
  ASSERT_NO_FATAL_FAILURE(crash_during_trim(trimmed_extent_offset));
  EXPECT_EQ(read_values(1, "a", {trimmed_extent_offset}), std::vector{2});
}

TEST_F(MergeBesideTrim, AnUncommittedMappingDoesNotGetTheOnlyCopy) {
  ASSERT_TRUE(clone_snapshot(0, "a@2", {"clone"}));
  ASSERT_TRUE(delete_disk(0, "clone"));
  ASSERT_NO_FATAL_FAILURE(crash_during_trim(map_block_span + block_size));
  EXPECT_EQ(read_values(1, "a", {map_block_span}), std::vector{2});
}

// The request waits for a map block of the base, which the merge of the layers above does not need.
class ReplacedChain : public testing::Test, public SnapshotCluster {
 protected:
  static constexpr uint64_t first_offset = map_block_span - 16 * uint64_t{extent_size};
  static constexpr uint64_t length = map_block_span + block_size - first_offset;

  void SetUp() override {
    ASSERT_TRUE(create_disks(0, {"a"}, 2 * map_block_span));
    ASSERT_TRUE(create_snapshots(0, {"a@base"}));
    write_values(0, "a", {map_block_span}, 1);
    handle = &open_disk(1, "a");
    logs[0]->on_block_read = [this](BlockIndex block) {
      logs[0]->are_reads_stalled |= get_block_kind(block) == BlockKind::map;
    };
  }

  template <class Value>
  void replace_chain_before_result(const std::optional<Result<Value>>& result) {
    simulator.run_for(50ms);
    logs[0]->on_block_read = nullptr;
    logs[0]->are_reads_stalled = false;
    ASSERT_TRUE(create_snapshots(1, {"a@short"}));
    ASSERT_TRUE(delete_snapshots(2, {"a@short"}));
    ASSERT_FALSE(result);
    restart_primary(metadata_shard, true);
    ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }) && *result);
  }

  DiskHandle* handle = nullptr;
};

TEST_F(ReplacedChain, AReadFindsTheBlocksThatAMergeHasMoved) {
  Bytes data(length);
  std::optional<Status> result;
  handle->read(first_offset, data, [&](Status status) { result = status; });
  ASSERT_NO_FATAL_FAILURE(replace_chain_before_result(result));
  EXPECT_EQ(data.back(), 1);
}

TEST_F(ReplacedChain, ABlockStatusFindsTheExtentsThatAMergeHasMoved) {
  std::optional<Result<std::vector<AllocationRun>>> result;
  handle->get_allocation(first_offset, length, [&](auto runs) { result = std::move(runs); });
  ASSERT_NO_FATAL_FAILURE(replace_chain_before_result(result));
  EXPECT_TRUE(result->value().back().is_allocated);
}

class LaterConnection : public testing::Test, public DiskCluster {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_disks(0, {"a"}, extent_size / 2));
    attachment = run_operation<Result<std::shared_ptr<Attachment>>>([&](auto done) {
                   get_manager(0).open_attachment(
                       "a", ClientToken{1}, [] { return false; }, done);
                 }).value();
    ASSERT_TRUE(simulator.run_task(attachment->prepare_attach(AttachMode::force, {})));
    ASSERT_TRUE(simulator.run_task(attachment->commit_attach()));
  }

  void TearDown() override { hosts[0]->volume->close(); }

  void connect_with_token() {
    tasks.spawn(attachment->open_handle([] { return false; }),
                [this](HandleResult result) { handle = std::move(result).value(); });
  }

  void start_uncommitted_growth() {
    logs[0]->hold_commits(true);
    get_manager(0).resize_disk("a", extent_size, false, [](const Status&) {});
    simulator.run_for(5ms);  // The host then still has the lock of the catalog page.
  }

  void expect_open_only_after_commit() {
    EXPECT_FALSE(simulator.run_until([&] { return handle != nullptr; }, 1s));
    logs[0]->hold_commits(false);
    ASSERT_TRUE(simulator.run_until([&] { return handle != nullptr; }));
    EXPECT_EQ(handle->get_info().size, extent_size);
  }

  std::shared_ptr<Attachment> attachment;
  std::unique_ptr<DiskHandle> handle;
  TaskScope tasks;
};

TEST_F(LaterConnection, ATokenGetsNoUncommittedSize) {
  start_uncommitted_growth();
  connect_with_token();
  expect_open_only_after_commit();
}

TEST_F(LaterConnection, AReopenGetsNoUncommittedSize) {
  start_uncommitted_growth();
  get_manager(0).reopen_disk(
      attachment->get_info(), [] { return false; },
      [this](HandleResult result) { handle = std::move(result).value(); });
  expect_open_only_after_commit();
}

TEST_F(LaterConnection, ATokenWaitsForTheRequestsOfADisconnectedWriter) {
  bool is_disconnected = false;
  const std::unique_ptr<DiskHandle> writer = run_operation<HandleResult>([&](auto done) {
                                               get_manager(1).open_disk(
                                                   "a", [&] { return is_disconnected; }, done);
                                             }).value();
  ASSERT_TRUE(write_bytes(*writer, 0, Bytes(block_size, 1)));
  is_disconnected = true;
  connect_with_token();
  EXPECT_FALSE(simulator.run_until([&] { return handle != nullptr; }, 1s));
  close_disk(*writer);
  EXPECT_TRUE(simulator.run_until([&] { return handle != nullptr; }));
}

}  // namespace
}  // namespace fencevol
