// A backup's or joiner's end of one session with the primary.
#pragma once

#include <deque>

#include "target/replication/peer_channel.h"
#include "target/replication/replica_core.h"
#include "target/replication/resync/restamped_extents.h"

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
  // The replica destroys a failed session, unless it lacks_space().
  const std::optional<Error>& get_error() const { return error_; }
  uint64_t get_resync_remaining_bytes() const { return resync_remaining_bytes_; }
  // The store has accepted a quota of the primary during this session.
  bool has_reserved_quota() const { return has_reserved_quota_; }
  // The error was sent to the primary, which closes the connection once it has received it.
  bool lacks_space() const { return error_ && error_->code == ErrorCode::no_space; }

  // This target has not reached the primary on a connection of its own, although it has tried.
  bool has_connection_failed() const { return can_connect_ == false; }

  void on_request(const PeerRequest& request);
  // Data is arriving. Sends an acknowledgement, unless the last one is recent.
  void acknowledge_backlog();
  void on_durable();

 private:
  enum class State : uint8_t {
    greeted,
    copying,
    installing,  // Records are appended, but the installed state is not durable yet.
    streaming,
  };

  Task<> probe_primary();
  void apply_request(const PeerRequest& request);
  Status resume_streaming();
  Status begin_resync(const BeginResync& order);
  Status continue_resync();
  void save_cursor(const ResyncCursor& cursor);
  void list_blocks(ExtentIndex start);
  void list_mapped_blocks(const ListMappedBlocks& request);
  Status copy_blocks(const CopyBlocks& copy);
  Status install_state(const ShardState& state);
  void replace_copy_from_memory(const ShardState& state);
  void stream_when_durable();
  Status append_record(const AppendRecord& record);
  Status compare_digest(Lsn committed_lsn);
  void on_keepalive(const Keepalive& keepalive);

  bool is_joiner() const { return !core_.view->is_fully_in_sync(core_.get_self()); }
  Status check_is_out_of_sync() const;
  Status reserve_quota(uint64_t block_count);
  Status reserve_copy_quota(const CopyBlocks& copy);
  void drop_restamped_extents(const CopyBlocks& copy);
  template <class Reply>
  Task<Result<Reply>> call_source(PeerRequest request);
  Task<> invalidate_outdated_blocks(std::vector<ExtentIndex> extents, Lsn source_lsn);
  Task<Status> invalidate_outdated_blocks_of_extent(ExtentIndex extent,
                                                    BlockChecksums source_checksums,
                                                    Lsn source_lsn);
  void report_progress_when_durable();
  void advance_commit(Lsn committed_lsn);
  void send_acknowledgement();
  void resume_requests();

  ReplicaCore& core_;
  ShardStore& store_;
  PeerServer& server_;
  const PeerConnectionId connection_id_;
  State state_ = State::greeted;
  std::optional<Error> error_;

  Lsn commit_mark_ = 0;
  TimePoint acknowledgement_time_ = core_.get_time();

  CopyProgress installed_progress_;
  CopyProgress durable_progress_;
  bool is_awaiting_durability_ = false;
  // The highest CopyBlocks::quota of the blocks that are not durable: those that the current wait
  // for durability covers, and the later ones.
  uint64_t awaited_copy_quota_ = 0;
  uint64_t later_copy_quota_ = 0;
  uint64_t resync_remaining_bytes_ = 0;
  uint64_t metadata_overflow_ = 0;  // See Keepalive.
  bool does_copy_fit_ = false;      // See Keepalive.
  bool has_reserved_quota_ = false;

  bool is_suspended_ = false;
  std::deque<Bytes> queued_requests_;  // Bounded by the source's window and backlog.
  std::optional<bool> can_connect_;
  LifetimeToken lifetime_;
  TaskScope tasks_;
};

}  // namespace fencevol
