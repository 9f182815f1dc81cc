#include "host/nbd/pair_router.h"

#include "base/check.h"

namespace fencevol::nbd {
namespace {

using SearchResult = std::optional<Result<PairReference>>;

Task<SearchResult> search_pairs(std::vector<PairReference> pairs, std::string name,
                                bool is_passive) {
  PairReference found_pair;
  std::optional<Error> error;
  Condition answered;
  TaskScope lookups;
  for (const PairReference& pair : pairs) {
    lookups.spawn(pair->find_disk(name, is_passive), [&](const Result<DiskInfo>& disk) {
      if (disk) {
        found_pair = found_pair ? found_pair : pair;
      } else if (!error || error->code == ErrorCode::not_found) {
        error = disk.error();  // A pair that has failed otherwise may have the disk.
      }
      answered.notify_all();
    });
  }
  while (!found_pair && !lookups.is_empty()) {
    co_await answered.wait();
  }
  co_return found_pair ? Result<PairReference>(found_pair) : tl::unexpected(*error);
}

Task<SearchResult> interrupt_search(ChangeNotifier& notifier) {
  co_await notifier.wait_for_change();
  co_return std::nullopt;
}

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

Task<Result<PairReference>> PairRouter::find_pair(std::string name, bool is_passive) {
  if (const Status status = co_await wait_for_pair_count(); pairs_.size() == 1) {
    co_return status.map([this] { return pairs_.front()->acquire_reference(); });
  }
  while (true) {
    const size_t pair_count = pairs_.size();
    std::vector<Task<SearchResult>> tasks;
    tasks.push_back(search_pairs(acquire_all_pairs(), name, is_passive));
    tasks.push_back(interrupt_search(pair_added_));
    SearchResult result = co_await race_tasks(std::move(tasks));
    if (result && (*result || pairs_.size() == pair_count)) {
      co_return std::move(*result);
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
