// Reads what the monitors send to hosts and targets, and records host epochs and possible leases.
// It also checks that the committed views form one history.
#pragma once

#include <map>

#include "cluster/view.h"
#include "simulation/history.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {

class MembershipObserver {
 public:
  MembershipObserver(Simulator& simulator, History& history, Callback<Violation> on_violation,
                     PairIndex pair = {});

  // The newest committed view.
  const View& get_view() const { return view_; }
  // `handler` runs inside a monitor's loop, after a change of a host's state or a shard's revision.
  void set_change_handler(Callback<> handler) { on_change_ = std::move(handler); }
  // While most monitors have old disks, versions may repeat from the end of a cold start on.
  void set_views_may_be_lost(bool value) { may_views_be_lost_ = value; }
  // The host's current epoch, or the one that it is about to start, may end with a clean leave.
  void record_stop_request(size_t host);
  // A rollback is a violation, except between these calls. See RollbackRecord::copy_time.
  void allow_rollback(Duration copy_time) {
    copy_time_ = std::min(copy_time, copy_time_.value_or(never));
  }
  void forbid_rollback() { copy_time_.reset(); }

 private:
  void record_view(const View& view);
  void record_known_epoch(size_t host, HostEpoch epoch);
  void record_lease_grant(size_t monitor, size_t host, size_t monitor_count);
  void parse_output(const OutputBatch& batch, ByteView frames);
  void check_succession(const View& view);
  void record_rollback();
  void record_fence_timeouts();
  void update_epochs(const HostEntry& entry);

  Simulator& simulator_;
  History& history_;
  Callback<Violation> on_violation_;
  Callback<> on_change_;
  bool may_views_be_lost_ = false;
  uint64_t fence_timeout_count_;
  View view_;
  std::optional<Duration> copy_time_;
  std::map<uint64_t, View> views_;                       // By version.
  std::map<size_t, size_t> newest_epochs_;               // Index in History::epochs, by host.
  std::map<size_t, std::vector<Duration>> grant_times_;  // By host, then by monitor.
};

}  // namespace fencevol
