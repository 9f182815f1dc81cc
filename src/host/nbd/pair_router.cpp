#include "host/nbd/pair_router.h"

#include "base/check.h"

namespace fencevol::nbd {
namespace {

// A pair that a search waits for may have been a candidate only because a monitor was recovering.
constexpr Duration lookup_interval = 1s;
constexpr Duration settlement_poll_interval = 10ms;

}  // namespace

PairServer& PairRouter::add_pair(std::unique_ptr<PairServer> pair) {
  FENCEVOL_CHECK(to_integer(pair->get_index()) == pairs_.size());
  for (const auto& other : pairs_) {
    other->get_registry().add_other_pair(pair->get_registry());
    pair->get_registry().add_other_pair(other->get_registry());
  }
  pair_added_.notify_waiters();
  return *pairs_.emplace_back(std::move(pair));
}

Task<Result<PairReference>> PairRouter::find_pair(std::string name, bool is_passive,
                                                  std::vector<PairIndex>* awaited_pairs) {
  if (const Status status = co_await wait_for_pair_count(); pairs_.size() == 1) {
    co_return status.map([this] { return pairs_.front()->acquire_reference(); });
  }
  std::vector<PairIndex> unreported_pairs;
  std::vector<PairIndex>& awaited = awaited_pairs != nullptr ? *awaited_pairs : unreported_pairs;
  Result<PairReference> pair = co_await find_literal_name(name, is_passive, awaited);
  const size_t separator = name.rfind('@');
  if (pair || pair.error().code != ErrorCode::not_found || separator == std::string::npos) {
    co_return pair;
  }
  Result<PairReference> disk_pair =
      co_await find_literal_name(name.substr(0, separator), is_passive, awaited);
  co_return disk_pair || disk_pair.error().code != ErrorCode::not_found ? disk_pair : pair;
}

Task<Result<PairReference>> PairRouter::find_literal_name(std::string name, bool is_passive,
                                                          std::vector<PairIndex>& awaited_pairs) {
  // A search misses a disk that moves wholly between its reads of the two pairs.
  bool has_missed = false;
  while (true) {
    awaited_pairs.clear();
    const std::vector<PairIndex> candidates = co_await find_candidates(name);
    std::vector<Task<SearchResult>> tasks;
    tasks.push_back(search_pairs(candidates, name, is_passive, awaited_pairs));
    tasks.push_back(wait_for_other_candidates(name, candidates));
    SearchResult result = co_await race_tasks(std::move(tasks));
    const bool is_miss = result && !*result && result->error().code == ErrorCode::not_found;
    const bool had_missed = std::exchange(has_missed, is_miss);
    if (result && (!is_miss || had_missed || candidates.empty())) {
      co_return std::move(*result);
    }
  }
}

Task<PairRouter::SearchResult> PairRouter::search_pairs(std::vector<PairIndex> candidates,
                                                        std::string name, bool is_passive,
                                                        std::vector<PairIndex>& awaited_pairs) {
  // The monitors that have named a new pair also report it with their next heartbeat.
  while (!candidates.empty() && to_integer(candidates.back()) >= pairs_.size()) {
    co_await pair_added_.wait_for_change();
  }
  awaited_pairs = candidates;
  Result<PairReference> result = make_error(ErrorCode::not_found, "disk '{}' does not exist", name);
  std::vector<PairIndex> unsettled_pairs;
  std::vector<PairReference> unchecked_pairs;  // They have the name, but another may have the disk.
  Condition answered;
  TaskScope lookups;
  for (const PairIndex index : candidates) {
    const PairReference pair = get_pair(index).acquire_reference();
    lookups.spawn(pair->find_disk(name, is_passive), [&, pair](const Result<DiskInfo>& disk) {
      std::erase(awaited_pairs, pair->get_index());
      if (!disk && disk.error().code == ErrorCode::busy) {
        unsettled_pairs.push_back(pair->get_index());
      } else if (disk && pair->has_unchecked_names()) {
        unchecked_pairs.push_back(pair);
      } else if (!result && (disk || result.error().code == ErrorCode::not_found)) {
        // A pair that has failed otherwise may have the disk.
        result = disk.map([&pair](const DiskInfo&) { return PairReference(pair); });
      }
      answered.notify_all();
    });
  }
  while (!result && !lookups.is_empty()) {
    co_await answered.wait();
  }
  if (result || result.error().code != ErrorCode::not_found) {
    co_return result;
  }
  if (unchecked_pairs.size() == 1) {
    co_return unchecked_pairs.front();
  }
  if (!unsettled_pairs.empty() || !unchecked_pairs.empty()) {
    for (const PairIndex index : unsettled_pairs) {
      on_unsettled_move_(name, index);
    }
    co_await sleep_for(loop_, settlement_poll_interval);
    co_return std::nullopt;
  }
  co_return result;
}

Task<std::vector<PairIndex>> PairRouter::find_candidates(std::string name) {
  const std::vector<std::string> names{std::move(name)};
  std::vector<std::vector<PairIndex>> candidates = co_await find_candidates_(names);
  co_return std::move(candidates.front());
}

Task<PairRouter::SearchResult> PairRouter::wait_for_other_candidates(
    std::string name, std::vector<PairIndex> candidates) {
  while (true) {
    co_await sleep_for(loop_, lookup_interval);
    if (const std::vector<PairIndex> current = co_await find_candidates(name);
        current != candidates) {
      co_return std::nullopt;
    }
  }
}

Task<Result<std::vector<DiskList>>> PairRouter::list_disks() {
  std::vector<Result<DiskList>> results;
  while (results.size() < pairs_.size()) {
    const std::vector<PairReference> pairs = acquire_all_pairs();
    results.resize(pairs.size());
    std::vector<Task<Status>> scans;
    scans.reserve(pairs.size());
    for (size_t index = 0; index < pairs.size(); ++index) {
      scans.push_back(store_result(pairs[index]->list_disks(), results[index]));
    }
    std::ignore = co_await run_concurrently(std::move(scans));
  }
  std::vector<DiskList> lists;
  for (const Result<DiskList>& result : results) {
    if (!result) {
      co_return forward_error(result);
    }
    lists.push_back(*result);
  }
  co_return lists;
}

// A host learns the number of pairs from the monitors before its first epoch starts.
Task<Status> PairRouter::wait_for_pair_count() {
  std::vector<Task<Status>> tasks;
  tasks.push_back(wait_for_second_pair());
  tasks.push_back(pairs_.front()->wait_for_epoch());
  co_return co_await race_tasks(std::move(tasks));
}

Task<Status> PairRouter::wait_for_second_pair() {
  if (pairs_.size() == 1) {
    co_await pair_added_.wait_for_change();
  }
  co_return Status();
}

std::vector<PairReference> PairRouter::acquire_all_pairs() const {
  std::vector<PairReference> references;
  references.reserve(pairs_.size());
  for (const auto& pair : pairs_) {
    references.push_back(pair->acquire_reference());
  }
  return references;
}

}  // namespace fencevol::nbd
