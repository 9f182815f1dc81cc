// An HTTP server for GET requests of unauthenticated callers. httplib's own bounds neither the size
// of a request nor its total time.
#pragma once

#include <httplib.h>

namespace fencevol {

class BoundedHttpServer final : public httplib::Server {
 public:
  BoundedHttpServer();

 private:
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace fencevol
