#include "protocol/connection.h"

#include "base/check.h"

namespace fencevol {
namespace {

struct FrameHeader {
  uint16_t version = 0;
  uint32_t payload_size = 0;
};

constexpr size_t frame_header_size = 6;

}  // namespace

FramedConnection::FramedConnection(std::unique_ptr<Stream> stream,
                                   Function<bool(ByteView)> on_frame,
                                   Callback<const Error&> on_close)
    : stream_(std::move(stream)),
      handlers_(std::make_shared<Handlers>(Handlers{std::move(on_frame), std::move(on_close)})) {
  stream_->set_handler(*this);
}

FramedConnection::~FramedConnection() {
  handlers_->is_closed = true;
}

uint8_t* FramedConnection::append_frame(size_t payload_size) {
  FENCEVOL_CHECK(payload_size <= max_frame_size, "payload_size={}", payload_size);
  return encode_into(stream_->append_output(frame_header_size + payload_size).data(),
                     FrameHeader{wire_version, static_cast<uint32_t>(payload_size)});
}

size_t FramedConnection::on_data(ByteView data) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  size_t consumed = 0;
  while (!handlers->is_closed) {
    Decoder decoder(data.subspan(consumed));
    FrameHeader header;
    if (!decoder.read(header)) {
      return consumed;
    }
    if (header.version != wire_version || header.payload_size > max_frame_size) {
      on_close({ErrorCode::protocol_violation,
                fmt::format("frame has version {} and size {}; expected version {} and at most {}",
                            header.version, header.payload_size, wire_version, max_frame_size)});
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
    if (!handlers->on_frame(decoder.get_remaining().first(header.payload_size))) {
      on_close({ErrorCode::protocol_violation,
                fmt::format("malformed message of {} bytes", header.payload_size)});
    }
  }
  return data.size();
}

void FramedConnection::on_close(const Error& error) {
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (!std::exchange(handlers->is_closed, true)) {
    handlers->on_close(error);
  }
}

void FramedConnection::on_drain() {
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (!handlers->is_closed && handlers->on_drain) {
    handlers->on_drain();
  }
}

}  // namespace fencevol
