// The one committed history of a shard, kept outside all processes, and a service that writes to a
// shard and checks everything that its primary shows it against that history.
#pragma once

#include <map>
#include <vector>

#include "runtime/node_context.h"
#include "target/replication/primary_log.h"

namespace fencevol {

struct WorkloadOptions {
  bool is_writing = true;
  Duration interval = 10ms;  // Between operations.
  uint32_t extent_count = 4;
  uint32_t blocks_per_extent = 24;
  uint32_t max_uncommitted_count = 16;
  uint64_t desired_quota = 128;
  // The records name hosts that no view has, which a cold start takes for a lost view.
  bool has_host_requests = true;
};

class OracleService;

class ShardOracle {
 public:
  // A block's contents follow from its value; zero means unmapped.
  using Changes = std::map<BlockIndex, uint64_t>;

  static Bytes make_block(uint64_t value);

  uint64_t take_value() { return ++last_value_; }
  // Allows another primary to assign the positions of `epoch` and of later ones.
  void allow_epoch_reuse(ShardEpoch epoch) {
    appended_.erase(appended_.lower_bound({epoch, 0}), appended_.end());
  }
  void record_append(LogPosition position, Changes changes);
  // Fails the test unless `state`, up to `lsn`, extends or repeats the committed history.
  void record_commit(const ShardState& state, Lsn lsn);
  // Fails the test unless each block had its contents at some LSN in [first_lsn, last_lsn].
  void check_read(const BlockSet& blocks, const BlockData& contents, Lsn first_lsn,
                  Lsn last_lsn) const;
  // For an operator override: the next primary's log replaces the history.
  void allow_data_loss() { is_loss_allowed_ = true; }

  Lsn get_committed_lsn() const { return committed_.size(); }
  uint64_t get_value(BlockIndex block, Lsn lsn) const;

  WorkloadOptions options;
  OracleService* service = nullptr;  // The one that was created last, while it exists.
  uint64_t failed_read_count = 0;

 private:
  void truncate_history(Lsn lsn);

  uint64_t last_value_ = 0;
  std::map<RecordPosition, Changes> appended_;
  std::vector<LogPosition> committed_;
  std::map<BlockIndex, std::map<Lsn, uint64_t>> versions_;
  bool is_loss_allowed_ = false;
};

class OracleService final : public ShardService {
 public:
  OracleService(const NodeContext& context, ShardOracle& oracle, PrimaryLog& log);
  ~OracleService() override;

  const std::string& get_target_name() const { return context_.node.name; }
  PrimaryLog& get_log() { return log_; }
  bool is_paused() const { return is_paused_; }
  size_t get_pending_read_count() const { return pending_read_count_; }
  // Before this service requested any.
  uint64_t get_initial_quota() const { return initial_quota_; }
  // Whether the last request was refused; nothing while it is unanswered.
  std::optional<bool> get_quota_refusal() const { return quota_refusal_; }
  void request_quota(uint64_t block_count);
  void write_blocks(const std::vector<BlockIndex>& blocks);
  void zero_blocks(const BlockSet& blocks);
  // Requires that `blocks` are holes.
  void reserve_blocks(const BlockSet& blocks);
  void read_extent(ExtentIndex extent);

  void on_commit() override;
  void on_quota_answer(bool is_refused) override { quota_refusal_ = is_refused; }
  void on_view(ViewPointer /*view*/) override {}
  void set_paused(bool is_paused) override { is_paused_ = is_paused; }
  void start_lock_sample() override {}
  ShardLockReport finish_lock_sample() override { return {}; }
  bool abandon_unavailable_blocks(std::span<const BlockIndex> /*blocks*/) override { return false; }
  Result<bool> abandon_corrupt_blocks() override { return false; }
  void end_abandonment() override {}

 private:
  void run_operation();
  void append_record(RecordBody body, Bytes data, ShardOracle::Changes changes);
  bool is_extent_committed(ExtentIndex extent) const;
  uint32_t draw_below(uint32_t count) { return context_.loop.get_random() % count; }

  NodeContext context_;
  ShardOracle& oracle_;
  PrimaryLog& log_;
  const uint64_t initial_quota_ = log_.get_quota();
  const Lsn initial_lsn_ = log_.get_state().position.lsn;
  std::map<ExtentIndex, Lsn> last_change_lsns_;
  bool is_paused_ = false;
  size_t pending_read_count_ = 0;
  std::optional<bool> quota_refusal_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace fencevol
