#include "target/replication/resync/erase_guard.h"

#include "base/counters.h"

namespace fencevol {

// I3: a store that only reads as damaged may have the last intact copy of a block. The hellos
// continue meanwhile, so the resync starts as soon as that store opens.
void EraseGuard::update_format_verification(const ReplicaStatus& status, bool is_new_process,
                                            bool is_log_committed) {
  if (!status.has_damaged_store || is_new_process) {
    format_verifier_.reset();
  }
  if (status.has_damaged_store && is_log_committed && !format_verifier_) {
    format_verifier_.emplace(core_, repairer_);
  }
}

bool EraseGuard::is_peer_closing_intact_store() const {
  return core_.get_entry().is_in_sync(peer_) && core_.view->is_out_of_service(peer_) &&
         core_.view->get_target(peer_).store_condition == StoreCondition::lost;
}

// I3: the peer exits after its last exclusion. Until then it can supply blocks that are corrupt
// here.
void EraseGuard::update_exit_verification() {
  if (!is_peer_closing_intact_store()) {
    exit_verification_.reset();
  } else if (!exit_verification_) {
    exit_verification_ = std::make_unique<Verification>();
    exit_verification_->tasks.spawn(verify_before_exit(*exit_verification_));
  }
}

Task<> EraseGuard::verify_before_exit(Verification& verification) {
  co_await verify_common_blocks(core_, repairer_, core_.store.get_committed_state().position.lsn,
                                verification.unverified_blocks);
  verification.is_complete = true;
  core_.schedule_update();
}

bool EraseGuard::may_exclude_drained_peer() const {
  return !is_peer_closing_intact_store() || is_complete(exit_verification_);
}

// The verification is the last step, so that it misses as little later damage as possible.
void EraseGuard::update_replacement_verification() {
  if (core_.view->get_target(peer_).replacement_state != ReplacementState::due) {
    replacement_verifier_.reset();
  } else if (!replacement_verifier_) {
    increment_counter<"replication.verified_before_replacement">();
    replacement_verifier_.emplace(core_, repairer_);
  }
}

void EraseGuard::start_full_copy_verification(Lsn common_lsn) {
  increment_counter<"replication.verified_before_full_copy">();
  full_copy_verification_ = std::make_unique<Verification>();
  full_copy_verification_->tasks.spawn(
      verify_before_full_copy(*full_copy_verification_, common_lsn));
}

Task<> EraseGuard::verify_before_full_copy(Verification& verification, Lsn common_lsn) {
  co_await verify_common_blocks(core_, repairer_, common_lsn, verification.unverified_blocks);
  verification.is_complete = true;
}

void EraseGuard::expire_full_copy_verification() {
  if (may_copy_in_full()) {
    full_copy_verification_.reset();
  }
}

std::string EraseGuard::describe_wait() const {
  const std::string& name = core_.get_target_name(peer_);
  if (is_running(exit_verification_)) {
    return fmt::format("verifying its own copy before {} closes its lost store", name);
  }
  if (is_running(format_verifier_)) {
    std::string reason =
        fmt::format("verifying its own copy before the damaged store of {} is formatted", name);
    if (const UnverifiedBlocks& blocks = format_verifier_->get_unverified_blocks();
        !blocks.empty()) {
      reason += fmt::format(
          ", which waits until extent {} is readable or overwritten; repair that target's disk, "
          "move its store aside, or give the blocks up with `fencevol check --repair "
          "--allow-degraded`",
          blocks.begin()->first);
    }
    return reason;
  }
  if (is_running(full_copy_verification_)) {
    std::string reason = fmt::format("verifying its own copy before {} is copied in full", name);
    if (const UnverifiedBlocks& blocks = full_copy_verification_->unverified_blocks;
        !blocks.empty()) {
      reason += fmt::format(
          ", which waits until extent {} is readable on either target; keep both running, or give "
          "the blocks up with `fencevol check --repair --allow-degraded`",
          blocks.begin()->first);
    }
    return reason;
  }
  if (is_running(replacement_verifier_)) {
    std::string reason = fmt::format("verifying its own copy before a spare replaces {}", name);
    if (const UnverifiedBlocks& blocks = replacement_verifier_->get_unverified_blocks();
        !blocks.empty()) {
      reason += fmt::format(
          ", which waits until extent {} is readable or overwritten; start that target, or give "
          "the blocks up with `fencevol check --repair --allow-degraded`",
          blocks.begin()->first);
    }
    return reason;
  }
  return {};
}

std::vector<BlockSet> EraseGuard::abandon_unreadable_blocks() {
  std::vector<BlockSet> blocks;
  const auto add_blocks = [&blocks](const UnverifiedBlocks& abandoned) {
    for (const auto& [extent, mask] : abandoned) {
      blocks.push_back({extent, mask});
    }
  };
  for (std::optional<SoleCopyVerifier>* verifier : {&format_verifier_, &replacement_verifier_}) {
    if (*verifier) {
      add_blocks((*verifier)->abandon_blocks());
    }
  }
  if (full_copy_verification_) {
    add_blocks(std::exchange(full_copy_verification_->unverified_blocks, {}));
  }
  return blocks;
}

}  // namespace fencevol
