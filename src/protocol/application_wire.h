// The private extension of NBD for application locks and atomic operations, which
// docs/reference/library.md describes. Header-only: the client library includes it as well.
#pragma once

#include "protocol/nbd_wire.h"

namespace fencevol::nbd {

// Its data is a Big32 version, and it requires structured replies. The host answers with
// reply_host_time, whose data is a Big64 time and the Big64 offset, device, inode and connection id
// of base/holder_marker.h, and then reply_ack. Release 0.3.0 sends only the time and the offset.
// Every time in this extension is in nanoseconds of CLOCK_BOOTTIME.
inline constexpr uint32_t option_applications = 0x46560001;
inline constexpr uint32_t reply_host_time = 0x46560001;
// Replaces reply_error_unknown if the disk may exist, but its metadata cannot be read.
inline constexpr uint32_t reply_error_unreadable = reply_error_bit | option_applications;
inline constexpr uint32_t application_protocol_version = 1;

// The `length` of these requests is that of their payload. Each is answered by one chunk_result or
// chunk_error.
//
//   command             offset                  payload                result
//   lock                of the range            Big64 length           promise; 0 if not granted
//   unlock              cookie of the lock      none                   0
//   compare_and_write   of the bytes            expected, replacement  1 if it wrote, otherwise 0
//   set_bit, clear_bit  of the byte             bit index, one byte    the old value
//   get_lock_token      cookie of the lock      none                   the ClientToken
inline constexpr uint16_t command_lock = 0x4600;
inline constexpr uint16_t command_unlock = 0x4601;
inline constexpr uint16_t command_compare_and_write = 0x4602;
inline constexpr uint16_t command_set_bit = 0x4603;
inline constexpr uint16_t command_clear_bit = 0x4604;
inline constexpr uint16_t command_get_lock_token = 0x4605;

inline constexpr uint16_t lock_flag_shared = 1 << 0;
inline constexpr uint16_t lock_flag_try = 1 << 1;
// A lock that starts within the disk may end at this offset, which covers every later growth.
inline constexpr uint64_t unbounded_lock_end = uint64_t{1} << 62;

// The data of both chunks is a Big64. A promise is a time until which no lock of the connection can
// pass to another client, unless this client gives it up. chunk_promise answers no request: the
// host sends it periodically while the connection holds a lock.
inline constexpr uint16_t chunk_result = 0x4600;
inline constexpr uint16_t chunk_promise = 0x4601;

inline constexpr uint32_t error_lock_limit = 75;  // EOVERFLOW
inline constexpr uint32_t error_stale = 108;      // ESHUTDOWN

inline constexpr uint32_t max_compare_length = 4096;
inline constexpr uint32_t max_application_payload_size = 2 * max_compare_length;

constexpr bool is_application_command(uint16_t command) {
  return command >= command_lock && command <= command_get_lock_token;
}

}  // namespace fencevol::nbd
