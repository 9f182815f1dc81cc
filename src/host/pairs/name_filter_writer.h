// A host's changes of one pair's name filter (models/name_filter.pml).
#pragma once

#include "cluster/name_messages.h"
#include "host/pairs/pair_client.h"

namespace fencevol {

class NameFilterWriter {
 public:
  using NameChecker = Function<Task<Status>(nbd::DiskList)>;

  // `context` is that of `pair`. A rebuild of a pair with unchecked names awaits `check_names`.
  NameFilterWriter(const NodeContext& context, const PairClient& pair, NameChecker check_names)
      : context_(context), pair_(pair), check_names_(std::move(check_names)) {}

  // These wait without a limit for the commit, and may be cancelled. They fail if the host has
  // no epoch in the pair. See NameAddition and NameFilterReset for the locks that they require.
  Task<Status> add_names(const std::vector<std::string>& names, bool moves_clients);
  Task<Status> reset_filter();
  // The same for an empty addition, which makes the monitors raise the pair's floors at once.
  Task<Status> request_floors();

  // The filter may have hashes of names that no longer exist.
  void request_rebuild() { is_rebuild_requested_ = true; }
  // Rebuilds the filter if that is requested, or if it is incomplete. Call it periodically.
  void run_maintenance();
  void cancel_rebuild() { rebuild_.cancel_all(); }

 private:
  Task<Status> commit_change(NameFilterRequest request);
  Task<Status> call_monitors(NameFilterRequest request);
  Task<Status> wait_for_name_changes();
  Task<Status> rebuild_filter();
  Duration draw_rebuild_delay(const View& view) const;

  const NodeContext context_;
  const PairClient& pair_;
  NameChecker check_names_;
  bool is_rebuild_requested_ = false;
  std::optional<TimePoint> rebuild_time_;
  uint64_t failure_count_ = 0;
  TaskScope rebuild_;
};

}  // namespace fencevol
