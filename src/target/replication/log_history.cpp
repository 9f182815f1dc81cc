#include "target/replication/log_history.h"

#include <algorithm>

#include "base/check.h"

namespace fencevol {
namespace {

Lsn get_last_lsn_of_epoch(const std::vector<LogPosition>& epoch_starts, size_t index,
                          LogPosition last_position) {
  return index + 1 < epoch_starts.size() ? epoch_starts[index + 1].lsn - 1 : last_position.lsn;
}

}  // namespace

LogPosition get_position_at(const ShardState& state, Lsn lsn) {
  FENCEVOL_CHECK(lsn <= state.position.lsn, "lsn={} last={}", lsn, state.position.lsn);
  const auto start = std::find_if(state.epoch_starts.rbegin(), state.epoch_starts.rend(),
                                  [lsn](LogPosition position) { return position.lsn <= lsn; });
  return start == state.epoch_starts.rend() ? LogPosition{.lsn = lsn}
                                            : LogPosition{start->epoch, lsn, start->epoch_id};
}

bool contains_position(const ShardState& state, LogPosition position) {
  return position.lsn <= state.position.lsn && get_position_at(state, position.lsn) == position;
}

Lsn find_common_lsn(const ShardState& state, const std::vector<LogPosition>& other_epoch_starts,
                    LogPosition other_position) {
  const auto first_difference = std::ranges::mismatch(state.epoch_starts, other_epoch_starts).in1;
  const size_t common_count = first_difference - state.epoch_starts.begin();
  if (common_count == 0) {
    return 0;
  }
  return std::min(get_last_lsn_of_epoch(state.epoch_starts, common_count - 1, state.position),
                  get_last_lsn_of_epoch(other_epoch_starts, common_count - 1, other_position));
}

std::string format_position(LogPosition position) {
  return format_position(position.get_record_position());
}

std::string format_position(RecordPosition position) {
  return fmt::format("{}/{}", position.epoch, position.lsn);
}

}  // namespace fencevol
