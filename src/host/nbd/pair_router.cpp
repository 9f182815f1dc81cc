#include "host/nbd/pair_router.h"

#include <numeric>

#include "base/check.h"

namespace fencevol::nbd {
namespace {

// A pair that a search waits for may have been a candidate only because a monitor was recovering.
constexpr Duration lookup_interval = 1s;
constexpr Duration settlement_poll_interval = 10ms;
// R3: a search that has found the disk waits this long for a second one in another candidate.
constexpr Duration duplicate_timeout = 250ms;
constexpr Duration outage_timeout = 10s;

std::vector<DiskAddress> list_ordinary_disks(const std::map<PairIndex, NameEntry>& answers) {
  std::vector<DiskAddress> disks;
  for (const auto& [pair, entry] : answers) {
    if (entry.disk_id != 0 && !entry.unsettled_move) {
      disks.push_back({pair, entry.disk_id});
    }
  }
  return disks;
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
  const Result<DiskAddress> disk = co_await find_disk(std::move(name), is_passive);
  co_return disk.map(
      [this](const DiskAddress& address) { return get_pair(address.pair).acquire_reference(); });
}

Task<Result<DiskAddress>> PairRouter::find_disk(std::string name, bool is_passive,
                                                std::vector<PairIndex>* awaited_pairs) {
  if (const Status status = co_await wait_for_pair_count(); pairs_.size() == 1) {
    co_return status.map([] { return DiskAddress{}; });
  }
  std::vector<PairIndex> unreported_pairs;
  Search search{name, is_passive, false,
                awaited_pairs != nullptr ? *awaited_pairs : unreported_pairs};
  const size_t separator = name.rfind('@');
  std::vector<Task<Result<DiskAddress>>> searches;
  searches.push_back(find_literal_name(search));
  if (separator != std::string::npos) {
    searches.push_back(wait_for_snapshot(name, is_passive));
  }
  Result<DiskAddress> disk = co_await race_tasks(std::move(searches));
  if (disk || disk.error().code != ErrorCode::not_found || separator == std::string::npos) {
    co_return disk;
  }
  search.name.resize(separator);
  Result<DiskAddress> owner = co_await find_literal_name(search);
  co_return owner || owner.error().code != ErrorCode::not_found ? owner : disk;
}

// R3: no new disk takes a snapshot's name, so a snapshot need not wait for an unavailable pair.
Task<Result<DiskAddress>> PairRouter::wait_for_snapshot(std::string name, bool is_passive) {
  std::vector<PairIndex> awaited_pairs;
  const Search search{name.substr(0, name.rfind('@')), is_passive, false, awaited_pairs};
  while (true) {
    co_await sleep_for(loop_, lookup_interval);
    const Result<DiskAddress> disk = co_await find_literal_name(search);
    if (!disk) {
      continue;
    }
    const PairReference pair = get_pair(disk->pair).acquire_reference();
    if (const auto entry = co_await pair->read_name_entry(name, is_passive);
        entry && entry->is_snapshot) {
      co_return disk;
    }
  }
}

Task<Result<DiskAddress>> PairRouter::find_literal_name(Search search) {
  Result<std::vector<DiskAddress>> disks = co_await find_name_owners(search);
  // The check of the names renames all of several restored disks.
  while (disks && disks->size() > 1 &&
         std::ranges::none_of(*disks, std::bind_front(&PairRouter::is_checked, this))) {
    co_await sleep_for(loop_, settlement_poll_interval);
    disks = co_await find_name_owners(search);
  }
  co_return disks.and_then([&](const std::vector<DiskAddress>& owners) -> Result<DiskAddress> {
    const std::vector<DiskAddress> current = select_current_disks(owners);
    if (current.empty()) {
      return make_error(ErrorCode::not_found, "disk '{}' does not exist", search.name);
    }
    if (current.size() > 1) {
      return make_error(
          ErrorCode::corruption,
          "pairs {} and {} both have a disk '{}'; `fencevol check --repair` renames them",
          current[0].pair, current[1].pair, search.name);
    }
    return current.front();
  });
}

std::vector<DiskAddress> PairRouter::select_current_disks(std::vector<DiskAddress> disks) const {
  const auto has_checked_pair = std::bind_front(&PairRouter::is_checked, this);
  if (std::ranges::any_of(disks, has_checked_pair)) {
    std::erase_if(disks, std::not_fn(has_checked_pair));
  }
  return disks;
}

Task<Result<std::vector<DiskAddress>>> PairRouter::list_name_owners(std::string name) {
  std::vector<PairIndex> awaited_pairs;
  const Search search{std::move(name), /*is_passive=*/true, /*needs_all_answers=*/true,
                      awaited_pairs};
  co_return co_await find_name_owners(search);
}

// A disk that moves between the answers of two pairs is in neither, or in both. Two equal sets of
// answers were all true at the instant between them.
Task<Result<std::vector<DiskAddress>>> PairRouter::find_name_owners(Search search) {
  std::optional<Answers> previous_answers;
  while (true) {
    search.awaited_pairs.clear();
    const std::vector<PairIndex> candidates = co_await find_candidates(search.name);
    std::vector<Task<SearchResult>> tasks;
    tasks.push_back(search_pairs(candidates, search));
    tasks.push_back(wait_for_other_candidates(search.name, candidates));
    const SearchResult result = co_await race_tasks(std::move(tasks));
    if (!result) {
      previous_answers.reset();
      continue;
    }
    if (!*result) {
      co_return forward_error(*result);
    }
    const Answers& answers = **result;
    const std::vector<DiskAddress> disks = list_ordinary_disks(answers);
    const auto checked_count =
        std::ranges::count_if(disks, std::bind_front(&PairRouter::is_checked, this));
    if (candidates.empty() || (checked_count == 1 && !search.needs_all_answers)) {
      co_return disks;
    }
    if (checked_count == 0 && request_settlements(search.name, answers, disks)) {
      co_await sleep_for(loop_, settlement_poll_interval);
    } else if (answers == previous_answers) {
      co_return disks;
    }
    previous_answers = answers;
  }
}

bool PairRouter::request_settlements(const std::string& name, const Answers& answers,
                                     const std::vector<DiskAddress>& owners) {
  bool is_requested = false;
  for (const auto& [pair, entry] : answers) {
    const std::optional<MoveRecord>& move = entry.unsettled_move;
    if (move && std::ranges::count(owners, pair == move->source ? move->destination : move->source,
                                   &DiskAddress::pair) == 0) {
      on_unsettled_move_(name, pair);
      is_requested = true;
    }
  }
  return is_requested;
}

Task<PairRouter::SearchResult> PairRouter::search_pairs(std::vector<PairIndex> candidates,
                                                        Search search) {
  // The monitors that have named a new pair also report it with their next heartbeat.
  while (!candidates.empty() && to_integer(candidates.back()) >= pairs_.size()) {
    co_await pair_added_.wait_for_change();
  }
  search.awaited_pairs = candidates;
  Answers answers;
  Status failure;
  bool is_found = false;
  bool has_timed_out = false;
  Condition changed;
  const std::unique_ptr<Timer> timer = loop_.create_timer([&] {
    has_timed_out = true;
    changed.notify_all();
  });
  TaskScope lookups;
  for (const PairIndex index : candidates) {
    const PairReference pair = get_pair(index).acquire_reference();
    lookups.spawn(pair->read_name_entry(search.name, search.is_passive),
                  [&, pair](const Result<NameEntry>& entry) {
                    std::erase(search.awaited_pairs, pair->get_index());
                    if (entry) {
                      answers[pair->get_index()] = *entry;
                    } else if (failure) {
                      failure = forward_error(entry);  // That pair may have the disk.
                    }
                    if (entry && entry->disk_id != 0 && !entry->unsettled_move &&
                        !pair->has_unchecked_names() && !search.needs_all_answers &&
                        !std::exchange(is_found, true)) {
                      timer->start(duplicate_timeout);
                    }
                    changed.notify_all();
                  });
  }
  const auto is_reachable = [this](PairIndex index) { return get_pair(index).is_reachable(); };
  while (is_found ? !has_timed_out && std::ranges::any_of(search.awaited_pairs, is_reachable)
                  : !search.awaited_pairs.empty()) {
    co_await changed.wait();
  }
  co_return (is_found ? Status{} : failure).map([&answers] { return std::move(answers); });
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
  std::vector<Task<Result<std::vector<DiskList>>>> tasks;
  tasks.push_back(scan_until_consistent());
  tasks.push_back(fail_after_outage());
  return race_tasks(std::move(tasks));
}

// R3: NBD has no reply for a partial list.
Task<Result<std::vector<DiskList>>> PairRouter::fail_after_outage() {
  const auto is_down = [](const auto& pair) {
    return !pair->is_serving() || !pair->is_reachable();
  };
  for (TimePoint available_time = loop_.get_time();;) {
    co_await sleep_for(loop_, lookup_interval);
    const auto pair = std::ranges::find_if(pairs_, is_down);
    if (pair == pairs_.end() || pairs_.size() == 1) {
      available_time = loop_.get_time();
    } else if (loop_.get_time() - available_time >= outage_timeout) {
      co_return make_error(ErrorCode::unavailable, "cannot list the disks: pair {} is unavailable",
                           (*pair)->get_index());
    }
  }
}

// A disk that moves between the scans of two pairs is in neither. A round of scans has the names of
// one instant in each bucket that is unchanged in all pairs until the next round.
Task<Result<std::vector<DiskList>>> PairRouter::scan_until_consistent() {
  Result<std::vector<DiskList>> round = co_await scan_pairs();
  if (!round || round->size() == 1) {
    co_return round;
  }
  std::vector<size_t> pending_buckets(round->front()->bucket_versions.size());
  std::iota(pending_buckets.begin(), pending_buckets.end(), 0);
  std::vector<DiskList> lists;
  while (!pending_buckets.empty()) {
    Result<std::vector<DiskList>> next_round = co_await scan_pairs();
    if (!next_round) {
      co_return next_round;
    }
    const auto is_unchanged = [&](size_t bucket) {
      const auto get_version = [=](const DiskList& list) { return list->bucket_versions[bucket]; };
      return std::ranges::equal(*round, *next_round, {}, get_version, get_version);
    };
    if (std::erase_if(pending_buckets, is_unchanged) != 0) {
      lists.insert(lists.end(), round->begin(), round->end());
    }
    round = std::move(next_round);
  }
  co_return lists;
}

Task<Result<std::vector<DiskList>>> PairRouter::scan_pairs() {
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
