// The boundary between replication and the service that a shard's primary gives to hosts.
#pragma once

#include <memory>
#include <span>

#include "base/callback.h"
#include "base/error.h"
#include "cluster/member.h"
#include "protocol/lock_report.h"
#include "protocol/record.h"

namespace fencevol {

// The lowest rate must be below the share of each disk when all of them overload the log.
inline constexpr Duration lowest_rate_block_interval = 250ms;

// The replicated log of one shard during one shard epoch, as its primary sees it.
class PrimaryLog {
 public:
  virtual ~PrimaryLog() = default;

  // Includes uncommitted records.
  virtual const ShardState& get_state() const = 0;
  // Stands still while the shard has fewer copies than View::min_copies, and is zero if it
  // has had too few for the whole shard epoch. read() then also returns newer versions.
  virtual LogPosition get_committed_position() const = 0;
  virtual bool has_min_copies() const { return true; }
  // The rate for each disk that a resync or a hand-over needs; see RateController.
  virtual Duration get_block_interval() const { return {}; }

  // Orders a record, writes it locally and ships it. Never calls the service.
  virtual Lsn append(std::vector<AppliedRequest> requests, RecordBody body, Bytes data) = 0;

  // Reads versions that were committed at some time during the operation. A corrupt block is
  // fetched from the peer and repaired. Fails with ErrorCode::unavailable while a copy of one of
  // the missing blocks may exist: a replica has an I/O error, is absent, or is catching up. Fails
  // with ErrorCode::corruption only once every replica has answered, and none has an intact copy.
  // `done` may run inside the call, and never runs after the service is destroyed.
  virtual void read(const BlockSet& blocks, Callback<const Result<BlockData>&> done) = 0;
  virtual BlockMask get_mapped_blocks(ExtentIndex extent) const = 0;
  // Whether a block reflects a record after `lsn`. Scans the whole index.
  virtual bool has_changes_after(Lsn lsn) const = 0;
  // Visits the whole index, so it is meant for the metadata shard.
  virtual std::vector<BlockSet> list_mapped_blocks() const = 0;

  // Space (I18), in blocks.
  virtual uint64_t get_live_block_count() const = 0;
  // ShardStore::get_data_capacity() of the smallest store that is known.
  virtual uint64_t get_data_capacity() const { return UINT64_MAX; }
  // ShardQuota::granted_count, which every in-sync target has durably set aside. A lowering takes
  // effect at once, and a raise when it is committed.
  virtual uint64_t get_quota() const = 0;
  // An estimate of what a raise could obtain beyond the quota and the live blocks.
  virtual uint64_t get_unassigned_block_count() const = 0;
  // Whether credit, uncommitted writes and headroom of the data shards hold much of the store. That
  // space is then about to be freed or filled, so a refused quota does not show a full store.
  virtual bool has_excess_quota() const = 0;
  // Changes the quota toward `block_count`, and then calls ShardService::on_quota_answer(). Does
  // nothing while paused, or while an earlier request is unanswered.
  virtual void request_quota(uint64_t block_count) = 0;
  // False while no committing target is in sync for every shard, and so knows all quotas, and
  // while the shard has fewer in-sync targets than View::min_copies.
  virtual bool may_raise_quota() const = 0;
  // Whether the blocks that `write` and the uncommitted records add to the live blocks fit into the
  // quota and the unassigned space.
  virtual bool has_space_for(const WriteBlocks& write) const = 0;

  // Sets this shard's part of the target's heartbeats.
  virtual void set_fencing_report(FencingReport report) = 0;
};

// Created once the new primary has committed its whole log (I14). Destroyed, outside any of its
// own calls, when the target stops serving the shard epoch.
class ShardService {
 public:
  virtual ~ShardService() = default;

  // The committed position has advanced.
  virtual void on_commit() = 0;
  // `is_refused`: a store had no space for all of the request.
  virtual void on_quota_answer(bool is_refused) = 0;
  // A newer view in which this process is still the primary of the same shard epoch.
  virtual void on_view(ViewPointer view) = 0;
  // For a hand-over. While paused, the service appends nothing.
  virtual void set_paused(bool is_paused) = 0;

  // For an operator. The report's rates cover the time since the start of the sample.
  virtual void start_lock_sample() = 0;
  virtual ShardLockReport finish_lock_sample() = 0;
  // As DeclareBlocksLostRequest. Returns whether a fence still waits.
  virtual bool abandon_unavailable_blocks(std::span<const BlockIndex> blocks) = 0;
  // As AbandonCorruptBlocksRequest. Returns whether a fence still waits.
  virtual Result<bool> abandon_corrupt_blocks() = 0;
  // As EndAbandonmentRequest.
  virtual void end_abandonment() = 0;
};

using ShardServiceFactory =
    Function<std::unique_ptr<ShardService>(PrimaryLog& log, const Lease& lease, ViewPointer view)>;

}  // namespace fencevol
