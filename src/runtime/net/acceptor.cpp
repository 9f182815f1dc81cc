#include "runtime/net/acceptor.h"

#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "base/check.h"
#include "base/log.h"
#include "runtime/net/socket_stream.h"
#include "runtime/net/sockets.h"

namespace fencevol {
namespace {

constexpr int max_accepts_per_iteration = 16;
constexpr Duration accept_retry_interval = 100ms;

class LocalListener final : public Listener {
 public:
  LocalListener(Reactor& reactor, FileDescriptor socket, const std::string& path,
                AcceptHandler on_accept)
      : path_(path),
        acceptor_(reactor, std::move(socket), path,
                  [&reactor, path, on_accept = std::move(on_accept)](FileDescriptor peer) mutable {
                    auto stream = std::make_unique<SocketStream>(reactor, "a client of " + path);
                    stream->accept_local(std::move(peer));
                    on_accept(std::move(stream));
                  }) {}
  ~LocalListener() override { ::unlink(path_.c_str()); }

 private:
  std::string path_;
  Acceptor acceptor_;
};

}  // namespace

Acceptor::Acceptor(Reactor& reactor, FileDescriptor socket, std::string name,
                   Callback<FileDescriptor> on_accept)
    : reactor_(reactor),
      socket_(std::move(socket)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      name_(std::move(name)),
      on_accept_(std::make_shared<Callback<FileDescriptor>>(std::move(on_accept))),
      poll_(reactor.get_ring(), [this](int, ByteView) { accept_connections(); }),
      retry_timer_(reactor, [this] { accept_connections(); }) {
  epoll_event event{.events = EPOLLIN};
  FENCEVOL_CHECK(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event) == 0, "{}",
                 make_system_error("cannot poll", name_).value().message);
  poll_.start_poll(epoll_.get(), POLLIN);
}

void Acceptor::accept_connections() {
  const Lifetime::Observer observer(lifetime_);
  const auto on_accept = on_accept_;
  for (int count = 0; count < max_accepts_per_iteration; ++count) {
    FileDescriptor peer(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!peer && (errno == EAGAIN || errno == ECONNABORTED)) {
      break;
    }
    if (!peer) {
      if (!std::exchange(is_failing_, true)) {
        log_warning("{}", make_system_error("cannot accept on", name_).value().message);
      }
      retry_timer_.start(accept_retry_interval);
      return;
    }
    is_failing_ = false;
    (*on_accept)(std::move(peer));
    if (!observer.is_alive() || reactor_.has_failed()) {
      return;
    }
  }
  poll_.start_poll(epoll_.get(), POLLIN);
}

Result<std::unique_ptr<Listener>> create_local_listener(Reactor& reactor, const std::string& path,
                                                        AcceptHandler on_accept) {
  Result<FileDescriptor> socket = listen_on_unix_socket(path);
  if (!socket) {
    return forward_error(socket);
  }
  return std::make_unique<LocalListener>(reactor, std::move(*socket), path, std::move(on_accept));
}

}  // namespace fencevol
