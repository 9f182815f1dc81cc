// The parameters of Volume::prefetch().
#pragma once

#include <cstdint>

namespace fencevol {

struct PrefetchOptions {
  bool may_request_lock = false;
  uint64_t run_length = 0;  // The bytes that the stream has read so far.
};

}  // namespace fencevol
