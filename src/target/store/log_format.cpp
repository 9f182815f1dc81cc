#include "target/store/log_format.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace fencevol {
namespace {

constexpr size_t header_field_size = batch_header_size - sizeof(uint32_t);

}  // namespace

uint32_t BatchHeader::get_metadata_block_count() const {
  return count_blocks_for_bytes(batch_header_size + continuation_count * sizeof(SegmentIndex) +
                                metadata_size);
}

void encode_batch_header(const BatchHeader& header, MutableByteView block) {
  uint8_t* checksum = encode_into(block.data(), header);
  encode_into(checksum, compute_crc32c(block.first(header_field_size)));
}

std::optional<BatchHeader> decode_batch_header(ByteView block, StoreNonce nonce) {
  const auto fields = decode<std::pair<BatchHeader, uint32_t>>(block.first(batch_header_size));
  if (!fields || fields->first.nonce != nonce ||
      fields->second != compute_crc32c(block.first(header_field_size))) {
    return std::nullopt;
  }
  return fields->first;
}

bool has_damaged_batch_header(ByteView block, StoreNonce nonce) {
  constexpr int max_flipped_bit_count = 8;
  const StoreNonce stored = *decode<StoreNonce>(block.first(sizeof(StoreNonce)));
  return std::popcount(to_integer(stored) ^ to_integer(nonce)) <= max_flipped_bit_count &&
         !decode_batch_header(block, stored);
}

Location BatchPlacement::get_location(const StoreLayout& layout, uint32_t block_index) const {
  const uint32_t first_count = layout.count_remaining_blocks(start);
  if (block_index < first_count) {
    return start + block_index;
  }
  const uint32_t index = block_index - first_count;
  return layout.get_start(continuations[index / layout.segment_block_count]) +
         index % layout.segment_block_count;
}

Location BatchPlacement::get_next_location(const StoreLayout& layout, uint32_t block_count) const {
  // A continuation segment has no header by which recovery could find later batches in it.
  return block_count < layout.count_remaining_blocks(start) ? start + block_count : no_location;
}

std::vector<std::vector<StoredBlock>> BatchPlacement::locate_blocks(
    const StoreLayout& layout, const BatchHeader& header, const BatchMetadata& metadata) const {
  std::vector<std::vector<StoredBlock>> entry_blocks;
  entry_blocks.reserve(metadata.entries.size());
  uint32_t block_index = header.get_metadata_block_count();
  for (const LogEntry& entry : metadata.entries) {
    std::vector<StoredBlock>& blocks = entry_blocks.emplace_back();
    blocks.reserve(entry.checksums.size());
    for (const uint32_t checksum : entry.checksums) {
      blocks.push_back({get_location(layout, block_index++), checksum});
    }
  }
  return entry_blocks;
}

}  // namespace fencevol
