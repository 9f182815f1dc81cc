#pragma once

#include "base/bytes.h"

namespace fencevol {

// Returns the CRC32C of `data`. Pass an earlier result as `previous` to extend it.
uint32_t compute_crc32c(ByteView data, uint32_t previous = 0);
uint64_t compute_crc64(ByteView data);

// Returns the XXH3 of `data` with the seed `key`. A CRC is linear, so all pages that embed their
// own CRC have the same one. Use this to tell contents apart, with a random key that their author
// lacks.
uint64_t compute_keyed_checksum(ByteView data, uint64_t key);

}  // namespace fencevol
