#include "target/store/parity.h"

#include <algorithm>
#include <functional>

namespace fencevol {
namespace {

void apply_xor(MutableByteView destination, ByteView source) {
  source = source.first(std::min(source.size(), destination.size()));
  std::transform(source.begin(), source.end(), destination.begin(), destination.begin(),
                 std::bit_xor<>());
}

}  // namespace

Bytes compute_parity(ByteView bytes, size_t piece_size) {
  Bytes parity(std::min(bytes.size(), piece_size));
  for (size_t offset = 0; offset < bytes.size(); offset += piece_size) {
    apply_xor(parity, bytes.subspan(offset));
  }
  return parity;
}

void restore_piece(MutableByteView bytes, size_t offset, ByteView parity) {
  Bytes difference = compute_parity(bytes, parity.size());
  apply_xor(difference, parity);
  apply_xor(bytes.subspan(offset), difference);
}

}  // namespace fencevol
