// A host's membership in one pair, and the volume and disks of its current epoch there.
//
// Each membership has its own incarnation. To the pair, leaving and joining again is therefore the
// same as a clean restart of the host's process.
#pragma once

#include "cluster/member.h"
#include "host/host_admin.h"
#include "host/nbd/pair_server.h"

namespace fencevol {

class PairClient final : private HostMemberObserver {
 public:
  class Delegate {
   public:
    virtual HostMemberOptions get_member_options() = 0;
    // As RequestRouter::claim_names().
    virtual Task<Result<bool>> claim_names(PairIndex pair, NameClaim claim,
                                           Cancellation cancellation) = 0;
    // Called before the epoch serves any request.
    virtual void on_epoch_start() = 0;
    // Called before the fenced epoch is destroyed. Returns false if the process exits instead.
    virtual bool on_fence() = 0;
    // Called after Volume::close(). Destroys everything that uses the DiskManager of `pair`.
    virtual void on_epoch_end(PairIndex pair) = 0;

   protected:
    ~Delegate() = default;
  };

  // `context` is that of the pair. The host joins when `server` is first used, but not before it
  // has drained the crash log of its previous process.
  PairClient(const NodeContext& context, nbd::PairServer& server, Delegate& delegate);

  // Does nothing if the host is a member already, or is stopping.
  void join_pair();
  // The drain of the crash log needs the views that join_pair() brings.
  bool is_draining() const { return is_draining_; }
  // As that of the PairServer. The suspended clients of a pair that the host has left await
  // nothing.
  bool is_reopening_disks() const {
    return member_ && !is_leaving_ && server_.is_reopening_disks();
  }
  // Leaves if nothing has used the pair for `idle_timeout`, once no merge or cleanup is running.
  // Call it periodically.
  void leave_if_idle(Duration idle_timeout);
  // For the clean stop of the host. Leaves once nothing uses the pair. If `may_skip_leave` is set,
  // it does not wait for a pair that is unreachable and has no client on this host.
  Task<Status> shut_down(bool may_skip_leave);
  // Precedes the destruction of the users of the DiskManager.
  void close_volume();

  PairIndex get_index() const { return server_.get_index(); }
  nbd::PairServer& get_server() const { return server_; }
  HostMember* get_member() const { return member_.get(); }  // Null unless the host has joined.
  Volume* get_volume() const { return volume_.get(); }      // Null while there is no epoch.
  // Also null while the host leaves.
  DiskManager* get_disks() const { return is_leaving_ ? nullptr : disks_.get(); }
  // Whether there is an epoch, and the primary of the metadata shard answers.
  bool is_reachable() const { return get_disks() != nullptr && server_.is_reachable(); }
  HostReadiness get_readiness() const;

 private:
  void on_epoch_start(HostIdentity identity, std::shared_ptr<const Lease> lease,
                      ViewPointer view) override;
  void on_view(ViewPointer view) override;
  void on_epoch_end() override;
  void on_fence_end() override { server_.on_fence_end(); }
  void on_any_view(const ViewPointer& view) override;
  void on_hold_state(bool is_held);

  void finish_crash_drain(std::optional<HostEpoch> drained_epoch);
  void destroy_epoch();
  void publish_report();
  uint64_t update_request_rate();
  Task<> leave_idle_pair();
  Task<> leave_pair();

  const NodeContext context_;
  nbd::PairServer& server_;
  Delegate& delegate_;
  const std::string log_name_;  // Names the host, and every pair but pair 0.
  std::unique_ptr<HostMember> member_;
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<DiskManager> disks_;  // Set together with `volume_`.
  const std::unique_ptr<Timer> report_timer_;
  TimePoint last_use_time_;
  TimePoint rate_time_;  // Of the next two.
  uint64_t request_count_ = 0;
  double request_rate_ = 0;
  bool is_draining_ = true;
  ViewPointer drain_view_;  // The newest view, while `is_draining_`.
  bool is_held_ = false;
  bool is_leaving_ = false;
  bool is_stopping_ = false;
  bool may_skip_leave_ = false;
  bool are_disks_shut_down_ = false;
  TaskScope tasks_;
};

}  // namespace fencevol
