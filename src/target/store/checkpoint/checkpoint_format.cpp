#include "target/store/checkpoint/checkpoint_format.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "target/store/parity.h"

namespace fencevol {
namespace {

struct PageHeader {
  uint32_t checksum = 0;
  uint16_t payload_size = 0;  // Of a parity page: ChunkPage::last_payload_size.
  ChunkPageKind kind{};
};
static_assert(sizeof(PageHeader) + page_payload_size == block_size);
static_assert(sizeof(StoredBlock) == 8 && sizeof(BlockMask) == 32);

uint32_t compute_page_checksum(ByteView block, const PageAddress& address) {
  return compute_crc32c(block.subspan(sizeof(PageHeader::checksum)),
                        compute_crc32c(encode(address)));
}

ByteView encode_mask(const BlockMask& mask, std::array<uint8_t, sizeof(BlockMask)>& output) {
  if (mask.count_blocks() >= output.size()) {
    encode_into(output.data(), mask);
    return output;
  }
  size_t size = 0;
  mask.for_each_block([&](uint32_t offset) { output[size++] = offset; });
  return {output.data(), size};
}

BlockMask decode_mask(ByteView bytes) {
  if (bytes.size() == sizeof(BlockMask)) {
    return *decode<BlockMask>(bytes);
  }
  BlockMask mask;
  for (const uint8_t offset : bytes) {
    mask.set(offset);
  }
  return mask;
}

}  // namespace

std::optional<ExtentIndex> find_extent(const CheckpointOperation& operation) {
  using Found = std::optional<ExtentIndex>;
  return std::visit(
      Overloaded{[](const MapBlock& map) -> Found { return map.block / blocks_per_extent; },
                 [](const MoveBlock& move) -> Found { return move.block / blocks_per_extent; },
                 [](const ReplaceCopy& copy) -> Found { return copy.block / blocks_per_extent; },
                 [](const UnmapBlocks& unmap) -> Found { return unmap.blocks.extent; },
                 [](const ExtentSnapshot& snapshot) -> Found { return snapshot.extent; },
                 [](const auto&) -> Found { return std::nullopt; }},
      operation.body);
}

ExtentSnapshot make_extent_snapshot(ExtentIndex extent, const ExtentEntry& entry,
                                    EncodedMasks& masks) {
  const std::span<const StoredBlock> blocks = entry.get_blocks();
  return {extent,
          entry.get_base_lsn(),
          entry.get_max_lsn(),
          encode_mask(entry.get_mapped_mask(), masks[0]),
          encode_mask(entry.get_changed_mask(), masks[1]),
          {reinterpret_cast<const uint8_t*>(blocks.data()), blocks.size_bytes()}};
}

size_t count_mapped_blocks(const ExtentSnapshot& snapshot) {
  return decode_mask(snapshot.mapped).count_blocks();
}

ExtentEntry restore_extent_entry(const ExtentSnapshot& snapshot) {
  const BlockMask mapped = decode_mask(snapshot.mapped);
  FENCEVOL_CHECK(snapshot.blocks.size() == mapped.count_blocks() * sizeof(StoredBlock));
  alignas(StoredBlock) std::array<uint8_t, blocks_per_extent * sizeof(StoredBlock)> aligned_bytes;
  copy_bytes(snapshot.blocks, aligned_bytes.data());
  ExtentEntry entry;
  entry.restore(
      snapshot.base_lsn, snapshot.max_lsn, mapped, decode_mask(snapshot.changed),
      {reinterpret_cast<const StoredBlock*>(aligned_bytes.data()), mapped.count_blocks()});
  return entry;
}

Location CheckpointRoot::locate_page(const StoreLayout& layout, StreamPosition position) const {
  const uint64_t index = position / layout.segment_block_count - begin / layout.segment_block_count;
  return layout.get_start(segments[index]) + position % layout.segment_block_count;
}

uint32_t count_chunk_pages(size_t chunk_size) {
  return divide_round_up(chunk_size, page_payload_size) + 1;
}

void encode_chunk_page(ByteView chunk, uint32_t index, PageAddress start, MutableByteView block) {
  const size_t offset = index * page_payload_size;
  if (offset >= chunk.size()) {
    encode_page({compute_parity(chunk, page_payload_size), ChunkPageKind::parity,
                 chunk.size() + page_payload_size - offset},
                start, block);
    return;
  }
  const ByteView remaining = chunk.subspan(offset);
  encode_page(remaining.size() > page_payload_size
                  ? ChunkPage{remaining.first(page_payload_size), ChunkPageKind::inner}
                  : ChunkPage{remaining, ChunkPageKind::last},
              {start.nonce, start.group, start.position + index}, block);
}

void encode_page(const ChunkPage& page, const PageAddress& address, MutableByteView block) {
  const size_t size =
      page.kind == ChunkPageKind::parity ? page.last_payload_size : page.payload.size();
  const PageHeader header{0, static_cast<uint16_t>(size), page.kind};
  uint8_t* padding = copy_bytes(page.payload, encode_into(block.data(), header));
  std::fill(padding, block.data() + block.size(), 0);
  encode_into(block.data(), compute_page_checksum(block, address));
}

std::optional<ChunkPage> decode_page(ByteView block, const PageAddress& address) {
  const PageHeader header = *decode<PageHeader>(block.first(sizeof(PageHeader)));
  if (header.checksum != compute_page_checksum(block, address) ||
      header.payload_size > page_payload_size) {
    return std::nullopt;
  }
  const ByteView payload = block.subspan(sizeof(PageHeader));
  return header.kind == ChunkPageKind::parity
             ? ChunkPage{payload, header.kind, header.payload_size}
             : ChunkPage{payload.first(header.payload_size), header.kind};
}

}  // namespace fencevol
