#include "cli/commands/hold_commands.h"

#include "base/config_loader.h"
#include "cli/pair_set.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 25ms;

// The host refuses clients until it receives the view, and Pacemaker starts them right after `on`.
Task<Status> wait_for_hold_end(EventLoop& loop, const NodeConfig& host, TimePoint deadline) {
  while (true) {
    const auto readiness =
        co_await call_host(loop, host.address, HostReadinessRequest{}, query_timeout);
    if (!readiness || !readiness->is_held) {
      fmt::print("{} can rejoin\n", host.name);
      co_return {};
    }
    if (loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "{} is no longer held, but has not heard that from the monitors",
                           host.name);
    }
    co_await sleep_for(loop, poll_interval);
  }
}

// A hold outlasts the removal of its host from the configuration.
Task<Status> check_host_is_in_view(AdminContext context, std::string name, Error unknown_name) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (!status) {
    co_return forward_error(status);
  }
  if (std::ranges::count(status->view.hosts, name, &HostEntry::name) == 0) {
    co_return tl::unexpected(std::move(unknown_name));
  }
  co_return {};
}

Duration get_remaining_time(const EventLoop& loop, TimePoint deadline) {
  return std::max(deadline - loop.get_time(), Duration{});
}

Task<Result<View>> wait_for_current_view(AdminContext pair, TimePoint deadline) {
  Result<View> view = co_await fetch_current_view(pair.loop, pair.cluster);
  while (!view && pair.loop.get_time() < deadline) {
    co_await sleep_for(pair.loop, poll_interval);
    view = co_await fetch_current_view(pair.loop, pair.cluster);
  }
  co_return view;
}

// Succeeds only if `action` has succeeded for every pair that the cluster has afterwards. Its
// second argument is FenceHostRequest::accepts_outage: one pair must not keep the VMs of the others
// from restarting elsewhere.
Task<Status> run_on_every_pair(AdminContext context, TimePoint deadline,
                               std::function<Task<Status>(AdminContext, bool)> action) {
  PairSet pairs = co_await discover_pairs(context);
  uint32_t completed_count = 0;
  while (completed_count < pairs.get_count()) {
    std::vector<Status> results(pairs.get_count());
    co_await for_each_index(results.size() - completed_count, max_pair_count, [&](uint64_t offset) {
      const size_t index = completed_count + offset;
      return store_result(
          action(pairs.get_context(static_cast<PairIndex>(index)), pairs.get_count() > 1),
          results[index]);
    });
    if (Status status = pairs.combine_errors(results); !status) {
      co_return status;
    }
    completed_count = pairs.get_count();
    const Result<View> view = co_await wait_for_current_view(context, deadline);
    if (!view) {
      co_return forward_error(add_error_context("cannot confirm the number of pairs", view));
    }
    pairs = PairSet(context, view->added_targets);
  }
  co_return {};
}

// Adds the host's new epoch to `epoch_sum`, which has an error while no pair knows the host.
Task<Status> fence_in_pair(AdminContext pair, std::string name, Duration timeout,
                           bool accepts_outage, Result<uint64_t>& epoch_sum) {
  const Result<FenceOutcome> outcome =
      co_await request_fence(pair.loop, pair.cluster, name, timeout, accepts_outage);
  if (!outcome && outcome.error().code == ErrorCode::not_found) {
    epoch_sum = epoch_sum ? epoch_sum : forward_error(outcome);
    co_return {};
  }
  if (outcome && !outcome->is_recorded) {
    print_note(fmt::format(
        "pair {} is unavailable. It accepts nothing more from {}, and records the fence when it "
        "returns",
        pair.cluster.pair, name));
  }
  co_return outcome.map([&](const FenceOutcome& value) {
    epoch_sum = epoch_sum.value_or(0) + to_integer(value.epoch);
  });
}

// Returns whether the host has begun to move clients to a pair in an epoch that is not revoked.
Task<Result<bool>> has_unrevoked_move(AdminContext context, std::string name, TimePoint deadline) {
  const PairSet pairs = co_await discover_pairs(context);
  if (pairs.get_count() == 1) {
    co_return false;
  }
  const auto views = co_await pairs.call_each_pair<View>(
      [deadline](AdminContext pair) { return wait_for_current_view(pair, deadline); });
  co_return pairs.combine_errors(views).map([&] {
    return std::ranges::any_of(views, [&](const Result<View>& view) {
      const auto host = std::ranges::find(view->hosts, name, &HostEntry::name);
      return host != view->hosts.end() && host->move_epoch > host->revoked_epoch;
    });
  });
}

// Returns the sum of the host's new epochs in the pairs that it has joined, as `status` does.
Task<Result<uint64_t>> fence_in_every_pair(AdminContext context, std::string name,
                                           Duration timeout) {
  const TimePoint deadline = context.loop.get_time() + timeout;
  while (true) {
    Result<uint64_t> epoch_sum = tl::unexpected(Error{ErrorCode::not_found});
    const Status status =
        co_await run_on_every_pair(context, deadline, [&](AdminContext pair, bool accepts_outage) {
          return fence_in_pair(pair, name, timeout, accepts_outage, epoch_sum);
        });
    if (!status) {
      co_return forward_error(status);
    }
    // A client may have moved from a pair that was fenced late to one that was fenced early.
    const Result<bool> has_move = co_await has_unrevoked_move(context, name, deadline);
    if (!has_move || !*has_move) {
      co_return has_move ? epoch_sum : forward_error(has_move);
    }
    if (context.loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "{} keeps moving open disks; add --hold", name);
    }
  }
}

Task<Status> check_hold_decision(AdminContext context, HoldChange change, const Status& decision) {
  if (!decision) {
    co_return make_error(ErrorCode::busy, "unchanged, because pair 0 has failed");
  }
  const Result<View> view = co_await fetch_current_view(context.loop, context.cluster);
  if (view && view->is_host_held(change.host_name) == change.is_held) {
    co_return {};
  }
  co_return make_error(ErrorCode::unavailable, "pair 0 has not committed the change");
}

// Pair 0 decides, so two hosts that fence each other cannot win one pair each. The other pairs copy
// its committed value, and a copy is void if another command has changed that pair since the value
// was read (models/pair_holds.pml). `decision` receives the result of pair 0.
Task<Status> set_hold_in_pair(AdminContext context, AdminContext pair, HoldChange change,
                              Duration timeout, bool accepts_outage, Status& decision) {
  if (pair.cluster.pair == PairIndex{}) {
    decision =
        (co_await set_host_hold(pair.loop, pair.cluster, change, timeout, {}, accepts_outage))
            .map([](const auto&) {});
    co_return decision;
  }
  change.requester_name.clear();
  const auto check_decision = [&] { return check_hold_decision(context, change, decision); };
  const auto changes = co_await set_host_hold(pair.loop, pair.cluster, change, timeout,
                                              check_decision, accepts_outage);
  co_return changes.map([](const auto&) {});
}

Task<Status> set_hold_in_every_pair(AdminContext context, HoldChange change, Duration timeout) {
  Status decision;
  co_return co_await run_on_every_pair(
      context, context.loop.get_time() + timeout, [&](AdminContext pair, bool accepts_outage) {
        return set_hold_in_pair(context, pair, change, timeout, accepts_outage, decision);
      });
}

}  // namespace

Task<Status> fence_host_by_name(AdminContext context, std::string name, Duration timeout) {
  const Result<uint64_t> epoch = co_await fence_in_every_pair(context, name, timeout);
  co_return epoch.map(
      [&name](uint64_t value) { fmt::print("{} is fenced; its epoch is now {}\n", name, value); });
}

Task<Status> change_host_hold(AdminContext context, HoldChange change, Duration timeout) {
  // The monitors cannot tell a misspelled name from a host that has never joined.
  const auto host = find_node(context.cluster, NodeRole::host, change.host_name);
  if (!host && change.is_held) {
    co_return forward_error(host);
  }
  if (!host) {
    const Status status = co_await check_host_is_in_view(context, change.host_name, host.error());
    if (!status) {
      co_return status;
    }
  }
  const auto requester = find_node(context.cluster, NodeRole::host, change.requester_name);
  if (!requester && !change.requester_name.empty()) {
    co_return forward_error(add_error_context("--requester", requester));
  }
  const TimePoint deadline = context.loop.get_time() + timeout;
  if (Status status = co_await set_hold_in_every_pair(context, change, timeout); !status) {
    co_return status;
  }
  if (!host) {
    fmt::print("{} is not held, and is not in the configuration\n", change.host_name);
    co_return {};
  }
  if (!change.is_held) {
    co_return co_await wait_for_hold_end(context.loop, **host, deadline);
  }
  const Result<uint64_t> epoch = co_await fence_in_every_pair(
      context, change.host_name, get_remaining_time(context.loop, deadline));
  co_return add_error_context("the hold stays in effect", epoch).map([&change](uint64_t) {
    fmt::print("{}\n", describe_hold(change.host_name));
  });
}

}  // namespace fencevol
