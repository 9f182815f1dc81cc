#include "bench/verify/private_disk_model.h"

#include <algorithm>
#include <set>

#include "base/check.h"

namespace fencevol::bench {

std::vector<SectorRange> list_ranges(const PrivateDiskSnapshot& snapshot,
                                     uint32_t max_sector_count) {
  std::vector<SectorRange> ranges;
  for (const auto& [block_index, versions] : snapshot.blocks) {
    const uint64_t first = block_index * sectors_per_block;
    if (ranges.empty() || ranges.back().get_end() != first ||
        ranges.back().count + sectors_per_block > max_sector_count) {
      ranges.push_back({first, 0});
    }
    ranges.back().count += sectors_per_block;
  }
  return ranges;
}

PrivateDiskModel::PrivateDiskModel(DiskContent content, const PrivateDiskSnapshot& snapshot)
    : content_(content),
      next_version_(snapshot.next_version),
      oldest_live_version_(snapshot.next_version) {
  blocks_.reserve(snapshot.blocks.size());
  for (const auto& [block_index, versions] : snapshot.blocks) {
    blocks_[block_index].versions = versions;
  }
}

template <class Visitor>
void PrivateDiskModel::for_each_sector(const SectorRange& range, Visitor visit) {
  for (uint64_t sector = range.first; sector < range.get_end();) {
    BlockState& block = blocks_[sector / sectors_per_block];
    const uint64_t block_end = (sector / sectors_per_block + 1) * sectors_per_block;
    for (; sector < std::min(range.get_end(), block_end); ++sector) {
      visit(block, block.versions[sector % sectors_per_block], sector - range.first);
    }
  }
}

void PrivateDiskModel::capture_initial_versions(Access& access) {
  access.initial_versions.resize(access.range.count);
  access.is_cold = false;
  for_each_sector(access.range, [&](BlockState& block, Version version, size_t index) {
    access.initial_versions[index] = version;
    access.is_cold |=
        std::exchange(block.host_change_count, host_change_count_) != host_change_count_;
  });
}

bool PrivateDiskModel::can_write(const SectorRange& range) const {
  return std::ranges::none_of(writes_in_flight_,
                              [&](const SectorRange& other) { return other.overlaps(range); });
}

void PrivateDiskModel::begin_write(Access& access, MutableByteView payload) {
  access.version = next_version_++;
  FENCEVOL_CHECK(next_version_ != 0, "the versions of a disk are exhausted");
  capture_initial_versions(access);
  writes_in_flight_.push_back(access.range);
  generate_payload(access, payload);
}

void PrivateDiskModel::generate_payload(const Access& access, MutableByteView payload) const {
  content_.generate_sectors(access.range.first, access.version, payload);
}

void PrivateDiskModel::complete_write(Access& access) {
  *std::ranges::find(writes_in_flight_, access.range) = writes_in_flight_.back();
  writes_in_flight_.pop_back();
  for_each_sector(access.range,
                  [&](BlockState&, Version& version, size_t) { version = access.version; });
  if (!is_recovery_enabled_) {
    return;
  }
  unsaved_writes_.push_back(access);
  if (access.is_fua) {
    // The write is saved, so no undo may restore an older version of its sectors.
    for (Access& write : unsaved_writes_) {
      for (uint64_t sector = std::max(write.range.first, access.range.first);
           sector < std::min(write.range.get_end(), access.range.get_end()); ++sector) {
        write.initial_versions[sector - write.range.first] = access.version;
      }
    }
  }
}

void PrivateDiskModel::begin_read(Access& access) {
  capture_initial_versions(access);
}

Status PrivateDiskModel::complete_read(const Access& access, ByteView data) {
  Status status;
  for_each_sector(access.range, [&](BlockState&, Version& known_version, size_t index) {
    const uint64_t sector = access.range.first + index;
    const Version expected = access.initial_versions[index];
    const Result<Version> actual =
        content_.decode_version(sector, data.subspan(index * sector_size, sector_size));
    if (!status || actual == expected) {
      return;
    }
    if (!actual) {
      status = forward_error(actual);
    } else if (*actual < expected) {
      status = make_error(ErrorCode::corruption,
                          "stale data: sector {} holds version {}, expected version {}", sector,
                          *actual, expected);
    } else if (*actual < oldest_live_version_ || *actual >= next_version_) {
      status = make_error(ErrorCode::corruption,
                          "late write: sector {} holds version {}, which was lost or belongs to "
                          "another run; expected version {}",
                          sector, *actual, expected);
    } else {
      known_version = std::max(known_version, *actual);
    }
  });
  return status;
}

void PrivateDiskModel::begin_flush(Access& access) {
  access.position = saved_write_count_ + unsaved_writes_.size();
}

Status PrivateDiskModel::complete_flush(const Access& access) {
  for (; saved_write_count_ < access.position; ++saved_write_count_) {
    unsaved_writes_.pop_front();
  }
  return {};
}

// Undoing the unsaved writes leaves each sector at its saved version. The ordinary read check then
// accepts exactly that version and those of the unsaved writes.
std::vector<SectorRange> PrivateDiskModel::begin_recovery(std::vector<Access> unanswered) {
  FENCEVOL_CHECK(is_recovery_enabled_);
  undone_writes_ = unsaved_writes_;
  for (Access& access : unanswered) {
    if (access.command == Command::write) {
      unsaved_writes_.push_back(std::move(access));
    }
  }
  writes_in_flight_.clear();
  std::set<SectorRange> ranges;
  for (; !unsaved_writes_.empty(); unsaved_writes_.pop_back()) {
    const Access& write = unsaved_writes_.back();
    for_each_sector(write.range, [&](BlockState&, Version& version, size_t index) {
      version = write.initial_versions[index];
    });
    ranges.insert(write.range);
  }
  return {ranges.begin(), ranges.end()};
}

bool PrivateDiskModel::complete_recovery() {
  bool has_lost_write = false;
  for (const Access& write : std::exchange(undone_writes_, {})) {
    for_each_sector(write.range, [&](BlockState&, Version version, size_t) {
      has_lost_write |= version < write.version;
    });
  }
  oldest_live_version_ = next_version_;
  is_recovery_enabled_ = false;
  return has_lost_write;
}

PrivateDiskSnapshot PrivateDiskModel::take_snapshot() const {
  FENCEVOL_CHECK(writes_in_flight_.empty());
  PrivateDiskSnapshot snapshot{.next_version = next_version_};
  snapshot.blocks.reserve(blocks_.size());
  for (const auto& [block_index, block] : blocks_) {
    snapshot.blocks.emplace_back(block_index, block.versions);
  }
  std::ranges::sort(snapshot.blocks);
  return snapshot;
}

uint64_t PrivateDiskModel::count_blocks_written_since(Version version) const {
  return std::count_if(blocks_.begin(), blocks_.end(), [version](const auto& entry) {
    return std::ranges::max(entry.second.versions) >= version;
  });
}

}  // namespace fencevol::bench
