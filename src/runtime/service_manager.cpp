#include "runtime/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

#include "base/posix.h"

namespace fencevol {

Status notify_readiness() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) {
    return {};
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (path[0] == '@') {
    address.sun_path[0] = '\0';  // An abstract socket.
  }
  constexpr std::string_view message = "READY=1";
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket || ::sendto(socket.get(), message.data(), message.size(), MSG_NOSIGNAL,
                          reinterpret_cast<const sockaddr*>(&address),
                          offsetof(sockaddr_un, sun_path) + path_size) < 0) {
    return make_system_error("cannot notify the service manager at", path);
  }
  return {};
}

}  // namespace fencevol
