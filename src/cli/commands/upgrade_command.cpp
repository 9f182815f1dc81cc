#include "cli/commands/upgrade_command.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/pair_set.h"
#include "monitor/upgrade.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 100ms;
// A new leader hears every running node, also a spare, within this time.
constexpr Duration report_timeout = max_spare_offer_interval + 1s;

// Returns the newest wire version of this program or of any node, provided that every node of every
// pair supports it.
Task<Result<WireVersion>> fetch_supported_level(const PairSet& pairs) {
  const auto statuses = co_await pairs.call_each_pair<ClusterStatus>(
      [](AdminContext pair) { return fetch_cluster_status(pair.loop, pair.cluster); });
  if (const Status status = pairs.combine_errors(statuses); !status) {
    co_return forward_error(status);
  }
  const Release& own_release = get_own_release();
  WireVersion level = own_release.newest_wire_version;
  for (const Result<ClusterStatus>& status : statuses) {
    if (!status->has_quorum) {
      co_return make_error(ErrorCode::unavailable, "the monitors have no quorum");
    }
    level = std::max(level, find_newest_wire_version(*status));
  }
  std::vector<Status> checks;
  checks.reserve(statuses.size());
  for (const Result<ClusterStatus>& status : statuses) {
    Status check =
        level > status->view.wire_level ? check_wire_level_support(*status, level) : Status{};
    // Two releases can have the same wire version.
    if (check && level == own_release.newest_wire_version) {
      check = check_release_name(*status, own_release.name);
    }
    checks.push_back(std::move(check));
  }
  co_return pairs.combine_errors(checks).map([level] { return level; });
}

}  // namespace

Task<Status> finalize_upgrade(AdminContext context, Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  // No pair is finalized while another one would refuse, because that would end the way back.
  const TimePoint deadline = context.loop.get_time() + std::min(timeout, report_timeout);
  Result<WireVersion> level = co_await fetch_supported_level(pairs);
  while (!level && context.loop.get_time() < deadline) {
    co_await sleep_for(context.loop, poll_interval);
    level = co_await fetch_supported_level(pairs);
  }
  if (!level) {
    co_return forward_error(add_error_context("nothing is finalized", level));
  }
  const auto results =
      co_await pairs.call_each_pair<std::vector<std::string>>([&level, timeout](AdminContext pair) {
        return raise_wire_level(pair.loop, pair.cluster, *level, timeout);
      });
  co_return add_error_context("the upgrade may be finalized in part; repeat the command",
                              pairs.combine_errors(results))
      .map([&level] {
        fmt::print("the wire level is {}; every release that has that version can run\n", *level);
      });
}

}  // namespace fencevol
