// The encodings of ShardState and StagedPublication in earlier format versions. They are only read,
// and never change. A field that a version lacks gets its default value.
#pragma once

#include "target/store/staging.h"

namespace fencevol {

struct HostRecordVersion1 {
  HostEpoch fenced_epoch{};
  HostEpoch slot_epoch{};
  std::vector<std::pair<uint64_t, uint64_t>> slots;  // The sequence and the result.
};

struct ShardStateVersion1 {
  ShardState convert_to_state() const;

  LogPosition position;
  std::vector<LogPosition> epoch_starts;
  std::map<HostId, HostRecordVersion1> hosts;
};

struct ShardStateVersion2 {
  ShardState convert_to_state() const;

  ShardStateVersion1 state;
  uint64_t granted_count = 0;
  uint64_t reserved_count = 0;
};

struct StagedPublicationVersion2 {
  StagedPublication convert_to_publication() const;

  ShardStateVersion2 state;
  bool discards_all_blocks = false;
  std::map<ExtentIndex, BlockMask> discarded_blocks;
};

}  // namespace fencevol
