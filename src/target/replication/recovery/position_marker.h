// A log position in memory-backed storage outside the data directory. A process restart keeps it
// and the replacement of a disk does not change it, so a log that lacks it is an old copy (I16).
#pragma once

#include <memory>
#include <optional>

#include "protocol/record.h"
#include "runtime/node_context.h"

namespace fencevol {

struct MarkedPosition {
  LogPosition position;
  uint64_t generation = 0;  // TargetEntry::generation when the disk was proven.
};

class PositionMarker {
 public:
  static Result<PositionMarker> open_marker(const NodeContext& context, ShardId shard);

  // Returns nothing after a reboot, after erase_position(), and for a damaged or foreign marker.
  std::optional<MarkedPosition> read_position() const;
  // Atomic with respect to the death of the process.
  void write_position(MarkedPosition position);
  void erase_position();

 private:
  struct Layout;

  PositionMarker(std::unique_ptr<VolatileRegion> region, ClusterId cluster_id);

  std::unique_ptr<VolatileRegion> region_;
  Layout* layout_;
  ClusterId cluster_id_;
};

}  // namespace fencevol
