// Sends one request of a command to a host that is ready.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

inline constexpr int max_query_attempt_count = 3;

// True if the host may have stopped in the middle of the request.
inline bool is_interruption(const Error& error) {
  return error.code == ErrorCode::timeout || error.code == ErrorCode::connection_closed ||
         error.code == ErrorCode::unavailable;
}

template <class Request>
Task<Result<typename Request::Response>> query_host(AdminContext context, Request request,
                                                    Duration timeout, size_t first_host_index = 0,
                                                    ProbeHandler on_probe = {}) {
  for (int attempt = 1;; ++attempt) {
    const Result<const NodeConfig*> host = co_await find_ready_host(context, first_host_index);
    if (!host) {
      co_return forward_error(host);
    }
    auto response = co_await call_host(context.loop, (*host)->address, request, timeout,
                                       context.pair, on_probe);
    if (response || !is_interruption(response.error()) ||
        response.error().code == ErrorCode::timeout || attempt == max_query_attempt_count) {
      co_return add_error_context((*host)->name, std::move(response));
    }
  }
}

// A change is sent once and never repeated. `listing_command` shows whether it has taken effect.
template <class Request>
Task<Result<typename Request::Response>> send_change_to(AdminContext context,
                                                        const NodeConfig& host, Request request,
                                                        Duration timeout,
                                                        const char* listing_command) {
  auto response =
      co_await call_host(context.loop, host.address, std::move(request), timeout, context.pair);
  if (!response && is_interruption(response.error())) {
    co_return make_error(response.error().code,
                         "{}: {}; the change may have taken effect or may still do so, see "
                         "`fencevol {}`",
                         host.name, response.error().message, listing_command);
  }
  co_return response;
}

template <class Request>
Task<Status> send_change(AdminContext context, Request request, Duration timeout,
                         const char* listing_command = "disk list") {
  const Result<const NodeConfig*> host = co_await find_ready_host(context);
  if (!host) {
    co_return forward_error(host);
  }
  const auto response =
      co_await send_change_to(context, **host, std::move(request), timeout, listing_command);
  co_return response.map([](std::monostate) {});
}

}  // namespace fencevol
