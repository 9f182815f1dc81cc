// The target role: the replicas, a shard server for each primary, and the administration server.
#include "cluster/node.h"
#include "runtime/pair_context.h"
#include "target/service/shard_server.h"
#include "target/target_admin_service.h"

namespace fencevol {
namespace {

PairContext make_pair_context(const NodeContext& context) {
  return {context, find_node_pair(context.cluster, context.node.name)};
}

class TargetNode final : public Node {
 public:
  explicit TargetNode(const NodeContext& context)
      : pair_(make_pair_context(context)),
        replicas_(pair_.get_context(), create_shard_server_factory),
        admin_server_([this, &events = context.events](TargetAdminRequest request) {
          return answer_target_request(events, replicas_, request);
        }) {
    if (const Status status =
            admin_server_.listen(pair_.get_context().loop, {context.node.address, admin_channel});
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
  const PairContext pair_;
  ReplicaSet replicas_;
  RpcServer<TargetAdminRequest, TargetAdminResponse> admin_server_;
};

}  // namespace

std::unique_ptr<Node> start_target_node(const NodeContext& context) {
  return std::make_unique<TargetNode>(context);
}

Task<Status> format_target_node(NodeContext context) {
  const PairContext pair = make_pair_context(context);
  co_return co_await format_replicas(pair.get_context());
}

}  // namespace fencevol
