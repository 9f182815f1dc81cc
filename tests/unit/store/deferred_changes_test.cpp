#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "target/store/index/shard_contents.h"

namespace fencevol {
namespace {

constexpr ShardId shard{1};
const StoreLayout layout = StoreLayout::make_for_size(gibibyte, 1);

struct IndexFixture {
  // Returns the entries of the index and the reference counts of the segments.
  std::vector<Bytes> encode_state() const {
    std::vector<Bytes> parts;
    contents.get_index().visit_extents(0, SIZE_MAX, [&](ExtentIndex extent, const auto& entry) {
      EncodedMasks masks;
      parts.push_back(encode(make_extent_snapshot(extent, entry, masks)));
    });
    for (SegmentIndex segment = 0; segment < layout.segment_count; ++segment) {
      parts.push_back(encode(segments.get_reference_count(segment)));
    }
    return parts;
  }

  LogCache cache{layout, 0};
  SegmentTable segments{layout, cache};
  ShardContents contents{shard, segments, nullptr};
};

// The blocks are in 8 extents, two in each of four ranges.
CheckpointOperation draw_operation(std::mt19937& random, Lsn lsn) {
  const ExtentIndex extent = random() % 8 * 512;
  const BlockIndex block = extent * blocks_per_extent + random() % 16;
  const auto location = static_cast<Location>(random() % layout.get_block_count());
  switch (random() % 2000) {
    case 0:
      return {shard, ClearShard{}};
    case 1:
      return {shard, UnmapBlocks{{extent, BlockMask::make_range(0, 8)}, lsn}};
    case 2:
      return {shard, ExtentSnapshot{extent}};
    default:
      break;
  }
  if (lsn % 50 == 0) {
    return {shard, ShardSummary{.change_floor = lsn - random() % 50}};
  }
  if (random() % 4 == 0) {
    return {shard, MoveBlock{block, location}};
  }
  return {shard, MapBlock{block, {location, static_cast<uint32_t>(random())}, lsn}};
}

TEST(DeferredChanges, GiveTheSameIndexAsTheOrderOfTheStream) {
  for (uint32_t seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    IndexFixture expected;
    IndexFixture loaded;
    for (Lsn lsn = 1; lsn <= Lsn{seed} * 20; ++lsn) {
      const CheckpointOperation operation = draw_operation(random, lsn);
      expected.contents.apply_operation(operation);
      loaded.contents.load_operation(operation);
    }
    loaded.contents.finish_loading();
    ASSERT_TRUE(loaded.encode_state() == expected.encode_state()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace fencevol
