// One request and one response per connection, for administration. Neither type may contain a
// ByteView.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/connection.h"
#include "runtime/loop/task.h"

namespace fencevol {

// A server can send probes before its response if that is a variant with this alternative. The
// caller echoes each with a default-constructed request.
struct RpcProbe {};

template <class Response>
inline constexpr bool has_probes = std::is_convertible_v<RpcProbe, Response>;

// Each echo waits for its task. If it is null, the caller echoes at once.
using ProbeHandler = std::function<Task<>()>;

template <class Response, class Request>
Task<> echo_probe(Connection<Response, Request>& connection, const ProbeHandler& on_probe) {
  if (on_probe) {
    co_await on_probe();
  }
  connection.send(Request{});
}

template <class Response, class Request>
Task<Result<Response>> call_remote(EventLoop& loop, Endpoint endpoint, Request request,
                                   Duration timeout, ProbeHandler on_probe = {}) {
  std::unique_ptr<Connection<Result<Response>, Request>> connection;
  std::unique_ptr<Timer> timer;
  TaskScope echoes;
  co_return co_await await_callback<Result<Response>>([&](auto done) {
    connection = std::make_unique<Connection<Result<Response>, Request>>(
        loop.connect(endpoint),
        [&, done](Result<Response>& response) {
          if constexpr (has_probes<Response>) {
            if (response && std::holds_alternative<RpcProbe>(*response)) {
              echoes.spawn(echo_probe(*connection, on_probe));
              return;
            }
          }
          done(std::move(response));
        },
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
  // Passes true at the caller's echo, or false at the end of the connection.
  std::function<void(Callback<bool>)> send_probe;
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

  struct Session {
    std::unique_ptr<CallerConnection> connection;
    std::deque<Callback<bool>> probes;  // Not yet echoed.
  };

  void accept_stream(std::unique_ptr<Stream> stream, TimePoint accept_time) {
    const uint64_t id = next_connection_id_++;
    connections_[id].connection = std::make_unique<CallerConnection>(
        std::move(stream),
        [this, id, accept_time](Request& request) {
          if (auto& probes = connections_.at(id).probes; probes.empty()) {
            start_request(id, accept_time, std::move(request));
          } else {
            Callback<bool> done = std::move(probes.front());
            probes.pop_front();
            done(true);
          }
        },
        [this, id](const Error&) { close_session(id); });
  }

  void close_session(uint64_t id) {
    const auto session = connections_.extract(id);
    for (Callback<bool>& done : session.mapped().probes) {
      done(false);
    }
  }

  void send_probe(uint64_t id, Callback<bool> done) {
    if constexpr (has_probes<Response>) {
      if (const auto found = connections_.find(id); found != connections_.end()) {
        found->second.probes.push_back(std::move(done));
        found->second.connection->send(Response(RpcProbe{}));
        return;
      }
    }
    done(false);
  }

  void start_request(uint64_t id, TimePoint accept_time, Request request) {
    const RpcCaller caller{accept_time, [this, id] { return connections_.contains(id); },
                           [this, id](Callback<bool> done) { send_probe(id, std::move(done)); }};
    tasks_.spawn(handler_(std::move(request), caller), [this, id](Result<Response> response) {
      if (const auto found = connections_.find(id); found != connections_.end()) {
        found->second.connection->send(response);
      }
    });
  }

  CallerHandler handler_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, Session> connections_;
  uint64_t next_connection_id_ = 0;
  TaskScope tasks_;
};

}  // namespace fencevol
