#include "simulation/checkers.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "simulation/single_writer_checker.h"

namespace fencevol {
namespace {

bool overlaps_any(const std::vector<Interval>& intervals, const Interval& interval) {
  return std::ranges::any_of(intervals,
                             [&](const Interval& other) { return other.overlaps(interval); });
}

bool has_rollback(const History& history, const Interval& interval) {
  return std::ranges::any_of(history.rollbacks, [&](const RollbackRecord& rollback) {
    return interval.overlaps({rollback.time, rollback.time});
  });
}

// Returns the connections of `client` and the epochs of its host.
std::vector<std::string> describe_client(const History& history, size_t client) {
  std::vector<std::string> lines;
  for (size_t index = 0; index < history.connections.size(); ++index) {
    if (history.connections[index].client == client) {
      lines.push_back(history.describe_connection(index));
    }
  }
  for (size_t index = 0; index < history.epochs.size(); ++index) {
    if (history.epochs[index].host == history.clients[client].host) {
      lines.push_back(history.describe_epoch(index));
    }
  }
  return lines;
}

Violation report_operation(const History& history, const char* promise, std::string_view problem,
                           size_t index) {
  return {
      promise, fmt::format("{}: {}", problem, history.describe_operation(index)),
      describe_client(history, history.connections[history.operations[index].connection].client)};
}

// Returns whether `read` shows write `first` in one cell and, in another cell of that write, data
// that cannot be newer than it.
bool is_torn(const History& history, const OperationRecord& read, CellIndex first,
             CellIndex second) {
  const CellValue first_value = read.values[first - read.cells.begin];
  const CellValue second_value = read.values[second - read.cells.begin];
  if (first_value == second_value ||
      std::max(first_value, second_value) >= history.operations.size()) {
    return false;
  }
  const OperationRecord& first_write = history.operations[first_value];
  const OperationRecord& second_write = history.operations[second_value];
  return first_write.cells.contains(second) &&
         (second_write.cells.contains(first) || (second_write.outcome == Outcome::success &&
                                                 second_write.end_time < first_write.start_time));
}

// Returns whether another host can have opened the disk of `client` during `period`.
bool is_opened_elsewhere(const History& history, const ClientRecord& client, Interval period) {
  return std::ranges::any_of(history.connections, [&](const ConnectionRecord& connection) {
    const ClientRecord& other = history.clients[connection.client];
    return history.disks[other.disk].name == history.disks[client.disk].name &&
           other.host != client.host &&
           period.overlaps({connection.connect_time, connection.answer_time});
  });
}

// `host fence` revokes one view before it starts the fencing. A host reads the revocation once in
// each epoch, before its first open, and applies it to the clients of its earlier epochs.
bool is_revoked_before_first_open(const History& history, size_t epoch_index, Duration time) {
  const Duration revocation_time = history.epochs[epoch_index].revocation_time;
  return revocation_time <= time &&
         std::ranges::none_of(history.connections, [&](const ConnectionRecord& connection) {
           return connection.outcome == Outcome::success && connection.epoch == epoch_index &&
                  connection.answer_time < revocation_time;
         });
}

// I6: returns whether an epoch end can have made `client` stale by `time`.
bool may_be_stale(const History& history, const ClientRecord& client, Duration time) {
  bool is_stale = false;
  for (size_t index = 0; index < history.epochs.size(); ++index) {
    const EpochRecord& epoch = history.epochs[index];
    if (epoch.host != client.host || epoch.start_time > time) {
      continue;
    }
    // The host has finished every earlier epoch before it starts this one.
    is_stale = is_stale && epoch.start_time >= client.start_time;
    is_stale = is_stale || (client.start_time < epoch.start_time &&
                            is_revoked_before_first_open(history, index, time));
    const Interval used{std::max(client.start_time, epoch.start_time), time};
    is_stale = is_stale || epoch.fencing_time <= time ||
               (epoch.end_time <= time && (epoch.is_fenced || epoch.revocation_time <= time ||
                                           is_opened_elsewhere(history, client, used)));
  }
  return is_stale;
}

bool is_outcome_justified(const History& history, Outcome outcome, const ClientRecord& client,
                          Duration time) {
  switch (outcome) {
    case Outcome::no_space:
      return history.is_space_limited;
    case Outcome::not_found:
      return !history.must_exist(client.disk, time);
    case Outcome::failure:
      return may_be_stale(history, client, time) ||
             has_rollback(history, {client.start_time, time}) ||
             may_be_superseded(history, client, time) ||
             may_have_outdated_reads(history, client, time);
    default:
      return true;
  }
}

bool is_size_possible(const History& history, const ConnectionRecord& connection) {
  const DiskRecord& disk = history.disks[history.clients[connection.client].disk];
  return connection.cell_count == count_cells(disk.size) ||
         std::ranges::any_of(disk.truncations, [&](const TruncationRecord& truncation) {
           const Interval shrunk{truncation.start_time, truncation.regrowth_time};
           return truncation.cell_count == connection.cell_count &&
                  (shrunk.overlaps({connection.connect_time, connection.answer_time}) ||
                   history.may_be_discarded(shrunk, connection.answer_time));
         });
}

// Returns whether the disk was certainly smaller than the size in the handshake, at some time
// between the handshake and `operation`.
bool is_size_outdated(const History& history, const OperationRecord& operation) {
  const ConnectionRecord& connection = history.connections[operation.connection];
  return std::ranges::any_of(
      history.disks[history.get_client(operation).disk].truncations,
      [&](const TruncationRecord& truncation) {
        return truncation.cell_count < connection.cell_count &&
               (truncation.is_deletion() || connection.answer_time < truncation.start_time) &&
               truncation.end_time < operation.start_time &&
               !history.may_be_discarded(truncation.get_interval(), connection.answer_time);
      });
}

// Returns whether `operation` failed while it needed old data, and both targets had read errors.
bool may_have_read_error(const History& history, const OperationRecord& operation) {
  const bool needs_data = operation.kind == OperationKind::read ||
                          operation.cells.begin % cells_per_block != 0 ||
                          operation.cells.end % cells_per_block != 0;
  const Interval interval{operation.start_time, operation.end_time};
  return operation.outcome == Outcome::failure &&
         ((needs_data && overlaps_any(history.read_error_periods, interval)) ||
          (operation.kind != OperationKind::flush &&
           overlaps_any(history.metadata_error_periods, interval)));
}

// Returns the time within `window` that any of `intervals`, which are ordered by start, covers.
Duration measure_union(const std::vector<Interval>& intervals, Interval window) {
  Duration total{};
  for (const Interval& interval : intervals) {
    const Duration end = std::min(interval.end, window.end);
    total += std::max<Duration>(end - std::max(interval.start, window.start), 0s);
    window.start = std::max(window.start, end);
  }
  return total;
}

// Returns whether a fence was proposed in `period`, right after `host` had been silent for about
// the default fence_timeout of 1.5 s.
bool has_timeout_after_silence(const History& history, size_t host, Interval period) {
  constexpr Duration min_silence = 1s;
  constexpr Duration window = 2500ms;
  return std::ranges::any_of(history.fence_timeout_times, [&](Duration time) {
    return period.overlaps({time, time}) &&
           measure_union(history.hosts[host].silences, {time - window, time}) >= min_silence;
  });
}

}  // namespace

std::optional<Violation> check_data_origin(const History& history) {
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    for (size_t offset = 0; offset < operation.values.size(); ++offset) {
      const CellValue value = operation.values[offset];
      if (value == corrupt_value || value == foreign_value) {
        return report_operation(
            history, "P8",
            fmt::format("cell {} has {}", format_cell(operation.cells.begin + offset),
                        format_value(value)),
            index);
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_block_atomicity(const History& history) {
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& read = history.operations[index];
    for (CellIndex first = read.cells.begin; first < read.cells.begin + read.values.size();
         ++first) {
      const CellIndex block_end = CellRange::make_blocks(first / cells_per_block).end;
      for (CellIndex second = first + 1; second < std::min(block_end, read.cells.end); ++second) {
        if (is_torn(history, read, first, second) || is_torn(history, read, second, first)) {
          return Violation{"P6",
                           fmt::format("torn block at cells {} and {}: {}", format_cell(first),
                                       format_cell(second), history.describe_operation(index)),
                           {history.describe_operation(read.values[first - read.cells.begin]),
                            history.describe_operation(read.values[second - read.cells.begin])}};
        }
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_disk_sizes(const History& history) {
  for (size_t index = 0; index < history.connections.size(); ++index) {
    const ConnectionRecord& connection = history.connections[index];
    if (connection.outcome == Outcome::success && !is_size_possible(history, connection)) {
      return Violation{"size", fmt::format("an open reported {} cells: {}", connection.cell_count,
                                           history.describe_connection(index))};
    }
  }
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (operation.outcome == Outcome::success && is_size_outdated(history, operation)) {
      return report_operation(history, "size", "an open disk was shrunk or deleted", index);
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_leases(const History& history) {
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (operation.outcome != Outcome::success) {
      continue;
    }
    const EpochRecord& epoch = history.get_epoch(operation);
    if (operation.start_time > epoch.end_time) {
      return report_operation(history, "P3", "a request sent after the epoch bump succeeded",
                              index);
    }
    if (!overlaps_any(history.hosts[epoch.host].possible_leases,
                      {operation.start_time, operation.end_time})) {
      return report_operation(history, "P4", "a request succeeded without a lease", index);
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_stale_clients(const History& history) {
  std::vector<size_t> stale_epochs(history.clients.size(), SIZE_MAX);
  for (const ConnectionRecord& connection : history.connections) {
    if (connection.outcome == Outcome::success && !connection.is_closed_by_client) {
      const EpochRecord& epoch = history.epochs[connection.epoch];
      if (epoch.is_fenced && !epoch.is_stop_requested) {
        stale_epochs[connection.client] =
            std::min(stale_epochs[connection.client], connection.epoch);
      }
    }
  }
  std::vector<Duration> failure_times(history.clients.size(), never);
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    const ConnectionRecord& connection = history.connections[operation.connection];
    Duration& failure_time = failure_times[connection.client];
    if (operation.outcome == Outcome::success &&
        (connection.epoch > stale_epochs[connection.client] ||
         operation.start_time > failure_time)) {
      return report_operation(history, "P7", "a stale client succeeded", index);
    }
    if (operation.outcome == Outcome::failure && !may_have_read_error(history, operation) &&
        !may_have_timed_out(history, operation)) {
      failure_time = std::min(failure_time, operation.end_time);
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_hosts_after_rollback(const History& history) {
  for (size_t index = 0; index < history.epochs.size(); ++index) {
    const size_t volume_epoch = history.get_volume_epoch(index);
    for (const ConnectionRecord& connection : history.connections) {
      if (connection.outcome == Outcome::success &&
          connection.answer_time < history.epochs[index].end_time &&
          history.get_volume_epoch(connection.epoch) > volume_epoch) {
        return Violation{"I23", "a disk was opened after a rollback, before the end of " +
                                    history.describe_epoch(index)};
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_clients_after_rollback(const History& history) {
  // A host forgets a client that closes its connection itself.
  std::vector<size_t> first_volume_epochs(history.clients.size(), SIZE_MAX);
  std::vector<bool> is_stale(history.connections.size());
  for (size_t index = 0; index < history.connections.size(); ++index) {
    const ConnectionRecord& connection = history.connections[index];
    if (connection.outcome == Outcome::success) {
      const size_t volume_epoch = history.get_volume_epoch(connection.epoch);
      size_t& first = first_volume_epochs[connection.client];
      is_stale[index] = first < volume_epoch;
      first = connection.is_closed_by_client ? SIZE_MAX : std::min(first, volume_epoch);
    }
  }
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (operation.outcome == Outcome::success && is_stale[operation.connection]) {
      return report_operation(history, "I23", "a client continued after a rollback", index);
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_errors(const History& history) {
  for (size_t index = 0; index < history.connections.size(); ++index) {
    const ConnectionRecord& connection = history.connections[index];
    // NBD has one reply for an export that is absent and for one that is unavailable.
    if (connection.outcome == Outcome::not_found && connection.has_read_error_message &&
        overlaps_any(history.metadata_error_periods,
                     {connection.connect_time, connection.answer_time})) {
      continue;
    }
    if (!is_outcome_justified(history, connection.outcome, history.clients[connection.client],
                              connection.answer_time)) {
      return Violation{"error",
                       "an open failed without cause: " + history.describe_connection(index),
                       describe_client(history, connection.client)};
    }
  }
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (may_have_read_error(history, operation)) {
      continue;
    }
    const bool needs_no_space =
        operation.kind == OperationKind::read || operation.kind == OperationKind::flush;
    if ((operation.outcome == Outcome::no_space && needs_no_space) ||
        !is_outcome_justified(history, operation.outcome, history.get_client(operation),
                              operation.end_time)) {
      return report_operation(history, "error", "a request failed without cause", index);
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_fences(const History& history) {
  // A fault that ended shortly before can still delay the host's messages.
  constexpr Duration margin = 1s;
  // The join of an epoch can be requested, by a process that then dies, as soon as the previous
  // epoch has ended.
  std::vector<Duration> previous_end_times(history.hosts.size());
  for (size_t index = 0; index < history.epochs.size(); ++index) {
    const EpochRecord& epoch = history.epochs[index];
    const Duration join_time = std::exchange(previous_end_times[epoch.host], epoch.end_time);
    const Duration fencing_time = std::min(epoch.fencing_time, epoch.end_time);
    const bool has_served = std::ranges::any_of(history.connections, [&](const auto& connection) {
      return connection.outcome == Outcome::success && connection.epoch == index;
    });
    const Interval lifetime{has_served ? epoch.start_time : join_time - margin, fencing_time};
    const bool was_silent =
        overlaps_any(history.hosts[epoch.host].silences, {join_time - margin, fencing_time}) &&
        has_timeout_after_silence(history, epoch.host, {epoch.start_time, fencing_time});
    if (epoch.is_fenced && !has_rollback(history, {fencing_time, fencing_time}) &&
        !overlaps_any(history.hosts[epoch.host].disruptions, lifetime) && !was_silent) {
      return Violation{"fencing", "no fault justifies a fence: " + history.describe_epoch(index)};
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_history(const History& history) {
  for (const auto check :
       {check_data_origin, check_hosts_after_rollback, check_cell_linearizability,
        check_block_atomicity, check_disk_sizes, check_leases, check_stale_clients,
        check_clients_after_rollback, check_single_writer, check_takeover_reads, check_errors,
        check_attachment_errors, check_fences}) {
    if (auto violation = check(history)) {
      return violation;
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
