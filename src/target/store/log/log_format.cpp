#include "target/store/log/log_format.h"

#include <absl/container/inlined_vector.h>
#include <isa-l/raid.h>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace fencevol {
namespace {

constexpr size_t header_field_size = batch_header_size - sizeof(uint32_t);
// An end marker is encoded as a BatchHeader with this bit in its group.
constexpr uint32_t end_marker_group_bit = uint32_t{1} << 31;

alignas(64) constexpr std::array<uint8_t, block_size> all_ones = [] {
  std::array<uint8_t, block_size> block{};
  block.fill(0xff);
  return block;
}();

}  // namespace

uint32_t BatchHeader::get_metadata_block_count() const {
  return count_blocks_for_bytes(batch_header_size + continuation_count * sizeof(SegmentIndex) +
                                metadata_size);
}

bool BatchHeader::has_data_parity() const {
  return data_block_count > 0 || (sequence & full_parity_sequence_bit) != 0;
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

void encode_end_marker(const EndMarker& marker, ByteView parity, MutableByteView blocks) {
  FENCEVOL_CHECK(batch_header_size + parity.size() <= blocks.size(), "size={}", parity.size());
  encode_batch_header({.nonce = marker.nonce,
                       .group = marker.group | end_marker_group_bit,
                       .sequence = marker.sequence,
                       .continuation_count = marker.next_segment,
                       .metadata_size = marker.parity_size},
                      blocks);
  std::fill(copy_bytes(parity, blocks.data() + batch_header_size), blocks.data() + blocks.size(),
            0);
}

std::optional<EndMarker> decode_end_marker(ByteView block, StoreNonce nonce) {
  const std::optional<BatchHeader> header = decode_batch_header(block, nonce);
  if (!header || (header->group & end_marker_group_bit) == 0) {
    return std::nullopt;
  }
  return EndMarker{nonce, header->group & ~end_marker_group_bit, header->sequence,
                   header->continuation_count, header->metadata_size};
}

void compute_data_parity(ByteView blocks, MutableByteView parity) {
  if (blocks.empty()) {
    copy_bytes(all_ones, parity.data());
    return;
  }
  // xor_gen() writes only through the last pointer.
  absl::InlinedVector<void*, 2 + max_record_block_count> vectors{
      const_cast<uint8_t*>(all_ones.data())};
  for (size_t offset = 0; offset < blocks.size(); offset += block_size) {
    vectors.push_back(const_cast<uint8_t*>(&blocks[offset]));
  }
  vectors.push_back(parity.data());
  FENCEVOL_CHECK(xor_gen(static_cast<int>(vectors.size()), block_size, vectors.data()) == 0);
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

LogCursor BatchPlacement::get_next_cursor(const StoreLayout& layout,
                                          const BatchHeader& header) const {
  LogCursor cursor{header.sequence + 1};
  const uint64_t continuation_block_count =
      cursor.is_marked() ? continuations.size() * layout.segment_block_count : 0;
  if (header.get_block_count() < layout.count_remaining_blocks(start) + continuation_block_count) {
    cursor.location = get_location(layout, header.get_block_count());
  }
  return cursor;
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
