// The host role: connects membership, the per-epoch volume and disks, and the NBD server.
#include "base/counters.h"
#include "base/log.h"
#include "cluster/member.h"
#include "cluster/node.h"
#include "host/cache/volume.h"
#include "host/disk/disk_manager.h"
#include "host/host_admin_service.h"
#include "host/host_transfer_service.h"
#include "host/nbd/server.h"

namespace fencevol {
namespace {

class HostNode final : public Node, private HostMemberObserver {
 public:
  HostNode(const NodeContext& context, MarkerReader read_markers, RegionReader read_region)
      : context_(context),
        admin_(
            context, [this] { return get_readiness(); }, [this] { return get_statistics(); },
            [this](const std::string& name) {
              return get_pair().get_pending_reconnects().release_disk(name);
            }),
        report_timer_(context.loop.create_timer([this] { publish_report(); })) {
    context_.loop.set_poll_time(context_.node.settings.host.poll_time);
    if (const Status status = start_services(read_markers, read_region); !status) {
      context_.runtime.exit_with_error(status.error());
    }
  }

  ~HostNode() override {
    if (volume_) {
      volume_->close();
    }
  }

  void shut_down(Callback<> done) override {
    if (!std::exchange(is_stopping_, true)) {
      tasks_.spawn(leave_cluster(std::move(done)));
    }
  }

  // Started requests can still add dirty bytes, but only once others are committed.
  bool has_shutdown_progress() override {
    const uint64_t dirty_bytes = volume_ ? volume_->get_report().dirty_bytes : 0;
    return std::exchange(last_dirty_bytes_, dirty_bytes) != dirty_bytes;
  }

  bool has_unsuspended_client() override { return nbd_server_->has_unsuspended_client(); }
  void prolong_shutdown() override { is_stop_prolonged_ = true; }
  void abandon_shutdown() override { nbd_server_->abandon_shutdown(); }

  Task<Result<NodeStatistics>> collect_statistics() override {
    co_return NodeStatistics{get_statistics()};
  }

 private:
  nbd::PairServer& get_pair() { return nbd_server_->get_router().get_pair(PairIndex{}); }

  Status start_services(MarkerReader read_markers, RegionReader read_region) {
    if (Status status = admin_.listen(); !status) {
      return status;
    }
    auto server = nbd::Server::start_server(context_, {}, read_markers, read_region);
    if (!server) {
      return forward_error(server);
    }
    nbd_server_ = std::move(*server);
    member_ = create_host_member(context_, *this);
    return {};
  }

  void on_epoch_start(HostIdentity identity, std::shared_ptr<const Lease> lease,
                      ViewPointer view) override {
    if (is_stopping_) {
      return;
    }
    log_info("{} is active under epoch {}", context_.node.name, identity.epoch);
    volume_ = create_volume(context_, identity, std::move(lease), std::move(view));
    disks_ = create_disk_manager(context_, *volume_);
    get_pair().on_epoch_start(*disks_);
    admin_.on_epoch_start(*disks_);
    transfers_ = std::make_unique<HostTransferService>(context_, *disks_, get_pair().get_traffic());
    publish_report();
  }

  void on_view(ViewPointer view) override {
    if (volume_) {
      volume_->set_view(std::move(view));
      publish_report();
    }
  }

  void on_epoch_end() override {
    if (volume_) {
      increment_counter<"host.epoch_ended_by_fencing">();
      log_warning("{} is being fenced under epoch {} and drops {} dirty bytes", context_.node.name,
                  volume_->get_identity().epoch, volume_->get_report().dirty_bytes);
      if (is_stop_prolonged_) {
        // The end of the epoch would also make those clients stale that have lost nothing.
        abandon_shutdown();
        volume_->close();
        context_.runtime.exit_with_error(
            {ErrorCode::stale, "the clean stop is abandoned, because the host is fenced"});
        return;
      }
      destroy_epoch();
      member_->set_report({});
      component_stopped_.notify_all();
    }
  }

  void on_hold_state(bool is_held) override {
    if (std::exchange(is_held_, is_held) == is_held) {
      return;
    }
    std::optional<Error> refusal;
    if (is_held) {
      refusal = Error{ErrorCode::stale, describe_hold(context_.node.name)};
      log_warning("{}", refusal->message);
    }
    get_pair().set_refusal(std::move(refusal));
  }

  void destroy_epoch() {
    report_timer_->cancel();
    volume_->close();
    get_pair().on_epoch_end();
    admin_.on_epoch_end();
    transfers_.reset();
    disks_.reset();
    volume_.reset();
  }

  void publish_report() {
    HostReport report = volume_->get_report();
    report.journal_transaction_count = disks_->get_journal_transaction_count();
    report.is_volume_full = disks_->is_volume_full();
    member_->set_report(std::move(report));
    report_timer_->start(context_.node.settings.heartbeat_interval / 2);
  }

  HostReadiness get_readiness() {
    HostReadiness readiness{.epoch = volume_ ? volume_->get_identity().epoch : HostEpoch{},
                            .connection_count = nbd_server_->get_connection_count(),
                            .stale_client_count = get_pair().count_stale_clients(),
                            .is_held = is_held_};
    if (is_stopping_) {
      readiness.waiting_reason = "the host is stopping";
    } else if (is_held_) {
      readiness.waiting_reason = describe_hold(context_.node.name);
    } else if (!volume_) {
      readiness.waiting_reason = "the host waits for the monitors to grant an epoch";
    } else if (!volume_->is_lease_held()) {
      readiness.waiting_reason = "the host has no lease from a majority of the monitors";
    }
    const HostReport report = volume_ ? volume_->get_report() : HostReport{};
    for (size_t shard = 0; shard < report.shards.size(); ++shard) {
      // A new epoch counts every primary as reachable at first.
      const bool is_unproven =
          static_cast<ShardId>(shard) == metadata_shard && !get_pair().is_serving();
      if (!report.shards[shard].is_reachable || is_unproven) {
        readiness.unreachable_shards.push_back(static_cast<ShardId>(shard));
      }
    }
    // Without the metadata shard no other host can open a disk either.
    if (readiness.waiting_reason.empty() && get_pair().is_reopening_disks() &&
        !report.shards.empty() && report.shards[to_integer(metadata_shard)].is_reachable) {
      readiness.waiting_reason = "the host is reopening the disks of its clients";
    }
    readiness.is_ready = readiness.waiting_reason.empty();
    return readiness;
  }

  HostStatistics get_statistics() {
    return {context_.loop.get_time() - start_time_, get_readiness(),
            volume_ ? volume_->get_report() : HostReport{}, get_pair().get_traffic()};
  }

  // Fencing may end the epoch during any step; the remaining steps then have nothing to commit.
  Task<> leave_cluster(Callback<> done) {
    log_info("{} is stopping", context_.node.name);
    member_->stop_joining();
    co_await await_callback([this](auto closed) { nbd_server_->shut_down(std::move(closed)); });
    co_await admin_.drain_requests();
    if (transfers_) {
      co_await stop_component(*transfers_);
    }
    if (disks_) {
      co_await stop_component(*disks_);
    }
    if (volume_) {
      publish_report();
      destroy_epoch();
    }
    const Status status =
        co_await await_callback<Status>([this](auto left) { member_->leave(std::move(left)); });
    if (!status) {
      increment_counter<"host.leave_ended_by_fencing">();
      log_warning("{} did not leave cleanly: {}", context_.node.name, status.error().message);
    }
    context_.loop.post(std::move(done));
  }

  // Returns from the event loop, outside the callbacks of the volume and the member.
  template <class Component>
  Task<> stop_component(Component& component) {
    bool is_stopped = false;
    component.shut_down([this, &is_stopped] {
      is_stopped = true;
      component_stopped_.notify_all();
    });
    if (!is_stopped) {
      co_await component_stopped_.wait();
    }
    co_await sleep_for(context_.loop, 0s);
  }

  // The order of destruction is that of destroy_epoch().
  NodeContext context_;
  std::unique_ptr<HostMember> member_;
  std::unique_ptr<Volume> volume_;  // Null, like disks_, while there is no epoch.
  std::unique_ptr<DiskManager> disks_;
  HostAdminService admin_;
  std::unique_ptr<nbd::Server> nbd_server_;
  std::unique_ptr<HostTransferService> transfers_;  // Null while there is no epoch.
  const TimePoint start_time_ = context_.loop.get_time();
  std::unique_ptr<Timer> report_timer_;
  bool is_stopping_ = false;
  bool is_stop_prolonged_ = false;
  uint64_t last_dirty_bytes_ = 0;
  bool is_held_ = false;
  Condition component_stopped_;  // Its shut_down() has completed, or the epoch has ended.
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Node> start_host_node(const NodeContext& context, MarkerReader read_markers,
                                      RegionReader read_region) {
  return std::make_unique<HostNode>(context, read_markers, read_region);
}

}  // namespace fencevol
