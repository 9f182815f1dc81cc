// Every write has a unique value, so each read names its write. A write and its reads form a group,
// which a linearization must keep together. Group A must precede group B if an operation of A ends
// before one of B starts, and a cell is linearizable exactly if no two groups must each precede the
// other (Gibbons and Korach). Zeros are not unique: a read of zeros passes if it can join the group
// of any one operation that wrote zeros.
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/units.h"
#include "simulation/checkers.h"
#include "simulation/retained_history.h"
#include "simulation/single_writer_checker.h"

namespace fencevol {
namespace {

constexpr size_t no_index = SIZE_MAX;

// What the history says about one write, zero or trim, whatever the cell.
struct WriteFacts {
  Duration latest_effect_time{};
  bool may_be_lost = false;
};

std::vector<WriteFacts> compute_write_facts(const History& history,
                                            const RetainedHistory& retained) {
  std::map<std::pair<size_t, size_t>, Duration> last_flush_starts;  // By epoch and disk.
  std::vector<size_t> last_successful_epochs(history.clients.size());
  for (const OperationRecord& operation : history.operations) {
    if (operation.outcome == Outcome::success) {
      const ConnectionRecord& connection = history.connections[operation.connection];
      last_successful_epochs[connection.client] = connection.epoch;
      if (operation.kind == OperationKind::flush) {
        last_flush_starts[{connection.epoch, history.get_client(operation).disk}] =
            operation.start_time;
      }
    }
  }
  const std::vector<Duration> takeover_times = compute_takeover_times(history);
  std::vector<WriteFacts> facts;
  facts.reserve(history.operations.size());
  for (const OperationRecord& operation : history.operations) {
    const ConnectionRecord& connection = history.connections[operation.connection];
    const size_t disk = history.get_client(operation).disk;
    const EpochRecord& epoch = history.get_epoch(operation);
    // A takeover commits the writes of a host that is not fenced, and ends those still running.
    const Duration takeover_time = takeover_times[operation.connection];
    // P7: a later success tells the client that its earlier writes were kept.
    const bool is_saved =
        operation.outcome == Outcome::success &&
        (operation.is_fua || operation.end_time < last_flush_starts[{connection.epoch, disk}] ||
         last_successful_epochs[connection.client] > connection.epoch ||
         takeover_time < std::min(epoch.fencing_time, epoch.end_time));
    const Duration latest_effect_time = std::min(history.compute_latest_effect_time(operation),
                                                 std::max(takeover_time, operation.start_time));
    const bool may_be_discarded = retained.operations[facts.size()] == Retention::uncertain;
    facts.push_back({latest_effect_time, (epoch.is_fenced && !is_saved) || may_be_discarded});
  }
  return facts;
}

struct Group {
  size_t write = no_index;  // None for the initial zeros, and for those of a shrink.
  const ZeroedTail* shrink = nullptr;
  Duration write_start_time = Duration::min();
  std::vector<size_t> reads;
  Duration earliest_end = Duration::min();
  Duration latest_start = Duration::min();
  size_t losing_epoch = no_index;  // The epoch whose bump may undo the write.
};

class CellChecker {
 public:
  CellChecker(const History& history, const std::vector<WriteFacts>& facts,
              const std::vector<ZeroedTail>& zeroed_tails, CellIndex cell,
              const std::vector<size_t>& operations)
      : history_(history),
        facts_(facts),
        zeroed_tails_(zeroed_tails),
        cell_(cell),
        operations_(operations) {}

  std::optional<Violation> check_cell() {
    if (auto violation = build_groups()) {
      return violation;
    }
    for (const Group& group : groups_) {
      if (const Group* other = find_conflict(group)) {
        return report_conflict(group, *other);
      }
    }
    for (const Group& group : zero_groups_) {
      if (is_acknowledged(group)) {
        if (const Group* other = find_conflict(group)) {
          return report_conflict(group, *other);
        }
      }
    }
    for (const size_t read : zero_reads_) {
      if (auto violation = check_zero_read(read)) {
        return violation;
      }
    }
    return std::nullopt;
  }

 private:
  CellValue get_read_value(const OperationRecord& read) const {
    return read.values[cell_ - read.cells.begin];
  }

  bool is_acknowledged(const Group& group) const {
    return group.write != no_index ? history_.operations[group.write].outcome == Outcome::success
                                   : group.shrink != nullptr && group.shrink->is_certain;
  }

  Group make_group(size_t write) const {
    const OperationRecord& operation = history_.operations[write];
    return {
        .write = write,
        .write_start_time = operation.start_time,
        .earliest_end = facts_[write].latest_effect_time,
        .latest_start = operation.start_time,
        .losing_epoch = facts_[write].may_be_lost ? history_.get_epoch_index(operation) : no_index};
  }

  void add_read(Group& group, size_t read) const {
    const OperationRecord& operation = history_.operations[read];
    group.reads.push_back(read);
    group.earliest_end = std::min(group.earliest_end, operation.end_time);
    group.latest_start = std::max(group.latest_start, operation.start_time);
    // I9: what another epoch has read is committed.
    if (history_.get_epoch_index(operation) != group.losing_epoch) {
      group.losing_epoch = no_index;
    }
  }

  std::optional<Violation> build_groups() {
    for (const size_t index : operations_) {
      const OperationKind kind = history_.operations[index].kind;
      if (kind == OperationKind::write) {
        groups_.push_back(make_group(index));
      } else if (kind != OperationKind::read) {
        zero_groups_.push_back(make_group(index));
      }
    }
    for (const ZeroedTail& tail : zeroed_tails_) {
      if (tail.first_cell <= cell_) {
        zero_groups_.push_back({.shrink = &tail,
                                .write_start_time = tail.interval.start,
                                .earliest_end = tail.interval.end,
                                .latest_start = tail.interval.start});
      }
    }
    for (const size_t index : operations_) {
      const OperationRecord& read = history_.operations[index];
      if (read.kind != OperationKind::read) {
        continue;
      }
      const CellValue value = get_read_value(read);
      if (value == zero_value) {
        zero_reads_.push_back(index);
        continue;
      }
      const auto group = std::ranges::lower_bound(groups_, value, {}, &Group::write);
      if (group == groups_.end() || group->write != value ||
          history_.operations[value].start_time > read.end_time) {
        return Violation{"P8", fmt::format("read #{} returned {}, which nobody had written to {}",
                                           index, format_value(value), describe_cell())};
      }
      add_read(*group, index);
    }
    // A write without success need not have taken effect.
    std::erase_if(groups_, [&](const Group& group) {
      return group.reads.empty() && !is_acknowledged(group);
    });
    std::ranges::sort(groups_, {}, &Group::earliest_end);
    for (const Group& group : groups_) {
      prefix_latest_starts_.push_back(
          prefix_latest_starts_.empty()
              ? group.latest_start
              : std::max(group.latest_start, prefix_latest_starts_.back()));
    }
    return std::nullopt;
  }

  bool must_precede(const Group& first, const Group& second) const {
    if (first.earliest_end >= second.latest_start) {
      return false;
    }
    if (first.losing_epoch == no_index || first.earliest_end < second.write_start_time) {
      return true;
    }
    // I5: only after the epoch bump may another epoch miss a lost write.
    return std::ranges::any_of(second.reads, [&](size_t index) {
      const OperationRecord& read = history_.operations[index];
      return first.earliest_end < read.start_time &&
             (history_.get_epoch_index(read) == first.losing_epoch ||
              read.end_time < history_.epochs[first.losing_epoch].end_time);
    });
  }

  const Group* find_conflict(const Group& group) const {
    size_t count = std::ranges::lower_bound(groups_, group.latest_start, {}, &Group::earliest_end) -
                   groups_.begin();
    for (; count > 0 && prefix_latest_starts_[count - 1] > group.earliest_end; --count) {
      const Group& other = groups_[count - 1];
      if (&other != &group && must_precede(group, other) && must_precede(other, group)) {
        return &other;
      }
    }
    return nullptr;
  }

  std::optional<Violation> check_zero_read(size_t read) const {
    std::optional<std::pair<Group, const Group*>> newest_conflict;
    for (Group group : zero_groups_ | std::views::reverse) {
      if (group.latest_start > history_.operations[read].end_time) {
        continue;
      }
      add_read(group, read);
      const Group* other = find_conflict(group);
      if (other == nullptr) {
        return std::nullopt;
      }
      if (!newest_conflict) {
        newest_conflict.emplace(std::move(group), other);
      }
    }
    return report_conflict(newest_conflict->first, *newest_conflict->second);
  }

  std::string describe_cell() const {
    const size_t disk = history_.get_client(history_.operations[operations_.front()]).disk;
    return fmt::format("cell {} of {}", format_cell(cell_), history_.disks[disk].name);
  }

  // Names the promise that fits best; the same history can break several.
  std::string classify_conflict(const Group& older, const Group& newer) const {
    if (newer.shrink != nullptr) {
      return "P8";
    }
    for (const size_t write : {older.write, newer.write}) {
      if (write != no_index && history_.operations[write].outcome != Outcome::success) {
        return history_.get_epoch(history_.operations[write]).is_fenced ? "P3" : "I7";
      }
    }
    if (older.write != no_index && newer.write != no_index && facts_[older.write].may_be_lost &&
        history_.operations[newer.write].start_time >
            history_.get_epoch(history_.operations[older.write]).end_time) {
      return "P5";
    }
    const bool is_any_fenced = std::ranges::any_of(history_.epochs, [&](const EpochRecord& epoch) {
      return epoch.fencing_time < older.latest_start;
    });
    return is_any_fenced ? "P1/P2" : "P2/P6";
  }

  Violation report_conflict(const Group& first, const Group& second) const {
    const bool is_first_older = first.earliest_end < second.earliest_end;
    const Group& older = is_first_older ? first : second;
    const Group& newer = is_first_older ? second : first;
    const auto name_group = [](const Group& group) {
      return group.shrink != nullptr   ? "the shrink at " + format_time(group.write_start_time)
             : group.write == no_index ? "the initial zeros"
                                       : fmt::format("#{}", group.write);
    };
    Violation violation{classify_conflict(older, newer),
                        fmt::format("{}: the value of {} was read after {} had replaced it",
                                    describe_cell(), name_group(older), name_group(newer))};
    std::set<size_t> epochs;
    const auto last_read = std::ranges::find_if(older.reads, [&](size_t read) {
      return history_.operations[read].start_time > newer.earliest_end;
    });
    const size_t last_index = std::max(last_read == older.reads.end() ? 0 : *last_read,
                                       newer.reads.empty() ? newer.write : newer.reads.front());
    for (const size_t index : select_context(older, newer, last_index)) {
      const OperationRecord& operation = history_.operations[index];
      epochs.insert(history_.get_epoch_index(operation));
      violation.details.push_back(history_.describe_operation(index));
      if (operation.kind == OperationKind::read) {
        violation.details.back() += " -> " + format_value(get_read_value(operation));
      } else if (facts_[index].may_be_lost) {
        violation.details.back() += " (not saved)";
      }
    }
    for (const size_t epoch : epochs) {
      violation.details.push_back(history_.describe_epoch(epoch));
    }
    return violation;
  }

  // Returns the two writes, and the cell's operations around `last_index`.
  std::set<size_t> select_context(const Group& older, const Group& newer, size_t last_index) const {
    std::set<size_t> indexes{older.write, newer.write};
    indexes.erase(no_index);
    const size_t position = std::ranges::lower_bound(operations_, last_index) - operations_.begin();
    for (size_t index = position - std::min<size_t>(position, 16);
         index < std::min(position + 3, operations_.size()); ++index) {
      indexes.insert(operations_[index]);
    }
    return indexes;
  }

  const History& history_;
  const std::vector<WriteFacts>& facts_;
  const std::vector<ZeroedTail>& zeroed_tails_;
  const CellIndex cell_;
  const std::vector<size_t>& operations_;
  std::vector<Group> groups_;  // Of the writes of nonzero values, ordered by earliest_end.
  std::vector<Duration> prefix_latest_starts_;
  std::vector<Group> zero_groups_{Group{}};  // Without their reads.
  std::vector<size_t> zero_reads_;
};

using BlockOperations = std::map<std::pair<size_t, uint64_t>, std::vector<size_t>>;

// Returns the retained reads and writes of each block, by disk and block index. It omits the
// blocks in which every operation wrote or returned only zeros.
BlockOperations group_by_block(const History& history, const RetainedHistory& retained) {
  BlockOperations blocks;
  for (const OperationRecord& operation : history.operations) {
    const size_t disk = history.get_client(operation).disk;
    for (CellIndex cell = operation.cells.begin; cell < operation.cells.end; ++cell) {
      if (operation.kind == OperationKind::write ||
          (!operation.values.empty() &&
           operation.values[cell - operation.cells.begin] != zero_value)) {
        blocks.try_emplace({disk, cell / cells_per_block});
      }
    }
  }
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const OperationRecord& operation = history.operations[index];
    if (retained.operations[index] != Retention::ignored) {
      const size_t disk = history.get_client(operation).disk;
      const auto end =
          blocks.lower_bound({disk, divide_round_up(operation.cells.end, cells_per_block)});
      for (auto block = blocks.lower_bound({disk, operation.cells.begin / cells_per_block});
           block != end; ++block) {
        block->second.push_back(index);
      }
    }
  }
  return blocks;
}

std::optional<Violation> check_cells(const History& history, const RetainedHistory& retained) {
  const std::vector<WriteFacts> facts = compute_write_facts(history, retained);
  std::vector<size_t> cell_operations;
  for (const auto& [key, operations] : group_by_block(history, retained)) {
    const CellRange cells = CellRange::make_blocks(key.second);
    for (CellIndex cell = cells.begin; cell < cells.end; ++cell) {
      cell_operations.clear();
      bool is_read = false;
      for (const size_t index : operations) {
        if (history.operations[index].cells.contains(cell)) {
          cell_operations.push_back(index);
          is_read = is_read || history.operations[index].kind == OperationKind::read;
        }
      }
      if (!is_read) {
        continue;
      }
      if (auto violation =
              CellChecker(history, facts, retained.zeroed_tails[key.first], cell, cell_operations)
                  .check_cell()) {
        return violation;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Violation> check_cell_linearizability(const History& history) {
  for (size_t volume_epoch = 0; volume_epoch <= history.rollbacks.size(); ++volume_epoch) {
    std::optional<Violation> violation =
        check_cells(history, compute_retained_history(history, volume_epoch));
    if (violation && volume_epoch > 0) {
      const RollbackRecord& rollback = history.rollbacks[volume_epoch - 1];
      violation->message +=
          fmt::format(" ({} after the rollback at {} to the copy of {})", violation->promise,
                      format_time(rollback.time), format_time(rollback.copy_time));
      violation->promise = "I23";
    }
    if (violation) {
      return violation;
    }
  }
  return std::nullopt;
}

}  // namespace fencevol
