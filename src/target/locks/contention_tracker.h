// Decides, from the conflicts of one data shard, which grants are widened and which blocks are in
// direct mode. Neither decision affects safety.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <memory>

#include "protocol/shard_messages.h"

namespace fencevol {

// A block enters direct mode at its third conflict, provided that no whole period passes without
// one. It leaves after a period in which it was not both written and used by several hosts, or in
// which its extent was almost only read.
class ContentionTracker {
 public:
  static constexpr Duration period = 250ms;

  explicit ContentionTracker(bool is_direct_mode_enabled)
      : is_direct_mode_enabled_(is_direct_mode_enabled) {}

  void record_conflict(const BlockSet& blocks);
  void record_direct_operation(HostId host, const BlockSet& blocks, LockMode mode);
  void finish_period();

  BlockMask get_direct_blocks(ExtentIndex extent) const;
  // False once hosts collide repeatedly in the extent, even on different blocks.
  bool allows_widening(ExtentIndex extent) const;
  bool is_idle() const { return extents_.empty(); }

 private:
  // What happened to an extent during the current period.
  struct Usage {
    BlockMask conflicted;
    BlockMask used;
    BlockMask used_by_several_hosts;
    BlockMask written;
    uint64_t read_count = 0;
    uint64_t write_count = 0;
  };

  struct Heat {
    BlockMask conflicted_once;
    BlockMask conflicted_twice;
    BlockMask direct;
    uint64_t conflict_count = 0;
    Usage usage;
    // The first host to use each direct block during the period.
    std::unique_ptr<std::array<HostId, blocks_per_extent>> first_users;
  };

  bool is_direct_mode_enabled_;
  boost::unordered_flat_map<ExtentIndex, Heat> extents_;
};

}  // namespace fencevol
