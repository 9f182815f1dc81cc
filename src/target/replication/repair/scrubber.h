// Verifies the checksum of every block of a replica, and repairs the corrupt ones.
#pragma once

#include "runtime/loop/pacing.h"
#include "target/replication/repair/block_repairer.h"

namespace fencevol {

// Runs one paced pass after every `target.scrub_interval`, and further passes on demand.
class Scrubber {
 public:
  Scrubber(ReplicaCore& core, BlockRepairer& repairer);
  ~Scrubber() { core_.store.set_damage_handler(nullptr); }

  Task<ScrubReport> scrub_now();

 private:
  enum class Pace : uint8_t { background, immediate };

  Task<> run_background_passes();
  Task<> repair_reported_blocks();
  Task<ScrubReport> run_pass(Pace pace);
  // Returns the blocks that remain corrupt.
  Task<BlockMask> repair_blocks(BlockSet blocks);
  Task<Status> scrub_extent(ExtentIndex extent, Pace pace, ScrubReport& report);

  ReplicaCore& core_;
  BlockRepairer& repairer_;
  IdleDetector log_activity_;
  std::map<ExtentIndex, BlockMask> reported_blocks_;  // Damaged, as the store has found.
  Condition has_reported_blocks_;
  TaskScope tasks_;
};

}  // namespace fencevol
