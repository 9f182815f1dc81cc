// Tells the nodes that a monitor does not hear where it is. A node that was cut off while the
// monitors moved, or whose view they have lost, knows no address from which it could get a view.
#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "cluster/monitor_locator.h"
#include "monitor/consensus/consensus.h"
#include "monitor/policy/member_registry.h"

namespace fencevol {

// Once it has sent anything, it is destroyed only after the loops of the process have stopped.
class AddressAnnouncer {
 public:
  AddressAnnouncer(const NodeContext& context, MonitorIdentity identity,
                   const MemberRegistry& registry, const Consensus& consensus,
                   const MonitorLocator& locator)
      : context_(context),
        identity_(identity),
        registry_(registry),
        consensus_(consensus),
        locator_(locator) {}

  void run_tick(TimePoint now);

 private:
  // Sends to a bounded number of `addresses`, and continues after them at the next call.
  void send_round(const AddressAnnouncement& announcement,
                  const std::vector<std::string>& addresses);

  const NodeContext context_;
  const MonitorIdentity identity_;
  const MemberRegistry& registry_;
  const Consensus& consensus_;
  const MonitorLocator& locator_;
  const TimePoint start_time_ = context_.loop.get_time();
  TimePoint next_round_time_ = start_time_;
  TimePoint next_member_time_ = start_time_;
  EventLoop* loop_ = nullptr;
  size_t next_index_ = 0;
  std::atomic<size_t> pending_count_ = 0;
  TaskScope calls_;  // Of loop_.
};

}  // namespace fencevol
