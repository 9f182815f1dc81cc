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

  RecordPosition position;
  std::vector<RecordPosition> epoch_starts;
  std::map<HostId, HostRecordVersion1> hosts;
};

struct ShardStateVersion2 {
  ShardState convert_to_state() const;

  ShardStateVersion1 state;
  uint64_t granted_count = 0;
  uint64_t reserved_count = 0;
};

struct HostRecordVersion3 {
  HostRecordVersion1 record;
  HostEpoch replayed_epoch{};
};

struct ResyncCursorVersion3 {
  RecordPosition position;
  Lsn base_lsn = 0;
  std::map<ExtentIndex, Lsn> passed_ranges;
  Lsn discard_lsn = 0;
  Lsn stamp_lsn = 0;
};

// ShardQuota and OperatorSettings are also records, so their encodings never change.
struct ShardStateVersion3 {
  ShardState convert_to_state() const;

  RecordPosition position;
  std::vector<RecordPosition> epoch_starts;
  std::optional<ResyncCursorVersion3> resync_cursor;
  std::map<HostId, HostRecordVersion3> hosts;
  ShardQuota quota;
  OperatorSettings settings;
};

template <class State>
struct OldStagedPublication {
  StagedPublication convert_to_publication() const {
    return {state.convert_to_state(), discards_all_blocks, discarded_blocks};
  }

  State state;
  bool discards_all_blocks = false;
  std::map<ExtentIndex, BlockMask> discarded_blocks;
};

using StagedPublicationVersion2 = OldStagedPublication<ShardStateVersion2>;
using StagedPublicationVersion3 = OldStagedPublication<ShardStateVersion3>;

}  // namespace fencevol
