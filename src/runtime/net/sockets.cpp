#include "runtime/net/sockets.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/address.h"
#include "base/log.h"
#include "base/time.h"

namespace fencevol {
namespace {

constexpr Duration bind_timeout = 3s;
constexpr Duration bind_retry_delay = 20ms;

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof(value));
}

// Accepted sockets inherit the options of the listening socket.
Result<FileDescriptor> create_socket(int family) {
  FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) {
    return make_system_error("cannot create", "a socket");
  }
  if (family != AF_UNIX) {
    set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    // Without it, three losses of one segment silence a connection for nearly fence_timeout.
    set_socket_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
    // Releases idle connections whose peer has lost power. Failure detection does not rely on it.
    set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 120);
    set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 20);
  }
  return socket;
}

struct UnixAddress {
  SocketAddress address;
  FileDescriptor directory;  // Keeps the alias of a long path valid.
};

Result<UnixAddress> make_unix_address(const std::string& path) {
  UnixAddress result;
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string alias = path;
  if (path.size() >= sizeof(address.sun_path)) {
    Result<FileDescriptor> directory = open_descriptor(get_parent_directory(path), O_PATH);
    if (!directory) {
      return forward_error(directory);
    }
    result.directory = std::move(*directory);
    alias = fmt::format("/proc/self/fd/{}/{}", result.directory.get(),
                        std::filesystem::path(path).filename().string());
  }
  if (alias.size() >= sizeof(address.sun_path)) {
    return make_system_error("cannot use socket path", path, ENAMETOOLONG);
  }
  alias.copy(address.sun_path, alias.size());
  std::memcpy(&result.address.storage, &address, sizeof(address));
  result.address.size = sizeof(address);
  return result;
}

void remove_unused_socket_file(const std::string& path) {
  struct stat attributes {};
  if (::lstat(path.c_str(), &attributes) == 0 && S_ISSOCK(attributes.st_mode)) {
    const Result<FileDescriptor> probe = connect_to_unix_socket(path);
    if (!probe && probe.error().code == ErrorCode::connection_refused) {
      ::unlink(path.c_str());
    }
  }
}

// The kernel releases the io_uring of a killed process, and with it the listening socket, only some
// time after the process has gone. `name` is the path of a Unix socket.
Status bind_and_listen(const FileDescriptor& socket, const SocketAddress& address,
                       const std::string& name) {
  for (Duration waited{};; waited += bind_retry_delay) {
    if (address.storage.ss_family == AF_UNIX) {
      remove_unused_socket_file(name);
    }
    if (::bind(socket.get(), address.get_pointer(), address.size) == 0 &&
        ::listen(socket.get(), SOMAXCONN) == 0) {
      return {};
    }
    if (errno != EADDRINUSE || waited >= bind_timeout) {
      return make_system_error("cannot listen on", name);
    }
    std::this_thread::sleep_for(bind_retry_delay);
  }
}

Result<SocketAddresses> look_up_address(const std::string& address, int flags) {
  const Result<HostAndPort> parsed = parse_address(address);
  if (!parsed) {
    return forward_error(parsed);
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int result = ::getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(),
                                       &hints, &entries);
      result != 0) {
    return make_error(ErrorCode::unavailable, "cannot resolve {}: {}", address,
                      ::gai_strerror(result));
  }
  SocketAddresses addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(entries);
  return addresses;
}

std::string format_socket_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (::getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), port.data(),
                    port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "an unknown address";
  }
  return fmt::format("{}:{}", host.data(), port.data());
}

bool is_loopback(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
  }
  const in_addr_t value = reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr.s_addr;
  return ntohl(value) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// An address that is in use is local too: a second process must not bind another one.
bool is_local(const SocketAddress& address) {
  const Result<FileDescriptor> socket = create_socket(address.storage.ss_family);
  return socket && (::bind(socket->get(), address.get_pointer(), address.size) == 0 ||
                    errno != EADDRNOTAVAIL);
}

SocketAddress select_listen_address(const SocketAddresses& addresses, const std::string& name) {
  const SocketAddress address = std::ranges::min(addresses, {}, [](const SocketAddress& candidate) {
    return std::pair(!is_local(candidate), is_loopback(candidate));
  });
  // Debian's installer maps the machine's own name to 127.0.1.1.
  if (is_loopback(address) && !name.starts_with("localhost:") && !parse_numeric_address(name)) {
    log_warning(
        "{} resolves to the loopback address {}, so no other machine can connect to this node; "
        "correct /etc/hosts or set listen_address",
        name, format_socket_address(address));
  }
  return address;
}

}  // namespace

bool SocketAddress::operator==(const SocketAddress& other) const {
  return size == other.size && std::memcmp(get_pointer(), other.get_pointer(), size) == 0;
}

Result<SocketAddresses> resolve_address(const std::string& address) {
  return look_up_address(address, 0);
}

Result<SocketAddresses> parse_numeric_address(const std::string& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

Result<FileDescriptor> listen_on_tcp(const std::string& address) {
  const Result<SocketAddresses> resolved = resolve_address(address);
  if (!resolved) {
    return forward_error(resolved);
  }
  const SocketAddress selected = select_listen_address(*resolved, address);
  return create_socket(selected.storage.ss_family).and_then([&](FileDescriptor socket) {
    return bind_and_listen(socket, selected, address).map([&] { return std::move(socket); });
  });
}

Result<FileDescriptor> start_tcp_connection(const SocketAddress& address, const std::string& name) {
  Result<FileDescriptor> socket = create_socket(address.storage.ss_family);
  if (socket && ::connect(socket->get(), address.get_pointer(), address.size) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error("cannot connect to", name);
  }
  return socket;
}

std::string get_peer_address(int socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0) {
    return "a disconnected peer";
  }
  return format_socket_address(address);
}

Result<FileDescriptor> listen_on_unix_socket(const std::string& path) {
  const Result<UnixAddress> address = make_unix_address(path);
  if (!address) {
    return forward_error(address);
  }
  return create_socket(AF_UNIX).and_then([&](FileDescriptor socket) -> Result<FileDescriptor> {
    // bind() takes the file's mode from the socket, so the file is never accessible to others.
    if (::fchmod(socket.get(), 0660) != 0) {
      return make_system_error("cannot set the mode of", path);
    }
    return bind_and_listen(socket, address->address, path).map([&] { return std::move(socket); });
  });
}

Result<FileDescriptor> connect_to_unix_socket(const std::string& path) {
  return connect_to_unix_socket(create_socket(AF_UNIX), path);
}

Result<FileDescriptor> connect_to_unix_socket(Result<FileDescriptor> socket,
                                              const std::string& path) {
  const Result<UnixAddress> address = make_unix_address(path);
  if (!address) {
    return forward_error(address);
  }
  if (socket &&
      ::connect(socket->get(), address->address.get_pointer(), address->address.size) != 0) {
    const int error_number = errno;
    tl::unexpected<Error> error = make_system_error("cannot connect to", path, error_number);
    if (error_number == ENOENT || error_number == EAGAIN) {
      error.value().code = error_number == ENOENT ? ErrorCode::connection_refused : ErrorCode::busy;
    }
    return error;
  }
  return socket;
}

}  // namespace fencevol
