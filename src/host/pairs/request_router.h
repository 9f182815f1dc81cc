// Finds the pairs for one request of the CLI. Its waits end when the host stops, when the caller
// has gone, or when a pair that it needs is unavailable 10 s after its start.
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
  // As PairRouter::find_disk(), with one result for each name.
  Task<std::vector<Result<nbd::DiskAddress>>> find_disks(std::vector<std::string> names,
                                                         bool is_passive = false);
  Task<Result<PairIndex>> find_pair(std::string name, bool is_passive = false);

  // Adds the disk names to the filter of `own_pair`, and fails with ErrorCode::already_exists if
  // another pair has one of the names. The caller holds their NameLocks in `own_pair` until it has
  // inserted them, so of two concurrent creators at least one sees the other (models/names.pml,
  // models/name_filter.pml). If it returns false, the caller must release those locks and try
  // again. So it does after ErrorCode::busy, which reports that such a pair is unavailable.
  Task<Result<bool>> claim_names(PairIndex own_pair, NameClaim claim);
  // For a caller that holds all creation locks of `pair`, and may insert any name.
  Task<Status> reset_name_filter(PairIndex pair);

 private:
  using PairList = std::function<std::vector<PairIndex>()>;

  // Runs `task` until one of the conditions above ends the wait. `list_needed_pairs` is called once
  // the timeout has passed. If it returns none, the task needs only the monitors.
  Task<Status> run_with_timeout(Task<Status> task, PairList list_needed_pairs,
                                bool ends_at_stop = true);
  Task<Status> run_with_timeout(Task<Status> task, std::optional<PairIndex> pair = {},
                                bool ends_at_stop = true);
  Task<Status> wait_for_failure(PairList list_needed_pairs, bool ends_at_stop);
  Task<Status> wait_until(Function<bool()> predicate, Duration interval);
  Task<Status> confirm_pair_count();
  // Runs `change` unless the cluster has only one pair.
  Task<Status> change_name_filter(Task<Status> change);
  Task<Status> find_other_candidates(PairIndex own_pair, const NameClaim& claim,
                                     std::map<PairIndex, std::vector<std::string>>& candidates);
  // Joins the pairs that may have a name of `claim`, and fails with ErrorCode::busy unless all of
  // them are reachable.
  Task<Status> find_reachable_candidates(PairIndex own_pair, const NameClaim& claim,
                                         std::map<PairIndex, std::vector<std::string>>& candidates);
  Task<Status> store_pair(std::string name, bool is_passive, Result<nbd::DiskAddress>& result);
  Task<Status> search_pair(std::string name, bool is_passive, std::vector<PairIndex>& awaited_pairs,
                           Result<nbd::DiskAddress>& result);
  Task<Status> check_names(PairIndex index, const std::vector<std::string>& names, bool may_wait);
  // Returns an empty string if all of `needed_pairs` are available, or without any, the monitors.
  std::string describe_outage(const std::vector<PairIndex>& needed_pairs) const;
  tl::unexpected<Error> make_refusal(std::string_view reason) const;

  PairTable& pairs_;
  EventLoop& loop_;
  const Cancellation cancellation_;
  const TimePoint start_time_ = loop_.get_time();
};

}  // namespace fencevol
