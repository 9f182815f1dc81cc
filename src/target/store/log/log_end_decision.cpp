#include "target/store/log/log_end_decision.h"

namespace fencevol {

LogEndKind classify_log_end(const LogEndFacts& facts) {
  if (facts.has_later_batch) {
    return LogEndKind::corrupt;
  }
  if (facts.is_end_proven) {
    return LogEndKind::complete;
  }
  if (facts.may_hide_batch()) {
    return LogEndKind::hidden_batch;
  }
  if (facts.has_unreadable_segment) {
    return LogEndKind::hidden_segment;
  }
  if (!facts.is_torn && facts.has_header) {
    return LogEndKind::damaged;
  }
  const bool is_complete = !facts.is_marked || (facts.is_torn && facts.is_torn_end_proven);
  return is_complete ? LogEndKind::complete : LogEndKind::interrupted;
}

ShardVerdict decide_shard_end(LogEndKind kind, const ShardEvidence& evidence) {
  const bool is_hidden = kind == LogEndKind::hidden_batch || kind == LogEndKind::hidden_segment;
  const bool is_proven_complete =
      evidence.has_known_records && evidence.is_position_exact && !evidence.is_view_unconfirmed;
  if (is_hidden && !is_proven_complete) {
    return ShardVerdict::unknown;
  }
  return evidence.has_known_records ? ShardVerdict::accepted : ShardVerdict::lost_records;
}

}  // namespace fencevol
