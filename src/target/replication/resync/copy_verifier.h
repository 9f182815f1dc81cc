// Precedes a full copy, after which no log position proves the version of a joiner's block, and the
// format of a joiner's damaged store.
#pragma once

#include "target/replication/repair/block_repairer.h"

namespace fencevol {

using UnverifiedBlocks = std::map<ExtentIndex, BlockMask>;

// Reads from the disk every block that has not changed after `common_lsn`, and repairs it from the
// peer if necessary. Returns once each is intact, or is known to have no intact copy on the peer.
// After one attempt for every extent, `unverified` holds the blocks whose reads are being repeated.
// The caller may clear it to give them up.
Task<> verify_common_blocks(ReplicaCore& core, BlockRepairer& repairer, Lsn common_lsn,
                            UnverifiedBlocks& unverified);

// The same for a peer that cannot supply a block. It continues while the object exists, because a
// block can be damaged after its verification: it adds the damage that other reads find, and
// repeats its pass.
class SoleCopyVerifier {
 public:
  SoleCopyVerifier(ReplicaCore& core, BlockRepairer& repairer);

  // Whether a pass has ended, and every block is intact, recorded as lost, or given up.
  bool is_verified() const { return has_ended_pass_ && unverified_.empty(); }
  const UnverifiedBlocks& get_unverified_blocks() const { return unverified_; }
  // Gives up, and returns, the unverified blocks.
  UnverifiedBlocks abandon_blocks();

 private:
  Task<> verify_repeatedly();
  void add_unverified_blocks(const BlockSet& blocks);

  ReplicaCore& core_;
  bool has_ended_pass_ = false;
  UnverifiedBlocks unverified_;
  UnverifiedBlocks abandoned_;
  LifetimeToken lifetime_;
  TaskScope tasks_;
};

}  // namespace fencevol
