#include "nbd/request.h"

#include <optional>

#include "nbd/application_wire.h"
#include "nbd/message_text.h"

namespace fencevol::nbd {
namespace {

// Returns nothing for an unknown command.
std::optional<uint16_t> get_valid_flags(uint16_t command) {
  switch (command) {
    case command_read:
    case command_write:
    case command_flush:
    case command_trim:
      return command_flag_fua;
    case command_write_zeroes:
      return command_flag_fua | command_flag_no_hole;
    case command_block_status:
      return command_flag_fua | command_flag_req_one;
    default:
      return std::nullopt;
  }
}

Status validate_range(uint16_t command, uint64_t offset, uint32_t length, uint64_t disk_size) {
  if (length == 0) {
    return make_error(ErrorCode::invalid_argument, "command {} has length 0", command);
  }
  if ((command == command_read || command == command_write) && length > max_payload_size) {
    return make_error(ErrorCode::invalid_argument, "length {} exceeds the maximum payload of {}",
                      length, max_payload_size);
  }
  if (offset > disk_size || length > disk_size - offset) {
    const bool is_write = command == command_write || command == command_write_zeroes;
    return make_error(is_write ? ErrorCode::no_space : ErrorCode::invalid_argument,
                      "offset {} and length {} exceed the disk size of {}", offset, length,
                      disk_size);
  }
  return {};
}

uint32_t get_error_value(ErrorCode code, const NegotiatedFeatures& features) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return error_invalid;
    case ErrorCode::no_space:
      return error_no_space;
    case ErrorCode::busy:
      return features.has_application_commands ? error_lock_limit : error_io;
    case ErrorCode::stale:
      return features.has_application_commands ? error_stale : error_io;
    default:
      return error_io;
  }
}

void send_chunk(ClientSocket& socket, uint64_t cookie, uint16_t type, bool is_last, ByteView head,
                ByteView tail) {
  const ChunkHeader header{.flags = is_last ? chunk_flag_done : uint16_t{0},
                           .type = type,
                           .cookie = cookie,
                           .length = static_cast<uint32_t>(head.size() + tail.size())};
  socket.send_bytes({get_wire_bytes(header), head, tail});
}

}  // namespace

tl::unexpected<Error> make_stale_error() {
  return make_error(ErrorCode::stale,
                    "the host was fenced, and unflushed writes may be lost; restart the client");
}

Status validate_request(const RequestHeader& header, const NegotiatedFeatures& features) {
  const uint16_t command = header.command;
  const std::optional<uint16_t> valid_flags = get_valid_flags(command);
  if (!valid_flags) {
    return make_error(ErrorCode::invalid_argument, "command {} is not supported", command);
  }
  if ((header.flags & ~*valid_flags) != 0) {
    return make_error(ErrorCode::invalid_argument, "flags {:#x} are not valid for command {}",
                      header.flags.value(), command);
  }
  if (command == command_flush) {
    if (header.offset != 0 || header.length != 0) {
      return make_error(ErrorCode::invalid_argument,
                        "flush has offset {} and length {}; expected 0", header.offset.value(),
                        header.length.value());
    }
    return {};
  }
  if (command == command_block_status && !features.has_allocation_context) {
    return make_error(ErrorCode::invalid_argument,
                      "block status requires the metadata context {} to be set for this export",
                      allocation_context_name);
  }
  return validate_range(command, header.offset, header.length, features.disk_size);
}

void send_success_reply(ClientSocket& socket, uint64_t cookie, ByteView data) {
  socket.send_bytes({get_wire_bytes(SimpleReply{.cookie = cookie}), data});
}

void send_error_reply(ClientSocket& socket, uint64_t cookie, const Error& error,
                      const NegotiatedFeatures& features) {
  const uint32_t value = get_error_value(error.code, features);
  if (!features.has_structured_replies) {
    socket.send_bytes({get_wire_bytes(SimpleReply{.error = value, .cookie = cookie})});
    return;
  }
  const std::string message = make_printable(error.message);
  const ErrorChunk chunk{value, static_cast<uint16_t>(message.size())};
  send_chunk(socket, cookie, chunk_error, true, get_wire_bytes(chunk), get_string_bytes(message));
}

void send_data_chunk(ClientSocket& socket, uint64_t cookie, uint64_t offset, ByteView data,
                     bool is_last) {
  send_chunk(socket, cookie, chunk_offset_data, is_last, get_wire_bytes(Big64{offset}), data);
}

void send_allocation_chunk(ClientSocket& socket, uint64_t cookie,
                           std::span<const AllocationRun> runs, bool is_single) {
  std::vector<BlockDescriptor> descriptors;
  for (const AllocationRun& run : runs) {
    const uint32_t flags = run.is_allocated ? 0 : allocation_flag_hole | allocation_flag_zero;
    if (descriptors.empty() || descriptors.back().flags != flags) {
      if (is_single && !descriptors.empty()) {
        break;
      }
      descriptors.push_back({.flags = flags});
    }
    descriptors.back().length += static_cast<uint32_t>(run.length);
  }
  send_chunk(socket, cookie, chunk_block_status, true, get_wire_bytes(Big32{allocation_context_id}),
             {reinterpret_cast<const uint8_t*>(descriptors.data()),
              descriptors.size() * sizeof(BlockDescriptor)});
}

}  // namespace fencevol::nbd
