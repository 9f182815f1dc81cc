#include "target/fencing/block_scan.h"

#include <algorithm>
#include <map>

#include "cluster/metadata_mirror.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr size_t extent_concurrency = 16;
// Bounds the size of the response.
constexpr size_t max_unmirrored_count = 65536;

struct CopyState {
  BlockState state{};
  bool is_readable = false;
};

struct CopyStates {
  CopyState original;
  std::optional<CopyState> mirror;
};

BlockState combine_states(const CopyStates& copies) {
  const auto& [original, mirror] = copies;
  if (!mirror) {
    return original.state == BlockState::intact ? BlockState::unmirrored : original.state;
  }
  if (!original.is_readable && !mirror->is_readable) {
    return original.state == BlockState::unavailable ? original.state : mirror->state;
  }
  const BlockState state = original.is_readable ? original.state : mirror->state;
  return state == BlockState::intact && original.is_readable != mirror->is_readable
             ? BlockState::single_copy
             : state;
}

bool is_block_error(const Error& error) {
  return error.code == ErrorCode::corruption || error.code == ErrorCode::unavailable;
}

Task<Status> read_available_block(MetadataReader& reader, BlockIndex block,
                                  MutableByteView output) {
  const BlockSet blocks = BlockSet::make_single(block);
  const Result<Bytes> data = co_await reader.read_blocks(blocks);
  if (data) {
    std::ranges::copy(*data, output.begin());
  } else if (is_block_error(data.error())) {
    const bool is_lost = data.error().code == ErrorCode::corruption;
    set_block_state(output, is_lost ? BlockState::lost : BlockState::unavailable);
  } else {
    co_return forward_error(data);
  }
  co_return {};
}

Task<Status> scan_extent(MetadataReader& reader, BlockSet blocks,
                         Callback<BlockIndex, ByteView>& visit) {
  const Result<Bytes> data = co_await read_available_blocks(reader, blocks);
  co_return data.map([&](ByteView remaining) {
    blocks.mask.for_each_block([&](uint32_t offset) {
      visit(blocks.get_block(offset), remaining.first(block_size));
      remaining = remaining.subspan(block_size);
    });
  });
}

}  // namespace

Task<Result<Bytes>> read_available_blocks(MetadataReader& reader, BlockSet blocks) {
  if (Result<Bytes> data = co_await reader.read_blocks(blocks);
      data || !is_block_error(data.error())) {
    co_return data;
  }
  Bytes data(size_t{blocks.mask.count_blocks()} * block_size);
  std::vector<Task<Status>> reads;
  blocks.mask.for_each_block([&](uint32_t offset) {
    reads.push_back(read_available_block(reader, blocks.get_block(offset),
                                         {&data[reads.size() * block_size], block_size}));
  });
  const Status status = co_await run_concurrently(std::move(reads));
  co_return status.map([&data] { return std::move(data); });
}

Task<Status> scan_blocks(MetadataReader& reader, std::vector<BlockSet> blocks,
                         Callback<BlockIndex, ByteView> visit) {
  co_return co_await for_each_index(blocks.size(), extent_concurrency, [&](uint64_t index) {
    return scan_extent(reader, blocks[index], visit);
  });
}

Task<Result<std::vector<DamagedBlock>>> find_damaged_blocks(MetadataReader& reader,
                                                            std::vector<BlockSet> blocks) {
  std::map<BlockIndex, CopyStates> states;
  const auto add_state = [&states](BlockIndex block, ByteView data) {
    // A block that was read has a version, and a mirror has inverted bits.
    const CopyState state{get_block_state(data), get_block_version(data) != 0};
    if (is_mirror_block(block)) {
      states[block - mirror_offset].mirror =
          state.is_readable ? CopyState{get_block_state(invert_bits(data)), true} : state;
    } else if (is_mirrored_block(block) || is_block_damaged(data)) {
      states[block].original = state;
    }
  };
  const Status status = co_await scan_blocks(reader, std::move(blocks), add_state);
  std::vector<DamagedBlock> damaged_blocks;
  size_t unmirrored_count = 0;
  for (const auto& [block, copies] : states) {
    const BlockState state = combine_states(copies);
    if (state == BlockState::unmirrored ? ++unmirrored_count <= max_unmirrored_count
                                        : state != BlockState::intact) {
      damaged_blocks.push_back({block, state});
    }
  }
  co_return status.map([&damaged_blocks] { return std::move(damaged_blocks); });
}

}  // namespace fencevol
