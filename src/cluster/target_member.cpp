#include <algorithm>

#include "base/check.h"
#include "cluster/heartbeat_client.h"
#include "cluster/link_prober.h"
#include "cluster/member.h"

namespace fencevol {
namespace {

TargetId find_target_id(const NodeContext& context) {
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  const auto found = std::ranges::find(targets, context.node.name, &NodeConfig::name);
  FENCEVOL_CHECK(found != targets.end(), "{} is not a target", context.node.name);
  return static_cast<TargetId>(found - targets.begin());
}

// The first process after a boot chooses the value. A failure ends the process.
BootId load_boot_id(const NodeContext& context) {
  const Result<std::unique_ptr<VolatileRegion>> region = context.runtime.map_volatile_region(
      context.node.runtime_directory + "/boot.marker", sizeof(BootId));
  if (!region) {
    context.runtime.exit_with_error(region.error());
    return {};
  }
  auto& boot_id = *reinterpret_cast<BootId*>((*region)->get_bytes().data());
  if (boot_id == BootId{}) {
    boot_id = BootId{context.loop.get_random() | 1};
  }
  return boot_id;
}

class HeartbeatTargetMember final : public TargetMember {
 public:
  explicit HeartbeatTargetMember(const NodeContext& context)
      : target_(find_target_id(context)),
        boot_id_(load_boot_id(context)),
        lease_(
            std::make_shared<RenewableLease>(HostEpoch{}, [this] { client_.request_heartbeat(); })),
        heartbeat_context_(context.with_loop(context.runtime.create_loop("heartbeat"))),
        client_(context,
                {TargetHeartbeat{.target = target_,
                                 .address = context.node.address,
                                 .boot_id = boot_id_,
                                 .name = context.node.name,
                                 .replacement_count = context.node.replacement_count,
                                 .failure_domain = context.node.failure_domain,
                                 .monitor_round_trip = {}},
                 lease_},
                {.heartbeat_loop = &heartbeat_context_.loop}) {
    client_.serve_loop(context.loop, nullptr);
    heartbeat_context_.loop.post([this] { start_prober(); });
  }

  TargetId get_target_id() const override { return target_; }
  Incarnation get_incarnation() const override { return client_.get_incarnation(); }
  const Lease& get_lease() const override { return *lease_; }
  OverloadEvidence get_pair_overload() const override {
    return client_.get_overload().combine_with({peer_delay_, is_peer_saturated_});
  }
  bool is_view_unconfirmed() const override { return client_.is_view_unconfirmed(); }
  bool is_named_in(const View& view) const override {
    return to_integer(target_) < view.targets.size() &&
           view.get_target(target_).boot_id == boot_id_;
  }

  void subscribe(EventLoop& loop, Callback<ViewPointer> on_view) override {
    client_.serve_loop(loop, std::move(on_view),
                       [this](const View& view) { return is_named_in(view); });
  }

  void subscribe_without_store(EventLoop& loop, Callback<ViewPointer> on_view) override {
    client_.serve_loop(loop, [this, on_view = std::move(on_view)](const ViewPointer& view) mutable {
      auto raised_view = std::make_shared<View>(*view);
      client_.get_initial_floors().raise_committed_floors(*raised_view);
      on_view(std::move(raised_view));
    });
  }

  void wait_for_acceptance(EventLoop& loop, Callback<> done) override {
    client_.wait_for_acceptance(
        [&loop, done = std::move(done)]() mutable { loop.post(std::move(done)); });
  }

  void wait_for_rejection(EventLoop& loop, Callback<> done) override {
    client_.wait_for_rejection(
        [&loop, done = std::move(done)]() mutable { loop.post(std::move(done)); });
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

  size_t count_current_shards() override {
    size_t count = 0;
    client_.edit_content([&count](HeartbeatClient::Content& content) {
      count = std::ranges::count_if(
          std::get<TargetHeartbeat>(content.member).shards, [](const ShardReport& report) {
            return report.role == ReplicaRole::backup || report.role == ReplicaRole::primary;
          });
      return false;
    });
    return count;
  }

  void set_store_report(StoreReport report) override {
    client_.edit_content([&report](HeartbeatClient::Content& content) {
      auto& heartbeat = std::get<TargetHeartbeat>(content.member);
      if (report.state == StoreState::unavailable) {
        heartbeat.shards.clear();
      }
      const bool is_urgent =
          report.state == StoreState::lost && heartbeat.store.state != report.state;
      heartbeat.store = std::move(report);
      return is_urgent;
    });
  }

 private:
  void start_prober() {
    const auto on_result = [this](Duration round_trip, OverloadEvidence peer) {
      peer_delay_ = peer.delay;
      is_peer_saturated_ = peer.is_saturated;
      client_.edit_content([&](HeartbeatClient::Content& content) {
        auto& heartbeat = std::get<TargetHeartbeat>(content.member);
        heartbeat.peer_round_trip = round_trip;
        heartbeat.monitor_round_trip = peer.delay;  // The client raises it.
        return false;
      });
    };
    prober_.emplace(
        heartbeat_context_, target_, [this] { return client_.get_overload(); }, on_result);
    client_.serve_loop(heartbeat_context_.loop,
                       [this](ViewPointer view) { prober_->adopt_view(std::move(view)); });
  }

  const TargetId target_;
  const BootId boot_id_;
  const std::shared_ptr<RenewableLease> lease_;
  const NodeContext heartbeat_context_;
  std::atomic<Duration> peer_delay_{};
  std::atomic<bool> is_peer_saturated_ = false;
  HeartbeatClient client_;
  std::optional<LinkProber> prober_;
};

}  // namespace

std::unique_ptr<TargetMember> create_target_member(const NodeContext& context) {
  return std::make_unique<HeartbeatTargetMember>(context);
}

}  // namespace fencevol
