// Tries the addresses of one HOST:PORT in turn, for one stream.
#pragma once

#include "runtime/net/name_resolver.h"

namespace fencevol {

// An address to which a connection fails, or is abandoned, becomes the last one that later streams
// try. An address that drops packets therefore costs one timeout of the caller.
class TcpConnector {
 public:
  TcpConnector(NameResolver resolver, std::string name)
      : resolver_(std::move(resolver)), name_(std::move(name)) {}
  TcpConnector(const TcpConnector&) = delete;
  TcpConnector& operator=(const TcpConnector&) = delete;
  ~TcpConnector() { demote_pending_address(); }

  // Starts a connection to the next address. Fails with ErrorCode::busy while the name is being
  // resolved.
  Result<FileDescriptor> start_connection();
  bool is_resolved() const { return !addresses_.empty(); }
  bool has_untried_address() const { return tried_count_ < addresses_.size(); }
  void confirm_connection() { is_pending_ = false; }

 private:
  void demote_pending_address();

  NameResolver resolver_;
  const std::string name_;
  SocketAddresses addresses_;
  size_t tried_count_ = 0;
  bool is_pending_ = false;  // The last tried address has not accepted the connection.
};

}  // namespace fencevol
