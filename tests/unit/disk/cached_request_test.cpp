// The requests that complete within the call, and the prefetch that makes a stream's do so.
#include "base/gather.h"
#include "host/disk/access/stream_detector.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t disk_size = 8 * mebibyte + 512;

std::optional<Bytes> try_read_bytes(DiskHandle& disk, uint64_t offset, size_t length) {
  const std::span<const ByteView> parts = disk.try_read(offset, length);
  Bytes bytes(get_total_size(parts));
  copy_parts(parts, bytes.data());
  return parts.empty() ? std::nullopt : std::optional(bytes);
}

// Host 1 writes the disk, so host 0 starts without a lock or a cached block.
class CachedRequestTest : public testing::Test {
 public:
  void SetUp() override {
    ASSERT_TRUE(cluster.run_operation<Status>([this](auto done) {
      cluster.get_manager(1).create_disks({"a"}, disk_size, DiskPolicy::single_writer, done);
    }));
    DiskHandle& writer = cluster.open_disk(1, "a");
    Random random(1);
    std::ranges::generate(content, [&] { return static_cast<uint8_t>(random.draw_bits()); });
    ASSERT_TRUE(cluster.write_bytes(writer, 0, content));
    cluster.close_disk(writer);
    disk = &cluster.open_disk(0, "a");
    ASSERT_TRUE(cluster.write_bytes(*disk, 0, get_content(0, block_size)));
  }

  Bytes get_content(uint64_t offset, size_t length) const {
    const ByteView bytes = ByteView(content).subspan(offset, length);
    return {bytes.begin(), bytes.end()};
  }

  void wait_for_prefetch() { cluster.simulator.run_for(50ms); }

  void start_counting_reads() {
    cluster.simulator.run_for(2s);  // Until then, each request calls host 1 back.
    for (const auto& log : cluster.logs) {
      log->on_block_read = [this](BlockIndex) { ++read_block_count; };
    }
  }

  // Cycles through `lengths` up to the end of the first extent. Returns how many writes waited.
  size_t write_misaligned_stream(const std::vector<size_t>& lengths) {
    start_counting_reads();
    size_t miss_count = 0;
    for (uint64_t offset = 512, index = 0; offset + std::ranges::max(lengths) < extent_size;) {
      const Bytes data(lengths[index++ % lengths.size()], 7);
      if (!disk->try_write(offset, data)) {
        ++miss_count;
        EXPECT_TRUE(cluster.write_bytes(*disk, offset, data));
      }
      std::ranges::copy(data, &content[offset]);
      offset += data.size();
      wait_for_prefetch();
    }
    for (const auto& log : cluster.logs) {
      log->on_block_read = nullptr;
    }
    EXPECT_EQ(cluster.read_bytes(cluster.open_disk(1, "a"), 0, disk_size), content);
    return miss_count;
  }

  DiskCluster cluster;
  size_t read_block_count = 0;
  Bytes content = Bytes(disk_size);
  DiskHandle* disk = nullptr;
};

TEST_F(CachedRequestTest, NeedsTheLeaseTheLockAndTheBlocks) {
  const Bytes data(100, 7);
  EXPECT_FALSE(disk->try_write(4 * mebibyte, data));
  EXPECT_EQ(try_read_bytes(*disk, block_size - 1, 2), std::nullopt);
  cluster.hosts[0]->lease->is_on = false;
  EXPECT_FALSE(disk->try_write(10, data));
  EXPECT_EQ(try_read_bytes(*disk, 10, 100), std::nullopt);
  cluster.hosts[0]->lease->is_on = true;
  EXPECT_EQ(try_read_bytes(*disk, 10, 100), get_content(10, 100));
  ASSERT_TRUE(disk->try_write(10, data));
  std::ranges::copy(data, content.begin() + 10);
  EXPECT_EQ(try_read_bytes(*disk, 0, block_size), get_content(0, block_size));

  EXPECT_EQ(cluster.read_bytes(cluster.open_disk(1, "a"), 0, block_size),
            get_content(0, block_size));
  EXPECT_FALSE(disk->try_write(10, data));
}

TEST_F(CachedRequestTest, SequentialReadsFindTheirBlocksCached) {
  constexpr size_t length = 24 * kibibyte;
  size_t miss_count = 0;
  for (uint64_t offset = 0; offset < disk_size; offset += length) {
    const size_t size = std::min<size_t>(length, disk_size - offset);
    std::optional<Bytes> bytes = try_read_bytes(*disk, offset, size);
    if (!bytes) {
      miss_count += offset / extent_size == (offset + size - 1) / extent_size ? 1 : 0;
      bytes = cluster.read_bytes(*disk, offset, size);
    }
    ASSERT_EQ(bytes, get_content(offset, size)) << offset;
    wait_for_prefetch();
  }
  EXPECT_EQ(miss_count, 3);
}

TEST_F(CachedRequestTest, StreamOfMisalignedWritesWaitsForNoRead) {
  EXPECT_LE(write_misaligned_stream({block_size}), StreamDetector::min_run_length / block_size + 1);
}

TEST_F(CachedRequestTest, StreamOfLargerMisalignedWritesPrefetchesOnlyTheirLastBlocks) {
  constexpr size_t length = 4 * block_size;
  EXPECT_LE(write_misaligned_stream({length}), StreamDetector::min_run_length / length + 2);
  EXPECT_LE(read_block_count, (extent_size + StreamDetector::max_distance) / length);
}

TEST_F(CachedRequestTest, StreamOfMisalignedWritesWithChangingLengthsPrefetchesNothing) {
  const size_t miss_count = write_misaligned_stream({3 * block_size, 5 * block_size});
  EXPECT_EQ(read_block_count, miss_count);
}

TEST_F(CachedRequestTest, QueuedMisalignedWritesReadTheirLastBlocksConcurrently) {
  constexpr size_t write_count = 20;
  const Bytes data(16 * block_size, 7);
  cluster.simulator.run_for(2s);
  for (const bool are_reads_stalled : {false, true}) {
    uint64_t read_count = 0;
    for (const auto& log : cluster.logs) {
      log->are_reads_stalled = are_reads_stalled;
      read_count -= log->read_count;
    }
    size_t success_count = 0;
    uint64_t offset = (are_reads_stalled ? 2 : 1) * extent_size + 512;
    for (size_t index = 0; index < write_count; ++index) {
      const ByteView part = ByteView(data).first((3 + index % 5) * block_size);
      disk->write(offset, part, [&](const Status& status) { success_count += status ? 1 : 0; });
      std::ranges::copy(part, &content[offset]);
      offset += part.size();
    }
    cluster.simulator.run_for(50ms);
    for (const auto& log : cluster.logs) {
      read_count += log->read_count;
    }
    EXPECT_EQ(read_count, write_count);
    if (!are_reads_stalled) {
      EXPECT_EQ(success_count, write_count);
      EXPECT_EQ(cluster.read_bytes(*disk, extent_size, extent_size),
                get_content(extent_size, extent_size));
    }
  }
}

TEST_F(CachedRequestTest, ConcurrentReadsWithoutALockFetchEachBlockOnce) {
  constexpr uint64_t read_count = 16;
  start_counting_reads();
  std::vector<Bytes> outputs(read_count, Bytes(block_size));
  const auto get_offset = [](uint64_t index) { return extent_size + 2 * index * block_size; };
  for (uint64_t index = 0; index < read_count; ++index) {
    disk->read(get_offset(index), outputs[index], [](const Status&) {});
  }
  cluster.simulator.run_for(50ms);
  for (uint64_t index = 0; index < read_count; ++index) {
    EXPECT_EQ(outputs[index], get_content(get_offset(index), block_size));
  }
  EXPECT_EQ(read_block_count, read_count);
}

TEST_F(CachedRequestTest, ReadsThatOvertakeTheirPrefetchesFetchEachBlockOnce) {
  start_counting_reads();
  Bytes output(disk_size - extent_size);
  for (uint64_t offset = 0; offset < output.size(); offset += extent_size) {
    const size_t length = std::min<size_t>(extent_size, output.size() - offset);
    disk->read(extent_size + offset, MutableByteView(output).subspan(offset, length),
               [](const Status&) {});
  }
  cluster.simulator.run_for(200ms);
  EXPECT_EQ(output, get_content(extent_size, output.size()));
  EXPECT_EQ(read_block_count, divide_round_up(output.size(), block_size));
}

TEST(FloodPrefetch, ContinuesWhenTheCacheIsFull) {
  constexpr uint64_t size = 32 * mebibyte;
  DiskCluster cluster({.settings = {.cache_size = 8 * mebibyte, .dirty_limit = 4 * mebibyte}});
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(0).create_disks({"a"}, size, DiskPolicy::single_writer, done);
  }));
  DiskHandle& disk = cluster.open_disk(0, "a");
  for (uint64_t offset = 0; offset < size; offset += extent_size) {
    ASSERT_TRUE(cluster.write_bytes(disk, offset, Bytes(extent_size, 1)));
  }
  cluster.flush_disk(disk);
  const Bytes data(block_size, 7);
  size_t miss_count = 0;
  for (uint64_t offset = 512; offset + data.size() < size; offset += data.size()) {
    if (!disk.try_write(offset, data)) {
      ++miss_count;
      ASSERT_TRUE(cluster.write_bytes(disk, offset, data));
    }
    cluster.simulator.run_for(20us);
  }
  EXPECT_LE(miss_count, 100);
}

TEST_F(CachedRequestTest, CorruptBlockAfterAStreamFailsOnlyItsOwnRead) {
  constexpr uint32_t corrupt_block = 40;
  for (size_t shard = 1; shard < cluster.logs.size(); ++shard) {
    cluster.logs[shard]->corrupt_blocks.set(corrupt_block);
  }
  for (uint64_t block = 0; block < 2 * corrupt_block; ++block) {
    Bytes output(block_size);
    const Status status = cluster.run_operation<Status>(
        [&](auto done) { disk->read(block * block_size, output, done); });
    ASSERT_EQ(status.has_value(), block != corrupt_block) << block;
    EXPECT_TRUE(!status || output == get_content(block * block_size, block_size)) << block;
  }
}

TEST(ContentMarkTest, HoldsUntilAnyHostChangesTheRange) {
  constexpr DiskRange range{0, 2 * block_size};
  DiskCluster cluster;
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(1).create_disks({"a"}, extent_size, DiskPolicy::shared, done);
  }));
  DiskHandle& reader = cluster.open_disk(0, "a");
  EXPECT_FALSE(reader.get_content_mark(range));
  for (const size_t host : {1, 0, 1}) {
    DiskHandle& writer = cluster.open_disk(host, "a");
    ASSERT_TRUE(cluster.write_bytes(writer, 0, Bytes(extent_size, 7)));
    ASSERT_EQ(cluster.read_bytes(reader, range.length, 1), Bytes{7});  // Caches the mapping.
    const std::optional<ContentMark> mark = reader.get_content_mark(range);
    ASSERT_TRUE(mark);
    ASSERT_EQ(cluster.read_bytes(reader, 0, range.length), Bytes(range.length, 7));
    cluster.simulator.run_for(5s);
    EXPECT_TRUE(reader.is_unchanged_since(range, *mark)) << host;

    ASSERT_TRUE(cluster.write_bytes(writer, 0, Bytes(extent_size, 8)));
    EXPECT_FALSE(reader.is_unchanged_since(range, *mark)) << host;
    ASSERT_EQ(cluster.read_bytes(reader, 0, range.length), Bytes(range.length, 8));
    EXPECT_FALSE(reader.is_unchanged_since(range, *mark)) << host;
    cluster.simulator.run_for(5s);
  }
}

TEST(FirstWrite, CompletesWithinTheCallAndIsSavedByAFlush) {
  DiskCluster cluster;
  DiskHandle& disk = cluster.create_and_open_disk(0, "a", disk_size);
  const Bytes data(100, 7);
  ASSERT_TRUE(cluster.write_bytes(disk, 0, data));
  cluster.simulator.run_for(50ms);
  ASSERT_TRUE(disk.try_write(extent_size + 10, data));
  cluster.flush_disk(disk);
  cluster.fence_host(0);
  EXPECT_EQ(cluster.read_bytes(cluster.open_disk(1, "a"), extent_size + 10, data.size()), data);
}

TEST(SharedDiskPrefetch, LeavesTheLocksOfAnotherHostInPlace) {
  constexpr uint64_t read_end = 4 * StreamDetector::min_run_length;
  DiskCluster cluster;
  ASSERT_TRUE(cluster.run_operation<Status>([&](auto done) {
    cluster.get_manager(1).create_disks({"a"}, extent_size, DiskPolicy::shared, done);
  }));
  DiskHandle& writer = cluster.open_disk(1, "a");
  DiskHandle& reader = cluster.open_disk(0, "a");
  const Bytes data(block_size, 7);
  ASSERT_TRUE(cluster.write_bytes(writer, 0, Bytes(extent_size, 7)));
  for (uint64_t offset = 0; offset < read_end; offset += block_size) {
    ASSERT_EQ(cluster.read_bytes(reader, offset, block_size), data) << offset;
  }
  cluster.simulator.run_for(50ms);
  for (uint64_t offset = read_end; offset < extent_size; offset += block_size) {
    ASSERT_TRUE(writer.try_write(offset, data)) << offset;
  }
}

TEST(StreamDetector, PrefetchesEachByteOfInterleavedStreamsOnceAndNothingElse) {
  constexpr uint64_t size = 64 * mebibyte;
  constexpr uint64_t length = 16 * kibibyte;
  constexpr std::array<uint64_t, 2> begins{mebibyte, size - 8 * mebibyte};
  StreamDetector detector;
  std::array<uint64_t, 2> ends{};
  Random random(1);
  for (uint64_t position = 0; position < 8 * mebibyte; position += length) {
    for (size_t stream = 0; stream < begins.size(); ++stream) {
      const uint64_t offset = begins[stream] + position;
      detector.record_request(offset, length, size, [&](uint64_t begin, uint64_t piece_size) {
        EXPECT_EQ(begin, std::max(ends[stream], offset + length));
        EXPECT_LE(begin % extent_size + piece_size, extent_size);
        ends[stream] = begin + piece_size;
        EXPECT_LE(ends[stream], offset + length + StreamDetector::max_distance);
        return true;
      });
    }
    const uint64_t offset = 16 * mebibyte + random.draw_index(4096) * 2 * block_size;
    detector.record_request(offset, block_size, size, [](uint64_t, uint64_t) {
      ADD_FAILURE() << "a random request was taken for a stream";
      return true;
    });
  }
  EXPECT_GT(ends[0], begins[0] + 9 * mebibyte);
  EXPECT_EQ(ends[1], size);
}

}  // namespace
}  // namespace fencevol
