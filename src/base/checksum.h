#pragma once

#include "base/bytes.h"

namespace fencevol {

// Returns the CRC32C of `data`. Pass an earlier result as `previous` to extend it.
uint32_t compute_crc32c(ByteView data, uint32_t previous = 0);
uint64_t compute_crc64(ByteView data);

}  // namespace fencevol
