// The expected content of a disk that one client writes.
//
// Overlapping writes are never in flight together, so the versions of a sector take effect in
// ascending order. The model keeps the newest version that is known to have taken effect, through
// the reply to its write or to a read. A read may return that version or a newer one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <array>
#include <deque>

#include "bench/verify/disk_model.h"

namespace fencevol::bench {

using BlockVersions = std::array<Version, sectors_per_block>;

struct PrivateDiskSnapshot {
  Version next_version = 1;
  std::vector<std::pair<uint64_t, BlockVersions>> blocks;  // By ascending block index.
};

// Returns the blocks of `snapshot` as ascending ranges of at most `max_sector_count` sectors.
std::vector<SectorRange> list_ranges(const PrivateDiskSnapshot& snapshot,
                                     uint32_t max_sector_count);

class PrivateDiskModel final : public DiskModel {
 public:
  PrivateDiskModel(DiskContent content, const PrivateDiskSnapshot& snapshot);

  bool can_write(const SectorRange& range) const override;
  void begin_write(Access& access, MutableByteView payload) override;
  void generate_payload(const Access& access, MutableByteView payload) const override;
  void complete_write(Access& access) override;
  void begin_read(Access& access) override;
  Status complete_read(const Access& access, ByteView data) override;
  void begin_flush(Access& access) override;
  Status complete_flush(const Access& access) override;
  void enable_recovery() override { is_recovery_enabled_ = true; }
  std::vector<SectorRange> begin_recovery(std::vector<Access> unanswered) override;
  bool complete_recovery() override;
  void record_host_change() override { ++host_change_count_; }

  // Requires that no write is in flight.
  PrivateDiskSnapshot take_snapshot() const;

  Version get_next_version() const { return next_version_; }
  // Returns how many blocks hold a sector of `version` or a newer one.
  uint64_t count_blocks_written_since(Version version) const;

 private:
  struct BlockState {
    BlockVersions versions{};
    uint32_t host_change_count = 0;  // At its last access.
  };

  // Calls `visit(block, version, index in range)` for each sector of `range`.
  template <class Visitor>
  void for_each_sector(const SectorRange& range, Visitor visit);
  void capture_initial_versions(Access& access);

  DiskContent content_;
  boost::unordered_flat_map<uint64_t, BlockState> blocks_;
  Version next_version_;
  // An older write can no longer take effect.
  Version oldest_live_version_;
  std::vector<SectorRange> writes_in_flight_;
  uint32_t host_change_count_ = 0;

  bool is_recovery_enabled_ = false;
  // Completed writes that no flush has covered, in order of completion: an undo log.
  std::deque<Access> unsaved_writes_;
  uint64_t saved_write_count_ = 0;
  std::deque<Access> undone_writes_;  // The acknowledged ones, during a recovery.
};

}  // namespace fencevol::bench
