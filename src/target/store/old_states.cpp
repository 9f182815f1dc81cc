#include "target/store/old_states.h"

namespace fencevol {

ShardState ShardStateVersion1::convert_to_state() const {
  ShardState state{.position = position, .epoch_starts = epoch_starts};
  for (const auto& [host, old_record] : hosts) {
    HostRecord& record = state.hosts[host];
    record.fenced_epoch = old_record.fenced_epoch;
    record.slot_epoch = old_record.slot_epoch;
    for (const auto& [sequence, result] : old_record.slots) {
      record.slots.push_back({.sequence = sequence, .result = result});
    }
  }
  return state;
}

ShardState ShardStateVersion2::convert_to_state() const {
  ShardState converted = state.convert_to_state();
  converted.quota = {.granted_count = granted_count, .reserved_count = reserved_count};
  return converted;
}

StagedPublication StagedPublicationVersion2::convert_to_publication() const {
  return {.state = state.convert_to_state(),
          .discards_all_blocks = discards_all_blocks,
          .discarded_blocks = discarded_blocks};
}

}  // namespace fencevol
