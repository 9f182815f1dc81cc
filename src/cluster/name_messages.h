// The requests of hosts and commands that concern the name filters; see protocol/rpc.h.
#pragma once

#include <variant>

#include "cluster/heartbeat.h"

namespace fencevol {

// To every monitor, on name_lookup_channel of pair 0. A connection can carry many.
struct NameLookup {
  MonitorIdentity receiver;
  uint64_t sequence = 0;
  std::vector<NameHash> hashes;
  std::string host_name;  // May be empty.
};

// From the accepted view of a monitor that is current in the pair.
struct NameMatches {
  Generations generations;
  uint32_t monitor_count = 0;    // See MonitorAnswers.
  bool matches_all = false;      // The filter is incomplete or saturated.
  std::vector<NameHash> hashes;  // Those of the lookup that the filter has.
  bool may_know_host = false;    // The view has an entry for it, or a cold start has not ended.
};

struct NameLookupReply {
  uint64_t sequence = 0;
  std::vector<std::optional<NameMatches>> pairs;  // Indexed by PairIndex.
  uint32_t monitor_count = 0;                     // Of pair 0, which counts the pairs.
};

// The sender holds the creation locks of these names until it has inserted them. An empty addition
// asks only for a view with the current floors, which every change of the filter gets.
struct NameAddition {
  std::vector<NameHash> hashes;
  std::optional<HostIdentity> mover;  // For HostEntry::move_epoch.
};

// Sets View::is_closed. It also makes the filter incomplete, so that a host counts the names.
struct PairClosure {
  bool is_closed = false;
};

// Makes the filter incomplete. The sender holds all creation locks while it inserts any names.
struct NameFilterReset {};

// The sender has read `version` and `addition_count`, has then found all creation locks free, and
// has then listed the catalog. The filter keeps the later additions.
struct NameFilterRebuild {
  HostIdentity sender;  // The cache of an ended epoch may show a catalog from before a rollback.
  NameFilterVersion version;
  uint32_t addition_count = 0;
  uint32_t name_count = 0;
  std::vector<NameHash> hashes;  // Empty if `name_count` exceeds max_name_hash_count.
};

// To every monitor, on name_change_channel of the pair. The leader answers once it is committed,
// or with ErrorCode::outdated if a rebuild no longer applies, or if the pair is closed to an
// addition.
struct NameFilterRequest {
  ClusterId cluster_id{};
  std::variant<NameAddition, NameFilterReset, NameFilterRebuild, PairClosure> change;
};

}  // namespace fencevol
