// I22: while a shard has one in-sync target, that target commits a record only once a majority of
// the monitors has its position on disk. No leader takes part. models/floor.pml checks this.
#pragma once

#include <vector>

#include "cluster/heartbeat.h"

namespace fencevol {

// From a primary, on floor_channel. `position` is the end of its durable log. That is of an earlier
// shard epoch than `epoch` only while StartEpoch waits for space (models/tail_floor.pml).
struct FloorRequest {
  MonitorIdentity receiver;
  ShardId shard{};
  LogPosition position;
  ShardEpoch epoch{};  // Of the primary.
};

struct FloorReply {
  LogPosition position;  // The shard's floor on the monitor's disk.
  Generations generations;
  uint32_t monitor_count = 0;  // In the accepted view; see MonitorAnswers.
};

}  // namespace fencevol
