// Typed messages over a stream. A message is one value in the encoding of base/codec.h. It is the
// payload of one frame, or of several if it exceeds max_frame_size.
#pragma once

#include <memory>

#include "base/callback.h"
#include "base/codec.h"
#include "base/gather.h"
#include "runtime/net/stream.h"

namespace fencevol {

inline constexpr uint32_t max_frame_size = 32 * mebibyte;
// Exceeds the list of the maximum number of disks. Only the receiver enforces it.
inline constexpr uint64_t max_message_size = 8 * gibibyte;

// Splits a stream into frames. A handler may destroy the connection during any call.
class FramedConnection : private StreamHandler {
 public:
  FramedConnection(const FramedConnection&) = delete;
  FramedConnection& operator=(const FramedConnection&) = delete;
  ~FramedConnection() override;

  Stream& get_stream() { return *stream_; }
  // Sets the function that is called whenever the stream's output queue becomes empty.
  void set_drain_handler(Callback<> on_drain) { handlers_->on_drain = std::move(on_drain); }
  // Sets a function that is asked before each frame. If it returns false, the frame stays unread
  // and the stream's input is paused until the owner resumes it.
  void set_input_gate(Function<bool()> is_open) { handlers_->is_gate_open = std::move(is_open); }
  // Sets a function that is called whenever input ends within a frame's payload. It must not
  // destroy the connection.
  void set_partial_frame_handler(Callback<> handler) {
    handlers_->on_partial_frame = std::move(handler);
  }

 protected:
  // Returns false if the payload is malformed.
  using FrameHandler = Function<bool(ByteView, WireVersion)>;

  FramedConnection(std::unique_ptr<Stream> stream, FrameHandler on_frame,
                   Callback<const Error&> on_close, WireVersion max_version);

  // Appends a frame header to the output and returns the space for the payload.
  uint8_t* append_frame(MessageLayout layout, bool is_continued = false);
  void append_large_message(ByteView message, WireVersion version);

 private:
  // Shared with a call in progress, so that the running handler outlives the connection.
  struct Handlers {
    FrameHandler on_frame;
    Callback<const Error&> on_close;
    Callback<> on_drain;
    Function<bool()> is_gate_open;
    Callback<> on_partial_frame;
    bool is_closed = false;
  };

  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;
  void on_drain() override;

  std::unique_ptr<Stream> stream_;
  std::shared_ptr<Handlers> handlers_;
  const WireVersion max_version_;
  bool has_received_data_ = false;
  Bytes partial_message_;  // The payloads of the continued frames since the last complete message.
};

// ByteView fields of a received message are valid until `on_message` returns. `on_close` is the
// last call, also after a malformed frame; the owner then destroys the connection.
template <class Incoming, class Outgoing>
class Connection final : public FramedConnection {
 public:
  Connection(std::unique_ptr<Stream> stream, Callback<Incoming&> on_message,
             Callback<const Error&> on_close, WireVersion max_version = max_wire_version)
      : FramedConnection(
            std::move(stream),
            [on_message = std::move(on_message)](ByteView payload, WireVersion version) mutable {
              std::optional<Incoming> message = decode<Incoming>(payload, version);
              if (message) {
                on_message(*message);
              }
              return message.has_value();
            },
            std::move(on_close), max_version) {}

  void send(const Outgoing& message) {
    if (const MessageLayout layout = get_message_layout(message); layout.size <= max_frame_size) {
      encode_message(append_frame(layout), message, layout);
    } else {
      Bytes bytes(layout.size);
      encode_message(bytes.data(), message, layout);
      append_large_message(bytes, layout.version);
    }
  }

  // `message` ends with an empty ByteView, which arrives as the concatenation of `parts`. The whole
  // must fit into one frame.
  void send_gathered(const Outgoing& message, std::span<const ByteView> parts) {
    const MessageLayout layout = get_message_layout(message);
    const auto length = static_cast<uint32_t>(get_total_size(parts));
    uint8_t* output = append_frame({layout.version, layout.size + length});
    encode_message(output, message, layout);
    copy_parts(parts, encode_into(output + layout.size - sizeof(length), length));
  }
};

}  // namespace fencevol
