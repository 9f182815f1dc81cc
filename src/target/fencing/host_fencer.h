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

  void set_paused(bool is_paused);
  void on_commit() { changed_.notify_all(); }
  void on_host_write(std::span<const BlockIndex> blocks);

 private:
  struct Fence {
    HostEpoch epoch{};
    bool is_complete = false;
    TaskScope task;
  };

  Task<> fence_host(HostIdentity host, std::string host_name);
  Task<> replay_host_journal(HostIdentity host, std::string host_name);
  // Returns the number of blocks that it has marked.
  Task<size_t> mark_damaged_blocks(HostIdentity host, const ReplaySummary& summary);
  void append_writes(const std::map<BlockIndex, Bytes>& blocks);
  Task<> wait_until_unpaused();
  Task<> commit_log();

  NodeContext context_;
  ShardId shard_;
  PrimaryLog& log_;
  Callback<> before_append_;
  Callback<> on_fenced_;
  LockPredicate may_hold_lock_;
  // For each running mark_damaged_blocks(), the blocks that were written since its start.
  std::map<HostId, std::set<BlockIndex>> concurrent_writes_;
  bool is_paused_ = false;
  Condition changed_;
  std::map<HostId, Fence> fences_;
};

}  // namespace fencevol
