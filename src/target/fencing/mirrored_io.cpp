#include "target/fencing/mirrored_io.h"

#include "base/counters.h"
#include "cluster/metadata_mirror.h"

namespace fencevol {
namespace {

void append_record(PrimaryLog& log, std::vector<AppliedRequest> requests,
                   std::span<const BlockIndex> blocks, ByteView data) {
  WriteBlocks body{{blocks.begin(), blocks.end()}};
  Bytes contents(data.begin(), data.end());
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!is_mirrored_block(blocks[index])) {
      continue;
    }
    const BlockSet mirror = BlockSet::make_single(get_mirror_block(blocks[index]));
    body.blocks.push_back(get_mirror_block(blocks[index]));
    if (log.get_mapped_blocks(mirror.extent).contains(mirror.mask) || log.has_space_for(body)) {
      const Bytes inverted = invert_bits(data.subspan(index * block_size, block_size));
      contents.insert(contents.end(), inverted.begin(), inverted.end());
    } else {
      // An uncommitted record may have written the mirror, which would now be out of date.
      body.blocks.pop_back();
      log.append({}, ZeroBlocks{mirror}, {});
    }
  }
  log.append(std::move(requests), std::move(body), std::move(contents));
}

}  // namespace

void append_with_mirrors(PrimaryLog& log, std::vector<AppliedRequest> requests,
                         std::span<const BlockIndex> blocks, ByteView data) {
  constexpr size_t part_size = max_record_block_count / 2;
  // I13: only the last record completes the request.
  if (blocks.size() + std::ranges::count_if(blocks, is_mirrored_block) > max_record_block_count) {
    append_record(log, {}, blocks.first(part_size), data.first(part_size * block_size));
    blocks = blocks.subspan(part_size);
    data = data.subspan(part_size * block_size);
  }
  append_record(log, std::move(requests), blocks, data);
}

void read_with_mirror(PrimaryLog& log, const BlockSet& blocks,
                      Callback<const Result<BlockData>&> done) {
  if (blocks.mask.count_blocks() != 1 || !is_mirrored_block(blocks.get_block(0))) {
    log.read(blocks, std::move(done));
    return;
  }
  log.read(blocks, [&log, blocks, done = std::move(done)](const Result<BlockData>& first) mutable {
    if (first) {
      done(first);
      return;
    }
    const BlockSet mirror{blocks.extent + mirror_offset / blocks_per_extent, blocks.mask};
    log.read(mirror, [first, done = std::move(done)](const Result<BlockData>& second) mutable {
      if (second && !second->mapped.is_empty()) {
        increment_counter<"shard.read_from_mirror">();
        const Bytes data = invert_bits(second->data);
        done(BlockData{second->mapped, data});
      } else {
        done(!second && second.error().code == ErrorCode::unavailable ? second : first);
      }
    });
  });
}

}  // namespace fencevol
