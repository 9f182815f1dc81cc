// Accepts connections on one listening socket.
#pragma once

#include "runtime/loop/reactor.h"

namespace fencevol {

// Used from its reactor's thread. `on_accept` may destroy the acceptor.
class Acceptor {
 public:
  Acceptor(Reactor& reactor, FileDescriptor socket, std::string name,
           Callback<FileDescriptor> on_accept);

 private:
  void accept_connections();

  Reactor& reactor_;
  const FileDescriptor socket_;
  // The ring polls this epoll instance and not the socket. A ring is torn down some time after its
  // process dies, and would keep the socket listening: connections would not be refused, and a
  // restarted node could not bind its address.
  const FileDescriptor epoll_;
  const std::string name_;
  const std::shared_ptr<Callback<FileDescriptor>> on_accept_;
  Operation poll_;
  ReactorTimer retry_timer_;
  bool is_failing_ = false;
  Lifetime lifetime_;
};

Result<std::unique_ptr<Listener>> create_local_listener(Reactor& reactor, const std::string& path,
                                                        AcceptHandler on_accept);

}  // namespace fencevol
