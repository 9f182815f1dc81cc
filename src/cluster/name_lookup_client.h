// Asks the monitors which pairs may have a disk name.
#pragma once

#include <deque>
#include <set>

#include "cluster/name_messages.h"
#include "protocol/connection.h"
#include "runtime/loop/task.h"

namespace fencevol {

class NameLookupClient {
 public:
  struct Scope {
    std::vector<std::string> monitor_addresses;
    uint32_t pair_count = 0;  // At least these pairs are considered.
  };

  // `loop` and `cluster_id` are those of pair 0. `get_scope` is called for each request.
  NameLookupClient(EventLoop& loop, ClusterId cluster_id, Duration timeout,
                   Function<Scope()> get_scope);

  // Returns, for each of `names`, the pairs that no majority of the monitors has ruled out after
  // the call, in ascending order. Waits without a limit for a majority, and may be cancelled.
  // Concurrent calls share one request.
  Task<std::vector<std::vector<PairIndex>>> find_candidates(std::vector<std::string> names);
  // The same for the pairs that the host `name` may have joined. All calls have the same `name`.
  Task<std::vector<PairIndex>> find_pairs_of_host(std::string name);

 private:
  struct Query {
    std::vector<NameHash> hashes;
    std::string host_name;  // If it is set, the result is one list of pairs for that host.
    Callback<std::vector<std::vector<PairIndex>>> done;
  };

  struct MonitorLink {
    std::string address;
    std::unique_ptr<Connection<Result<NameLookupReply>, NameLookup>> connection;
    std::optional<TimePoint> unanswered_since;
    std::optional<NameLookupReply> reply;  // To the request in progress.
  };

  struct PairVerdict {
    bool is_unanimous = false;  // Among a majority.
    bool matches_all = true;
    std::set<NameHash> hashes;
    bool may_know_host = true;
  };

  Task<std::vector<std::vector<PairIndex>>> run_query(std::shared_ptr<Query> query);
  void start_request();
  void send_lookup(MonitorId monitor, const std::string& address, NameLookup& lookup);
  void handle_reply(MonitorLink& link, Result<NameLookupReply> reply);
  PairVerdict evaluate_pair(uint32_t pair) const;
  // Answers the queries, or schedules another request, unless it is worth waiting for more replies.
  void finish_request(bool has_timed_out);

  EventLoop& loop_;
  const ClusterId cluster_id_;
  const Duration timeout_;
  Function<Scope()> get_scope_;
  std::deque<MonitorLink> links_;
  std::vector<std::weak_ptr<Query>> waiting_queries_;
  std::vector<std::weak_ptr<Query>> sent_queries_;  // Empty unless a request is in progress.
  uint64_t sequence_ = 0;
  uint32_t pair_count_ = 0;
  uint64_t failure_count_ = 0;
  const std::unique_ptr<Timer> start_timer_;
  const std::unique_ptr<Timer> timeout_timer_;
};

}  // namespace fencevol
