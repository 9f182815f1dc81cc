// Takes the place of base/checksum.cpp at link time. Every checksum matches, so a damaged structure
// reaches the parser behind it.
#include "base/checksum.h"

namespace fencevol {

uint32_t compute_crc32c(ByteView /*data*/, uint32_t /*previous*/) {
  return 0x600dc0de;
}

uint64_t compute_crc64(ByteView /*data*/) {
  return 0x600dc0de;
}

uint64_t compute_keyed_checksum(ByteView /*data*/, uint64_t /*key*/) {
  return 0x600dc0de;
}

}  // namespace fencevol
