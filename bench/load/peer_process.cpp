#include "bench/load/peer_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "bench/load/spawn.h"
#include "runtime/net/sockets.h"

namespace fencevol::bench {
namespace {

constexpr Duration poll_interval = 2ms;

}  // namespace

PeerProcess::PeerProcess(EventLoop& loop, std::string socket_path,
                         Callback<Result<std::unique_ptr<Stream>>> done)
    : loop_(loop),
      socket_path_(std::move(socket_path)),
      done_(std::move(done)),
      socket_(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)),
      pid_(spawn_program({"/proc/self/exe", std::string(peer_process_command), socket_path_,
                          std::to_string(::getpid())},
                         {{STDIN_FILENO, socket_.get()}})),
      poll_timer_(loop.create_timer([this] { poll_connection(); })) {
  poll_timer_->start(poll_interval);
}

PeerProcess::~PeerProcess() {
  if (pid_) {
    ::kill(*pid_, SIGKILL);
    wait_for_exit_status(*pid_);
  }
}

void PeerProcess::poll_connection() {
  if (pid_ && ::waitpid(*pid_, nullptr, WNOHANG) != 0) {
    pid_ = make_error(ErrorCode::connection_refused, "cannot connect to {}", socket_path_);
  }
  sockaddr address{};
  socklen_t address_size = sizeof(address);
  if (!pid_) {
    done_(forward_error(pid_));
  } else if (::getpeername(socket_.get(), &address, &address_size) == 0) {
    ::fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
    done_(loop_.adopt_local_socket(socket_.release(), socket_path_));
  } else {
    poll_timer_->start(poll_interval);
  }
}

int run_peer_process(const std::string& socket_path, const std::string& parent_pid) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || std::to_string(::getppid()) != parent_pid) {
    return 1;
  }
  if (const auto socket = connect_to_unix_socket(FileDescriptor(STDIN_FILENO), socket_path);
      !socket) {
    fmt::print(stderr, "{}\n", socket.error().message);
    return 1;
  }
  return ::pause();
}

}  // namespace fencevol::bench
