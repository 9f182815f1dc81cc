#include "target/fencing/block_scan.h"

#include <algorithm>

#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr size_t extent_concurrency = 16;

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
  std::vector<DamagedBlock> damaged_blocks;
  const auto add_if_damaged = [&damaged_blocks](BlockIndex block, ByteView data) {
    if (is_block_damaged(data)) {
      damaged_blocks.push_back({block, get_block_state(data)});
    }
  };
  const Status status = co_await scan_blocks(reader, std::move(blocks), add_if_damaged);
  std::ranges::sort(damaged_blocks, {}, &DamagedBlock::block);
  co_return status.map([&damaged_blocks] { return std::move(damaged_blocks); });
}

}  // namespace fencevol
