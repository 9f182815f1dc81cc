// Notices that a restart would not find the open store, and reports that to the monitors. They
// move the shards to the peer (View::is_leaving()). The process exits once it is in no in-sync
// set, because until then its descriptor may be the last access to the only current copy.
#pragma once

#include "cluster/member.h"
#include "target/store/store.h"

namespace fencevol {

// Used on context.loop, and destroyed after all loops have stopped.
class StoreWatcher {
 public:
  StoreWatcher(const NodeContext& context, TargetMember& member, Store& store);

  // Checks at once, and fails if the store is lost.
  Status check_store();
  // Fails if the end of the process would destroy the only current copy of a shard.
  Status check_may_stop();

 private:
  void on_timer();
  void update_read_error_count();

  NodeContext context_;
  TargetMember& member_;
  Store& store_;
  StoreReport report_;
  ViewPointer view_;                 // Null until the monitors answer.
  uint64_t unreadable_block_count_;  // At the last check.
  TimePoint last_read_error_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
