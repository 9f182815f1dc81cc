// Accepts the connections of hosts to one shard, whether or not this target is its primary.
//
// A host connects to a backup in advance and sends nothing, so a new primary does not spend its
// first 0.6 ms for each host on a TLS handshake. A Hello that precedes the service waits for it.
#pragma once

#include <map>

#include "runtime/loop/event_loop.h"
#include "runtime/net/idle_stream.h"

namespace fencevol {

class HostListener {
 public:
  Status listen(EventLoop& loop, const Endpoint& endpoint);
  // Passes each stream that has input, now or later, to `on_accept`. While that is null they wait.
  void set_accept_handler(AcceptHandler on_accept);

 private:
  void update_stream(uint64_t id);

  AcceptHandler on_accept_;
  std::map<uint64_t, IdleStream> streams_;
  uint64_t last_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace fencevol
