#include "client/socket.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "client/failure.h"

namespace fencevol::client {
namespace {

constexpr Duration connect_retry_interval = 5ms;

}  // namespace

TimePoint read_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Socket::Socket(const std::string& path, TimePoint deadline)
    : descriptor_(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)),
      interrupt_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  try {
    if (descriptor_ < 0 || interrupt_descriptor_ < 0) {
      throw make_system_failure(FENCEVOL_ERROR_SYSTEM, "cannot create a descriptor");
    }
    connect_path(path, deadline);
  } catch (...) {
    close_descriptors();
    throw;
  }
}

// The shutdown ends the connection even if a child process has inherited the descriptor.
Socket::~Socket() {
  shutdown(descriptor_, SHUT_RDWR);
  close_descriptors();
}

void Socket::connect_path(const std::string& path, TimePoint deadline) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path)) {
    throw Failure(
        FENCEVOL_ERROR_INVALID_ARGUMENT,
        "the socket path has " + std::to_string(path.size()) + " bytes; expected 1 to 107");
  }
  path.copy(address.sun_path, path.size());
  const std::string action = "cannot connect to " + path;
  while (connect(descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    // EAGAIN means that the listener's backlog is full.
    if (errno != EAGAIN) {
      throw make_system_failure(FENCEVOL_ERROR_CONNECTION, action.c_str());
    }
    if (read_clock() >= deadline) {
      throw Failure(FENCEVOL_ERROR_TIMEOUT, action + ": the host accepts no connection");
    }
    std::this_thread::sleep_for(connect_retry_interval);
  }
}

void Socket::close_descriptors() {
  for (const int descriptor : {descriptor_, interrupt_descriptor_}) {
    if (descriptor >= 0) {
      close(descriptor);
    }
  }
}

bool Socket::send_bytes(std::initializer_list<ByteView> parts) {
  std::vector<iovec> vectors;
  vectors.reserve(parts.size());
  for (const ByteView part : parts) {
    if (!part.empty()) {
      vectors.push_back({const_cast<uint8_t*>(part.data()), part.size()});
    }
  }
  for (std::span<iovec> unsent = vectors; !unsent.empty();) {
    const msghdr message{.msg_iov = unsent.data(), .msg_iovlen = unsent.size()};
    const ssize_t result = sendmsg(descriptor_, &message, MSG_NOSIGNAL);
    if (result < 0 && (errno != EAGAIN || !wait_for_events(POLLOUT, no_deadline))) {
      return false;
    }
    for (size_t sent_size = std::max<ssize_t>(result, 0); sent_size > 0;) {
      iovec& first = unsent.front();
      const size_t size = std::min(sent_size, first.iov_len);
      first = {static_cast<uint8_t*>(first.iov_base) + size, first.iov_len - size};
      sent_size -= size;
      unsent = unsent.subspan(first.iov_len == 0 ? 1 : 0);
    }
  }
  return true;
}

size_t Socket::receive_available(MutableByteView output) {
  const ssize_t size = recv(descriptor_, output.data(), output.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    throw Failure(FENCEVOL_ERROR_CONNECTION,
                  "the host closed the connection; it has stopped, crashed or been fenced");
  }
  return std::max<ssize_t>(size, 0);
}

bool Socket::wait_for_events(short events, TimePoint deadline) const {
  std::array<pollfd, 2> descriptors{{{descriptor_, events}, {interrupt_descriptor_, POLLIN}}};
  while (true) {
    const Duration remaining = std::max(deadline - read_clock(), Duration{});
    const timespec timeout{remaining / 1s, (remaining % 1s).count()};
    if (ppoll(descriptors.data(), descriptors.size(), deadline == no_deadline ? nullptr : &timeout,
              nullptr) >= 0) {
      return descriptors[0].revents != 0 && descriptors[1].revents == 0;
    }
    if (errno != EINTR) {
      throw make_system_failure(FENCEVOL_ERROR_CONNECTION, "cannot poll the socket");
    }
  }
}

void Socket::interrupt() {
  eventfd_write(interrupt_descriptor_, 1);
}

}  // namespace fencevol::client
