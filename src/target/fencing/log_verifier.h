// Decides whether a primary's log has every commit that a host has seen (I23).
//
// An active host states in its Hello the newest position that it was told. That covers its earlier
// epochs too, because each Welcome carries a position. A fenced host's writes all precede its fence
// record, and the writes of its replay precede FinishReplay. A log that contains these positions
// and records for every host has lost nothing that was acknowledged, so its override is an ordinary
// failover.
#pragma once

#include <map>

#include "target/replication/primary_log.h"

namespace fencevol {

class LogVerifier {
 public:
  LogVerifier(ShardId shard, const PrimaryLog& log, const View& view);

  // Fails if the log lacks `position`, and while `view` lists the shard as unverified.
  Status check_position(const View& view, HostIdentity host, LogPosition position);
  // Sets `diverged_hosts` and `is_log_verified`.
  void fill_report(const View& view, FencingReport& report) const;

 private:
  struct Comparison {
    HostEpoch epoch{};
    bool is_contained = false;
  };

  ShardId shard_;
  const PrimaryLog& log_;
  // An unfinished resync has installed blocks that are newer than the log's end.
  bool has_partial_copy_;
  std::map<HostId, Comparison> comparisons_;  // Of each host's last Hello.
};

}  // namespace fencevol
