#include "target/store/old_states.h"

namespace fencevol {
namespace {

LogPosition convert_position(RecordPosition position) {
  return {.epoch = position.epoch, .lsn = position.lsn};
}

HostRecord convert_host(const HostRecordVersion1& old) {
  HostRecord record{.fenced_epoch = old.fenced_epoch, .slot_epoch = old.slot_epoch};
  for (const auto& [sequence, result] : old.slots) {
    record.slots.push_back({.sequence = sequence, .result = result});
  }
  return record;
}

HostRecord convert_host(const HostRecordVersion3& old) {
  HostRecord record = convert_host(old.record);
  record.replayed_epoch = old.replayed_epoch;
  return record;
}

template <class State>
ShardState convert_positions_and_hosts(const State& old) {
  ShardState state{.position = convert_position(old.position)};
  for (const RecordPosition start : old.epoch_starts) {
    state.epoch_starts.push_back(convert_position(start));
  }
  for (const auto& [host, record] : old.hosts) {
    state.hosts[host] = convert_host(record);
  }
  return state;
}

}  // namespace

ShardState ShardStateVersion1::convert_to_state() const {
  return convert_positions_and_hosts(*this);
}

ShardState ShardStateVersion2::convert_to_state() const {
  ShardState converted = state.convert_to_state();
  converted.quota = {.granted_count = granted_count, .reserved_count = reserved_count};
  return converted;
}

ShardState ShardStateVersion3::convert_to_state() const {
  ShardState state = convert_positions_and_hosts(*this);
  if (resync_cursor) {
    state.resync_cursor = {.position = convert_position(resync_cursor->position),
                           .base_lsn = resync_cursor->base_lsn,
                           .passed_ranges = resync_cursor->passed_ranges,
                           .discard_lsn = resync_cursor->discard_lsn,
                           .stamp_lsn = resync_cursor->stamp_lsn};
  }
  state.quota = quota;
  state.settings = settings;
  return state;
}

}  // namespace fencevol
