// The target role: the replicas, a shard server for each primary, and the administration server.
#include "cluster/node.h"
#include "target/service/shard_server.h"
#include "target/target_admin_service.h"

namespace fencevol {
namespace {

class TargetNode final : public Node {
 public:
  explicit TargetNode(const NodeContext& context)
      : replicas_(context, create_shard_server_factory),
        admin_server_([this, &events = context.events](TargetAdminRequest request) {
          return answer_target_request(events, replicas_, request);
        }) {
    if (const Status status =
            admin_server_.listen(context.loop, {context.node.address, admin_channel});
        !status) {
      context.runtime.exit_with_error(status.error());
    }
  }

  Status check_may_stop() override { return replicas_.check_may_stop(); }
  void shut_down(Callback<> done) override { replicas_.shut_down(std::move(done)); }

  Task<Result<NodeStatistics>> collect_statistics() override {
    co_return (co_await collect_target_statistics(replicas_)).map([](auto statistics) {
      return NodeStatistics{std::move(statistics)};
    });
  }

 private:
  ReplicaSet replicas_;
  RpcServer<TargetAdminRequest, TargetAdminResponse> admin_server_;
};

}  // namespace

std::unique_ptr<Node> start_target_node(const NodeContext& context) {
  return std::make_unique<TargetNode>(context);
}

Task<Status> format_target_node(NodeContext context) {
  return format_replicas(context);
}

}  // namespace fencevol
