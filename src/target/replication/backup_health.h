// Decides, from what a BackupLink observes, whether its peer has failed.
#pragma once

#include "target/replication/replica_core.h"

namespace fencevol {

class BackupHealth {
 public:
  explicit BackupHealth(const ReplicaCore& core) : core_(core) {}

  std::optional<ExclusionReason> get_failure() const;
  TimePoint get_last_contact() const { return last_contact_; }
  TimePoint get_last_progress() const { return last_progress_; }
  bool is_unreachable() const { return failure_count_ >= unreachable_failure_count; }

  void record_contact() { last_contact_ = core_.get_time(); }
  // The last message has shown progress.
  void record_progress() { last_progress_ = last_contact_; }
  // No commit waits for the peer.
  void record_idle_time(TimePoint now) { last_progress_ = now; }
  // `is_required`: commits wait for the peer. `has_uncommitted_records` describes this log.
  void record_acknowledgement(const Acknowledgement& acknowledgement, bool is_required,
                              bool has_uncommitted_records);
  void record_connection_failure();
  void record_disconnect();
  // The peer could not store a record while it was required.
  void record_full_store() { is_full_ = true; }
  void set_log_incompatible(bool is_incompatible) { is_log_incompatible_ = is_incompatible; }
  void record_exclusion() { is_log_incompatible_ = is_full_ = false; }

 private:
  // The lost connection and one immediate reconnect.
  static constexpr int unreachable_failure_count = 2;

  bool is_stalled() const;
  bool are_both_stores_blocked(std::optional<Duration> peer_stall) const;

  const ReplicaCore& core_;
  int failure_count_ = 0;  // Connections lost since the last acknowledgement.
  bool is_log_incompatible_ = false;
  bool is_full_ = false;
  Duration disk_stall_{};
  uint64_t log_sequence_ = 0;
  TimePoint last_contact_ = core_.get_time();
  TimePoint last_progress_ = last_contact_;
};

}  // namespace fencevol
