#include "cli/metrics/bounded_http_server.h"

#include <poll.h>

#include "base/posix.h"
#include "base/time.h"

namespace fencevol {
namespace {

using Clock = std::chrono::steady_clock;

// One thread serves all callers, so each gets little time.
constexpr size_t max_request_size = 8192;
constexpr Duration request_timeout = 1s;
constexpr Duration idle_timeout = 1s;
constexpr Duration connection_timeout = 10s;
constexpr Duration stop_poll_interval = 50ms;
constexpr int method_not_allowed_status = 405;

class BoundedStream final : public httplib::Stream {
 public:
  BoundedStream(socket_t socket, const std::atomic<socket_t>& listener)
      : socket_(socket), listener_(listener) {}

  bool is_readable() const override { return wait_for_event(POLLIN, start_ + request_timeout); }
  bool is_writable() const override {
    return wait_for_event(POLLOUT,
                          std::min(Clock::now() + idle_timeout, start_ + connection_timeout));
  }

  ssize_t read(char* output, size_t size) override {
    if (read_size_ == max_request_size || !is_readable()) {
      return -1;
    }
    const ssize_t count =
        ::recv(socket(), output, std::min(size, max_request_size - read_size_), MSG_DONTWAIT);
    read_size_ += std::max<ssize_t>(count, 0);
    return count;
  }

  ssize_t write(const char* data, size_t size) override {
    for (size_t done = 0; done < size;) {
      const ssize_t count =
          is_writable() ? ::send(socket(), data + done, size - done, MSG_DONTWAIT | MSG_NOSIGNAL)
                        : -1;
      if (count < 0) {
        return -1;
      }
      done += count;
    }
    return static_cast<ssize_t>(size);
  }

  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return socket_.get(); }

 private:
  // Returns false at `deadline`, and once the server stops.
  bool wait_for_event(short event, Clock::time_point deadline) const {
    pollfd descriptor{socket(), event};
    while (listener_ != INVALID_SOCKET && Clock::now() < deadline) {
      if (::poll(&descriptor, 1, stop_poll_interval / 1ms) > 0) {
        return true;
      }
    }
    return false;
  }

  const FileDescriptor socket_;
  const std::atomic<socket_t>& listener_;
  const Clock::time_point start_ = Clock::now();
  size_t read_size_ = 0;
};

// httplib copies the response for each range. It also prefers Brotli, which takes seconds for the
// metrics of a few hundred disks.
void remove_expensive_options(httplib::Request& request) {
  request.ranges.clear();
  const bool accepts_gzip =
      request.get_header_value("Accept-Encoding").find("gzip") != std::string::npos;
  request.headers.erase("Accept-Encoding");
  if (accepts_gzip) {
    request.set_header("Accept-Encoding", "gzip");
  }
}

}  // namespace

// The refusal precedes the read of a body, which httplib would decompress.
BoundedHttpServer::BoundedHttpServer() {
  set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "GET" || request.method == "HEAD") {
      return HandlerResponse::Unhandled;
    }
    response.status = method_not_allowed_status;
    return HandlerResponse::Handled;
  });
}

bool BoundedHttpServer::process_and_close_socket(socket_t socket) {
  BoundedStream stream(socket, svr_sock_);
  bool is_closed = false;
  return process_request(stream, /*close_connection=*/true, is_closed, remove_expensive_options);
}

}  // namespace fencevol
