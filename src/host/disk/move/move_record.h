// What the catalog stores about a disk's move to another pair; see journal/rules/moves.md.
#pragma once

#include "base/identifiers.h"
#include "base/time.h"

namespace fencevol {

enum class MoveState : uint8_t {
  none,
  leaving,   // An ordinary disk, which a host may be copying.
  incoming,  // The copy. It is the disk if its source is `moved`, and otherwise garbage.
  moved,     // The source, after the commit point.
};

// Both entries of a move have the same record, except for `state`.
struct MoveRecord {
  bool operator==(const MoveRecord&) const = default;

  MoveState state{};
  uint64_t id = 0;  // Random.
  PairIndex source{};
  PairIndex destination{};
  uint64_t source_disk_id = 0;
  uint64_t source_volume_epoch = 0;
  uint64_t destination_volume_epoch = 0;
};

struct MoveProgress {
  PairIndex source{};
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;  // Grows with the writes during the move.
  Duration longest_pause{};  // Zero for a disk without a client.
};

}  // namespace fencevol
