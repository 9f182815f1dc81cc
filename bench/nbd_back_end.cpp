// The back end of fencevol-bench: each endpoint is the Unix socket of an NBD server.
#include "bench/load/nbd_connection.h"

namespace fencevol::bench {

std::unique_ptr<BlockConnection> open_block_connection(EventLoop& loop, const std::string& endpoint,
                                                       const std::string& disk_name,
                                                       BlockConnection::Handler& handler) {
  return std::make_unique<NbdConnection>(loop, endpoint, disk_name, handler);
}

}  // namespace fencevol::bench
