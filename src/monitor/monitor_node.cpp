// The monitor role: a Monitor and its administration server.
#include "cluster/node.h"
#include "monitor/monitor_admin_service.h"
#include "monitor/monitor_status.h"

namespace fencevol {
namespace {

class MonitorNode final : public Node {
 public:
  explicit MonitorNode(const NodeContext& context)
      : context_(context), admin_server_([this](MonitorRequest request) {
          return answer_monitor_request(context_, *monitor_, std::move(request));
        }) {
    tasks_.spawn(start_monitor(), [this](const Status& status) {
      if (!status) {
        context_.runtime.exit_with_error(status.error());
      }
    });
  }

  // Everything that a monitor has promised is durable already.
  void shut_down(Callback<> done) override { context_.loop.post(std::move(done)); }

  Task<Result<NodeStatistics>> collect_statistics() override {
    if (!monitor_) {
      co_return make_error(ErrorCode::unavailable, "the monitor is reading its state");
    }
    co_return NodeStatistics{make_cluster_status(context_, *monitor_)};
  }

 private:
  Task<Status> start_monitor() {
    Result<std::unique_ptr<Monitor>> monitor = co_await Monitor::start(context_);
    if (!monitor) {
      co_return forward_error(monitor);
    }
    monitor_ = std::move(*monitor);
    co_return admin_server_.listen(context_.loop, {context_.node.address, admin_channel});
  }

  const NodeContext context_;
  std::unique_ptr<Monitor> monitor_;
  RpcServer<MonitorRequest, MonitorResponse> admin_server_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Node> start_monitor_node(const NodeContext& context) {
  return std::make_unique<MonitorNode>(context);
}

Task<Status> format_monitor_node(NodeContext context) {
  return Monitor::format(context);
}

}  // namespace fencevol
