// The pairs that a host knows, and the search for the pair that stores a disk.
#pragma once

#include <vector>

#include "host/nbd/pair_server.h"

namespace fencevol::nbd {

// Its tasks may be cancelled at any time.
class PairRouter {
 public:
  // Returns the pairs that may have each name, as NameLookupClient::find_candidates() does.
  using CandidateFinder =
      Function<Task<std::vector<std::vector<PairIndex>>>(std::vector<std::string>)>;

  explicit PairRouter(EventLoop& loop) : loop_(loop), pair_added_(loop) {}

  // Required before a second pair is added.
  void set_candidate_finder(CandidateFinder finder) { find_candidates_ = std::move(finder); }

  // A search calls `handler` with each pair in which the name's entry is unsettled, and repeats.
  void set_unsettled_move_handler(Callback<const std::string&, PairIndex> handler) {
    on_unsettled_move_ = std::move(handler);
  }

  // The index of `pair` is the number of pairs before the call.
  PairServer& add_pair(std::unique_ptr<PairServer> pair);
  // Indexed by PairIndex. No pair is ever removed.
  const std::vector<std::unique_ptr<PairServer>>& list_pairs() const { return pairs_; }
  PairServer& get_pair(PairIndex index) const { return *pairs_.at(to_integer(index)); }

  // A new process knows only pair 0 until this returns. Fails if the host is held.
  Task<Status> wait_for_pair_count();
  // Searches the candidate pairs concurrently, and returns the first that has the disk `name`. Only
  // a failure waits for every candidate. If there is no such disk, DISK@SNAPSHOT selects the pair
  // of DISK. The pair of a cluster with one pair is returned without a search. `is_passive` selects
  // DiskManager::find_disk_passively(). `awaited_pairs` receives the candidates that have yet to
  // answer, and must outlive the task.
  Task<Result<PairReference>> find_pair(std::string name, bool is_passive = false,
                                        std::vector<PairIndex>* awaited_pairs = nullptr);
  // Whether a request that find_pair() has routed may have failed because its disk has moved. It
  // has then had no effect, and is repeated if another search finds another pair.
  bool may_have_moved(const Error& error) const {
    return pairs_.size() > 1 &&
           (error.code == ErrorCode::busy || error.code == ErrorCode::not_found);
  }
  // Returns the disks of every pair, indexed by PairIndex.
  Task<Result<std::vector<DiskList>>> list_disks();

 private:
  using SearchResult = std::optional<Result<PairReference>>;  // Empty if it must be repeated.

  Task<Result<PairReference>> find_literal_name(std::string name, bool is_passive,
                                                std::vector<PairIndex>& awaited_pairs);
  Task<SearchResult> search_pairs(std::vector<PairIndex> candidates, std::string name,
                                  bool is_passive, std::vector<PairIndex>& awaited_pairs);
  Task<std::vector<PairIndex>> find_candidates(std::string name);
  Task<SearchResult> wait_for_other_candidates(std::string name, std::vector<PairIndex> candidates);
  Task<Status> wait_for_second_pair();
  std::vector<PairReference> acquire_all_pairs() const;

  EventLoop& loop_;
  CandidateFinder find_candidates_;
  Callback<const std::string&, PairIndex> on_unsettled_move_;
  std::vector<std::unique_ptr<PairServer>> pairs_;
  ChangeNotifier pair_added_;
};

}  // namespace fencevol::nbd
