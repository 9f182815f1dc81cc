// A primary's part in fencing a host: the fence record and, on the metadata shard, journal replay.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "target/fencing/replay.h"
#include "target/replication/primary_log.h"

namespace fencevol {

class HostFencer {
 public:
  // Returns false only if the host is known to have no exclusive lock on the block.
  using LockPredicate = Function<bool(HostId, BlockIndex)>;

  // `before_append` puts every request that has taken effect into the log. `on_fenced` is called
  // when list_fenced_hosts() has grown.
  HostFencer(const NodeContext& context, ShardId shard, PrimaryLog& log, Callback<> before_append,
             Callback<> on_fenced, LockPredicate may_hold_lock);

  // The caller already rejects the host's requests. Does nothing if it has been started before.
  void start_fencing(HostIdentity host, const std::string& host_name);
  // The view shows that the epoch has ended.
  void forget_host(HostId host);
  std::vector<HostIdentity> list_fenced_hosts() const;
  // Empty unless a replay waits for a block that is unavailable or corrupt.
  std::string get_waiting_reason() const;
  // On an operator's order: each replay that waits takes its unavailable blocks as lost. Returns
  // whether one still waits.
  bool abandon_unavailable_blocks();
  // The same for blocks that are corrupt on every target, and only for the next attempt of each
  // replay. Fails with the waiting reason of a replay that waits for an unavailable block.
  Result<bool> abandon_corrupt_blocks();
  // Applies to the attempts of a replay that start afterwards.
  void end_abandonment();
  // Unmaps those of `blocks` that are in the ring of a host without an epoch, which no host
  // rewrites.
  void discard_obsolete_ring_blocks(const View& view, std::span<const BlockIndex> blocks);
  // Appends the records by which LogVerifier knows that the log has every write of a `fenced` host.
  // A host that was `stopped` becomes `fenced` without them, and old releases had no FinishReplay.
  void append_missing_records(const View& view);

  void set_paused(bool is_paused);
  void on_commit() { changed_.notify_all(); }
  void on_host_write(std::span<const BlockIndex> blocks);

 private:
  struct Fence {
    HostEpoch epoch{};
    bool is_complete = false;
    std::string waiting_reason;
    bool waits_for_corrupt_blocks = false;  // And for no unavailable one.
    bool abandons_corrupt_blocks = false;
    bool abandons_unavailable_blocks = false;
    TaskScope task;
  };

  void record_fences_of_stopped_hosts(const View& view);
  void record_earlier_replays(const View& view);
  Task<> fence_host(HostIdentity host, std::string host_name);
  Task<> replay_host_journal(HostIdentity host, std::string host_name);
  // Returns the number of blocks that it has marked as damaged, and adds its counts to `total`. A
  // failure leaves a prefix of the journal applied, and nothing marked.
  Task<Result<size_t>> attempt_replay(HostIdentity host, ReplaySummary& total);
  void append_writes(const std::map<BlockIndex, Bytes>& blocks);
  Task<> wait_until_unpaused();
  Task<> commit_log();

  NodeContext context_;
  ShardId shard_;
  PrimaryLog& log_;
  Callback<> before_append_;
  Callback<> on_fenced_;
  LockPredicate may_hold_lock_;
  // For each running attempt_replay(), the blocks that were written since its start.
  std::map<HostId, std::set<BlockIndex>> concurrent_writes_;
  bool is_paused_ = false;
  Condition changed_;
  std::map<HostId, Fence> fences_;
};

}  // namespace fencevol
