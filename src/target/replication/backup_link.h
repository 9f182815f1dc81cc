// The primary's end of its session with one other replica.
#pragma once

#include <deque>

#include "target/replication/backup_health.h"
#include "target/replication/resync/resync_planner.h"
#include "target/replication/resync/resync_source.h"

namespace fencevol {

// Kept until it is committed, for a link that reconnects or finishes a resync.
struct UncommittedRecord {
  AppendRecord& get_append() { return std::get<AppendRecord>(message); }

  PeerRequest message;  // An AppendRecord that refers to `data`.
  Bytes data;
};

// What the primary shares with its links.
struct ShippingState {
  std::deque<UncommittedRecord> records;  // Consecutive, up to the end of the log.
  bool is_log_committed = false;          // The StartEpoch record is committed.
};

class BackupLink {
 public:
  // Calls `on_acknowledgement` when the commit limit may have changed.
  BackupLink(ReplicaCore& core, BlockRepairer& repairer, const ShippingState& shipping,
             TargetId peer, Callback<> on_acknowledgement);

  ~BackupLink();

  TargetId get_peer() const { return peer_; }
  TimePoint get_last_contact() const { return health_.get_last_contact(); }
  Incarnation get_peer_incarnation() const { return peer_incarnation_; }

  // I12, I15: the peer is in sync, or may become so by a request that no view has settled.
  bool is_required() const { return is_required_; }
  // The highest LSN that this peer allows the primary to commit.
  Lsn get_commit_limit() const;
  // As PrimaryLog::get_block_interval(), for this peer.
  BlockInterval get_block_interval() const {
    return resync_ && !is_rejoin_deferred() ? resync_->get_block_interval() : BlockInterval{};
  }
  // The peer is in sync, responsive and not stopping since that time.
  std::optional<TimePoint> get_stable_since() const;
  // As Acknowledgement::accepts_hand_over.
  bool accepts_hand_over() const { return accepts_hand_over_; }
  // ShardStore::get_data_capacity() of the peer, when it last answered a PeerHello.
  std::optional<uint64_t> get_data_capacity() const { return data_capacity_; }
  // The request to the monitors that the state of the link calls for.
  std::optional<ShardChange> get_change() const;

  const EraseGuard& get_erase_guard() const { return erase_guard_; }
  // Why the peer's resync waits for this target. Usually empty.
  std::string describe_wait() const;
  // See ResyncSource.
  std::vector<BlockSet> abandon_unreadable_blocks();

  // ShardStore::get_quota_limit() of the peer, at its last acknowledgement.
  uint64_t get_quota_limit() const { return quota_limit_; }

  void ship_record(const UncommittedRecord& record);
  void on_record_committed(const AppendRecord& record);
  void on_revision_change();
  void on_tick();
  // Suspends or ends the copy phase if that is due. Not called while records are being committed.
  void update_copy();

  // Passes the peer's digest at the current committed position to `done`.
  void request_digest(Callback<Result<ReplicaDigest>> done);

 private:
  enum class State : uint8_t { disconnected, greeting, copying, streaming };

  void open_connection();
  void close_connection(const Error& error);
  void on_connection_failure(const Error& error);
  void fail_digest_requests(const Error& error);
  void on_reply(const PeerReply& reply);
  void on_status(const ReplicaStatus& status);
  void on_acknowledgement(const Acknowledgement& acknowledgement);
  bool can_resume(const ReplicaStatus& status) const;
  void start_copy(const ReplicaStatus& status, ResyncPlan plan);
  void start_streaming(Lsn peer_lsn);
  void send_keepalive();
  // The copy follows the writes, but does not end, because the peer is slow.
  bool is_rejoin_deferred() const;
  Lsn get_committed_lsn() const { return core_.store.get_committed_state().position.lsn; }

  ReplicaCore& core_;
  BlockRepairer& repairer_;
  const ShippingState& shipping_;
  const TargetId peer_;
  Callback<> on_acknowledgement_;
  BackupHealth health_;
  EraseGuard erase_guard_;
  ResyncPlanner planner_;

  State state_ = State::disconnected;
  std::unique_ptr<Connection<Result<PeerReply>, PeerRequest>> connection_;
  std::optional<BacklogLimiter> limiter_;  // Until the fail-back after the resync has had its time.
  std::unique_ptr<ResyncSource> resync_;   // From BeginResync until the peer is required.
  std::deque<Callback<Result<ReplicaDigest>>> digest_handlers_;

  bool is_required_;
  Incarnation peer_incarnation_{};
  uint64_t peer_generation_ = 0;  // When the connection was opened.
  Lsn acknowledged_lsn_ = 0;
  // I22: covers every floor that was requested before commits waited for the joiner. The monitors
  // promote no target below the floor.
  Lsn join_lsn_ = 0;
  CopyProgress acknowledged_progress_;
  uint64_t quota_limit_ = 0;
  bool is_peer_stopping_ = false;
  bool was_peer_slow_ = false;  // At the last tick.
  bool accepts_hand_over_ = false;
  std::optional<uint64_t> data_capacity_;
  TimePoint connect_time_;
  TimePoint stable_since_;
};

}  // namespace fencevol
