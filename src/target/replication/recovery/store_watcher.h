// Notices that a restart would not find the open store, and reports that to the monitors. They
// move the shards to the peer (View::is_leaving()). The process exits once it is in no in-sync
// set, because until then its descriptor may be the last access to the only current copy.
// It also gives the store the checksum key of the view.
#pragma once

#include "cluster/member.h"
#include "target/replication/recovery/store_link.h"
#include "target/store/store.h"

namespace fencevol {

// Used on context.loop, and destroyed after all loops have stopped.
class StoreWatcher {
 public:
  StoreWatcher(const NodeContext& context, TargetMember& member, Store& store);
  ~StoreWatcher() { link_.remove_link(); }
  StoreWatcher(const StoreWatcher&) = delete;
  StoreWatcher& operator=(const StoreWatcher&) = delete;

  // Checks at once, and fails if the store is lost.
  Status check_store();
  // Fails if the store is deleted, and no verified copy has replaced it yet.
  Status check_may_stop();

 private:
  void update_erasure_mark();
  void on_timer();
  void adopt_checksum_key();
  void update_read_error_count();

  NodeContext context_;
  TargetMember& member_;
  Store& store_;
  StoreLink link_;
  bool is_marked_as_erased_ = false;
  bool has_been_current_ = false;
  bool is_adopting_key_ = false;
  StoreReport report_;
  ViewPointer view_;                 // Null until the monitors answer.
  uint64_t unreadable_block_count_;  // At the last check.
  TimePoint last_read_error_time_;
  std::unique_ptr<Timer> timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
