// The life cycle of a host's epochs. It runs on the host's main loop and follows the views.
#include <algorithm>

#include "base/check.h"
#include "base/counters.h"
#include "base/log.h"
#include "cluster/heartbeat_client.h"
#include "cluster/member.h"
#include "cluster/move_file.h"

namespace fencevol {
namespace {

class HeartbeatHostMember final : public HostMember {
 public:
  HeartbeatHostMember(const NodeContext& context, HostMemberObserver& observer,
                      const HostMemberOptions& options)
      : context_(context),
        observer_(observer),
        is_join_deferred_(options.is_join_deferred),
        client_(context,
                {HostHeartbeat{.name = context.node.name,
                               .address = context.node.address,
                               .is_join_deferred = is_join_deferred_}},
                options),
        move_file_(context, [this] { publish_state(); }) {
    client_.serve_loop(context.loop, [this](const ViewPointer& view) { handle_view(view); });
  }

  void set_report(HostReport report) override {
    client_.edit_content([&report](HeartbeatClient::Content& content) {
      std::get<HostHeartbeat>(content.member).report = std::move(report);
      return false;
    });
  }

  void start_joining() override {
    is_join_deferred_ = false;
    publish_state();
  }

  void stop_joining() override {
    may_join_ = false;
    publish_state();
  }

  void leave(Callback<Status> done) override {
    FENCEVOL_CHECK(!is_leaving_);
    is_leaving_ = true;
    on_left_ = std::move(done);
    if (lease_) {
      lease_->revoke();  // `stopped` hands the locks on without waiting for the lease.
    } else {
      // The monitors may have granted an epoch, so a heartbeat must still withdraw the request.
      leave_timer_ = context_.loop.create_timer([this] { finish_leave({}); });
      leave_timer_->start(context_.node.settings.heartbeat_interval);
    }
    publish_state();
  }

  void stop_heartbeats(Callback<> done) override { client_.stop(context_.loop, std::move(done)); }
  ReportedPairs get_reported_pairs() override { return client_.get_reported_pairs(); }

  void request_heartbeat() override {
    client_.edit_content([](HeartbeatClient::Content&) { return true; });
  }

 private:
  void handle_view(const ViewPointer& view) {
    const bool has_joined =
        std::ranges::count(view->hosts, client_.get_incarnation(), &HostEntry::incarnation) != 0;
    move_file_.record_view(
        *view, has_joined || (!view->is_move_check_pending && !client_.is_view_unconfirmed()));
    observer_.on_any_view(view);
    if (identity_) {
      const HostEntry* entry = view->find_host(identity_->host);
      if (entry != nullptr && entry->epoch == identity_->epoch &&
          entry->state == HostState::active) {
        observer_.on_view(view);
        return;
      }
      end_epoch(entry);
    }
    if (fencing_identity_) {
      const HostEntry* entry = view->find_host(fencing_identity_->host);
      if (entry == nullptr || entry->epoch != fencing_identity_->epoch) {
        fencing_identity_.reset();
        observer_.on_fence_end();
      }
    }
    // A process that has withdrawn its request starts no epoch, which the monitors rely on.
    if (!is_leaving_ && may_join_) {
      follow_entry(view);
    }
  }

  void end_epoch(const HostEntry* entry) {
    const HostEpoch epoch = identity_->epoch;
    const bool is_stopped = is_leaving_ && entry != nullptr && entry->state == HostState::stopped &&
                            entry->epoch == get_next(epoch);
    lease_->revoke();
    if (!is_stopped) {
      increment_counter<"membership.host_epoch_fenced">();
      log_warning("epoch {} of this host is fenced", epoch);
      fencing_identity_ = identity_;
      observer_.on_epoch_end();
    }
    has_promised_lease_ = lease_->is_promised(context_.loop.get_time());
    identity_.reset();
    lease_.reset();
    ended_epoch_ = epoch;
    publish_state();
    finish_leave(is_stopped ? Status{}
                            : make_error(ErrorCode::stale, "epoch {} ended by fencing", epoch));
  }

  void finish_leave(Status status) {
    if (on_left_) {
      std::exchange(on_left_, nullptr)(std::move(status));
    }
  }

  // Acts on the entry with this host's name while no epoch is in progress.
  void follow_entry(const ViewPointer& view) {
    const auto entry = std::ranges::find(view->hosts, context_.node.name, &HostEntry::name);
    if (entry == view->hosts.end() || entry->incarnation != client_.get_incarnation()) {
      log_join_wait_reason(*view, entry == view->hosts.end() ? nullptr : &*entry);
      return;
    }
    if (entry->state == HostState::active) {
      // I22: the monitors have lost the view that ended it. They fence it again for ended_epoch_.
      if (entry->epoch > ended_epoch_) {
        start_epoch({static_cast<HostId>(entry - view->hosts.begin()), entry->epoch}, view);
      }
      return;
    }
    // The monitors may have started and ended an epoch that this process never saw.
    const HostEpoch ended_epoch =
        entry->state == HostState::fencing ? entry->epoch : HostEpoch{to_integer(entry->epoch) - 1};
    if (ended_epoch > ended_epoch_) {
      increment_counter<"membership.host_epoch_missed">();
      ended_epoch_ = ended_epoch;
      publish_state();
    }
  }

  void start_epoch(HostIdentity identity, const ViewPointer& view) {
    identity_ = identity;
    lease_ =
        std::make_shared<RenewableLease>(identity.epoch, [this] { client_.request_heartbeat(); });
    has_promised_lease_ = false;
    has_logged_wait_reason_ = false;
    publish_state();
    observer_.on_epoch_start(identity, lease_, view);
  }

  void log_join_wait_reason(const View& view, const HostEntry* entry) {
    if (entry == nullptr && view.hosts.size() >= max_host_count) {
      if (!std::exchange(has_logged_wait_reason_, true)) {
        log_error("cannot join: the cluster has the maximum of {} hosts", max_host_count);
      }
    } else if (entry != nullptr && entry->state == HostState::active &&
               !std::exchange(has_logged_wait_reason_, true)) {
      log_info("waiting until epoch {} of another process named {}, at {}, has ended", entry->epoch,
               entry->name, entry->address);
    }
  }

  void publish_state() {
    client_.edit_content([this](HeartbeatClient::Content& content) {
      auto& heartbeat = std::get<HostHeartbeat>(content.member);
      heartbeat.identity = identity_;
      heartbeat.ended_epoch = ended_epoch_;
      heartbeat.is_leaving = is_leaving_ || (!identity_ && !may_join_);
      heartbeat.is_join_deferred = is_join_deferred_;
      heartbeat.has_promised_lease = has_promised_lease_;
      heartbeat.last_move = move_file_.get_durable_move();
      content.lease = lease_;
      return true;
    });
  }

  const NodeContext context_;
  HostMemberObserver& observer_;
  std::optional<HostIdentity> identity_;          // Of the epoch in progress.
  std::shared_ptr<RenewableLease> lease_;         // Set together with identity_.
  std::optional<HostIdentity> fencing_identity_;  // Until a view shows the epoch bump.
  HostEpoch ended_epoch_{};
  bool has_promised_lease_ = false;
  bool is_join_deferred_;
  bool may_join_ = true;
  bool is_leaving_ = false;
  Callback<Status> on_left_;
  std::unique_ptr<Timer> leave_timer_;
  bool has_logged_wait_reason_ = false;
  HeartbeatClient client_;
  MoveFile move_file_;
};

}  // namespace

std::unique_ptr<HostMember> create_host_member(const NodeContext& context,
                                               HostMemberObserver& observer,
                                               const HostMemberOptions& options) {
  return std::make_unique<HeartbeatHostMember>(context, observer, options);
}

}  // namespace fencevol
