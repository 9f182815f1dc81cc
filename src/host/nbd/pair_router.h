// The pairs that a host knows, and the search for the pair that stores a disk.
#pragma once

#include <vector>

#include "host/nbd/pair_server.h"

namespace fencevol::nbd {

// Its tasks may be cancelled at any time.
class PairRouter {
 public:
  explicit PairRouter(EventLoop& loop) : pair_added_(loop) {}

  // The index of `pair` is the number of pairs before the call.
  PairServer& add_pair(std::unique_ptr<PairServer> pair);
  // Indexed by PairIndex. No pair is ever removed.
  const std::vector<std::unique_ptr<PairServer>>& list_pairs() const { return pairs_; }
  PairServer& get_pair(PairIndex index) const { return *pairs_.at(to_integer(index)); }

  // A new process knows only pair 0 until this returns. Fails if the host is held.
  Task<Status> wait_for_pair_count();
  // Searches all pairs concurrently, and returns the first that has the disk `name`. Only a failure
  // waits for every pair. The pair of a cluster with one pair is returned without a search.
  // `is_passive` selects DiskManager::find_disk_passively().
  Task<Result<PairReference>> find_pair(std::string name, bool is_passive = false);
  // Returns the disks of every pair, indexed by PairIndex.
  Task<Result<std::vector<DiskList>>> list_disks();

 private:
  Task<Status> wait_for_second_pair();
  std::vector<PairReference> acquire_all_pairs() const;

  std::vector<std::unique_ptr<PairServer>> pairs_;
  ChangeNotifier pair_added_;
};

}  // namespace fencevol::nbd
