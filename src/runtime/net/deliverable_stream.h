#pragma once

#include "runtime/net/stream.h"

namespace fencevol {

// A stream whose owner can choose when the handler gets the input that a pause has held back.
class DeliverableStream : public Stream {
 public:
  // Does inside this call what resume_input() has left to the event loop. Unlike the methods of
  // Stream it calls the handler, so do not call it from that handler.
  virtual void deliver_input() = 0;
};

}  // namespace fencevol
