// Reliable, ordered byte streams: TLS over TCP between nodes, Unix sockets to local clients.
#pragma once

#include <compare>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace fencevol {

// One service of one node. All services of a node share its TCP port; `channel` selects the
// listener, and so the thread, that receives the connection.
struct Endpoint {
  std::string address;  // HOST:PORT
  uint32_t channel = 0;
};

// Identifies a local process; `start_time` distinguishes processes that reuse a pid.
struct ProcessIdentity {
  uint32_t pid = 0;
  uint64_t start_time = 0;
  auto operator<=>(const ProcessIdentity&) const = default;
};

// Handlers are called from the event loop only, never from inside a Stream method. A handler may
// destroy the stream, and itself, during any call.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Returns how many bytes of `data` were consumed. The rest is presented again, contiguous with
  // the bytes that arrive next. `data` is valid until the call returns.
  virtual size_t on_data(ByteView data) = 0;

  // The last call. Also reports a failed connect: ErrorCode::connection_refused or unauthenticated.
  virtual void on_close(const Error& error) = 0;

  // get_queued_bytes() has fallen to zero.
  virtual void on_drain() {}
};

// Destruction closes the stream at once. Queued output may or may not reach the peer.
class Stream {
 public:
  virtual ~Stream() = default;

  // Must be called before control returns to the event loop. May be called again.
  virtual void set_handler(StreamHandler& handler) = 0;

  // The connection is up: the peer has accepted it, and both sides are authenticated.
  virtual bool is_established() const = 0;
  // The peer's machine has not answered yet.
  virtual bool is_connecting() const { return !is_established(); }

  // Appends `size` bytes to the output, which the caller fills before any other call on the stream.
  // Output is sent in one batch at the end of the loop iteration, or once the connection is up.
  virtual MutableByteView append_output(size_t size) = 0;

  // Output that the operating system has not accepted yet.
  virtual size_t get_queued_bytes() const = 0;

  // Whether anything has arrived since the last call. On a slow link that can be long before
  // on_data(), which needs a whole TLS record.
  virtual bool take_input_activity() { return false; }

  // While paused, on_data is not called and buffered input is bounded. After resume_input(),
  // unconsumed input is presented again even if nothing more arrives.
  virtual void pause_input() = 0;
  virtual void resume_input() = 0;

  // From now on the stream's input does not wait for a turn behind that of ordinary streams,
  // and one loop iteration may send as much on it as it can receive from all of them.
  virtual void prioritize_traffic() {}

  // Local streams only. Asks the operating system, so it is true even if input remains unread.
  // A peer that has shut down only its sending side is not closed: it waits for replies.
  virtual bool is_peer_closed() const = 0;
  // False only if the handler has consumed all that the peer has sent.
  virtual bool has_unread_input() const { return true; }
  // Local streams only. An upper bound, nearly always exact, of the bytes that the peer has sent
  // and the handler has not consumed. Do not call it inside this stream's on_data().
  virtual size_t count_unread_input() const { return 0; }
  // Whether the kernel holds output that a local peer has not read, or a remote one acknowledged.
  virtual bool has_unread_output() const { return false; }
  virtual Result<ProcessIdentity> get_peer_process() const = 0;
};

// Destruction stops accepting; further connections to the endpoint are refused.
class Listener {
 public:
  virtual ~Listener() = default;
};

}  // namespace fencevol
