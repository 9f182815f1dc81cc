#include "target/store/checkpoint/chunk_assembler.h"

#include "target/store/parity.h"

namespace fencevol {

bool ChunkAssembler::add_page(ByteView block) {
  const StreamPosition position = start_.position + page_count_++;
  if (is_parity_next_ || damaged_position_) {
    if (const auto page = decode_page(block, start_); page && page->kind == ChunkPageKind::parity) {
      if (damaged_position_) {
        restore_damaged_page(*page);
      }
      is_complete_ = true;
      return true;
    }
  }
  const auto page = decode_page(block, {start_.nonce, start_.group, position});
  if (page && !is_parity_next_) {
    chunk_.insert(chunk_.end(), page->payload.begin(), page->payload.end());
    is_parity_next_ = page->kind == ChunkPageKind::last;
    is_complete_ = page->kind == ChunkPageKind::last_without_parity;
    return !is_complete_ || !damaged_position_;
  }
  if (std::exchange(damaged_position_, position)) {
    return false;
  }
  is_complete_ = is_parity_next_;
  if (!is_complete_) {
    chunk_.resize(chunk_.size() + page_payload_size);
  }
  return true;
}

void ChunkAssembler::restore_damaged_page(const ChunkPage& parity) {
  chunk_.resize((page_count_ - 2) * page_payload_size + parity.last_payload_size);
  restore_piece(chunk_, (*damaged_position_ - start_.position) * page_payload_size, parity.payload);
}

AlignedBuffer ChunkAssembler::encode_damaged_page() const {
  AlignedBuffer block(block_size);
  encode_chunk_page(chunk_, *damaged_position_ - start_.position, start_, block.get_bytes());
  return block;
}

void ChunkAssembler::start_next_chunk() {
  start_.position += std::exchange(page_count_, 0);
  chunk_.clear();
  damaged_position_.reset();
  is_parity_next_ = false;
  is_complete_ = false;
}

}  // namespace fencevol
