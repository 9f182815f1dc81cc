// XOR parity, which restores any one piece of a byte string.
#pragma once

#include "base/bytes.h"

namespace fencevol {

// Returns the XOR of the consecutive pieces of `bytes`; it is as long as the first piece.
Bytes compute_parity(ByteView bytes, size_t piece_size);

// Replaces the piece at `offset`, whatever it holds, so that `bytes` has `parity`.
void restore_piece(MutableByteView bytes, size_t offset, ByteView parity);

}  // namespace fencevol
