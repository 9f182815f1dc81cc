// A backup's or joiner's end of one session with the primary.
#pragma once

#include <deque>

#include "replication/peer_channel.h"
#include "replication/replica_core.h"

namespace fencevol {

// The replica destroys the session when it adopts another shard epoch, so nothing is acknowledged
// to a replaced primary (I12).
class BackupSession {
 public:
  // Answers the PeerHello that arrived on `connection_id`.
  BackupSession(ReplicaCore& core, PeerServer& server, PeerConnectionId connection_id);
  ~BackupSession();

  PeerConnectionId get_connection_id() const { return connection_id_; }
  bool is_streaming() const { return state_ == State::streaming; }
  // The replica destroys a failed session.
  const std::optional<Error>& get_error() const { return error_; }
  uint64_t get_resync_remaining_bytes() const { return resync_remaining_bytes_; }
  // The part of the primary's quota, in blocks, that this store cannot set aside.
  uint64_t get_quota_shortfall() const {
    return quota_request_.block_count - quota_answer_.block_count;
  }

  void on_request(const PeerRequest& request);
  void on_durable();

 private:
  enum class State : uint8_t {
    greeted,
    copying,
    installing,  // Records are appended, but the installed state is not durable yet.
    streaming,
  };

  void apply_request(const PeerRequest& request);
  Status resume_streaming();
  Status begin_resync(Lsn base_lsn);
  Status copy_blocks(const CopyBlocks& copy);
  Status install_state(const ShardState& state);
  Status append_record(const AppendRecord& record);
  Status compare_digest(Lsn committed_lsn);
  void on_keepalive(const Keepalive& keepalive);

  bool reserve_space(const CopyBlocks& copy);
  void report_progress_when_durable();
  void advance_commit(Lsn committed_lsn);
  void send_acknowledgement();
  void suspend_requests_until_durable();
  void resume_requests();

  ReplicaCore& core_;
  ShardStore& store_;
  PeerServer& server_;
  const PeerConnectionId connection_id_;
  State state_ = State::greeted;
  std::optional<Error> error_;

  Lsn commit_mark_ = 0;
  QuotaRequest quota_request_;
  QuotaRequest quota_answer_;
  TimePoint acknowledgement_time_ = core_.get_time();

  CopyProgress installed_progress_;
  CopyProgress durable_progress_;
  bool is_awaiting_durability_ = false;
  bool is_retrying_copy_ = false;
  uint64_t resync_remaining_bytes_ = 0;

  bool is_suspended_ = false;
  std::deque<Bytes> queued_requests_;  // Bounded by the source's window and backlog.
  LifetimeToken lifetime_;
};

}  // namespace fencevol
