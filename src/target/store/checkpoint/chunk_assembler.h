// Joins the pages of a checkpoint stream into chunks, and restores one damaged page of each.
#pragma once

#include "target/store/checkpoint/checkpoint_format.h"

namespace fencevol {

class ChunkAssembler {
 public:
  explicit ChunkAssembler(const PageAddress& start) : start_(start) {}

  // Returns false if the chunk cannot be restored.
  bool add_page(ByteView block);
  bool is_complete() const { return is_complete_; }

  // The following functions require a complete chunk.
  ByteView get_chunk() const { return chunk_; }
  std::optional<StreamPosition> get_damaged_position() const { return damaged_position_; }
  AlignedBuffer encode_damaged_page() const;
  void start_next_chunk();

 private:
  void restore_damaged_page(const ChunkPage& parity);

  PageAddress start_;
  uint32_t page_count_ = 0;
  Bytes chunk_;
  std::optional<StreamPosition> damaged_position_;
  bool is_parity_next_ = false;
  bool is_complete_ = false;
};

}  // namespace fencevol
