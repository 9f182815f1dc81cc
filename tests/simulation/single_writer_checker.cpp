#include "simulation/single_writer_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace fencevol {
namespace {

bool modifies_disk(const OperationRecord& operation) {
  return operation.kind != OperationKind::read && operation.kind != OperationKind::flush;
}

// Returns from when the policy certainly applies in the volume epoch of `operation`.
Duration get_policy_start_time(const History& history, const OperationRecord& operation) {
  const DiskRecord& disk = history.disks[history.get_client(operation).disk];
  return history.may_be_discarded({disk.policy_request_time, disk.policy_start_time},
                                  history.get_epoch(operation).start_time)
             ? never
             : disk.policy_start_time;
}

// Returns, for each connection, the time by which the host had numbered its client. A client that
// closes its connection itself may count as new when it reconnects.
std::vector<Duration> compute_latest_open_times(const History& history) {
  std::vector<Duration> open_times(history.connections.size(), never);
  std::vector<Duration> retained_times(history.clients.size(), never);
  for (size_t index = 0; index < history.connections.size(); ++index) {
    const ConnectionRecord& connection = history.connections[index];
    if (connection.outcome == Outcome::success) {
      Duration& retained_time = retained_times[connection.client];
      open_times[index] = std::min(retained_time, connection.answer_time);
      retained_time = connection.is_closed_by_client ? never : open_times[index];
    }
  }
  return open_times;
}

// Returns whether `write` certainly changed a cell that `read` had returned, and remained.
bool is_overwritten(const History& history, const OperationRecord& read,
                    const OperationRecord& write) {
  const CellIndex cell = std::max(read.cells.begin, write.cells.begin);
  // A trim can restore zeros, and a fence can discard the write.
  return write.kind == OperationKind::write && write.outcome == Outcome::success &&
         write.start_time > read.end_time && read.cells.contains(cell) &&
         write.cells.contains(cell) && read.values[cell - read.cells.begin] != zero_value &&
         !history.get_epoch(write).is_fenced;
}

// Returns the index of a write by which an older client outdated `read`.
std::optional<size_t> find_outdating_write(const History& history, const OperationRecord& read) {
  const ClientRecord& reader = history.get_client(read);
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& write = history.operations[index];
    const ClientRecord& writer = history.get_client(write);
    if (writer.disk == reader.disk && &writer != &reader &&
        history.connections[write.connection].answer_time < reader.start_time &&
        is_overwritten(history, read, write)) {
      return index;
    }
  }
  return std::nullopt;
}

// Returns whether a write has succeeded on a connection that `client` still has at `time`.
bool is_connected_writer(const History& history, const ClientRecord& client, Duration time) {
  return std::ranges::any_of(history.operations, [&](const OperationRecord& operation) {
    return &history.get_client(operation) == &client && modifies_disk(operation) &&
           operation.outcome == Outcome::success && operation.end_time < time &&
           history.connections[operation.connection].close_time >= time;
  });
}

}  // namespace

std::vector<Duration> compute_takeover_times(const History& history) {
  std::vector<Duration> first_write_ends(history.clients.size(), never);
  for (const OperationRecord& operation : history.operations) {
    const size_t client = history.connections[operation.connection].client;
    if (modifies_disk(operation) && operation.outcome == Outcome::success &&
        operation.start_time > get_policy_start_time(history, operation)) {
      first_write_ends[client] = std::min(first_write_ends[client], operation.end_time);
    }
  }
  const std::vector<Duration> open_times = compute_latest_open_times(history);
  std::vector<Duration> takeover_times(history.connections.size(), never);
  for (size_t writer = 0; writer < history.clients.size(); ++writer) {
    const ClientRecord& newer = history.clients[writer];
    for (size_t index = 0; index < open_times.size() && first_write_ends[writer] != never;
         ++index) {
      const ClientRecord& older = history.clients[history.connections[index].client];
      if (older.disk == newer.disk && &older != &newer && open_times[index] < newer.start_time) {
        takeover_times[index] = std::min(takeover_times[index], first_write_ends[writer]);
      }
    }
  }
  return takeover_times;
}

bool may_be_superseded(const History& history, const ClientRecord& client, Duration time) {
  const auto first_write = std::ranges::find_if(history.operations, [&](const auto& operation) {
    return &history.get_client(operation) == &client && modifies_disk(operation);
  });
  if (history.disks[client.disk].policy_request_time > time ||
      first_write == history.operations.end() || first_write->start_time > time ||
      is_connected_writer(history, client, time)) {
    return false;
  }
  return std::ranges::any_of(history.operations, [&](const OperationRecord& operation) {
    const ClientRecord& other = history.get_client(operation);
    const ConnectionRecord& connection = history.connections[operation.connection];
    const EpochRecord& epoch = history.get_epoch(operation);
    const bool has_ended =
        (connection.is_closed_by_client && connection.close_time < client.start_time) ||
        (epoch.is_fenced && !epoch.is_stop_requested && epoch.end_time < first_write->start_time);
    return other.disk == client.disk && &other != &client && modifies_disk(operation) &&
           operation.start_time <= time &&
           (connection.answer_time >= client.start_time || !has_ended);
  });
}

bool may_have_timed_out(const History& history, const OperationRecord& write) {
  constexpr Duration min_wait_time = 29s;  // 30 s on a fast clock.
  const ClientRecord& client = history.get_client(write);
  return modifies_disk(write) && write.end_time < history.get_epoch(write).fencing_time &&
         std::ranges::any_of(history.operations,
                             [&](const OperationRecord& first) {
                               return first.connection == write.connection &&
                                      modifies_disk(first) &&
                                      first.start_time + min_wait_time <= write.end_time &&
                                      first.end_time >= write.start_time;
                             }) &&
         may_be_superseded(history, client, write.end_time);
}

bool may_have_outdated_reads(const History& history, const ClientRecord& client, Duration time) {
  Duration first_read_time = never;
  Duration last_other_write_time{};
  bool has_own_write = false;
  for (const OperationRecord& operation : history.operations) {
    const ClientRecord& other = history.get_client(operation);
    if (other.disk != client.disk || operation.start_time > time) {
      continue;
    }
    if (&other == &client) {
      has_own_write = has_own_write || modifies_disk(operation);
      if (operation.kind == OperationKind::read) {
        first_read_time = std::min(first_read_time, operation.start_time);
      }
    } else if (modifies_disk(operation)) {
      last_other_write_time =
          std::max(last_other_write_time, history.compute_latest_effect_time(operation));
    }
  }
  return history.disks[client.disk].policy_request_time <= time && has_own_write &&
         first_read_time != never && !is_connected_writer(history, client, time) &&
         last_other_write_time >= first_read_time;
}

std::optional<Violation> check_single_writer(const History& history) {
  const std::vector<Duration> takeover_times = compute_takeover_times(history);
  const auto is_late = [&](const OperationRecord& operation) {
    return operation.start_time > takeover_times[operation.connection];
  };
  const auto report = [&](const char* problem, size_t index) {
    const size_t connection = history.operations[index].connection;
    return Violation{
        "single-writer",
        fmt::format("{} after the takeover at {}: {}", problem,
                    format_time(takeover_times[connection]), history.describe_operation(index)),
        {history.describe_connection(connection)}};
  };
  std::vector<bool> has_written(history.connections.size());
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (operation.outcome != Outcome::success) {
      continue;
    }
    if (modifies_disk(operation)) {
      has_written[operation.connection] = true;
    }
    if (has_written[operation.connection] && is_late(operation)) {
      return report("a request of an older writer succeeded", index);
    }
    for (const CellValue value : operation.values) {
      if (value < history.operations.size() && is_late(history.operations[value])) {
        return report("a write of an older client was applied", value);
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_takeover_reads(const History& history) {
  std::vector<const OperationRecord*> first_writes(history.clients.size());
  for (const OperationRecord& operation : history.operations | std::views::reverse) {
    if (modifies_disk(operation)) {
      first_writes[history.connections[operation.connection].client] = &operation;
    }
  }
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& read = history.operations[index];
    const OperationRecord* first_write = first_writes[history.connections[read.connection].client];
    if (read.kind != OperationKind::read || read.outcome != Outcome::success ||
        first_write == nullptr || first_write->connection != read.connection ||
        first_write->outcome != Outcome::success ||
        std::min(read.start_time, first_write->start_time) < get_policy_start_time(history, read)) {
      continue;
    }
    if (const std::optional<size_t> write_index = find_outdating_write(history, read)) {
      return Violation{"single-writer",
                       "a client took the disk over after an outdated read: " +
                           history.describe_operation(index),
                       {history.describe_operation(*write_index)}};
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
