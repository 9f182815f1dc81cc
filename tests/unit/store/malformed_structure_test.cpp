// Structures whose checksum is correct but whose values are out of range, as the store's fuzzer
// produces them. Recovery must refuse them before it uses a value as an index.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "target/store/checkpoint/checkpoint_format.h"
#include "target/store/checkpoint/chunk_assembler.h"
#include "target/store/checksummed_value.h"
#include "unit/store/store_harness.h"

namespace fencevol {
namespace {

using OperationBody = decltype(CheckpointOperation::body);

constexpr uint64_t store_size = 8 * mebibyte;
constexpr ShardId shard{0};
constexpr Location invalid_location = store_size / block_size;
constexpr Version last_version = 7;

RecordHeader make_header(Lsn lsn, RecordBody body = StartEpoch{}, uint32_t slot = 0) {
  AppliedRequest request;
  request.id.slot = slot;
  return {{ShardEpoch{1}, lsn}, {request}, std::move(body)};
}

// The store has a checkpoint without records, and one batch that writes `last_version`.
class MalformedStructureTest : public testing::Test, public StoreHarness {
 protected:
  MalformedStructureTest() : StoreHarness(1, store_size, {0}) {}

  void SetUp() override {
    ASSERT_TRUE(format());
    ASSERT_TRUE(open());
    append_record(0, WriteBlocks{{1}}, {&last_version, 1});
    ASSERT_TRUE(wait_until_durable(0));
    kill_process();
    intact_disk_ = get_disk().take_snapshot();
  }

  Bytes read_block(Location location) {
    Bytes block(block_size);
    get_file().read_bytes(uint64_t{location} * block_size, block);
    return block;
  }

  void write_blocks(Location location, ByteView data) {
    get_file().write_pages(uint64_t{location} * block_size, data, WriteMode::durable);
  }

  void restore_disk() {
    kill_process();
    get_disk().restore_snapshot(intact_disk_);
  }

  CheckpointRoot read_root() {
    const Bytes block = read_block(layout_.get_root_location(0, 0));
    return decode<CheckpointRoot>(get_checksummed_payload(block)).value();
  }

  Status open_with_root(const CheckpointRoot& root) {
    for (uint32_t copy = 0; copy < root_copy_count; ++copy) {
      write_blocks(layout_.get_root_location(0, copy), encode_checksummed(root).get_bytes());
    }
    return open();
  }

  // Opens the store with a checkpoint stream that has one more page, which holds `body`.
  Status open_with_operation(OperationBody body) {
    restore_disk();
    CheckpointRoot root = read_root();
    Bytes page(block_size);
    encode_page(
        {encode(CheckpointOperation{shard, std::move(body)}), ChunkPageKind::last_without_parity},
        {root.nonce, 0, root.end}, page);
    write_blocks(layout_.get_start(root.segments.back()) + root.end++, page);
    return open_with_root(root);
  }

  // Opens the store with another header and other entries in its batch.
  Status open_with_batch(uint32_t data_block_count, const BatchMetadata& metadata) {
    restore_disk();
    const auto location = static_cast<Location>(find_version_offset(last_version) / block_size - 1);
    BatchHeader header = decode_batch_header(read_block(location), read_root().nonce).value();
    const Bytes encoded = encode(metadata);
    header.metadata_size = encoded.size();
    header.metadata_checksum = compute_crc32c(encoded);
    header.data_block_count = data_block_count;
    Bytes block(block_size);
    encode_batch_header(header, block);
    std::ranges::copy(encoded, &block[batch_header_size]);
    write_blocks(location, block);
    // The parity in the end marker would restore the original batch.
    write_blocks(location + 2, Bytes(block_size));
    return open();
  }

  // Returns an entry whose blocks all have the checksum of the batch's data block.
  static LogEntry make_entry(LogEntryBody body, size_t block_count) {
    const uint32_t checksum = compute_crc32c(make_block_data({&last_version, 1}));
    return {shard, std::move(body), std::vector(block_count, checksum)};
  }

  static bool is_corruption(const Status& status) {
    return !status && status.error().code == ErrorCode::corruption;
  }

  // The last batch of a log cannot be told from a torn one.
  bool is_batch_dropped(const Status& status) {
    return status && get_shard(0).get_durable_lsn() == 0;
  }

  const StoreLayout layout_ = StoreLayout::make_for_size(store_size, 1);
  DiskSnapshot intact_disk_;
};

TEST_F(MalformedStructureTest, WellFormedReplacementsAreAccepted) {
  ASSERT_TRUE(open_with_operation(MapBlock{9, {invalid_location - 1}, 1}));
  EXPECT_TRUE(get_shard(0).get_mapped_blocks(0).test(9));
  ASSERT_TRUE(open_with_batch(1, {.entries = {make_entry(make_header(1, WriteBlocks{{2}}), 1)}}));
  EXPECT_EQ(get_shard(0).get_durable_lsn(), 1);
}

TEST_F(MalformedStructureTest, VersionOneIsUpgradedAndALaterVersionIsRefused) {
  const Bytes current = read_block(0);
  auto fields =
      decode<std::pair<StoreFormatTag, Superblock>>(get_checksummed_payload(current)).value();
  for (const uint32_t version : {StoreFormatTag{}.version + 1, 1U}) {
    restore_disk();
    fields.first.version = version;
    const Superblock& superblock = fields.second;
    const std::pair old_fields(std::pair(fields.first, superblock.parameters),
                               std::pair(superblock.nonce, superblock.layout));
    for (Location copy = 0; copy < superblock_copy_count; ++copy) {
      write_blocks(copy, encode_checksummed(old_fields).get_bytes());
    }
    EXPECT_EQ(open().has_value(), version == 1);
    EXPECT_EQ(read_block(0) == current && read_block(1) == current, version == 1);
  }
}

// The parity of the next chunk must not be applied to the damaged page.
TEST_F(MalformedStructureTest, DamagedPageOfVersionOneIsCorrupt) {
  Bytes block(block_size);
  ChunkAssembler assembler({});
  ASSERT_TRUE(assembler.add_page(block));
  const Bytes chunk(100, 1);
  encode_chunk_page(chunk, 0, {.position = 1}, block);
  ASSERT_TRUE(assembler.add_page(block));
  encode_chunk_page(chunk, 1, {.position = 1}, block);
  EXPECT_FALSE(assembler.add_page(block));
}

TEST_F(MalformedStructureTest, CheckpointWithALocationBeyondTheStoreIsCorrupt) {
  const StoredBlock stored{invalid_location};
  const Bytes offsets{9};
  const Bytes blocks = encode(stored);
  for (const OperationBody& body : std::vector<OperationBody>{
           MapBlock{9, stored, 1}, MoveBlock{9, invalid_location},
           ExtentSnapshot{.max_lsn = 1, .mapped = offsets, .blocks = blocks},
           ShardSummary{.tail = {{make_header(1, WriteBlocks{{9}}), {stored}}}}}) {
    EXPECT_TRUE(is_corruption(open_with_operation(body))) << "operation type " << body.index();
  }
}

TEST_F(MalformedStructureTest, CheckpointWithAWrongBlockCountIsCorrupt) {
  const Bytes offsets{9};
  const Bytes blocks = encode(StoredBlock{});
  for (const OperationBody& body :
       std::vector<OperationBody>{ExtentSnapshot{.max_lsn = 1, .mapped = offsets},
                                  ExtentSnapshot{.max_lsn = 0, .mapped = offsets, .blocks = blocks},
                                  ShardSummary{.tail = {{make_header(1, WriteBlocks{{9}}), {}}}}}) {
    EXPECT_TRUE(is_corruption(open_with_operation(body))) << "operation type " << body.index();
  }
}

TEST_F(MalformedStructureTest, CheckpointWithAnInvalidRecordIsCorrupt) {
  for (const RecordHeader& header :
       {make_header(2), make_header(1, StartEpoch{}, request_slot_count)}) {
    EXPECT_TRUE(is_corruption(open_with_operation(CommitRecord{header})));
    EXPECT_TRUE(is_corruption(open_with_operation(ShardSummary{.tail = {{header, {}}}})));
  }
}

TEST_F(MalformedStructureTest, RootWithALocationBeyondTheStoreIsCorrupt) {
  std::vector roots(3, read_root());
  roots[0].log.location = invalid_location;
  roots[1].compaction_location = invalid_location;
  roots[2].segments.back() = layout_.segment_count;
  for (const CheckpointRoot& root : roots) {
    restore_disk();
    EXPECT_TRUE(is_corruption(open_with_root(root)));
  }
}

TEST_F(MalformedStructureTest, BatchWithAWrongBlockCountOrSlotIsDropped) {
  const RecordHeader write = make_header(1, WriteBlocks{{2}});
  for (const LogEntry& entry :
       {make_entry(write, 0), make_entry(make_header(1, WriteBlocks{{2, 3}}), 1),
        make_entry(make_header(1, WriteBlocks{{2}}, request_slot_count), 1),
        make_entry(InstallEntry{.mapped = BlockMask::make_full()}, 1),
        make_entry(RepairEntry{}, 0)}) {
    EXPECT_TRUE(is_batch_dropped(open_with_batch(entry.checksums.size(), {.entries = {entry}})))
        << "entry type " << entry.body.index();
  }
  EXPECT_TRUE(is_batch_dropped(open_with_batch(0, {.entries = {make_entry(write, 1)}})));
}

TEST_F(MalformedStructureTest, BatchThatExceedsItsSegmentIsDropped) {
  const uint32_t block_count = layout_.segment_block_count;
  const RecordHeader header = make_header(1, WriteBlocks{std::vector<BlockIndex>(block_count)});
  EXPECT_TRUE(is_batch_dropped(
      open_with_batch(block_count, {.entries = {make_entry(header, block_count)}})));
}

TEST_F(MalformedStructureTest, CommitMarkBeyondTheTailIsCorrupt) {
  EXPECT_TRUE(is_corruption(open_with_batch(0, {.marks = {{shard, 1}}})));
}

}  // namespace
}  // namespace fencevol
