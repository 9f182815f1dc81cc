#include "base/checksum.h"

#include <isa-l/crc.h>

namespace fencevol {

uint32_t compute_crc32c(ByteView data, uint32_t previous) {
  return ~crc32_iscsi(const_cast<uint8_t*>(data.data()), static_cast<int>(data.size()), ~previous);
}

}  // namespace fencevol
