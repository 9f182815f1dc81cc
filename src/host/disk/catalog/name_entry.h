// One pair's answer to the search for a disk's name.
#pragma once

#include <optional>

#include "host/disk/move/move_record.h"

namespace fencevol {

struct NameEntry {
  bool operator==(const NameEntry&) const = default;

  uint64_t disk_id = 0;  // Zero if no disk has the name.
  std::optional<MoveRecord> unsettled_move;
  bool is_snapshot = false;  // No disk has the name, but a snapshot has.
  // Only if no disk has the name. Between two equal answers, none has had it.
  uint64_t bucket_version = 0;
};

}  // namespace fencevol
