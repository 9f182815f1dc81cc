#include <algorithm>

#include "base/check.h"
#include "membership/heartbeat_client.h"
#include "membership/member.h"

namespace fencevol {
namespace {

TargetId find_target_id(const NodeContext& context) {
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  const auto found = std::ranges::find(targets, context.node.name, &NodeConfig::name);
  FENCEVOL_CHECK(found != targets.end(), "{} is not a target", context.node.name);
  return static_cast<TargetId>(found - targets.begin());
}

class HeartbeatTargetMember final : public TargetMember {
 public:
  explicit HeartbeatTargetMember(const NodeContext& context)
      : target_(find_target_id(context)),
        lease_(std::make_shared<RenewableLease>(HostEpoch{}, context.cluster.monitors.size())),
        client_(context,
                {TargetHeartbeat{.target = target_, .address = context.node.address}, lease_}) {
    client_.serve_loop(context.loop, nullptr);
  }

  TargetId get_target_id() const override { return target_; }
  Incarnation get_incarnation() const override { return client_.get_incarnation(); }
  const Lease& get_lease() const override { return *lease_; }

  void subscribe(EventLoop& loop, Callback<ViewPointer> on_view) override {
    client_.serve_loop(loop, std::move(on_view));
  }

  void set_shard_report(ShardReport report) override {
    client_.edit_content([&report](HeartbeatClient::Content& content) {
      std::vector<ShardReport>& shards = std::get<TargetHeartbeat>(content.member).shards;
      const auto stored = std::ranges::lower_bound(shards, report.shard, {}, &ShardReport::shard);
      if (stored == shards.end() || stored->shard != report.shard) {
        shards.insert(stored, std::move(report));
        return true;
      }
      const bool is_urgent = stored->revision != report.revision || stored->role != report.role ||
                             stored->change != report.change || stored->fencing != report.fencing;
      *stored = std::move(report);
      return is_urgent;
    });
  }

 private:
  const TargetId target_;
  const std::shared_ptr<RenewableLease> lease_;
  HeartbeatClient client_;
};

}  // namespace

std::unique_ptr<TargetMember> create_target_member(const NodeContext& context) {
  return std::make_unique<HeartbeatTargetMember>(context);
}

}  // namespace fencevol
