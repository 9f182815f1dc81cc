#include "host/pairs/request_router.h"

#include <fmt/ranges.h>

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

Task<std::vector<Result<PairIndex>>> RequestRouter::find_pairs(std::vector<std::string> names,
                                                               bool is_passive) {
  // Unlike an NBD client, a request needs no client summary.
  const auto is_count_known = [this] {
    return pairs_.list_pairs().size() > 1 || pairs_.get_pair(PairIndex{}).get_disks() != nullptr;
  };
  Status status = co_await run_with_timeout(wait_until(is_count_known, poll_interval));
  std::vector<std::optional<Result<PairIndex>>> found(names.size());
  if (status && pairs_.list_pairs().size() > 1) {
    const auto search = [&](uint64_t index) {
      return store_pair(names[index], is_passive, found[index]);
    };
    status = co_await run_with_timeout(for_each_index(names.size(), search_concurrency, search));
  }
  std::vector<Result<PairIndex>> results;
  results.reserve(found.size());
  for (const auto& result : found) {
    results.push_back(result.value_or(status.map([] { return PairIndex{}; })));
  }
  co_return results;
}

Task<Status> RequestRouter::store_pair(std::string name, bool is_passive,
                                       std::optional<Result<PairIndex>>& result) {
  const auto pair =
      co_await pairs_.get_server().get_router().find_pair(std::move(name), is_passive);
  if (!pair && pair.error().code == ErrorCode::stale) {
    result = make_refusal(pair.error().message);  // This host is held, but another may serve.
  } else {
    result = pair.map([](const nbd::PairReference& server) { return server->get_index(); });
  }
  co_return Status();
}

Task<Result<PairIndex>> RequestRouter::find_pair(std::string name, bool is_passive) {
  const std::vector<std::string> names{std::move(name)};
  const std::vector<Result<PairIndex>> pairs = co_await find_pairs(names, is_passive);
  co_return pairs.front();
}

Task<Result<bool>> RequestRouter::check_other_pairs(PairIndex own_pair,
                                                    std::vector<std::string> names) {
  // A creator in a pair that is added later needs the caller's locks.
  Status status = co_await run_with_timeout(confirm_pair_count(), own_pair, /*ends_at_stop=*/false);
  if (status) {
    std::vector<Task<Status>> checks;
    for (const auto& pair : pairs_.list_pairs()) {
      // Waiting only for locks of higher pairs prevents deadlocks.
      if (const PairIndex index = pair->get_index(); index != own_pair) {
        checks.push_back(check_names(index, names, /*may_wait=*/index > own_pair));
      }
    }
    status = co_await run_concurrently(std::move(checks));
  }
  if (!status && status.error().code == ErrorCode::busy) {
    co_return false;
  }
  co_return status.map([] { return true; });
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
  const TimePoint start_time = loop_.get_time();
  pairs_.request_pair_count();
  return wait_until([this, start_time] { return pairs_.add_reported_pairs() >= start_time; },
                    heartbeat_poll_interval);
}

Task<Status> RequestRouter::wait_until(Function<bool()> predicate, Duration interval) {
  while (!predicate()) {
    co_await sleep_for(loop_, interval);
  }
  co_return Status();
}

Task<Status> RequestRouter::run_with_timeout(Task<Status> task, std::optional<PairIndex> pair,
                                             bool ends_at_stop) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(std::move(task));
  tasks.push_back(wait_for_failure(pair, ends_at_stop));
  return race_tasks(std::move(tasks));
}

Task<Status> RequestRouter::wait_for_failure(std::optional<PairIndex> pair, bool ends_at_stop) {
  const TimePoint deadline = loop_.get_time() + outage_timeout;
  while (!ends_at_stop || !pairs_.is_stopping()) {
    if (Status status = cancellation_.check_caller(); !status) {
      co_return status;
    }
    if (loop_.get_time() >= deadline) {
      if (const std::string outage = describe_outage(pair); !outage.empty()) {
        co_return make_refusal(outage);
      }
    }
    co_await sleep_for(loop_, poll_interval);
  }
  co_return make_refusal("the host is stopping");
}

std::string RequestRouter::describe_outage(std::optional<PairIndex> pair) const {
  std::vector<std::string> reasons;
  for (const auto& client : pairs_.list_pairs()) {
    if (pair.value_or(client->get_index()) != client->get_index() || client->is_reachable()) {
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
