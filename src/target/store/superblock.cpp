#include "target/store/superblock.h"

#include <openssl/sha.h>

#include "base/counters.h"
#include "target/store/checksummed_value.h"

namespace fencevol {
namespace {

bool is_consistent(const Superblock& superblock) {
  const StoreLayout& layout = superblock.layout;
  return std::has_single_bit(layout.segment_block_count) && layout.get_size() < max_store_size &&
         layout.group_count == superblock.parameters.get_group_count() &&
         layout.get_capacity_block_count() > 0;
}

std::optional<Superblock> decode_superblock(ByteView bytes, uint32_t version) {
  if (version > 3) {
    return decode<Superblock>(bytes);
  }
  struct SuperblockVersion3 {
    StoreParameters parameters;
    StoreNonce nonce{};
    StoreLayout layout;
  };
  const auto old = decode<SuperblockVersion3>(bytes);
  return old ? std::optional(Superblock{old->parameters, old->nonce, old->layout}) : std::nullopt;
}

}  // namespace

StoreId derive_store_id(StoreNonce nonce) {
  const Bytes input = encode(nonce);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(input.data(), input.size(), digest.data());
  return std::max(*decode<StoreId>(ByteView(digest).first(sizeof(StoreId))), StoreId{1});
}

AlignedBuffer encode_superblock(const Superblock& superblock) {
  return encode_checksummed(std::pair(StoreFormatTag{}, superblock));
}

Task<Result<Superblock>> read_superblock(StoreFile& file) {
  const std::string& path = file.get_path();
  const uint64_t copy_count =
      std::min<uint64_t>(superblock_copy_count, file.get_size() / block_size);
  for (Location copy = 0; copy < copy_count; ++copy) {
    const AlignedBuffer block = co_await file.read_blocks(copy, 1);
    Decoder decoder(get_checksummed_payload(block.get_bytes()));
    StoreFormatTag tag;
    if (!decoder.read(tag) || tag.magic != StoreFormatTag{}.magic) {
      continue;
    }
    if (tag.version == 0 || tag.version > StoreFormatTag{}.version) {
      co_return make_error(ErrorCode::invalid_argument,
                           "store {} has format version {}; this program supports 1 to {}", path,
                           tag.version, StoreFormatTag{}.version);
    }
    const auto superblock = decode_superblock(decoder.get_remaining(), tag.version);
    if (!superblock || !is_consistent(*superblock)) {
      continue;
    }
    if (copy != 0) {
      increment_counter<"store.superblock_copy_used">();
    }
    co_return *superblock;
  }
  if (file.get_unreadable_block_count() > 0) {
    co_return file.make_read_error();
  }
  co_return make_error(ErrorCode::not_found, "store {} has no intact superblock", path);
}

Task<bool> are_superblocks_intact(StoreFile& file, Superblock superblock) {
  const AlignedBuffer expected = encode_superblock(superblock);
  for (Location copy = 0; copy < superblock_copy_count; ++copy) {
    const AlignedBuffer stored = co_await file.read_blocks(copy, 1);
    if (!std::ranges::equal(stored.get_bytes(), expected.get_bytes())) {
      co_return false;
    }
  }
  co_return true;
}

Task<Status> repair_superblock(StoreFile& file, Superblock superblock) {
  const AlignedBuffer expected = encode_superblock(superblock);
  std::vector<Location> copies;  // The intact ones come last.
  for (Location copy = 0; copy < superblock_copy_count; ++copy) {
    const AlignedBuffer stored = co_await file.read_blocks(copy, 1);
    if (!std::ranges::equal(stored.get_bytes(), expected.get_bytes())) {
      increment_counter<"store.superblock_copy_rewritten">();
      copies.insert(copies.begin(), copy);
    } else {
      copies.push_back(copy);
    }
  }
  for (const Location copy : copies) {
    if (Status status = co_await file.try_write_blocks(copy, encode_superblock(superblock));
        !status) {
      co_return status;
    }
  }
  co_return {};
}

}  // namespace fencevol
