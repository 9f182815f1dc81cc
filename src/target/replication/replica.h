// One target's replica of one shard. It follows the view through three roles:
//
//   Primary        the view names this process
//   BackupSession  the primary of the view's epoch is connected, to stream records or to resync
//   Recovery       in sync with no such session: after a restart, or after the primary failed
//
// Used on the loop of the shard's group only.
#pragma once

#include "target/replication/backup_session.h"
#include "target/replication/loop_delay_probe.h"
#include "target/replication/primary.h"
#include "target/replication/recovery/recovery.h"
#include "target/replication/repair/scrubber.h"

namespace fencevol {

class Replica {
 public:
  // The arguments that are references outlive the replica.
  Replica(const NodeContext& context, ShardId shard, ShardStore& store, PositionMarker marker,
          TargetMember& member, ShardConditions& conditions, FailBackGate& fail_back_gate,
          ShardServiceFactory create_service);

  // Starts to accept the connections of peers.
  Status start_listening();
  // Ignores a view that is not newer than the adopted one. The first comes from TargetMember.
  void adopt_view(ViewPointer view);
  // Drains the shard and hands it over if a peer can take it. `done` may be delayed indefinitely by
  // a stalled disk or by unreachable monitors; stopping without it is as safe as a crash.
  void shut_down(Callback<> done);

  // Passes nothing to `done` unless this target serves the shard.
  void compare_replicas(Callback<std::optional<ReplicaComparison>> done);
  // Returns the committed blocks, ascending and packed, with zeros for those that are not mapped.
  void read_as_primary(const BlockSet& blocks, Callback<Result<Bytes>> done);
  Result<std::vector<BlockSet>> list_blocks_as_primary() const;
  void scrub_now(Callback<ScrubReport> done) {
    tasks_.spawn(scrubber_.scrub_now(), std::move(done));
  }
  // Passes none for the metadata shard, and unless this replica is in sync.
  void list_unreadable_data(Callback<std::vector<BlockSet>> done) {
    if (core_.shard == metadata_shard || !core_.is_self_in_sync()) {
      done({});
    } else {
      tasks_.spawn(repairer_.list_unreadable_blocks(), std::move(done));
    }
  }
  std::vector<BlockSet> abandon_resync_blocks() {
    return primary_ ? primary_->abandon_resync_blocks() : std::vector<BlockSet>{};
  }
  ShardId get_shard() const { return core_.shard; }
  ReplicaStatistics get_statistics() const {
    ReplicaStatistics statistics = core_.statistics;
    statistics.longest_turn = core_.context.loop.get_longest_turn();
    return statistics;
  }
  // Null unless this target serves the shard.
  ShardService* get_service() const { return primary_ ? primary_->get_service() : nullptr; }

 private:
  Status check_is_serving() const;
  bool is_serving() const {
    return primary_ && core_.statistics.report.role == ReplicaRole::primary;
  }
  void on_partial_request(PeerConnectionId id);
  void on_request(PeerConnectionId id, PeerRequest& request);
  Status on_hello(PeerConnectionId id, Sender& sender);
  Status on_probe(PeerConnectionId id, Sender& sender);
  Status adopt_sender_view(Sender& sender);
  void on_fetch(PeerConnectionId id, const FetchBlocks& request);
  Status send_blocks(PeerConnectionId id, const FetchBlocks& request, MemoryBlocks staged_blocks);
  void end_session();

  void sample_log_writes();
  void on_tick();
  void update_state();
  bool has_same_generations(const View& first, const View& second, TargetId peer) const;
  void update_role();
  void fill_backup_report(ShardReport& report);
  void publish_report();

  ReplicaCore core_;
  ShardServiceFactory create_service_;
  BlockRepairer repairer_;
  Scrubber scrubber_;
  FailBackSchedule fail_back_;
  PeerServer server_;
  std::unique_ptr<Timer> tick_timer_;
  LoopDelayProbe loop_delay_;

  LatencyRange write_latency_;  // As of the last tick.
  TimePoint last_primary_contact_;
  bool has_floor_request_ = false;   // Since the last report.
  bool has_resync_request_ = false;  // Refused since resume_replacement() last read its file.
  bool had_session_ = false;
  std::string last_session_error_;
  bool is_last_error_no_space_ = false;
  Callback<> on_stopped_;

  std::unique_ptr<Primary> primary_;
  std::unique_ptr<BackupSession> session_;
  std::unique_ptr<Recovery> recovery_;
  TaskScope tasks_;
};

}  // namespace fencevol
