#include "host/cache/mask_reader.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/counters.h"

namespace fencevol {

std::optional<BlockMask> MaskReader::find_cached_mask(const BlockSet& blocks) const {
  const BlockCache::ExtentContents contents = cache_.get_contents(shard_, blocks.extent);
  if (!(contents.cached | contents.zero | contents.listed).contains(blocks.mask)) {
    return std::nullopt;
  }
  return blocks.mask - contents.zero;
}

std::optional<BlockMask> MaskReader::try_get_mapped_blocks(const BlockSet& blocks) {
  return locks_.try_use(blocks, LockMode::shared) ? find_cached_mask(blocks) : std::nullopt;
}

void MaskReader::get_mapped_blocks(const BlockSet& blocks, bool is_passive,
                                   Callback<BlockMask> done) {
  const PinRequest request{.blocks = blocks, .mode = LockMode::shared, .options = {is_passive}};
  locks_.pin(request, [this, blocks, done = std::move(done)](const PinResult&) mutable {
    if (const std::optional<BlockMask> mask = find_cached_mask(blocks)) {
      locks_.unpin(blocks, LockMode::shared);
      done(*mask);
    } else {
      fetch_mask(blocks, std::move(done));
    }
  });
}

// I8: a block that is not cached has no uncommitted write, and the pin keeps writers out, so the
// primary's answer is current for it. A widened grant lets one answer serve the whole extent.
void MaskReader::fetch_mask(const BlockSet& blocks, Callback<BlockMask> done) {
  BlockSet pinned{blocks.extent, BlockMask::make_full()};
  if (locks_.try_pin(pinned, LockMode::shared)) {
    locks_.unpin(blocks, LockMode::shared);
  } else {
    pinned = blocks;
  }
  const BlockCache::ExtentContents contents = cache_.get_contents(shard_, blocks.extent);
  const BlockMask unknown = pinned.mask - contents.cached - contents.listed;
  increment_counter<"volume.mask_fetched">();
  direct_.submit_operation(
      blocks.extent, {0, extent_size}, ReadBlockMask{},
      [=, this, done = std::move(done)](const Result<DirectResult>& result) mutable {
        const std::optional<BlockMask> mapped =
            result ? decode<BlockMask>(result->data) : std::nullopt;
        FENCEVOL_CHECK(mapped.has_value(), "the mask of extent {} is malformed", blocks.extent);
        cache_.add_listed_blocks(shard_, pinned, unknown - *mapped);
        const BlockMask mask = blocks.mask - cache_.get_contents(shard_, blocks.extent).zero;
        locks_.unpin(pinned, LockMode::shared);
        done(mask);
      });
}

}  // namespace fencevol
