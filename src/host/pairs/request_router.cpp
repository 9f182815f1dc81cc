#include "host/pairs/request_router.h"

#include <fmt/ranges.h>

#include "host/disk/catalog/disk_name.h"

namespace fencevol {
namespace {

constexpr Duration poll_interval = 10ms;
constexpr Duration heartbeat_poll_interval = 200us;  // Each creation waits for one heartbeat.
constexpr Duration outage_timeout = 10s;
constexpr size_t search_concurrency = 64;

}  // namespace

Task<Result<nbd::PairReference>> RequestRouter::acquire_pair(PairIndex index, bool needs_primary) {
  if (to_integer(index) >= pairs_.list_pairs().size()) {
    if (const Status status = co_await run_with_timeout(confirm_pair_count()); !status) {
      co_return forward_error(status);
    }
  }
  if (to_integer(index) >= pairs_.list_pairs().size()) {
    co_return make_error(ErrorCode::not_found, "pair {} does not exist; the last pair is {}", index,
                         pairs_.list_pairs().size() - 1);
  }
  const PairClient& pair = pairs_.get_pair(index);
  nbd::PairReference reference = pair.get_server().acquire_reference();
  const auto is_usable = [&] {
    return !pairs_.is_stopping() && pair.get_disks() != nullptr &&
           (!needs_primary || pairs_.list_pairs().size() == 1 || pair.is_reachable());
  };
  const Status status = co_await run_with_timeout(wait_until(is_usable, poll_interval), index);
  co_return status.map([&] { return std::move(reference); });
}

Task<std::vector<Result<nbd::DiskAddress>>> RequestRouter::find_disks(
    std::vector<std::string> names, bool is_passive) {
  // Unlike an NBD client, a request needs no client summary.
  const auto is_count_known = [this] {
    return pairs_.list_pairs().size() > 1 || pairs_.get_pair(PairIndex{}).get_disks() != nullptr;
  };
  const Status status = co_await run_with_timeout(wait_until(is_count_known, poll_interval));
  std::vector<Result<nbd::DiskAddress>> results(names.size(),
                                                status.map([] { return nbd::DiskAddress{}; }));
  if (status && pairs_.list_pairs().size() > 1) {
    const auto search = [&](uint64_t index) {
      return store_pair(names[index], is_passive, results[index]);
    };
    co_await for_each_index(names.size(), search_concurrency, search);
  }
  co_return results;
}

Task<Status> RequestRouter::store_pair(std::string name, bool is_passive,
                                       Result<nbd::DiskAddress>& result) {
  std::vector<PairIndex> awaited_pairs;
  const PairList list_awaited_pairs = [&awaited_pairs] { return awaited_pairs; };
  const Status status = co_await run_with_timeout(
      search_pair(std::move(name), is_passive, awaited_pairs, result), list_awaited_pairs);
  if (!status) {
    result = forward_error(status);
  }
  co_return Status();
}

Task<Status> RequestRouter::search_pair(std::string name, bool is_passive,
                                        std::vector<PairIndex>& awaited_pairs,
                                        Result<nbd::DiskAddress>& result) {
  result = co_await pairs_.get_server().get_router().find_disk(std::move(name), is_passive,
                                                               &awaited_pairs);
  if (!result && result.error().code == ErrorCode::stale) {
    co_return make_refusal(result.error().message);  // This host is held, but another may serve.
  }
  co_return Status();
}

Task<Result<PairIndex>> RequestRouter::find_pair(std::string name, bool is_passive) {
  const std::vector<std::string> names{std::move(name)};
  const auto disks = co_await find_disks(names, is_passive);
  co_return disks.front().map([](const nbd::DiskAddress& disk) { return disk.pair; });
}

Task<Result<bool>> RequestRouter::claim_names(PairIndex own_pair, NameClaim claim) {
  Status status;
  std::map<PairIndex, std::vector<std::string>> candidates;
  // The repetitions of a claim during an outage must not fill the filter.
  if (pairs_.list_pairs().size() > 1 &&
      std::ranges::any_of(pairs_.list_pairs(), [](const auto& pair) {
        return pair->get_member() != nullptr && !pair->is_reachable();
      })) {
    status = co_await find_reachable_candidates(own_pair, claim, candidates);
    candidates.clear();
  }
  if (status && !claim.disk_names.empty()) {
    // A closed pair refuses an addition, but no reset.
    NameFilterWriter& filter = pairs_.get_filter_writer(own_pair);
    Task<Status> change = claim.is_recovery
                              ? filter.reset_filter()
                              : filter.add_names(claim.disk_names, claim.moves_clients);
    status = co_await run_with_timeout(change_name_filter(std::move(change)), own_pair,
                                       /*ends_at_stop=*/false);
  }
  if (status && (pairs_.list_pairs().size() > 1 || claim.disk_names.empty())) {
    status = co_await find_reachable_candidates(own_pair, claim, candidates);
  }
  if (!status) {
    co_return forward_error(status);
  }
  std::vector<Task<Status>> checks;
  checks.reserve(candidates.size());
  for (const auto& [pair, matching_names] : candidates) {
    // Waiting only for locks of higher pairs prevents deadlocks.
    checks.push_back(check_names(pair, matching_names, /*may_wait=*/pair > own_pair));
  }
  status = co_await run_concurrently(std::move(checks));
  if (!status && status.error().code == ErrorCode::busy) {
    co_return false;
  }
  co_return status.map([] { return true; });
}

// R3: during a wait for a pair, the caller's locks would block the claims of other names.
Task<Status> RequestRouter::find_reachable_candidates(
    PairIndex own_pair, const NameClaim& claim,
    std::map<PairIndex, std::vector<std::string>>& candidates) {
  Status status = co_await run_with_timeout(find_other_candidates(own_pair, claim, candidates),
                                            own_pair, /*ends_at_stop=*/false);
  candidates.erase(claim.source.value_or(own_pair));
  if (!status || pairs_.is_stopping()) {
    co_return status;
  }
  std::vector<PairIndex> unreachable_pairs;
  for (const auto& [index, names] : candidates) {
    if (to_integer(index) < pairs_.list_pairs().size() && !pairs_.get_pair(index).is_reachable()) {
      pairs_.get_pair(index).join_pair();
      unreachable_pairs.push_back(index);
    }
  }
  if (unreachable_pairs.empty()) {
    co_return Status();
  }
  Status refusal = make_refusal(describe_outage(unreachable_pairs));
  refusal.error().code = ErrorCode::busy;
  co_return cancellation_.check_caller().and_then([&refusal] { return refusal; });
}

Task<Status> RequestRouter::reset_name_filter(PairIndex pair) {
  return run_with_timeout(change_name_filter(pairs_.get_filter_writer(pair).reset_filter()), pair);
}

// The first rebuild follows the addition of a second pair, and needs the caller's locks.
Task<Status> RequestRouter::change_name_filter(Task<Status> change) {
  if (pairs_.list_pairs().size() == 1) {
    co_await confirm_pair_count();
  }
  if (pairs_.list_pairs().size() == 1) {
    co_return Status();
  }
  co_return co_await change;
}

Task<Status> RequestRouter::find_other_candidates(
    PairIndex own_pair, const NameClaim& claim,
    std::map<PairIndex, std::vector<std::string>>& candidates) {
  // A creator in a pair that is added later finds the caller's hashes.
  co_await confirm_pair_count();
  if (pairs_.list_pairs().size() == 1) {
    co_return Status();
  }
  std::vector<std::string> names = claim.disk_names;
  names.insert(names.end(), claim.snapshot_names.begin(), claim.snapshot_names.end());
  std::vector<std::string> filter_keys = names;
  // No filter has snapshots, so the pairs that may have DISK may have DISK@SNAPSHOT.
  for (const std::string& name : claim.disk_names) {
    if (const Result<SnapshotName> parts = parse_snapshot_name(name)) {
      names.push_back(name);
      filter_keys.push_back(parts->disk);
    }
  }
  const auto found = co_await pairs_.get_name_lookup().find_candidates(filter_keys);
  for (size_t index = 0; index < names.size(); ++index) {
    for (const PairIndex pair : found[index]) {
      candidates[pair].push_back(names[index]);
    }
  }
  candidates.erase(own_pair);
  co_return Status();
}

Task<Status> RequestRouter::check_names(PairIndex index, const std::vector<std::string>& names,
                                        bool may_wait) {
  const Result<nbd::PairReference> pair = co_await acquire_pair(index);
  if (!pair) {
    co_return forward_error(pair);
  }
  co_return co_await run_with_timeout((*pair)->check_names_are_free(names, may_wait), index);
}

Task<Status> RequestRouter::confirm_pair_count() {
  const TimePoint request_time = loop_.get_time();
  pairs_.request_pair_count();
  return wait_until([this, request_time] { return pairs_.add_reported_pairs() >= request_time; },
                    heartbeat_poll_interval);
}

Task<Status> RequestRouter::wait_until(Function<bool()> predicate, Duration interval) {
  while (!predicate()) {
    co_await sleep_for(loop_, interval);
  }
  co_return Status();
}

Task<Status> RequestRouter::run_with_timeout(Task<Status> task, PairList list_needed_pairs,
                                             bool ends_at_stop) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(std::move(task));
  tasks.push_back(wait_for_failure(std::move(list_needed_pairs), ends_at_stop));
  return race_tasks(std::move(tasks));
}

Task<Status> RequestRouter::run_with_timeout(Task<Status> task, std::optional<PairIndex> pair,
                                             bool ends_at_stop) {
  return run_with_timeout(
      std::move(task), [pair] { return pair ? std::vector{*pair} : std::vector<PairIndex>(); },
      ends_at_stop);
}

Task<Status> RequestRouter::wait_for_failure(PairList list_needed_pairs, bool ends_at_stop) {
  while (!ends_at_stop || !pairs_.is_stopping()) {
    if (Status status = cancellation_.check_caller(); !status) {
      co_return status;
    }
    if (loop_.get_time() - start_time_ >= outage_timeout) {
      if (const std::string outage = describe_outage(list_needed_pairs()); !outage.empty()) {
        co_return make_refusal(outage);
      }
    }
    co_await sleep_for(loop_, poll_interval);
  }
  co_return make_refusal("the host is stopping");
}

std::string RequestRouter::describe_outage(const std::vector<PairIndex>& needed_pairs) const {
  const auto has_lease = [](const auto& client) {
    return client->get_volume() != nullptr && client->get_volume()->is_lease_held();
  };
  if (needed_pairs.empty() && pairs_.list_pairs().size() > 1) {
    return std::ranges::any_of(pairs_.list_pairs(), has_lease)
               ? ""
               : pairs_.get_readiness().waiting_reason;
  }
  std::vector<std::string> reasons;
  for (const auto& client : pairs_.list_pairs()) {
    if ((!needed_pairs.empty() && std::ranges::count(needed_pairs, client->get_index()) == 0) ||
        client->is_reachable()) {
      continue;
    }
    const std::string reason = client->get_disks() == nullptr
                                   ? client->get_readiness().waiting_reason
                                   : "the primary of the metadata shard does not answer";
    reasons.push_back(pairs_.list_pairs().size() == 1 ? reason
                                                      : fmt::format("pair {} is unavailable ({})",
                                                                    client->get_index(), reason));
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

tl::unexpected<Error> RequestRouter::make_refusal(std::string_view reason) const {
  return make_error(ErrorCode::unavailable, "{} did not run the request: {}",
                    pairs_.get_context().node.name, reason);
}

}  // namespace fencevol
