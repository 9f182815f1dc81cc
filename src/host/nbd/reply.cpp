#include "host/nbd/reply.h"

#include "base/gather.h"
#include "host/nbd/message_text.h"
#include "protocol/application_wire.h"

namespace fencevol::nbd {
namespace {

uint32_t get_error_value(ErrorCode code, const NegotiatedFeatures& features) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return error_invalid;
    case ErrorCode::unauthenticated:
      return error_not_permitted;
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
                std::span<const ByteView> tail) {
  const ChunkHeader header{.flags = is_last ? chunk_flag_done : uint16_t{0},
                           .type = type,
                           .cookie = cookie,
                           .length = static_cast<uint32_t>(head.size() + get_total_size(tail))};
  socket.send_bytes({get_wire_bytes(header), head}, tail);
}

}  // namespace

tl::unexpected<Error> make_stale_error() {
  return make_error(ErrorCode::stale,
                    "the host was fenced, and unflushed writes may be lost; restart the client");
}

void send_success_reply(ClientSocket& socket, uint64_t cookie, std::span<const ByteView> data) {
  socket.send_bytes({get_wire_bytes(SimpleReply{.cookie = cookie})}, data);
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
  send_chunk(socket, cookie, chunk_error, true, get_wire_bytes(chunk),
             std::array{get_string_bytes(message)});
}

void send_data_chunk(ClientSocket& socket, uint64_t cookie, uint64_t offset,
                     std::span<const ByteView> data, bool is_last) {
  send_chunk(socket, cookie, chunk_offset_data, is_last, get_wire_bytes(Big64{offset}), data);
}

void send_status_chunk(ClientSocket& socket, uint64_t cookie, const MetaContexts& contexts,
                       size_t context_index, std::span<const AllocationRun> runs, bool is_single,
                       bool is_last) {
  std::vector<BlockDescriptor> descriptors;
  for (const AllocationRun& run : runs) {
    const uint32_t flags = contexts[context_index].get_flags(run.is_allocated);
    if (descriptors.empty() || descriptors.back().flags != flags) {
      if (is_single && !descriptors.empty()) {
        break;
      }
      descriptors.push_back({.flags = flags});
    }
    descriptors.back().length += static_cast<uint32_t>(run.length);
  }
  send_chunk(socket, cookie, chunk_block_status, is_last,
             get_wire_bytes(Big32{get_context_id(context_index)}),
             std::array{ByteView(reinterpret_cast<const uint8_t*>(descriptors.data()),
                                 descriptors.size() * sizeof(BlockDescriptor))});
}

void send_result_chunk(ClientSocket& socket, uint64_t cookie, uint64_t value) {
  send_chunk(socket, cookie, chunk_result, true, get_wire_bytes(Big64{value}), {});
}

void send_promise_chunk(ClientSocket& socket, uint64_t promise) {
  send_chunk(socket, 0, chunk_promise, false, get_wire_bytes(Big64{promise}), {});
}

}  // namespace fencevol::nbd
