// Splits the input of the transmission phase into reply chunks.
#pragma once

#include <optional>
#include <utility>

#include "protocol/nbd_wire.h"

namespace fencevol::client {

// Throws FENCEVOL_ERROR_PROTOCOL, naming `field`, unless `is_valid`.
void require_valid_reply(bool is_valid, const char* field);

// Returns the structure at the start of `data`, and removes it from there.
template <class Type>
Type consume_structure(ByteView& data) {
  require_valid_reply(data.size() >= sizeof(Type), "length");
  return nbd::load_structure<Type>(std::exchange(data, data.subspan(sizeof(Type))));
}

// A simple reply appears as a final chunk of type nbd::chunk_none.
struct Chunk {
  nbd::ChunkHeader header;
  ByteView data;
};

class ReplyReader {
 public:
  // The longest read or write request.
  static constexpr uint32_t max_transfer_size = mebibyte;

  // Returns nonempty space for input, which commit_input() adds. Requires that take_chunk() has
  // returned all complete chunks, and invalidates their data.
  MutableByteView reserve_input();
  void commit_input(size_t size) { end_ += size; }
  // Returns nothing until the next chunk is complete. Throws if it is malformed.
  std::optional<Chunk> take_chunk();

 private:
  Bytes buffer_ = Bytes(16 * kibibyte);
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t required_capacity_ = 0;  // For the largest chunk so far.
};

}  // namespace fencevol::client
