#include "cli/transfer_client.h"

#include "base/units.h"

namespace fencevol {

TransferClient::TransferClient(EventLoop& loop, const NodeConfig& host, Duration timeout)
    : loop_(loop),
      host_name_(host.name),
      timeout_(timeout),
      timeout_timer_(loop.create_timer([this] {
        abort_requests({ErrorCode::timeout, fmt::format("{} answered no request for {}", host_name_,
                                                        format_duration(timeout_))});
      })),
      connection_(std::make_unique<Connection<TransferReply, TransferRequest>>(
          loop.connect({host.address, transfer_channel}),
          [this](TransferReply& reply) { handle_reply(reply); },
          [this](const Error& error) {
            abort_requests({error.code, fmt::format("the connection to {} failed: {}", host_name_,
                                                    error.message)});
          })) {}

// The callbacks are posted, because the last one may destroy this client.
void TransferClient::abort_requests(Error error) {
  if (!connection_) {
    return;
  }
  connection_.reset();
  error_ = std::move(error);
  for (auto& [id, done] : std::exchange(requests_, {})) {
    loop_.post([done = std::move(done), error = error_]() mutable { done(tl::unexpected(error)); });
  }
}

Task<Result<TransferResult>> TransferClient::send_request(TransferRequest request) {
  if (!connection_) {
    co_return tl::unexpected(error_);
  }
  connection_->send(request);
  timeout_timer_->start_unless_pending(timeout_);
  co_return co_await await_callback<Result<TransferResult>>(
      [&](auto done) { requests_[request.id] = std::move(done); });
}

void TransferClient::handle_reply(TransferReply& reply) {
  if (const auto request = requests_.extract(reply.id)) {
    requests_.empty() ? timeout_timer_->cancel() : timeout_timer_->start(timeout_);
    request.mapped()(std::move(reply.result));
  }
}

}  // namespace fencevol
