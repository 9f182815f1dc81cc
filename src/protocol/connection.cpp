#include "protocol/connection.h"

#include "base/check.h"
#include "base/log.h"

namespace fencevol {
namespace {

struct FrameHeader {
  WireVersion version = 0;
  uint32_t payload_size = 0;
};

constexpr size_t frame_header_size = 6;
// The payload_size of a frame with max_frame_size bytes, whose message continues in the next one.
constexpr uint32_t continued_size = UINT32_MAX;

}  // namespace

FramedConnection::FramedConnection(std::unique_ptr<Stream> stream, FrameHandler on_frame,
                                   Callback<const Error&> on_close, WireVersion max_version)
    : stream_(std::move(stream)),
      handlers_(std::make_shared<Handlers>(Handlers{std::move(on_frame), std::move(on_close)})),
      max_version_(max_version) {
  stream_->set_handler(*this);
}

FramedConnection::~FramedConnection() {
  handlers_->is_closed = true;
}

uint8_t* FramedConnection::append_frame(MessageLayout layout, bool is_continued) {
  FENCEVOL_CHECK(layout.size <= max_frame_size, "size={}", layout.size);
  return encode_into(
      stream_->append_output(frame_header_size + layout.size).data(),
      FrameHeader{layout.version,
                  is_continued ? continued_size : static_cast<uint32_t>(layout.size)});
}

void FramedConnection::append_large_message(ByteView message, WireVersion version) {
  for (; message.size() > max_frame_size; message = message.subspan(max_frame_size)) {
    copy_bytes(message.first(max_frame_size), append_frame({version, max_frame_size}, true));
  }
  copy_bytes(message, append_frame({version, message.size()}));
}

size_t FramedConnection::on_data(ByteView data) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  size_t consumed = 0;
  has_received_data_ = true;
  while (!handlers->is_closed) {
    Decoder decoder(data.subspan(consumed));
    FrameHeader header;
    if (!decoder.read(header)) {
      return consumed;
    }
    const bool is_continued = header.payload_size == continued_size &&
                              partial_message_.size() + max_frame_size < max_message_size;
    if (is_continued) {
      header.payload_size = max_frame_size;
    }
    if (header.version < min_wire_version || header.version > max_version_) {
      const std::string message = fmt::format(
          "a peer runs {} release of fencevol: it uses wire version {}, and this release supports "
          "{} to {}",
          header.version < min_wire_version ? "an older" : "a newer", header.version,
          min_wire_version, max_version_);
      log_warning("{}", message);
      on_close({ErrorCode::protocol_violation, message});
      break;
    }
    if (header.payload_size > max_frame_size) {
      on_close({ErrorCode::protocol_violation, fmt::format("frame has size {}; expected at most {}",
                                                           header.payload_size, max_frame_size)});
      break;
    }
    if (decoder.get_remaining().size() < header.payload_size) {
      if (handlers->on_partial_frame) {
        handlers->on_partial_frame();
      }
      return consumed;
    }
    if (handlers->is_gate_open && !handlers->is_gate_open()) {
      stream_->pause_input();
      return consumed;
    }
    consumed += frame_header_size + header.payload_size;
    ByteView payload = decoder.get_remaining().first(header.payload_size);
    Bytes large_message;
    if (is_continued || !partial_message_.empty()) {
      partial_message_.insert(partial_message_.end(), payload.begin(), payload.end());
      if (is_continued) {
        continue;
      }
      large_message = std::exchange(partial_message_, {});
      payload = large_message;
    }
    if (!handlers->on_frame(payload, header.version)) {
      on_close({ErrorCode::protocol_violation,
                fmt::format("malformed message of {} bytes", payload.size())});
    }
  }
  return data.size();
}

void FramedConnection::on_close(const Error& error) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (!std::exchange(handlers->is_closed, true)) {
    Error described = error;
    // A node closes the connection at the first frame of a version that it does not support.
    if (error.code == ErrorCode::connection_closed && !has_received_data_) {
      described.message += " before it answered (it has stopped, or runs an incompatible release)";
    }
    handlers->on_close(described);
  }
}

void FramedConnection::on_drain() {
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (!handlers->is_closed && handlers->on_drain) {
    handlers->on_drain();
  }
}

}  // namespace fencevol
