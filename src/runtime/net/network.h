// The TCP side of one process. The main loop accepts on each port and reads the preamble; the loop
// that listens on the named channel then takes the socket and runs the TLS handshake.
#pragma once

#include <map>
#include <mutex>

#include "runtime/loop/reactor.h"
#include "runtime/net/name_resolver.h"
#include "runtime/net/tls.h"
#include "runtime/system_runtime.h"

namespace fencevol {

// Thread-safe; `reactor` is the calling thread's. A port stays bound until destruction.
class Network {
 public:
  // `tls` is null if the process has no cluster key.
  Network(Reactor& main_reactor, RuntimeOptions options, std::unique_ptr<TlsContext> tls);
  ~Network();

  std::unique_ptr<Stream> connect(Reactor& reactor, const Endpoint& endpoint);
  Result<std::unique_ptr<Listener>> listen(Reactor& reactor, const Endpoint& endpoint,
                                           AcceptHandler on_accept);

 private:
  class Port;
  class ChannelListener;
  using ChannelKey = std::pair<std::string /*bound address*/, uint32_t /*channel*/>;

  Status bind_port(const std::string& address);
  // Passes `socket` to the listener of `key`, moving to its thread if necessary, or refuses it.
  void route_connection(Reactor& current_reactor, const ChannelKey& key, FileDescriptor socket);
  // Calls `action` on the thread of the listener of `key`, or with null if there is none.
  void run_with_listener(Reactor& current_reactor, const ChannelKey& key,
                         Callback<ChannelListener*> action);
  // Counts a handshake against the limit of the process, and returns its id. At the limit it
  // closes the oldest handshake of any channel. Returns nothing if the new one must be closed
  // instead, because other threads have not yet closed the earlier ones.
  std::optional<uint64_t> add_handshake(Reactor& current_reactor, const ChannelKey& key);
  void erase_handshake(uint64_t id);
  void log_rejection(const std::string& message);

  Reactor& main_reactor_;
  const RuntimeOptions options_;
  const std::unique_ptr<TlsContext> tls_;
  NameResolver resolver_;

  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<Port>> ports_;
  std::map<ChannelKey, ChannelListener*> listeners_;
  std::map<uint64_t, ChannelKey> handshakes_;  // By id, which is the order of arrival.
  uint64_t last_handshake_id_ = 0;
  std::map<uint64_t, ChannelKey> evicted_handshakes_;  // Their threads have yet to close them.
  TimePoint next_rejection_log_time_;
};

}  // namespace fencevol
