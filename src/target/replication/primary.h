// The primary of one shard epoch: orders records, commits them, and runs the shard's service.
#pragma once

#include "cluster/floor_client.h"
#include "target/replication/backup_link.h"
#include "target/replication/fail_back.h"
#include "target/replication/primary_log.h"
#include "target/replication/repair/replica_comparison.h"

namespace fencevol {

class Primary final : public PrimaryLog {
 public:
  // Appends the StartEpoch record. The service is created once that is committed (I14).
  Primary(ReplicaCore& core, BlockRepairer& repairer, FailBackSchedule& fail_back,
          ShardServiceFactory& create_service);
  ~Primary() override;

  // core.view has changed, within the shard epoch.
  void on_view();
  // This target or a peer may have made further records durable.
  void on_durable();
  void on_tick();
  // Takes the steps that ReplicaCore::schedule_update() was called for.
  void update_state();
  void fill_report(ShardReport& report) const;
  // The earliest of the times at which each required peer was last heard.
  TimePoint get_oldest_contact() const;
  // While stopping: nothing is left to drain or to hand over.
  bool is_ready_to_stop() const;
  void compare_replicas(Callback<ReplicaComparison> done) {
    compare_with_backups(core_, links_, std::move(done));
  }

  // See ResyncSource::abandon_unreadable_blocks().
  std::vector<BlockSet> abandon_resync_blocks();

  const ShardState& get_state() const override { return store_.get_appended_state(); }
  LogPosition get_committed_position() const override { return acknowledged_position_; }
  bool has_min_copies() const override {
    return !is_only_store_lost_ && core_.view->has_min_copies(core_.shard);
  }
  Duration get_block_interval() const override;
  Lsn append(std::vector<AppliedRequest> requests, RecordBody body, Bytes data) override;
  void read(const BlockSet& blocks, Callback<const Result<BlockData>&> done) override;
  BlockMask get_mapped_blocks(ExtentIndex extent) const override {
    return store_.get_mapped_blocks(extent);
  }
  bool has_changes_after(Lsn lsn) const override;
  std::vector<BlockSet> list_mapped_blocks() const override;
  uint64_t get_live_block_count() const override { return store_.get_live_block_count(); }
  uint64_t get_data_capacity() const override;
  uint64_t get_quota() const override;
  uint64_t get_unassigned_block_count() const override;
  bool has_excess_quota() const override;
  void request_quota(uint64_t block_count) override;
  bool may_raise_quota() const override;
  bool has_space_for(const WriteBlocks& write) const override;
  void set_fencing_report(FencingReport report) override;
  // Null until the primary serves.
  ShardService* get_service() const { return service_.get(); }

 private:
  // The service is paused from the start of a hand-over until a view answers it.
  struct HandOver {
    BackupLink* link = nullptr;
    // I16: the process whose log the link has verified. The link may reconnect to a later one, with
    // an old disk, while the request is pending.
    Incarnation peer_incarnation{};
    TimePoint start_time;  // Of the drain, and then of the request.
    bool is_requested = false;
  };

  LogPosition get_store_commit() const { return store_.get_committed_state().position; }
  void advance_commit();
  void acknowledge_commit();
  void update_floor_client();
  void start_service();
  void log_view_if_due();
  void log_operator_settings();
  void find_fully_synced_targets();
  bool is_fully_synced(TargetId target) const;
  // Another in-sync target is in sync for every shard, and this one is not.
  bool is_joiner() const;
  uint64_t get_quota_limit() const;
  uint64_t get_obtainable_block_count() const;
  uint64_t get_joiner_capacity_deficit() const;
  uint64_t get_required_capacity_deficit() const;
  bool is_quota_record_committed() const;
  bool is_quota_limited_by_own_resync() const;
  void append_quota(ShardQuota quota);
  void continue_quota_request();
  bool has_long_commit_queue() const;
  void start_hand_over_if_due();
  bool is_better_primary(TargetId peer) const;
  bool may_leave_in_sync_set() const;
  void continue_hand_over();
  void end_hand_over();
  void allow_hand_over_after_fence();
  void update_pause();
  std::optional<ShardChange> get_change() const;
  std::string describe_commit_delay() const;

  ReplicaCore& core_;
  ShardStore& store_;
  BlockRepairer& repairer_;
  FailBackSchedule& fail_back_;
  ShardServiceFactory& create_service_;
  const ShardEpoch epoch_;
  uint64_t revision_;
  Lsn start_lsn_ = 0;
  ViewPointer compared_view_ = core_.view;  // At the last log_view_if_due() that could append.
  // The store commits on one target regardless of min_copies, because a resync copies only
  // committed data. The service, and so the hosts, follow this position instead.
  LogPosition acknowledged_position_;

  ShippingState shipping_;
  uint64_t uncommitted_bytes_ = 0;
  std::optional<TimePoint> commit_stall_start_;  // Sampled at ticks.
  // A position that was the end of the log at `delay_sample_time_`, until it is committed.
  Lsn delay_sample_lsn_ = 0;
  TimePoint delay_sample_time_ = core_.get_time();
  Duration sampled_commit_delay_{};             // Of the previous such position.
  std::vector<TargetId> fully_synced_targets_;  // In sync for this shard and every other.
  std::optional<uint64_t> requested_quota_;     // Until the service is answered.
  Lsn quota_lsn_ = 0;                           // Of the last quota record of this shard epoch.
  std::vector<std::unique_ptr<BackupLink>> links_;
  std::optional<FloorClient> floor_client_;  // While this is the only in-sync target.

  std::optional<HandOver> hand_over_;
  // A hand-over waits for a shorter log, and the disks are granted the lowest rate until then.
  bool is_draining_log_ = false;
  TimePoint next_hand_over_time_;
  uint64_t host_epoch_sum_ = 0;  // Of the last view. It grows with each fence.
  bool has_tried_final_hand_over_ = false;
  // As of the last acknowledgement that was due. The view shows it only a heartbeat later.
  bool is_only_store_lost_ = false;
  bool is_paused_ = false;
  FencingReport fencing_report_;
  std::optional<LifetimeToken> service_lifetime_{std::in_place};
  std::unique_ptr<ShardService> service_;
};

}  // namespace fencevol
