#include "cli/commands/force_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/config_loader.h"
#include "cli/commands/metadata_repair_command.h"
#include "cli/commands/store_salvage.h"
#include "cli/output.h"
#include "cli/pair_set.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

constexpr Duration outcome_timeout = 30s;
constexpr Duration poll_interval = 20ms;

std::atomic<bool> is_interrupted = false;

void handle_termination_signal(int /*signal_number*/) {
  constexpr std::string_view note =
      "fencevol: waiting for the outcome; if this command is killed, the volume may wait for "
      "another `force`\n";
  is_interrupted = true;
  std::ignore = ::write(STDERR_FILENO, note.data(), note.size());
}

void print_pending_note(const Error& error) {
  print_note(error.message +
             "; waiting until the monitors commit a view. The override can take effect until then, "
             "and the other target is then overwritten if it runs");
}

// I23: an override that this process has not reported discards nothing.
void print_forced_shard(std::string_view target_name, ShardId shard) {
  fmt::print("{} is the primary and the only in-sync target of shard {}\n", target_name, shard);
  std::fflush(stdout);
}

// I23: a request that is already sent would outlive the process.
OverrideCallbacks defer_termination_signals() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal_number, handle_termination_signal) == SIG_IGN) {
      std::signal(signal_number, SIG_IGN);
    }
  }
  return {[] { return is_interrupted.load(); }, print_pending_note, print_forced_shard};
}

// No fence completes while a shard has no primary or too few copies, or while it waits for a block.
bool is_outcome_final(const ClusterStatus& status, const std::vector<ShardId>& forced_shards) {
  const View& view = status.view;
  if (!status.has_quorum || std::ranges::any_of(forced_shards, [&](ShardId shard) {
        return view.is_unverified(shard);
      })) {
    return false;
  }
  for (uint32_t index = 0; index < status.shards.size(); ++index) {
    if (!status.shards[index].is_serving &&
        std::ranges::count(forced_shards, ShardId{index}) == 0) {
      return true;
    }
    if (!view.has_min_copies(ShardId{index})) {
      return true;
    }
  }
  return std::ranges::count(view.hosts, HostState::fencing, &HostEntry::state) == 0 ||
         !check_no_fence_waits(status);
}

Task<> print_outcome(AdminContext context, std::vector<ShardId> forced_shards,
                     ViewId override_view_id, uint64_t previous_volume_epoch) {
  const TimePoint deadline = context.loop.get_time() + outcome_timeout;
  bool is_unconfirmed = false;
  while (context.loop.get_time() < deadline) {
    const Result<ClusterStatus> status =
        co_await fetch_cluster_status(context.loop, context.cluster);
    // A follower may not have learned of the commit, and its view would show no loss.
    const bool has_override = status && status->view.get_id() >= override_view_id;
    if (has_override && status->has_quorum && status->is_view_old) {
      print_note("the other shards were left out, so keep both stores. All I/O still waits: " +
                 status->shards.front().waiting_reason);
      co_return;
    }
    is_unconfirmed = has_override && !status->view.unconfirmed_overrides.empty();
    if (!has_override || !is_outcome_final(*status, forced_shards)) {
      if (is_interrupted) {
        print_note("the override is in effect; `fencevol events` will show its outcome");
        co_return;
      }
      co_await sleep_for(context.loop, poll_interval);
      continue;
    }
    if (status->view.volume_epoch == previous_volume_epoch) {
      fmt::print("these shards have every saved write, so the clients continue\n");
    } else {
      fmt::print(
          "saved writes may be lost, so in this pair every client is stale; restart the VMs, and "
          "check their file systems\n");
    }
    if (const Status fences = check_no_fence_waits(*status); !fences) {
      print_note(fences.error().message);
    }
    co_return;
  }
  print_note(fmt::format("the outcome is not final after {} s; {}", outcome_timeout / 1s,
                         is_unconfirmed ? "the override is unconfirmed, so repeat the command"
                                        : "`fencevol events` will show it"));
}

Task<Status> force_target(AdminContext context, std::string name, VolumeId new_volume_id = {}) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (!status) {
    co_return forward_error(status);
  }
  ViewId view_id;
  const auto shards = co_await force_primary(context.loop, context.cluster, name, &view_id,
                                             defer_termination_signals(), new_volume_id);
  if (!shards) {
    co_return forward_error(shards);
  }
  co_await print_outcome(context, *shards, view_id, status->view.volume_epoch);
  co_return {};
}

// A monitor starts its other instances only once it has a view of pair 0.
Task<Result<ClusterStatus>> fetch_instance_status(AdminContext pair, std::string address) {
  const TimePoint deadline = pair.loop.get_time() + outcome_timeout;
  while (true) {
    auto status =
        co_await call_monitor<ClusterStatus>(pair.loop, address, GetClusterStatus{}, query_timeout);
    if (status || is_interrupted || pair.loop.get_time() >= deadline) {
      co_return status;
    }
    co_await sleep_for(pair.loop, poll_interval);
  }
}

// Forces the monitor in each pair in which it waits.
Task<Status> force_monitor_instances(const PairSet& pairs, const NodeConfig& monitor) {
  const OverrideCallbacks callbacks = defer_termination_signals();
  std::vector<Status> results(pairs.get_count());
  bool has_waiting_instance = false;
  for (uint32_t index = 0; index < pairs.get_count() && results[0]; ++index) {
    const AdminContext pair = pairs.get_context(PairIndex{index});
    if (pairs.get_count() > 1) {
      const Result<ClusterStatus> status = co_await fetch_instance_status(pair, monitor.address);
      results[index] = status.map([](const ClusterStatus&) {});
      if (!status || std::ranges::none_of(status->monitors, [&](const MonitorStatus& entry) {
            return entry.name == monitor.name && entry.state == MonitorState::waiting;
          })) {
        continue;
      }
    }
    has_waiting_instance = true;
    results[index] = co_await force_monitor(pair.loop, pair.cluster, monitor.name, callbacks);
    if (results[index]) {
      fmt::print("{} accepts its state as current\n", pairs.label_text(index, monitor.name));
    }
  }
  Status status = pairs.combine_errors(results);
  if (status && !has_waiting_instance) {
    co_return make_error(ErrorCode::busy, "{} is not waiting in any pair", monitor.name);
  }
  co_return status;
}

// `force` can readmit a replaced target, which the reset would refuse as another volume's. The
// monitors know only whether it runs, so the file tells whether it still exists.
Status check_no_replaced_store(const ClusterConfig& cluster, const View& view) {
  for (const TargetEntry& entry : view.targets) {
    for (const std::string& name : entry.replaced_names) {
      if (find_node(cluster, name)) {
        return make_error(ErrorCode::busy,
                          "{0}, which {1} has replaced, may have data; stop {1}, and start and "
                          "force {0}. If its store is lost too, stop it, give its entry another "
                          "name in a copy of the file, and repeat the command with that copy",
                          name, entry.name);
      }
    }
  }
  return {};
}

}  // namespace

Task<Status> reset_pair(AdminContext context, PairIndex index) {
  const PairSet pairs = co_await discover_targets(context);
  if (to_integer(index) >= pairs.get_count()) {
    co_return make_error(ErrorCode::not_found, "pair {} does not exist; the cluster has {} pairs",
                         index, pairs.get_count());
  }
  const AdminContext pair = pairs.get_context(index);
  Status status = (co_await fetch_quorum_status(pair.loop, pair.cluster))
                      .and_then([&](const ClusterStatus& current) {
                        return check_no_replaced_store(context.cluster, current.view);
                      });
  if (status) {
    status = co_await force_target(pair, pair.cluster.targets.front().name,
                                   VolumeId{pair.loop.get_random() | 1});
  }
  co_return add_error_context(fmt::format("pair {} is not reset", index), status).map([index] {
    fmt::print("pair {} has no disks, and refuses its former stores\n", index);
  });
}

Task<Status> force_node(AdminContext context, std::string name) {
  // A spare can be listed only in the file on its own machine.
  if (!find_node(context.cluster, name)) {
    const PairSet discovered = co_await discover_targets(context);
    if (find_node(discovered.get_cluster_context().cluster, name)) {
      co_return co_await force_node(discovered.get_cluster_context(), name);
    }
  }
  const Result<NodeReference> node = find_node(context.cluster, name);
  if (!node) {
    co_return forward_error(node);
  }
  if (node->role == NodeRole::host) {
    co_return make_error(ErrorCode::invalid_argument,
                         "{} is a host; only a monitor or a target can be forced", name);
  }
  const PairSet pairs(context);
  if (has_store(node->role)) {
    // The monitors' view may be too old to name a spare.
    Result<SpareState> spare = SpareState{find_node_pair(context.cluster, name)};
    if (node->role == NodeRole::spare) {
      spare = co_await fetch_spare_state(context.loop, node->config->address);
    }
    if (!spare || !spare->pair || to_integer(*spare->pair) >= pairs.get_count()) {
      co_return make_error(ErrorCode::invalid_argument,
                           "{} is no running target of a configured pair{}", name,
                           spare ? "" : ": " + spare.error().message);
    }
    const AdminContext pair = pairs.get_context(*spare->pair);
    if (const Result<bool> is_serving = co_await salvage_store_if_needed(pair, *node->config);
        !is_serving || *is_serving) {
      co_return is_serving.map(
          [](bool) { fmt::print("every shard serves; no saved write is lost\n"); });
    }
    co_return co_await force_target(pair, name);
  }
  co_return co_await force_monitor_instances(pairs, *node->config);
}

}  // namespace fencevol
