#include "bench/verify/shared_disk_model.h"

#include <algorithm>

namespace fencevol::bench {

SharedHistory::SharedHistory(DiskContent content, const SharedDiskSnapshot& snapshot)
    : content_(content), sectors_per_register_(snapshot.sectors_per_register) {
  for (const Version version : snapshot.versions) {
    registers_.emplace_back(version);
  }
}

std::vector<SectorRange> SharedHistory::list_registers() const {
  std::vector<SectorRange> ranges;
  ranges.reserve(registers_.size());
  for (size_t index = 0; index < registers_.size(); ++index) {
    ranges.push_back({index * sectors_per_register_, sectors_per_register_});
  }
  return ranges;
}

SharedDiskSnapshot SharedHistory::take_snapshot() {
  SharedDiskSnapshot snapshot{.sectors_per_register = sectors_per_register_};
  for (Register& entry : registers_) {
    const std::lock_guard lock(entry.mutex);
    snapshot.versions.push_back(entry.last_read_version);
  }
  return snapshot;
}

Status SharedHistory::get_violation() {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

Status SharedHistory::record_result(const Status& result) {
  if (result) {
    return {};
  }
  const std::lock_guard lock(status_mutex_);
  if (status_) {
    status_ = result;
    for (WriteCounts& counts : write_counts_) {
      counts.started_before_violation = counts.started;
    }
  }
  return get_proven_violation();
}

Status SharedHistory::record_flush(WriteCounts& counts, uint64_t covered_write_count) {
  const std::lock_guard lock(status_mutex_);
  counts.flushed = std::max(counts.flushed, covered_write_count);
  return get_proven_violation();
}

Status SharedHistory::get_proven_violation() const {
  const auto has_unflushed_write = [](const WriteCounts& counts) {
    return counts.flushed < counts.started_before_violation;
  };
  return status_ || std::ranges::any_of(write_counts_, has_unflushed_write) ? Status() : status_;
}

SharedHistory::WriteCounts& SharedHistory::add_client() {
  const std::lock_guard lock(status_mutex_);
  return write_counts_.emplace_back();
}

template <class User>
auto SharedDiskModel::use_register(const SectorRange& range, User use) {
  auto& entry = history_.registers_.at(range.first / history_.sectors_per_register_);
  const std::lock_guard lock(entry.mutex);
  return use(entry);
}

void SharedDiskModel::begin_write(Access& access, MutableByteView payload) {
  ++write_counts_.started;
  access.version = use_register(
      access.range, [&](auto& entry) { return entry.checker.begin_write(is_recovery_enabled_); });
  generate_payload(access, payload);
}

void SharedDiskModel::generate_payload(const Access& access, MutableByteView payload) const {
  history_.content_.generate_sectors(access.range.first, access.version, payload);
}

void SharedDiskModel::complete_write(Access& access) {
  ++completed_write_count_;
  use_register(access.range, [&](auto& entry) { entry.checker.complete_write(access.version); });
  if (is_recovery_enabled_) {
    unsaved_writes_.push_back(access);
  }
}

void SharedDiskModel::begin_read(Access& access) {
  access.position =
      use_register(access.range, [](auto& entry) { return entry.checker.begin_read(); });
}

Result<Version> SharedDiskModel::decode_register(const SectorRange& range, ByteView data) const {
  Version first_version = 0;
  for (size_t index = 0; index < range.count; ++index) {
    Result<Version> version = history_.content_.decode_version(
        range.first + index, data.subspan(index * sector_size, sector_size));
    if (!version) {
      return version;
    }
    if (index != 0 && *version != first_version) {
      return make_error(ErrorCode::corruption,
                        "torn block: sector {} holds version {} and sector {} holds version {}",
                        range.first, first_version, range.first + index, *version);
    }
    first_version = *version;
  }
  return first_version;
}

Status SharedDiskModel::complete_read(const Access& access, ByteView data) {
  const Result<Version> version = decode_register(access.range, data);
  if (!version) {
    return forward_error(version);
  }
  return history_.record_result(use_register(access.range, [&](auto& entry) {
    entry.last_read_version = *version;
    // I9: a write that another host has read is committed. Its own host reads it from the cache.
    return entry.checker.complete_read(access.position, *version, !is_recovery_enabled_);
  }));
}

void SharedDiskModel::begin_flush(Access& access) {
  access.position = saved_write_count_ + unsaved_writes_.size();
  access.covered_write_count = completed_write_count_;
}

Status SharedDiskModel::complete_flush(const Access& access) {
  Status status;
  for (; status && saved_write_count_ < access.position; ++saved_write_count_) {
    const Access& write = unsaved_writes_.front();
    status = use_register(write.range,
                          [&](auto& entry) { return entry.checker.confirm_write(write.version); });
    unsaved_writes_.pop_front();
  }
  return status.and_then(
      [&] { return history_.record_flush(write_counts_, access.covered_write_count); });
}

// The unsaved writes stay tentative. An unanswered one took effect before the fence, or never (P3).
std::vector<SectorRange> SharedDiskModel::begin_recovery(std::vector<Access> unanswered) {
  unsaved_writes_.clear();
  // The checkers accept the loss of tentative writes, so these explain no violation.
  completed_write_count_ = write_counts_.started;
  static_cast<void>(history_.record_flush(write_counts_, completed_write_count_));
  for (const Access& access : unanswered) {
    if (access.command == Command::write) {
      use_register(access.range,
                   [&](auto& entry) { entry.checker.complete_write(access.version); });
    } else if (access.command == Command::read) {
      use_register(access.range, [&](auto& entry) { entry.checker.cancel_read(access.position); });
    }
  }
  return {};
}

// Other clients overwrite the registers, so no read shows that nothing was lost.
bool SharedDiskModel::complete_recovery() {
  is_recovery_enabled_ = false;
  return true;
}

}  // namespace fencevol::bench
