// Makes random, legal calls on one ShardStore, and compares its answers with a ShardModel.
#pragma once

#include <set>

#include "unit/store/shard_model.h"

namespace fencevol {

// What the drivers of one run share.
struct DriverEnvironment {
  StoreHarness& harness;
  Version last_version = 0;
  std::set<Version> damaged_versions;  // Only these may read as corrupt.
};

class ShardDriver {
 public:
  ShardDriver(DriverEnvironment& environment, uint32_t shard);

  void make_random_call();
  // Commits what is durable. Returns true if nothing else is left.
  bool drain_tail();
  // Requires an idle store.
  void check_contents();
  // Checks that the reopened store reflects a prefix of the calls that includes the durable ones.
  void check_recovery();
  void discard_all_blocks();

 private:
  ShardStore& get_store() { return environment_.harness.get_shard(shard_); }
  BlockIndex draw_block();
  BlockSet draw_block_set();
  void record_call(ModelCall call);
  void confirm_calls(uint64_t call_count);
  void on_durable();

  uint64_t count_required_blocks();
  void append_write();
  void append_record(RecordBody body, std::vector<Version> versions = {});
  void commit_records(Lsn lsn);
  void truncate_tail();
  void resync_blocks();
  bool request_quota(uint64_t block_count);
  // Raises the quota of `state` to cover the installed blocks.
  void install_blocks(ShardState& state);
  void read_blocks();
  void check_read(const ExtentContents& actual, const std::map<BlockIndex, Version>& expected);
  void check_change_tracking();
  // Returns every mapped block; a corrupt one has lost_version.
  std::map<BlockIndex, Version> read_all_blocks();
  bool has_same_blocks(const std::map<BlockIndex, Version>& actual, const ShardModel& model) const;

  DriverEnvironment& environment_;
  Random& random_;
  const uint32_t shard_;
  const uint64_t extent_count_;
  const uint32_t used_blocks_per_extent_;
  const uint32_t max_write_block_count_;

  ShardModel durable_;             // After the calls that the store reported as durable.
  std::deque<ModelCall> pending_;  // The later calls.
  ShardModel current_;             // After all calls.
  uint64_t call_count_ = 0;
  std::map<Lsn, uint64_t> call_counts_by_lsn_;

  ShardEpoch epoch_{1};
  bool is_truncating_ = false;
  uint32_t pending_resync_count_ = 0;
  bool is_commit_stalled_ = false;
};

}  // namespace fencevol
