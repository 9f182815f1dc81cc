// One request and one response per connection, for administration. Neither type may contain a
// ByteView.
#pragma once

#include <functional>
#include <map>

#include "protocol/connection.h"
#include "runtime/loop/task.h"

namespace fencevol {

template <class Response, class Request>
Task<Result<Response>> call_remote(EventLoop& loop, Endpoint endpoint, Request request,
                                   Duration timeout) {
  std::unique_ptr<Connection<Result<Response>, Request>> connection;
  std::unique_ptr<Timer> timer;
  co_return co_await await_callback<Result<Response>>([&](auto done) {
    connection = std::make_unique<Connection<Result<Response>, Request>>(
        loop.connect(endpoint), [done](Result<Response>& response) { done(std::move(response)); },
        [done](const Error& error) { done(tl::unexpected(error)); });
    connection->send(request);
    timer = loop.create_timer([done, &endpoint, timeout] {
      done(make_error(ErrorCode::timeout, "{} did not answer within {} ms", endpoint.address,
                      timeout / 1ms));
    });
    timer->start(timeout);
  });
}

// Returns the alternative `Value` of a response from `sender`, or an error if it holds another one.
template <class Value, class Variant>
Result<Value> take_alternative(Result<Variant> response, const std::string& sender) {
  if (!response) {
    return forward_error(response);
  }
  if (auto* value = std::get_if<Value>(&*response)) {
    return std::move(*value);
  }
  return make_error(ErrorCode::protocol_violation, "{} answered with unexpected alternative {}",
                    sender, response->index());
}

struct RpcCaller {
  TimePoint accept_time;
  std::function<bool()> is_connected;
};

// Runs `handler` for each request. A handler continues if its caller disconnects.
template <class Request, class Response>
class RpcServer {
 public:
  using Handler = Function<Task<Result<Response>>(Request)>;
  using CallerHandler = Function<Task<Result<Response>>(Request, RpcCaller)>;

  explicit RpcServer(CallerHandler handler) : handler_(std::move(handler)) {}
  explicit RpcServer(Handler handler)
      : handler_([handler = std::move(handler)](Request request, const RpcCaller&) mutable {
          return handler(std::move(request));
        }) {}

  Status listen(EventLoop& loop, const Endpoint& endpoint) {
    return loop
        .listen(endpoint,
                [this, &loop](auto stream) { accept_stream(std::move(stream), loop.get_time()); })
        .map([this](auto listener) { listener_ = std::move(listener); });
  }

 private:
  using CallerConnection = Connection<Request, Result<Response>>;

  void accept_stream(std::unique_ptr<Stream> stream, TimePoint accept_time) {
    const uint64_t id = next_connection_id_++;
    connections_[id] = std::make_unique<CallerConnection>(
        std::move(stream),
        [this, id, accept_time](Request& request) {
          start_request(id, accept_time, std::move(request));
        },
        [this, id](const Error&) { connections_.erase(id); });
  }

  void start_request(uint64_t id, TimePoint accept_time, Request request) {
    const RpcCaller caller{accept_time, [this, id] { return connections_.contains(id); }};
    tasks_.spawn(handler_(std::move(request), caller), [this, id](Result<Response> response) {
      if (const auto found = connections_.find(id); found != connections_.end()) {
        found->second->send(response);
      }
    });
  }

  CallerHandler handler_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, std::unique_ptr<CallerConnection>> connections_;
  uint64_t next_connection_id_ = 0;
  TaskScope tasks_;
};

}  // namespace fencevol
