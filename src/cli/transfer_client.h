// The caller's side of host/host_transfer.h.
#pragma once

#include <map>

#include "cli/admin_client.h"
#include "host/host_transfer.h"

namespace fencevol {

class TransferClient {
 public:
  // Every request fails once the host has answered none of the pending ones for `timeout`.
  TransferClient(EventLoop& loop, const NodeConfig& host, Duration timeout);

  template <class Command>
  Task<Result<typename Command::Response>> run_command(Command command) {
    co_return take_alternative<typename Command::Response>(
        co_await send_request({next_id_++, std::move(command)}), host_name_);
  }

  // Closes the connection, and fails all running and future requests with `error`.
  void abort_requests(Error error);

 private:
  Task<Result<TransferResult>> send_request(TransferRequest request);
  void handle_reply(TransferReply& reply);

  EventLoop& loop_;
  const std::string host_name_;
  const Duration timeout_;
  std::unique_ptr<Timer> timeout_timer_;
  std::unique_ptr<Connection<TransferReply, TransferRequest>> connection_;
  Error error_;  // Why `connection_` is null.
  std::map<uint64_t, Callback<Result<TransferResult>>> requests_;
  uint64_t next_id_ = 0;
};

}  // namespace fencevol
