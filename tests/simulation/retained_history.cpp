#include "simulation/retained_history.h"

#include <algorithm>
#include <map>

namespace fencevol {
namespace {

// Returns the time before which the commits of the host epoch are all part of `volume_epoch`.
Duration compute_copy_time(const History& history, size_t epoch_index, size_t volume_epoch) {
  Duration time = never;
  for (size_t index = history.get_volume_epoch(epoch_index); index < volume_epoch; ++index) {
    time = std::min(time, history.rollbacks[index].copy_time);
  }
  return time;
}

std::vector<Retention> compute_retentions(const History& history, size_t volume_epoch) {
  std::vector<Retention> retentions(history.operations.size(), Retention::kept);
  // Of the last flush that ended before the copy time, by host epoch and disk.
  std::map<std::pair<size_t, size_t>, Duration> flush_start_times;
  for (size_t count = retentions.size(); count > 0; --count) {
    const OperationRecord& operation = history.operations[count - 1];
    const size_t epoch_index = history.get_epoch_index(operation);
    const EpochRecord& epoch = history.epochs[epoch_index];
    const Duration copy_time = compute_copy_time(history, epoch_index, volume_epoch);
    const bool is_before_copy =
        operation.outcome == Outcome::success && operation.end_time <= copy_time;
    Duration& flush_start_time =
        flush_start_times[{epoch_index, history.get_client(operation).disk}];
    Retention& retention = retentions[count - 1];
    if (history.get_volume_epoch(epoch_index) > volume_epoch) {
      retention = Retention::ignored;
    } else if (operation.kind == OperationKind::read) {
      retention = is_before_copy ? Retention::kept : Retention::ignored;
    } else if (operation.kind == OperationKind::flush) {
      flush_start_time = std::max(flush_start_time, is_before_copy ? operation.start_time : 0s);
    } else if (copy_time != never) {
      const bool is_saved =
          is_before_copy && (operation.is_fua || operation.end_time < flush_start_time ||
                             (!epoch.is_fenced && epoch.end_time < copy_time));
      retention = is_saved ? Retention::kept : Retention::uncertain;
    }
  }
  return retentions;
}

std::vector<std::vector<ZeroedTail>> compute_zeroed_tails(const History& history,
                                                          size_t volume_epoch) {
  const Duration start_time = volume_epoch == 0 ? 0s : history.rollbacks[volume_epoch - 1].time;
  std::vector<std::vector<ZeroedTail>> tails(history.disks.size());
  for (size_t disk = 0; disk < tails.size(); ++disk) {
    for (const TruncationRecord& truncation : history.disks[disk].truncations) {
      const bool may_be_discarded = history.may_be_discarded(truncation.get_interval(), start_time);
      // Only a rollback can restore a disk whose deletion has zeroed some blocks.
      if (!truncation.is_deletion() || may_be_discarded) {
        tails[disk].push_back({truncation.cell_count, truncation.get_interval(),
                               truncation.end_time != never && !may_be_discarded});
      }
    }
  }
  // An open that reports a smaller size proves a shrink.
  for (const ConnectionRecord& connection : history.connections) {
    if (connection.outcome == Outcome::success &&
        history.get_volume_epoch(connection.epoch) == volume_epoch) {
      const size_t disk = history.clients[connection.client].disk;
      if (connection.cell_count < count_cells(history.disks[disk].size)) {
        tails[disk].push_back(
            {connection.cell_count, {connection.connect_time, connection.answer_time}, true});
      }
    }
  }
  return tails;
}

}  // namespace

RetainedHistory compute_retained_history(const History& history, size_t volume_epoch) {
  return {compute_retentions(history, volume_epoch), compute_zeroed_tails(history, volume_epoch)};
}

}  // namespace fencevol
