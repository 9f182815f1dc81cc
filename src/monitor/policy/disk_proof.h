// I16 and I22 for a target without an in-sync peer. The floor covers every commit that it has made
// alone. Until it has served alone, the commits before the exclusion are known to its peer instead.
#pragma once

#include <optional>
#include <string>

#include "monitor/policy/evidence.h"

namespace fencevol {

struct KnownCommit {
  LogPosition position;
  std::string_view witness;  // Valid as long as the view.
};

// Returns the newest position that the monitors, a replica or a host know to be committed. Commits
// from before an operator's override do not count, because it may have discarded them, nor do those
// of an epoch that the view has not started.
KnownCommit find_newest_commit(const View& view, const Evidence& evidence, ShardId shard);

// Returns why the disk of `target` is not proven current, or nothing if it is. All of its in-sync
// shards that do not serve must pass: if the unchanged shards of an old copy served, neither that
// copy nor the current disk would be complete afterwards.
std::optional<std::string> find_proof_wait_reason(const View& view, const Evidence& evidence,
                                                  TargetId target);

}  // namespace fencevol
