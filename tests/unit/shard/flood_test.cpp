// A disk that floods its host neither delays the host's other disks nor takes their cache.
#include "shard_fixture.h"

namespace fencevol {
namespace {

// The group of host 0 floods. Its neighbour uses `extent`.
class Flood : public ShardFixture {
 protected:
  void start_host(const HostSettings& settings = {}) {
    start_cluster(settings);
    neighbour = get_volume().create_write_group(nullptr);
  }

  void TearDown() override { neighbour.reset(); }

  Volume& get_volume() { return *hosts[0].volume; }

  auto start_neighbour_write(uint32_t block_offset) {
    return start_operation<Status>([&](auto done) {
      get_volume().write(*neighbour, extent, block_offset * block_size, block_data, done);
    });
  }

  auto start_neighbour_flush() {
    return start_operation([&](auto done) { get_volume().flush(*neighbour, done); });
  }

  void save_neighbour_block() {
    ASSERT_TRUE(wait_for_result(start_neighbour_write(0)));
    wait_for_result(start_neighbour_flush());
  }

  // Writes the extents from 1 to `extent_count`.
  void write_flood(ExtentIndex extent_count) {
    for (ExtentIndex index = 1; index <= extent_count; ++index) {
      ASSERT_TRUE(write_bytes(0, 0, Bytes(extent_size, 1), {data_shard, index}));
    }
  }

  const Bytes block_data = Bytes(block_size, 2);
  std::unique_ptr<WriteGroup> neighbour;
};

TEST_F(Flood, ANeighbourSavesAWriteWhileTheFloodWaitsAtTheDirtyLimit) {
  start_host({.dirty_limit = 16 * mebibyte});
  save_neighbour_block();
  write_flood(32);
  wait_for_result(start_flush(0));
  get_data_log().hold_commits(true);
  const uint64_t committed_count = get_data_log().get_live_block_count();
  std::shared_ptr<std::optional<Status>> last_write;
  for (ExtentIndex index = 33; index < 64; ++index) {
    last_write = start_write(0, 0, Bytes(extent_size, 1), {data_shard, index});
    simulator.run_for(5ms);
  }
  const auto write = start_neighbour_write(1);
  simulator.run_for(5ms);
  ASSERT_TRUE(write->has_value());
  const auto flush = start_neighbour_flush();
  simulator.run_for(5ms);
  get_data_log().commit_records(SIZE_MAX);
  EXPECT_EQ(get_data_log().get_live_block_count() - committed_count,
            HostSettings{}.writeback_window / block_size + 1);
  wait_for_result(flush);
  EXPECT_FALSE(last_write->has_value());
}

// The neighbour has used each block once, which a scan would evict. The flood's second pass would
// make its own blocks the protected ones. The flood may keep the 8 MiB that it writes before it is
// detected, and a quarter of the dirty limit.
TEST_F(Flood, ANeighbourKeepsItsCachedBlocks) {
  constexpr ExtentIndex first_extent = 100;
  constexpr ExtentIndex end_extent = 144;
  start_host({.cache_size = 64 * mebibyte, .dirty_limit = 32 * mebibyte});
  for (ExtentIndex index = first_extent; index < end_extent; ++index) {
    ASSERT_TRUE(write_bytes(1, 0, Bytes(extent_size, 3), {data_shard, index}));
  }
  const auto count_read_misses = [&] {
    const uint64_t read_count = get_data_log().read_count;
    for (ExtentIndex index = end_extent; index-- > first_extent;) {
      get_volume().record_read(*neighbour);
      EXPECT_EQ(read_bytes(0, 0, extent_size, {data_shard, index}), Bytes(extent_size, 3));
    }
    return get_data_log().read_count - read_count;
  };
  ASSERT_EQ(count_read_misses(), end_extent - first_extent);
  for (const ExtentIndex extent_count : {16, 16, 80}) {
    get_volume().record_read(*neighbour);
    write_flood(extent_count);
  }
  // The write that fills the cache is admitted before the limit falls.
  EXPECT_LE(count_read_misses(), 1);
}

// The neighbour has used its blocks once, and the scan is four times the size of the cache.
TEST_F(Flood, ALongSequentialReadReplacesItsOwnBlocks) {
  constexpr ExtentIndex extent_count = 64;
  start_host({.cache_size = 16 * mebibyte});
  for (ExtentIndex index = 0; index <= extent_count; ++index) {
    ASSERT_TRUE(write_bytes(1, 0, Bytes(extent_size, 3), {data_shard, index}));
  }
  const auto read_extent = [&](ExtentIndex index) {
    EXPECT_EQ(read_bytes(0, 0, extent_size, {data_shard, index}), Bytes(extent_size, 3));
  };
  read_extent(0);
  const uint64_t read_count = get_data_log().read_count;
  for (ExtentIndex index = 1; index <= extent_count; ++index) {
    ASSERT_TRUE(
        get_volume().prefetch({data_shard, index}, BlockMask::make_full(),
                              {.may_request_lock = true, .run_length = index * extent_size}));
    simulator.run_for(1s);
    read_extent(index);
  }
  read_extent(0);
  EXPECT_EQ(get_data_log().read_count - read_count, extent_count);
}

}  // namespace
}  // namespace fencevol
