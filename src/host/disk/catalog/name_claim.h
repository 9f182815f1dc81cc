// What a change of one pair's catalog asks of the other pairs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/cancellation.h"
#include "base/identifiers.h"
#include "runtime/loop/task.h"

namespace fencevol {

struct NameClaim {
  std::vector<std::string> disk_names;
  std::vector<std::string> snapshot_names;  // As DISK@SNAPSHOT.
  bool is_recovery = false;                 // It names data that a closed pair may have too.
  std::optional<PairIndex> source;          // Of a move. It has the name.
  bool moves_clients = false;
};

// As RequestRouter::claim_names().
using OtherPairsChecker = std::function<Task<Result<bool>>(NameClaim, Cancellation)>;

}  // namespace fencevol
