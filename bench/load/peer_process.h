// A host identifies a client by the process that connected its socket. The destination of a live
// migration is a new process, so a child makes its connection; this process does the I/O.
#pragma once

#include <sys/types.h>

#include "base/posix.h"
#include "runtime/loop/event_loop.h"

namespace fencevol::bench {

// The first argument of the child. The others are those of run_peer_process().
constexpr std::string_view peer_process_command = "peer-process";

class PeerProcess {
 public:
  // `done` does not run inside the call, nor after the destruction.
  PeerProcess(EventLoop& loop, std::string socket_path,
              Callback<Result<std::unique_ptr<Stream>>> done);
  PeerProcess(const PeerProcess&) = delete;
  PeerProcess& operator=(const PeerProcess&) = delete;
  // Kills the child.
  ~PeerProcess();

 private:
  void poll_connection();

  EventLoop& loop_;
  std::string socket_path_;
  Callback<Result<std::unique_ptr<Stream>>> done_;
  FileDescriptor socket_;
  Result<pid_t> pid_;
  std::unique_ptr<Timer> poll_timer_;
};

// The child's main function. Connects its standard input, and waits until it is killed.
int run_peer_process(const std::string& socket_path, const std::string& parent_pid);

}  // namespace fencevol::bench
