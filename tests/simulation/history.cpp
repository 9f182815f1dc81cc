#include "simulation/history.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace fencevol {
namespace {

const char* get_kind_name(OperationKind kind) {
  static constexpr std::array names{"read", "write", "zero", "trim", "flush"};
  return names.at(static_cast<size_t>(kind));
}

}  // namespace

const char* get_outcome_name(Outcome outcome) {
  static constexpr std::array names{"unanswered", "success", "no_space", "not_found", "failure"};
  return names.at(static_cast<size_t>(outcome));
}

std::string format_time(Duration time) {
  return time == never ? "never" : fmt::format("{:.6f}", time / 1.0s);
}

std::string format_cell(CellIndex cell) {
  return fmt::format("{}.{}", cell / cells_per_block, cell % cells_per_block);
}

std::string format_value(CellValue value) {
  return value == zero_value      ? "zeros"
         : value == corrupt_value ? "corrupt data"
         : value == foreign_value ? "data of another disk or offset"
                                  : fmt::format("#{}", value);
}

bool DiskRecord::is_deletion_requested() const {
  return std::ranges::any_of(truncations, &TruncationRecord::is_deletion);
}

size_t History::get_volume_epoch(size_t epoch_index) const {
  return std::ranges::upper_bound(rollbacks, epochs[epoch_index].start_time, {},
                                  &RollbackRecord::time) -
         rollbacks.begin();
}

bool History::may_be_discarded(const Interval& command, Duration time) const {
  return std::ranges::any_of(rollbacks, [&](const RollbackRecord& rollback) {
    return rollback.time <= time && command.end > rollback.copy_time &&
           std::ranges::any_of(epochs, [&](const EpochRecord& epoch) {
             return epoch.start_time < rollback.time && command.start <= epoch.end_time;
           });
  });
}

bool History::must_exist(size_t disk, Duration time) const {
  return disks[disk].is_created() && !disks[disk].is_deletion_requested() &&
         !may_be_discarded(disks[disk].creation, time);
}

bool History::must_be_deleted(size_t disk) const {
  return std::ranges::any_of(disks[disk].truncations, [&](const TruncationRecord& truncation) {
    return truncation.is_deletion() && truncation.end_time != never &&
           !may_be_discarded(truncation.get_interval());
  });
}

bool History::is_identified_by_name(size_t disk) const {
  for (size_t other = 0; other < disks.size(); ++other) {
    if (other != disk && disks[other].name == disks[disk].name &&
        (other > disk || !must_be_deleted(other))) {
      return false;
    }
  }
  return true;
}

Duration History::compute_latest_effect_time(const OperationRecord& write) const {
  if (write.outcome == Outcome::success || write.outcome == Outcome::no_space) {
    return write.end_time;
  }
  Duration time = std::min(write.end_time, get_epoch(write).end_time);
  for (const ConnectionRecord& later : connections) {
    if (later.connect_time > connections[write.connection].close_time &&
        later.outcome == Outcome::success && clients[later.client].disk == get_client(write).disk) {
      time = std::min(time, later.answer_time);
    }
  }
  return time;
}

std::string History::describe_operation(size_t index) const {
  const OperationRecord& operation = operations[index];
  const std::string cells = operation.kind == OperationKind::flush
                                ? ""
                                : fmt::format(" {}-{}", format_cell(operation.cells.begin),
                                              format_cell(operation.cells.end - 1));
  return fmt::format("[{} {}] #{} client-{} {} epoch {}: {}{}{} {}",
                     format_time(operation.start_time), format_time(operation.end_time), index,
                     connections[operation.connection].client,
                     hosts[get_client(operation).host].name, get_epoch(operation).epoch,
                     get_kind_name(operation.kind), cells, operation.is_fua ? " FUA" : "",
                     get_outcome_name(operation.outcome));
}

std::string History::describe_connection(size_t index) const {
  const ConnectionRecord& connection = connections[index];
  const ClientRecord& client = clients[connection.client];
  return fmt::format(
      "[{} {}] client-{} {}: open {} {}; closed by the {} at {}",
      format_time(connection.connect_time), format_time(connection.answer_time), connection.client,
      hosts[client.host].name, disks[client.disk].name, get_outcome_name(connection.outcome),
      connection.is_closed_by_client ? "client" : "host", format_time(connection.close_time));
}

std::string History::describe_epoch(size_t index) const {
  const EpochRecord& epoch = epochs[index];
  return fmt::format("{} epoch {}: active at {}, fencing at {}, {} at {}", hosts[epoch.host].name,
                     epoch.epoch, format_time(epoch.start_time), format_time(epoch.fencing_time),
                     epoch.is_fenced ? "fenced" : "stopped", format_time(epoch.end_time));
}

}  // namespace fencevol
