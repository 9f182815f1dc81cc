// A client's messages of the NBD handshake, without I/O. It is header-only, because libfencevol
// links no other module.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "protocol/nbd_wire.h"

namespace fencevol::nbd {

inline constexpr uint32_t max_option_reply_length = 64 * 1024;
inline const ClientFlags client_flags{handshake_flag_fixed_newstyle};

inline bool is_valid_greeting(const Greeting& greeting) {
  return greeting.magic == greeting_magic && greeting.version_magic == option_magic &&
         (greeting.handshake_flags & handshake_flag_fixed_newstyle) != 0;
}

inline Bytes encode_option(uint32_t option, ByteView data = {}) {
  const OptionHeader header{.option = option, .length = static_cast<uint32_t>(data.size())};
  Bytes message(sizeof(header) + data.size());
  std::ranges::copy(data, std::ranges::copy(get_wire_bytes(header), message.begin()).out);
  return message;
}

// The data of NBD_OPT_GO, which ends with an information request count of zero.
inline Bytes encode_export_query(std::string_view name) {
  const Big32 name_length = static_cast<uint32_t>(name.size());
  Bytes query(sizeof(name_length) + name.size() + sizeof(Big16));
  std::ranges::copy(name, std::ranges::copy(get_wire_bytes(name_length), query.begin()).out);
  return query;
}

struct OptionReply {
  // `data` is complete only if this holds.
  bool is_valid() const {
    return header.magic == option_reply_magic && header.length <= max_option_reply_length;
  }
  bool is_error() const { return (header.type & reply_error_bit) != 0; }
  size_t get_size() const { return sizeof(header) + data.size(); }
  // Returns nothing unless the reply is NBD_INFO_EXPORT.
  std::optional<uint64_t> get_export_size() const {
    if (header.type != reply_info || data.size() != sizeof(ExportInfo)) {
      return std::nullopt;
    }
    const auto info = load_structure<ExportInfo>(data);
    return info.type == info_export ? std::optional(info.size.value()) : std::nullopt;
  }

  OptionReplyHeader header;
  ByteView data;
};

// Returns the reply at the start of `input`, or nothing until it is complete or invalid.
inline std::optional<OptionReply> parse_option_reply(ByteView input) {
  if (input.size() < sizeof(OptionReplyHeader)) {
    return std::nullopt;
  }
  OptionReply reply{load_structure<OptionReplyHeader>(input), {}};
  if (reply.is_valid()) {
    if (input.size() < sizeof(reply.header) + reply.header.length) {
      return std::nullopt;
    }
    reply.data = input.subspan(sizeof(reply.header), reply.header.length);
  }
  return reply;
}

}  // namespace fencevol::nbd
