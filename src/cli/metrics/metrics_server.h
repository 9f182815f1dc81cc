// Serves GET /metrics. Its one thread sleeps between scrapes, and only a scrape makes the node
// collect anything.
#pragma once

#include <memory>
#include <thread>

#include "cluster/node.h"

namespace httplib {
class Server;
struct Response;
}  // namespace httplib

namespace fencevol {

// Returns NodeConfig::metrics_address or, if that is empty, the default.
Result<std::string> get_metrics_address(const ClusterConfig& cluster, const NodeConfig& node);

// Destroy it after the node's loops have stopped, and before the node.
class MetricsServer {
 public:
  MetricsServer(const NodeContext& context, Node& node, size_t key_count);
  MetricsServer(const MetricsServer&) = delete;
  MetricsServer& operator=(const MetricsServer&) = delete;
  ~MetricsServer();

  Status listen(const std::string& address);

 private:
  void answer_scrape(httplib::Response& response);

  NodeContext context_;
  Node& node_;
  const size_t key_count_;
  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
  std::atomic<bool> has_thread_ended_ = false;
  std::atomic<bool> is_collecting_ = false;
  TaskScope tasks_;  // Used on the main loop.
};

}  // namespace fencevol
