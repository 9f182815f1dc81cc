// Which records a log holds. An EpochId has one primary, which assigns each LSN once, so two logs
// that share a position are equal up to it.
#pragma once

#include <string>
#include <vector>

#include "protocol/record.h"

namespace fencevol {

// `lsn` is at most state.position.lsn. LSN 0 has epoch 0.
LogPosition get_position_at(const ShardState& state, Lsn lsn);

bool contains_position(const ShardState& state, LogPosition position);

// Returns the last LSN at which `state` agrees with the log that has `other_epoch_starts` and ends
// at `other_position`.
Lsn find_common_lsn(const ShardState& state, const std::vector<LogPosition>& other_epoch_starts,
                    LogPosition other_position);

// Formats a position as EPOCH/LSN.
std::string format_position(LogPosition position);
std::string format_position(RecordPosition position);

}  // namespace fencevol
