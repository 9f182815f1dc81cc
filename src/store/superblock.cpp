#include "store/superblock.h"

#include "base/counters.h"
#include "store/checksummed_value.h"

namespace fencevol {
namespace {

struct FormatTag {
  uint64_t magic = 0x45524f5453564546;  // "FEVSTORE"
  uint32_t version = 1;
};

// The bytes that must be zero in a store that holds no data.
constexpr uint64_t blank_prefix_size = mebibyte;

bool is_consistent(const Superblock& superblock) {
  const StoreLayout& layout = superblock.layout;
  return std::has_single_bit(layout.segment_block_count) && layout.get_size() < max_store_size &&
         layout.group_count == superblock.parameters.get_group_count() &&
         layout.get_capacity_block_count() > 0;
}

}  // namespace

AlignedBuffer encode_superblock(const Superblock& superblock) {
  return encode_checksummed(std::pair(FormatTag{}, superblock));
}

Task<Result<Superblock>> read_superblock(StoreFile& file, std::string path) {
  const auto block_count =
      static_cast<uint32_t>(std::min(file.get_size(), blank_prefix_size) / block_size);
  if (block_count < superblock_copy_count) {
    co_return make_error(ErrorCode::not_found, "store {} has only {} bytes", path, file.get_size());
  }
  const AlignedBuffer prefix = co_await file.read_blocks(0, block_count);
  for (uint32_t copy = 0; copy < superblock_copy_count; ++copy) {
    Decoder decoder(get_checksummed_payload(get_blocks(prefix, copy, 1)));
    FormatTag tag;
    if (!decoder.read(tag) || tag.magic != FormatTag{}.magic) {
      continue;
    }
    if (tag.version != FormatTag{}.version) {
      co_return make_error(ErrorCode::invalid_argument,
                           "store {} has format version {}; this program supports version {}", path,
                           tag.version, FormatTag{}.version);
    }
    const auto superblock = decode<Superblock>(decoder.get_remaining());
    if (!superblock || !is_consistent(*superblock)) {
      continue;
    }
    if (superblock->layout.get_size() > file.get_size()) {
      co_return make_error(ErrorCode::corruption,
                           "store {} has {} bytes, but was formatted with {}", path,
                           file.get_size(), superblock->layout.get_size());
    }
    if (copy != 0) {
      increment_counter<"store.superblock_copy_used">();
    }
    co_return *superblock;
  }
  if (file.get_unreadable_block_count() > 0) {
    co_return file.make_read_error();
  }
  if (std::ranges::all_of(prefix.get_bytes(), [](uint8_t byte) { return byte == 0; })) {
    co_return make_error(ErrorCode::not_found, "store {} is not formatted", path);
  }
  co_return make_error(ErrorCode::corruption, "store {} holds data but no intact superblock", path);
}

Task<Status> repair_superblock(StoreFile& file, Superblock superblock) {
  const AlignedBuffer expected = encode_superblock(superblock);
  Status status;
  for (Location copy = 0; status && copy < superblock_copy_count; ++copy) {
    const AlignedBuffer stored = co_await file.read_blocks(copy, 1);
    if (!std::ranges::equal(stored.get_bytes(), expected.get_bytes())) {
      increment_counter<"store.superblock_copy_rewritten">();
      status = co_await file.try_write_blocks(copy, encode_superblock(superblock));
    }
  }
  co_return status;
}

}  // namespace fencevol
