// A client's connection to one disk.
#pragma once

#include <string>

#include "bench/verify/disk_model.h"
#include "runtime/loop/event_loop.h"

namespace fencevol::bench {

class BlockConnection {
 public:
  // Identifies a request. Slots are small and reused, so they can index an array.
  using Slot = uint32_t;

  // A handler may call close(), but must not destroy the connection.
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void on_open(uint64_t export_size) = 0;
    // `error` is the reply's errno value. `data` is the payload of a successful read.
    virtual void on_reply(Slot slot, uint32_t error, ByteView data) = 0;
    // The connection is closed, and its requests will not be answered.
    virtual void on_disconnect(const Error& error) = 0;
  };

  struct SentRequest {
    Slot slot = 0;
    MutableByteView payload;  // Of a write. The caller fills it before any other call.
  };

  virtual ~BlockConnection() = default;

  // Requires that on_open() has been called. A flush has an empty `range`.
  virtual SentRequest send_request(Command command, const SectorRange& range) = 0;
  // Sends a write that is durable when it is answered.
  virtual SentRequest send_fua_write(const SectorRange& range) = 0;

  // Ends the connection cleanly. No handler call follows.
  virtual void disconnect() = 0;
  // Ends the connection at once. No handler call follows.
  virtual void close() = 0;
};

// Defined by the back end that the program links. `endpoint` is one value of --socket.
std::unique_ptr<BlockConnection> open_block_connection(EventLoop& loop, const std::string& endpoint,
                                                       const std::string& disk_name,
                                                       BlockConnection::Handler& handler);

}  // namespace fencevol::bench
