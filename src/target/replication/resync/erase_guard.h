// I3: verifies the primary's own copy before the peer's is erased, by a format, by the peer's exit
// or by a full copy. The peer may have the only intact copy of a block.
#pragma once

#include "target/replication/resync/copy_verifier.h"

namespace fencevol {

class EraseGuard {
 public:
  EraseGuard(ReplicaCore& core, BlockRepairer& repairer, TargetId peer)
      : core_(core), repairer_(repairer), peer_(peer) {}

  // `is_new_process`: another process of the peer has sent the previous status.
  void update_format_verification(const ReplicaStatus& status, bool is_new_process,
                                  bool is_log_committed);
  void cancel_format_verification() { format_verifier_.reset(); }
  bool may_format_store() const { return is_complete(format_verifier_); }

  // Called at each tick.
  void update_exit_verification();
  bool may_exclude_drained_peer() const;

  // Called at each tick. A spare retires the peer's copy, which may have the only intact block.
  void update_replacement_verification();
  bool may_replace_peer() const { return is_complete(replacement_verifier_); }
  bool is_preparing_resync() const {
    return is_running(format_verifier_) || is_running(full_copy_verification_);
  }

  void start_full_copy_verification(Lsn common_lsn);
  bool is_verifying_for_full_copy() const { return is_running(full_copy_verification_); }
  bool may_copy_in_full() const { return is_complete(full_copy_verification_); }
  // A complete verification serves one session.
  void expire_full_copy_verification();

  // Empty unless a verification is running.
  std::string describe_wait() const;
  // Gives up, and returns, the blocks that a verification waits for.
  std::vector<BlockSet> abandon_unreadable_blocks();

 private:
  struct Verification {
    bool is_complete = false;
    UnverifiedBlocks unverified_blocks;
    TaskScope tasks;
  };
  using VerificationPointer = std::unique_ptr<Verification>;

  static bool is_running(const VerificationPointer& verification) {
    return verification && !verification->is_complete;
  }
  static bool is_complete(const VerificationPointer& verification) {
    return verification && verification->is_complete;
  }
  static bool is_running(const std::optional<SoleCopyVerifier>& verifier) {
    return verifier && !verifier->is_verified();
  }
  static bool is_complete(const std::optional<SoleCopyVerifier>& verifier) {
    return verifier && verifier->is_verified();
  }

  bool is_peer_closing_intact_store() const;
  Task<> verify_before_exit(Verification& verification);
  Task<> verify_before_full_copy(Verification& verification, Lsn common_lsn);

  ReplicaCore& core_;
  BlockRepairer& repairer_;
  const TargetId peer_;
  std::optional<SoleCopyVerifier> format_verifier_;
  VerificationPointer exit_verification_;
  VerificationPointer full_copy_verification_;
  std::optional<SoleCopyVerifier> replacement_verifier_;
};

}  // namespace fencevol
