#include "runtime/net/tcp_connector.h"

namespace fencevol {

Result<FileDescriptor> TcpConnector::start_connection() {
  if (addresses_.empty()) {
    Result<SocketAddresses> addresses = resolver_.find_addresses(name_);
    if (!addresses) {
      return forward_error(addresses);
    }
    addresses_ = std::move(*addresses);
  }
  while (true) {
    demote_pending_address();
    is_pending_ = true;
    Result<FileDescriptor> socket = start_tcp_connection(addresses_.at(tried_count_++), name_);
    if (socket || !has_untried_address()) {
      return socket;
    }
  }
}

void TcpConnector::demote_pending_address() {
  if (is_pending_ && addresses_.size() > 1) {
    resolver_.demote_address(name_, addresses_[tried_count_ - 1]);
  }
}

}  // namespace fencevol
