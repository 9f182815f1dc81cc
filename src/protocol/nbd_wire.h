// The constants and fixed-size structures of the NBD protocol. Every structure is big-endian and
// unpadded, so its bytes are its wire format. Header-only: NBD clients include it as well.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include <cstring>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"

namespace fencevol::nbd {

using Big16 = boost::endian::big_uint16_t;
using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

inline constexpr uint64_t greeting_magic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t option_magic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t option_reply_magic = 0x3e889045565a9;
inline constexpr uint32_t request_magic = 0x25609513;
inline constexpr uint32_t simple_reply_magic = 0x67446698;
inline constexpr uint32_t structured_reply_magic = 0x668e33ef;

inline constexpr uint32_t max_string_length = 4096;
inline constexpr uint32_t max_payload_size = 32 * mebibyte;

// The server's handshake flags and the client's flags use the same bits.
inline constexpr uint16_t handshake_flag_fixed_newstyle = 1 << 0;
inline constexpr uint16_t handshake_flag_no_zeroes = 1 << 1;

inline constexpr uint32_t option_export_name = 1;
inline constexpr uint32_t option_abort = 2;
inline constexpr uint32_t option_list = 3;
inline constexpr uint32_t option_info = 6;
inline constexpr uint32_t option_go = 7;
inline constexpr uint32_t option_structured_reply = 8;
inline constexpr uint32_t option_list_meta_context = 9;
inline constexpr uint32_t option_set_meta_context = 10;

inline constexpr uint32_t reply_ack = 1;
inline constexpr uint32_t reply_server = 2;
inline constexpr uint32_t reply_info = 3;
inline constexpr uint32_t reply_meta_context = 4;
inline constexpr uint32_t reply_error_bit = uint32_t{1} << 31;
inline constexpr uint32_t reply_error_unsupported = reply_error_bit | 1;
inline constexpr uint32_t reply_error_policy = reply_error_bit | 2;
inline constexpr uint32_t reply_error_invalid = reply_error_bit | 3;
inline constexpr uint32_t reply_error_unknown = reply_error_bit | 6;
inline constexpr uint32_t reply_error_too_big = reply_error_bit | 9;

inline constexpr uint16_t info_export = 0;
inline constexpr uint16_t info_name = 1;
inline constexpr uint16_t info_block_size = 3;

inline constexpr uint16_t export_flag_has_flags = 1 << 0;
inline constexpr uint16_t export_flag_read_only = 1 << 1;
inline constexpr uint16_t export_flag_send_flush = 1 << 2;
inline constexpr uint16_t export_flag_send_fua = 1 << 3;
inline constexpr uint16_t export_flag_send_trim = 1 << 5;
inline constexpr uint16_t export_flag_send_write_zeroes = 1 << 6;
inline constexpr uint16_t export_flag_can_multi_conn = 1 << 8;

inline constexpr uint16_t command_read = 0;
inline constexpr uint16_t command_write = 1;
inline constexpr uint16_t command_disconnect = 2;
inline constexpr uint16_t command_flush = 3;
inline constexpr uint16_t command_trim = 4;
inline constexpr uint16_t command_write_zeroes = 6;
inline constexpr uint16_t command_block_status = 7;

inline constexpr uint16_t command_flag_fua = 1 << 0;
inline constexpr uint16_t command_flag_no_hole = 1 << 1;
inline constexpr uint16_t command_flag_req_one = 1 << 3;

inline constexpr uint16_t chunk_flag_done = 1 << 0;
inline constexpr uint16_t chunk_none = 0;
inline constexpr uint16_t chunk_offset_data = 1;
inline constexpr uint16_t chunk_block_status = 5;
inline constexpr uint16_t chunk_error = (1 << 15) | 1;

inline constexpr uint32_t error_not_permitted = 1;
inline constexpr uint32_t error_io = 5;
inline constexpr uint32_t error_invalid = 22;
inline constexpr uint32_t error_no_space = 28;

inline constexpr const char* allocation_context_name = "base:allocation";
inline constexpr uint32_t allocation_flag_hole = 1 << 0;
inline constexpr uint32_t allocation_flag_zero = 1 << 1;
// QEMU's namespace. The name of a bitmap follows.
inline constexpr const char* dirty_bitmap_context_prefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t bitmap_flag_dirty = 1 << 0;

struct Greeting {
  Big64 magic = greeting_magic;
  Big64 version_magic = option_magic;
  Big16 handshake_flags = 0;
};

struct ClientFlags {
  Big32 flags = 0;
};

// Followed by `length` bytes. Those of option_info and option_go: Big32 name length, the name,
// Big16 count of information requests, and a Big16 for each.
struct OptionHeader {
  Big64 magic = option_magic;
  Big32 option = 0;
  Big32 length = 0;
};

// Followed by `length` bytes, which for an error are its message.
struct OptionReplyHeader {
  Big64 magic = option_reply_magic;
  Big32 option = 0;
  Big32 type = 0;
  Big32 length = 0;
};

// Followed by export_name_padding_size zeros unless handshake_flag_no_zeroes is negotiated.
struct ExportNameReply {
  Big64 size = 0;
  Big16 export_flags = 0;
};
inline constexpr size_t export_name_padding_size = 124;

struct ExportInfo {
  Big16 type = info_export;
  Big64 size = 0;
  Big16 export_flags = 0;
};

struct BlockSizeInfo {
  Big16 type = info_block_size;
  Big32 minimum = 0;
  Big32 preferred = 0;
  Big32 maximum = 0;
};

// Followed by `length` bytes if `command` is command_write.
struct RequestHeader {
  Big32 magic = request_magic;
  Big16 flags = 0;
  Big16 command = 0;
  Big64 cookie = 0;
  Big64 offset = 0;
  Big32 length = 0;
};

// Followed by the data of a successful read.
struct SimpleReply {
  Big32 magic = simple_reply_magic;
  Big32 error = 0;
  Big64 cookie = 0;
};

// Followed by `length` bytes:
//   chunk_offset_data    Big64 offset, then the data
//   chunk_block_status   Big32 context identifier, then BlockDescriptors
//   chunk_error          ErrorChunk, then the message
struct ChunkHeader {
  Big32 magic = structured_reply_magic;
  Big16 flags = 0;
  Big16 type = 0;
  Big64 cookie = 0;
  Big32 length = 0;
};

struct BlockDescriptor {
  Big32 length = 0;
  Big32 flags = 0;
};

struct ErrorChunk {
  Big32 error = 0;
  Big16 message_length = 0;
};

static_assert(sizeof(Greeting) == 18 && sizeof(OptionHeader) == 16);
static_assert(sizeof(OptionReplyHeader) == 20 && sizeof(ExportNameReply) == 10);
static_assert(sizeof(ExportInfo) == 12 && sizeof(BlockSizeInfo) == 14);
static_assert(sizeof(RequestHeader) == 28 && sizeof(SimpleReply) == 16);
static_assert(sizeof(ChunkHeader) == 20 && sizeof(ErrorChunk) == 6);

template <class Type>
concept WireStructure = std::is_trivially_copyable_v<Type> && alignof(Type) == 1;

// Returns the structure at the start of `input`, which has at least sizeof(Type) bytes.
template <WireStructure Type>
Type load_structure(ByteView input) {
  Type value;
  std::memcpy(&value, input.data(), sizeof(value));
  return value;
}

// Returns the wire bytes of `value`, valid for as long as `value` is.
template <WireStructure Type>
ByteView get_wire_bytes(const Type& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

inline ByteView get_string_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

}  // namespace fencevol::nbd
