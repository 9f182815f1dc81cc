// How hosts and targets take part in membership. Each member sends heartbeats from a separate
// thread, and stops sending them while one of the loops that it serves is stuck.
#pragma once

#include <memory>

#include "base/callback.h"
#include "cluster/overload.h"
#include "cluster/reports.h"
#include "runtime/node_context.h"

namespace fencevol {

class MultiplexerTable;

using ViewPointer = std::shared_ptr<const View>;

// Thread-safe and lock-free. A lease can lapse and return; that of an ended host epoch never
// returns.
class Lease {
 public:
  virtual ~Lease() = default;

  virtual bool is_held(TimePoint now) const = 0;
  // For how long the lease has been held without interruption; zero if it is not held.
  virtual Duration get_held_duration(TimePoint now) const = 0;
  // Returns the time at which the lease ends unless it is renewed; the past if it is not held. The
  // epoch is not `fenced` before that time, even if the host learns of its fencing earlier.
  virtual TimePoint promise_expiry() const = 0;

  // These two are for a host, on the loop of its HostMember.
  // I26: whether the monitors have shown that no view above `version` was committed before `time`.
  virtual bool is_view_confirmed(uint64_t version, TimePoint time) const = 0;
  // Asks for that answer without waiting for the next heartbeat_interval.
  virtual void request_heartbeat() const = 0;
};

// Called on the loop that the HostMember was created on.
class HostMemberObserver {
 public:
  virtual ~HostMemberObserver() = default;

  // `view` shows this process as active under `identity`.
  virtual void on_epoch_start(HostIdentity identity, std::shared_ptr<const Lease> lease,
                              ViewPointer view) = 0;
  // A newer view, during an epoch.
  virtual void on_view(ViewPointer view) = 0;
  // The host is being fenced. Before it returns, the observer drops all state of the epoch and
  // stops completing I/O. The member then confirms that to the monitors, and rejoins.
  virtual void on_epoch_end() = 0;
  // Follows on_epoch_end() once the host is `fenced`, so no write of that epoch takes effect any
  // more.
  virtual void on_fence_end() {}
  // Called for every view, with or without an epoch, before the other calls.
  virtual void on_any_view(const ViewPointer& /*view*/) {}
};

struct ReportedPairs {
  uint32_t pair_count = 1;  // The highest that a monitor has reported.
  // A majority has answered a heartbeat of this time, so every pair that served by then is counted.
  std::optional<TimePoint> confirmation_time;
  // They need the hosts' records of moves (I22), or a rebuild of the name filter, so idle hosts
  // must join them too. Pair 0 is also listed while it has more monitors than the reporting pair.
  std::vector<PairIndex> pairs_awaiting_hosts;
};

class HostMember {
 public:
  virtual ~HostMember() = default;

  virtual void set_report(HostReport report) = 0;
  // For HostMemberOptions::is_join_deferred. It must not follow stop_joining().
  virtual void start_joining() = 0;
  // The member requests no further epoch, which a process that is stopping would abandon.
  virtual void stop_joining() = 0;
  // Requests the state `stopped`, which skips fence records and journal replay: every write of the
  // epoch must be committed in place, and none may follow. Calls `done` once the epoch has ended,
  // with ErrorCode::stale if it ended by fencing. The member does not rejoin afterwards.
  virtual void leave(Callback<Status> done) = 0;
  // The last call. `done` may destroy the member, which otherwise requires stopped loops.
  virtual void stop_heartbeats(Callback<> done) = 0;

  virtual ReportedPairs get_reported_pairs() = 0;
  virtual void request_heartbeat() = 0;
};

// What the members of one host in different pairs share.
struct HostMemberOptions {
  EventLoop* heartbeat_loop = nullptr;  // If it is null, the member starts a thread.
  // From the view of another pair. The member tries these addresses besides the configured ones.
  std::vector<MonitorEntry> known_monitors;
  MultiplexerTable* multiplexers = nullptr;  // Of `heartbeat_loop`. Pair 0 does not use them.
  bool is_join_deferred = false;  // Until start_joining(), the member only receives views.
};

std::unique_ptr<HostMember> create_host_member(const NodeContext& context,
                                               HostMemberObserver& observer,
                                               const HostMemberOptions& options = {});

// Thread-safe.
class TargetMember {
 public:
  virtual ~TargetMember() = default;

  virtual TargetId get_target_id() const = 0;
  virtual Incarnation get_incarnation() const = 0;
  virtual const Lease& get_lease() const = 0;
  // Of this target, its peer, and the link between them.
  virtual OverloadEvidence get_pair_overload() const = 0;
  // Whether `view` names this machine as the target. The target acts on no other view (I16).
  virtual bool is_named_in(const View& view) const = 0;
  // Calls `on_view` on `loop` with the current view, once there is one, and with each newer view,
  // provided that it names this machine.
  // The first is at least as new as every view that was committed before the process started.
  virtual void subscribe(EventLoop& loop, Callback<ViewPointer> on_view) = 0;
  // The same for a target that has no store yet. Includes the views that do not name this machine,
  // since a cold start needs its reports first. Their floors cover every earlier process (I22).
  virtual void subscribe_without_store(EventLoop& loop, Callback<ViewPointer> on_view) = 0;
  // Calls `done` on `loop` once a majority of the monitors accepts the heartbeats of this process.
  // Call it once.
  virtual void wait_for_acceptance(EventLoop& loop, Callback<> done) = 0;
  // The same for the next heartbeat that any monitor rejects.
  virtual void wait_for_rejection(EventLoop& loop, Callback<> done) = 0;
  // Whether a cold start of the monitors needs reports without `omits_logged_hosts`.
  virtual bool is_view_unconfirmed() const = 0;
  // A change of `role`, `change` or `fencing` is sent at once, the rest with the next heartbeat.
  virtual void set_shard_report(ShardReport report) = 0;
  // The shards whose last report has the role `backup` or `primary`.
  virtual size_t count_current_shards() = 0;
  // StoreState::unavailable withdraws the shard reports.
  virtual void set_store_report(StoreReport report) = 0;
};

std::unique_ptr<TargetMember> create_target_member(const NodeContext& context);

}  // namespace fencevol
