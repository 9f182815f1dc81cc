// Commits the crash log's writes to one shard, across broken connections and failovers.
#pragma once

#include "cluster/member.h"
#include "host/cache/crash/crash_log_format.h"
#include "protocol/connection.h"
#include "protocol/shard_messages.h"
#include "runtime/loop/task.h"

namespace fencevol::crash_log {

struct LoggedBlock {
  const Entry* entry = nullptr;
  const uint8_t* data = nullptr;
};

// A ZeroRequest if its only block has EntryKind::zero.
struct LoggedWrite {
  uint64_t sequence = 0;
  std::vector<LoggedBlock> blocks;
};

// Returns the writes that `blocks`, the published entries of one shard, still need.
std::vector<LoggedWrite> plan_writes(const ShardRecord& record, std::vector<LoggedBlock> blocks);

class ShardDrain {
 public:
  // The caller keeps `view` current, or null. Construct all drains of a log before the first
  // starts.
  ShardDrain(const NodeContext& context, Head& head, ShardId shard, const ShardRecord& record,
             std::vector<LoggedWrite> writes, const ViewPointer& view);

  Task<Status> commit_writes();

 private:
  const HostEntry* find_own_entry() const;
  bool may_await_failover(TimePoint now) const;
  void follow_view();
  void connect(const std::string& address);
  void handle_close(const Error& error);
  void send_message(HostMessageBody body);
  void handle_message(const PrimaryMessage& message);
  Status check_welcome(const Welcome& welcome) const;
  void reclaim_locks();
  void send_write(const LoggedWrite& write);
  void finish_drain(Status status);

  const NodeContext& context_;
  Head& head_;
  const ShardId shard_;
  const ShardRecord& record_;
  const std::vector<LoggedWrite> writes_;
  const ViewPointer& view_;
  bool may_have_sent_;  // By this drain or an earlier one.
  ShardEpoch epoch_{};  // Of the last connection.
  size_t sent_count_ = 0;
  size_t committed_count_ = 0;
  const TimePoint start_time_ = context_.loop.get_time();
  // Of the first poll with a view since the last commit, or the last one that awaited a failover.
  std::optional<TimePoint> progress_time_;
  bool is_refused_ = false;  // The last connection has ended with connection_refused.
  bool has_logged_close_ = false;
  Callback<Status> done_;
  const std::unique_ptr<Timer> view_timer_;
  std::unique_ptr<Connection<PrimaryMessage, HostMessage>> connection_;
};

}  // namespace fencevol::crash_log
