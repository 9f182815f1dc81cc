#include "monitor/pair_formatter.h"

#include "monitor/policy/policy.h"
#include "monitor/recovery/state_file.h"
#include "runtime/pair_context.h"

namespace fencevol {
namespace {

// It depends on no monitor's configuration file.
View make_first_view(const ClusterConfig& pair_config, const View& first_pair_view) {
  View view = make_initial_view(pair_config, first_pair_view.max_lease_timeout);
  view.version += first_pair_view.operator_revision;
  view.monitors.clear();
  for (const MonitorEntry& monitor : first_pair_view.monitors) {
    view.monitors.push_back({monitor.name, monitor.address});
  }
  view.wire_level = first_pair_view.wire_level;
  // R3: it has no name, and no host can rebuild its filter until its targets run.
  view.name_filter.rebuilt_version = view.get_name_filter_version();
  for (const HostEntry& host : first_pair_view.hosts) {
    if (host.is_held) {
      view.hosts.push_back(
          {.name = host.name, .state = HostState::fenced, .epoch = HostEpoch{1}, .is_held = true});
      view.logged_settings_revision = ++view.settings_revision;  // No command awaits the record.
    }
  }
  return view;
}

// An earlier command may have failed after it wrote another first view.
Task<Status> replace_unused_state(NodeContext context, View view) {
  StateFile file(context);
  const ConsensusState state{.view = std::make_shared<const View>(std::move(view))};
  if (Status status = co_await file.format(state);
      status || status.error().code != ErrorCode::already_exists) {
    co_return status;
  }
  const Result<LoadedState> loaded = co_await file.load();
  if (!loaded) {
    co_return forward_error(loaded);
  }
  if (loaded->state.condition == DiskCondition::lost || loaded->state.term != 0) {
    co_return {};
  }
  co_return co_await file.save(state);
}

}  // namespace

Task<Status> format_added_pairs(NodeContext context, View view, uint32_t running_pair_count,
                                FormatPairsRequest request) {
  const DesiredConfig& desired = request.desired;
  if (desired.cluster_id != context.cluster.cluster_id) {
    co_return make_error(ErrorCode::invalid_argument, "cluster_id: {} is not the cluster's {}",
                         format_cluster_id(desired.cluster_id),
                         format_cluster_id(context.cluster.cluster_id));
  }
  if (view.operator_revision != request.operator_revision) {
    co_return make_error(ErrorCode::outdated, "operator_revision is {}; the request is for {}",
                         view.operator_revision, request.operator_revision);
  }
  ClusterConfig cluster = context.cluster;
  cluster.volume_size = desired.volume_size;
  cluster.min_copies = desired.min_copies;
  cluster.data_shard_count = desired.data_shard_count;
  cluster.targets.resize(targets_per_pair);
  append_missing_targets(cluster, desired.added_targets);
  const NodeContext node_context{context.runtime, context.loop, cluster, context.node,
                                 context.events};
  Status status;
  const uint32_t listed_count = 1 + view.added_targets.size() / targets_per_pair;
  for (uint32_t index = std::max(running_pair_count, listed_count);
       status && index < get_pair_count(cluster); ++index) {
    const PairContext pair(node_context, PairIndex{index});
    status = co_await replace_unused_state(pair.get_context(),
                                           make_first_view(pair.get_context().cluster, view));
  }
  co_return status;
}

}  // namespace fencevol
