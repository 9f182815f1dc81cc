// Finds the pairs for one request of the CLI. Its waits end when the host stops, when the caller
// has gone, or when a pair has been unavailable for 10 s.
#pragma once

#include "host/pairs/pair_table.h"

namespace fencevol {

class RequestRouter {
 public:
  RequestRouter(PairTable& pairs, Cancellation cancellation)
      : pairs_(pairs), loop_(pairs.get_context().loop), cancellation_(std::move(cancellation)) {}

  // Joins `index`. On success, PairClient::get_disks() is set until the caller next suspends.
  // In a cluster of several pairs, `needs_primary` keeps requests from accumulating in an
  // unreachable pair, where they could not be cancelled.
  Task<Result<nbd::PairReference>> acquire_pair(PairIndex index, bool needs_primary = true);
  // As PairRouter::find_pair(), with one result for each name.
  Task<std::vector<Result<PairIndex>>> find_pairs(std::vector<std::string> names,
                                                  bool is_passive = false);
  Task<Result<PairIndex>> find_pair(std::string name, bool is_passive = false);

  // Fails with ErrorCode::already_exists if a pair other than `own_pair` has one of `names`. The
  // caller holds their creation locks in `own_pair` until it has inserted them, so of two
  // concurrent creators at least one sees the other (models/names.pml). If it returns false, the
  // caller must release those locks and try again.
  Task<Result<bool>> check_other_pairs(PairIndex own_pair, std::vector<std::string> names);

 private:
  // Runs `task` until one of the conditions above ends the wait. `pair` is the one that it needs;
  // by default it needs all.
  Task<Status> run_with_timeout(Task<Status> task, std::optional<PairIndex> pair = {},
                                bool ends_at_stop = true);
  Task<Status> wait_for_failure(std::optional<PairIndex> pair, bool ends_at_stop);
  Task<Status> wait_until(Function<bool()> predicate, Duration interval);
  Task<Status> confirm_pair_count();
  Task<Status> store_pair(std::string name, bool is_passive,
                          std::optional<Result<PairIndex>>& result);
  Task<Status> check_names(PairIndex index, const std::vector<std::string>& names, bool may_wait);
  // Returns an empty string if `pair`, or every pair, is available.
  std::string describe_outage(std::optional<PairIndex> pair) const;
  tl::unexpected<Error> make_refusal(std::string_view reason) const;

  PairTable& pairs_;
  EventLoop& loop_;
  const Cancellation cancellation_;
};

}  // namespace fencevol
