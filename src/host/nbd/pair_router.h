// The pairs that a host knows, and the search for the pair that stores a disk.
#pragma once

#include <map>
#include <vector>

#include "host/nbd/pair_server.h"

namespace fencevol::nbd {

// Ids are not reused, so a disk that has moved has another address, also after a move back.
struct DiskAddress {
  bool operator==(const DiskAddress&) const = default;

  PairIndex pair{};
  uint64_t disk_id = 0;  // Zero in a cluster with one pair.
};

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

  // The pairs that earlier processes of this host may have joined; empty while that is unknown.
  void set_former_pairs(std::optional<std::vector<PairIndex>> pairs) {
    former_pairs_ = std::move(pairs);
  }
  bool may_be_former_pair(PairIndex index) const {
    return former_pairs_ ? std::ranges::count(*former_pairs_, index) != 0
                         : to_integer(index) < pairs_.size();
  }

  // The index of `pair` is the number of pairs before the call.
  PairServer& add_pair(std::unique_ptr<PairServer> pair);
  // Indexed by PairIndex. No pair is ever removed.
  const std::vector<std::unique_ptr<PairServer>>& list_pairs() const { return pairs_; }
  PairServer& get_pair(PairIndex index) const { return *pairs_.at(to_integer(index)); }

  // A new process knows only pair 0 until this returns. Fails if the host is held.
  Task<Status> wait_for_pair_count();
  // Searches the candidate pairs concurrently for the disk `name`, and fails with
  // ErrorCode::corruption if two have one. Only a failure waits for an unavailable candidate. If
  // there is no such disk, DISK@SNAPSHOT selects DISK. The pair of a cluster with one pair is
  // returned without a search. `is_passive` is that of DiskManager::read_name_entry().
  // `awaited_pairs` receives the candidates that have yet to answer, and must outlive the task.
  Task<Result<DiskAddress>> find_disk(std::string name, bool is_passive = false,
                                      std::vector<PairIndex>* awaited_pairs = nullptr);
  Task<Result<PairReference>> find_pair(std::string name, bool is_passive = false);
  // Returns the ordinary disks with `name` at one instant. It waits for every candidate, and for
  // the settlement of each move whose disk it does not return.
  Task<Result<std::vector<DiskAddress>>> list_name_owners(std::string name);
  // Whether a request that find_pair() has routed may have failed because its disk has moved. It
  // has then had no effect, and is repeated if another search finds another pair.
  bool may_have_moved(const Error& error) const {
    return pairs_.size() > 1 &&
           (error.code == ErrorCode::busy || error.code == ErrorCode::not_found);
  }
  // Returns lists that together have each disk that exists throughout the call, even if it moves.
  // Fails if one of several pairs stays unavailable.
  Task<Result<std::vector<DiskList>>> list_disks();

 private:
  struct Search {
    std::string name;
    bool is_passive = false;
    bool needs_all_answers = false;
    std::vector<PairIndex>& awaited_pairs;
  };
  using Answers = std::map<PairIndex, NameEntry>;
  using SearchResult = std::optional<Result<Answers>>;  // Empty if it must be repeated.

  // Returns the disk of the snapshot `name` after a delay, and never if there is no such snapshot.
  Task<Result<DiskAddress>> wait_for_snapshot(std::string name, bool is_passive);
  Task<Result<DiskAddress>> find_literal_name(Search search);
  Task<Result<std::vector<DiskAddress>>> find_name_owners(Search search);
  // Requests the settlement of each move whose other entry is not in `owners`.
  bool request_settlements(const std::string& name, const Answers& answers,
                           const std::vector<DiskAddress>& owners);
  Task<SearchResult> search_pairs(std::vector<PairIndex> candidates, Search search);
  // Omits the disks that `force` may have restored, unless there is no other.
  std::vector<DiskAddress> select_current_disks(std::vector<DiskAddress> disks) const;
  bool is_checked(const DiskAddress& disk) const {
    return !get_pair(disk.pair).has_unchecked_names();
  }
  Task<std::vector<PairIndex>> find_candidates(std::string name);
  Task<SearchResult> wait_for_other_candidates(std::string name, std::vector<PairIndex> candidates);
  Task<Result<std::vector<DiskList>>> scan_until_consistent();
  Task<Result<std::vector<DiskList>>> fail_after_outage();
  // Returns the disks of every pair, indexed by PairIndex.
  Task<Result<std::vector<DiskList>>> scan_pairs();
  Task<Status> wait_for_second_pair();
  std::vector<PairReference> acquire_all_pairs() const;

  EventLoop& loop_;
  CandidateFinder find_candidates_;
  Callback<const std::string&, PairIndex> on_unsettled_move_;
  std::vector<std::unique_ptr<PairServer>> pairs_;
  std::optional<std::vector<PairIndex>> former_pairs_{std::in_place};
  ChangeNotifier pair_added_;
};

}  // namespace fencevol::nbd
