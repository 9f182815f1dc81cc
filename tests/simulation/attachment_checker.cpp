#include <fmt/core.h>

#include <algorithm>

#include "simulation/checkers.h"

namespace fencevol {
namespace {

Duration get_fencing_time(const EpochRecord& epoch) {
  return epoch.is_fenced ? std::min(epoch.fencing_time, epoch.end_time) : never;
}

// Returns whether `epoch` was being fenced at some time in `period`.
bool is_fenced_during(const EpochRecord& epoch, const Interval& period) {
  return epoch.is_fenced && period.overlaps({get_fencing_time(epoch), epoch.end_time});
}

bool prevents_resumption(const EpochRecord& epoch, const TokenRecord& token) {
  const Duration error_time = token.error_period.end;
  if (epoch.drain_result == DrainResult::prevented) {
    return token.error_period.overlaps({epoch.start_time, epoch.end_time});
  }
  if (!is_fenced_during(epoch, token.error_period)) {
    return false;
  }
  const auto is_at_fence = [&](const Interval& period) { return is_fenced_during(epoch, period); };
  return token.second_start_time <= error_time ||
         (epoch.drain_result == DrainResult::none &&
          (std::ranges::any_of(token.unsaved_periods, is_at_fence) ||
           std::ranges::any_of(token.unanswered_opens, is_at_fence)));
}

bool is_revoked(const EpochRecord& epoch, Duration attach_time, Duration time) {
  return attach_time < epoch.end_time
             ? epoch.revocation_time <= time
             : Interval{attach_time, time}.overlaps({epoch.revocation_time, epoch.revocation_time});
}

bool has_cause(const History& history, const TokenRecord& token) {
  const Duration error_time = token.error_period.end;
  const auto is_at_error = [&](const Interval& period) {
    return period.overlaps(token.error_period);
  };
  const auto is_rollback_cause = [&](const RollbackRecord& rollback) {
    return token.attach_time <= rollback.time && rollback.time <= error_time;
  };
  const auto is_epoch_cause = [&](const EpochRecord& epoch) {
    const Interval migration{token.migration.start, std::min(token.migration.end, error_time)};
    return (epoch.host == token.host && (is_revoked(epoch, token.attach_time, error_time) ||
                                         prevents_resumption(epoch, token))) ||
           (epoch.host == token.predecessor_host &&
            (is_fenced_during(epoch, migration) ||
             is_revoked(epoch, migration.start, migration.end)));
  };
  return token.displacement_time <= error_time ||
         std::ranges::any_of(history.read_error_periods, is_at_error) ||
         std::ranges::any_of(history.rollbacks, is_rollback_cause) ||
         std::ranges::any_of(history.epochs, is_epoch_cause);
}

}  // namespace

std::optional<Violation> check_attachment_errors(const History& history) {
  for (const TokenRecord& token : history.failed_tokens) {
    if (!has_cause(history, token)) {
      Violation violation{
          "error", fmt::format("an attachment failed without cause at {}: {}",
                               format_time(token.error_period.end), token.error_description)};
      for (size_t index = 0; index < history.epochs.size(); ++index) {
        if (history.epochs[index].host == token.host) {
          violation.details.push_back(history.describe_epoch(index));
        }
      }
      return violation;
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
