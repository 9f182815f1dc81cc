#include "cli/metrics/metrics_server.h"

#include <pthread.h>

#include <future>

#include "base/address.h"
#include "base/config_loader.h"
#include "base/log.h"
#include "cli/metrics/bounded_http_server.h"
#include "cli/metrics/metrics.h"

namespace fencevol {
namespace {

constexpr uint32_t default_port_offset = 2000;
constexpr Duration collection_timeout = 2s;
constexpr int unavailable_status = 503;

// httplib's own options include SO_REUSEPORT, with which two nodes would share a port unnoticed.
void set_socket_options(int socket) {
  const int is_enabled = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
}

// Serves each connection on the accepting thread, so that waiting callers stay in the kernel's
// bounded backlog and take no descriptors from the node.
class InlineTaskQueue final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override { task(); }
  void shutdown() override {}
};

}  // namespace

// A node on a loopback address keeps it, so that local clusters, whose ports are equal, coexist.
Result<std::string> get_metrics_address(const ClusterConfig& cluster, const NodeConfig& node) {
  if (!node.metrics_address.empty()) {
    return node.metrics_address;
  }
  return parse_address(get_bound_address(node))
      .and_then([&](const HostAndPort& address) -> Result<std::string> {
        // The default must never take the port of a node that starts later.
        const uint32_t port = address.port + default_port_offset;
        for (const NodeReference& other : list_nodes(cluster)) {
          if (get_bound_address(*other.config).ends_with(fmt::format(":{}", port))) {
            return make_error(ErrorCode::busy, "{} uses port {}", other.config->name, port);
          }
        }
        in_addr parsed{};
        const bool is_loopback = ::inet_pton(AF_INET, address.host.c_str(), &parsed) == 1 &&
                                 address.host.starts_with("127.");
        return fmt::format("{}:{}", is_loopback ? address.host : "127.0.0.1", port);
      });
}

MetricsServer::MetricsServer(const NodeContext& context, Node& node, size_t key_count)
    : context_(context),
      node_(node),
      key_count_(key_count),
      server_(std::make_unique<BoundedHttpServer>()) {
  server_->new_task_queue = [] { return new InlineTaskQueue; };
  server_->set_socket_options(set_socket_options)
      .Get("/metrics", [this](const httplib::Request&, httplib::Response& response) {
        answer_scrape(response);
      });
}

MetricsServer::~MetricsServer() {
  // stop() has no effect before the thread has started to listen.
  while (thread_.joinable() && !has_thread_ended_ && !server_->is_running()) {
    std::this_thread::yield();
  }
  if (thread_.joinable()) {
    server_->stop();
    thread_.join();
  }
}

Status MetricsServer::listen(const std::string& address) {
  const Result<HostAndPort> parsed = parse_address(address);
  if (!parsed) {
    return forward_error(parsed);
  }
  if (!server_->bind_to_port(parsed->host, parsed->port)) {
    return make_error(ErrorCode::busy, "cannot listen on {}", address);
  }
  thread_ = std::thread([this, address] {
    ::pthread_setname_np(::pthread_self(), "metrics");
    if (!server_->listen_after_bind()) {
      log_error("metrics are unavailable: cannot accept connections on {}", address);
    }
    has_thread_ended_ = true;
  });
  return {};
}

// The main loop only copies the statistics; this thread formats them.
void MetricsServer::answer_scrape(httplib::Response& response) {
  Result<NodeStatistics> statistics =
      make_error(ErrorCode::timeout, "the node's event loops do not respond");
  if (!is_collecting_.exchange(true)) {
    const auto promise = std::make_shared<std::promise<Result<NodeStatistics>>>();
    auto future = promise->get_future();
    context_.loop.post([this, promise] {
      tasks_.spawn(node_.collect_statistics(), [this, promise](Result<NodeStatistics> result) {
        is_collecting_ = false;
        promise->set_value(std::move(result));
      });
    });
    if (future.wait_for(collection_timeout) == std::future_status::ready) {
      statistics = future.get();
    }
  }
  if (statistics) {
    response.set_content(format_metrics(context_.cluster, context_.node, key_count_, *statistics),
                         "text/plain; version=0.0.4; charset=utf-8");
  } else {
    response.status = unavailable_status;
    response.set_content(statistics.error().message + "\n", "text/plain");
  }
}

}  // namespace fencevol
