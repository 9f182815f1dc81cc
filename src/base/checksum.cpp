#include "base/checksum.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

namespace fencevol {

uint32_t compute_crc32c(ByteView data, uint32_t previous) {
  return ~crc32_iscsi(const_cast<uint8_t*>(data.data()), static_cast<int>(data.size()), ~previous);
}

uint64_t compute_crc64(ByteView data) {
  return crc64_ecma_refl(0, data.data(), data.size());
}

}  // namespace fencevol
