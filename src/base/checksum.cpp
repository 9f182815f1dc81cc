#include "base/checksum.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects the vector instructions at run time.
#else
#include <xxhash.h>
#endif

namespace fencevol {

uint32_t compute_crc32c(ByteView data, uint32_t previous) {
  return ~crc32_iscsi(const_cast<uint8_t*>(data.data()), static_cast<int>(data.size()), ~previous);
}

uint64_t compute_crc64(ByteView data) {
  return crc64_ecma_refl(0, data.data(), data.size());
}

uint64_t compute_keyed_checksum(ByteView data, uint64_t key) {
  return XXH3_64bits_withSeed(data.data(), data.size(), key);
}

}  // namespace fencevol
