// Real volumes and shard servers, on logs in memory and a view that the test controls.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "host/cache/volume.h"
#include "protocol/byte_range.h"
#include "protocol/stamp_table.h"
#include "simulation/simulator/simulator.h"
#include "target/service/shard_server.h"

namespace fencevol {

class HeldLease final : public Lease {
 public:
  TimePoint promise_expiry() const override { return TimePoint::max(); }
  bool is_held(TimePoint) const override { return true; }
  Duration get_held_duration(TimePoint) const override { return 1h; }
  bool is_view_confirmed(uint64_t, TimePoint) const override { return true; }
  void request_heartbeat() const override {}
};

// Commits each record 200 us after it is appended, unless commits are held.
class MemoryLog final : public PrimaryLog {
 public:
  struct Snapshot {
    ShardState state;
    std::map<BlockIndex, Bytes> blocks;
  };

  explicit MemoryLog(EventLoop& loop)
      : commit_timer_(loop.create_timer([this] { commit_tail(); })),
        quota_timer_(loop.create_timer([this] { service->on_quota_answer(is_quota_refused_); })) {}

  const ShardState& get_state() const override { return state_; }
  LogPosition get_committed_position() const override {
    return lacks_copies ? LogPosition{} : committed_state_.position;
  }
  bool has_min_copies() const override { return !lacks_copies; }

  Lsn append(std::vector<AppliedRequest> requests, RecordBody body, Bytes data) override {
    tail_.emplace_back(
        RecordHeader{{epoch_, state_.position.lsn + 1}, std::move(requests), std::move(body)},
        std::move(data));
    state_.apply_record(tail_.back().first);
    commit_timer_->start_unless_pending(200us);
    return state_.position.lsn;
  }

  void read(const BlockSet& blocks, Callback<const Result<BlockData>&> done) override {
    ++read_count;
    if (are_reads_stalled) {
      return;
    }
    bool is_corrupt = blocks.mask.intersects(corrupt_blocks);
    bool is_unavailable = false;
    blocks.mask.for_each_block([&](uint32_t offset) {
      const BlockIndex block = blocks.get_block(offset);
      is_corrupt |= unreadable_blocks.contains(block);
      is_unavailable |= unavailable_blocks.contains(block);
      if (on_block_read) {
        on_block_read(block);
      }
    });
    if (is_unavailable) {
      done(
          make_error(ErrorCode::unavailable, "a block of extent {} is unavailable", blocks.extent));
      return;
    }
    if (is_corrupt) {
      done(make_error(ErrorCode::corruption, "a block of extent {} is corrupt", blocks.extent));
      return;
    }
    const BlockMask mapped = blocks.mask & get_mapped_blocks(blocks.extent);
    Bytes data;
    mapped.for_each_block([&](uint32_t offset) {
      const Bytes& block = blocks_.at(blocks.get_block(offset));
      data.insert(data.end(), block.begin(), block.end());
      data.resize(data.size() + block_size - block.size());
    });
    done(BlockData{mapped, data});
  }

  BlockMask get_mapped_blocks(ExtentIndex extent) const override {
    BlockMask mapped;
    for (auto next = blocks_.lower_bound(extent * blocks_per_extent);
         next != blocks_.end() && next->first / blocks_per_extent == extent; ++next) {
      mapped.set(next->first % blocks_per_extent);
    }
    return mapped;
  }

  bool has_changes_after(Lsn lsn) const override { return committed_state_.position.lsn > lsn; }
  std::vector<BlockSet> list_mapped_blocks() const override {
    std::vector<BlockSet> blocks;
    blocks.reserve(blocks_.size());
    for (const auto& [block, data] : blocks_) {
      blocks.push_back(BlockSet::make_single(block));
    }
    return blocks;
  }

  uint64_t get_live_block_count() const override { return blocks_.size(); }
  uint64_t get_quota() const override { return quota_; }
  uint64_t get_unassigned_block_count() const override { return capacity - quota_; }
  bool has_excess_quota() const override { return false; }
  void request_quota(uint64_t block_count) override {
    if (!quota_timer_->is_pending()) {
      quota_ = std::min({block_count, capacity, peer_capacity});
      is_quota_refused_ = quota_ < block_count;
      quota_timer_->start(100us);
    }
  }
  bool may_raise_quota() const override { return !is_quota_frozen; }
  bool has_space_for(const WriteBlocks& /*write*/) const override { return !refuses_writes; }
  void set_fencing_report(FencingReport new_report) override { report = std::move(new_report); }

  // Begins the next epoch with the uncommitted records either kept or lost.
  void start_epoch(bool keeps_tail) {
    service.reset();
    quota_timer_->cancel();
    if (!keeps_tail) {
      tail_.clear();
      state_ = committed_state_;
    }
    epoch_ = get_next(epoch_);
    append({}, StartEpoch{}, {});
    hold_commits(false);
  }

  Snapshot take_snapshot() const { return {committed_state_, blocks_}; }

  // Follow it with start_epoch(false).
  void restore_snapshot(const Snapshot& snapshot) {
    committed_state_ = snapshot.state;
    blocks_ = snapshot.blocks;
    quota_ = blocks_.size();
  }

  void hold_commits(bool is_held) {
    are_commits_held_ = is_held;
    commit_tail();
  }

  // Commits the oldest `record_count` records, also while commits are held.
  void commit_records(size_t record_count) {
    for (; record_count > 0 && !tail_.empty(); --record_count, tail_.pop_front()) {
      apply_record(tail_.front().first, tail_.front().second);
    }
    EXPECT_LE(blocks_.size(), capacity);
    if (service) {
      service->on_commit();
    }
  }

  void start_service(const NodeContext& context, ShardId shard, const Lease& lease,
                     const View& view) {
    if (!create_service) {
      create_service = create_shard_server_factory(context, shard).value();
    }
    service = create_service(*this, lease, std::make_shared<View>(view));
  }

  size_t count_uncommitted_records() const { return tail_.size(); }

  size_t count_uncommitted_bytes() const {
    size_t byte_count = 0;
    for (const auto& [header, data] : tail_) {
      byte_count += data.size();
    }
    return byte_count;
  }

  uint64_t count_data_blocks() const {
    return std::distance(blocks_.begin(),
                         blocks_.lower_bound(first_stamp_extent * blocks_per_extent));
  }

  // The committed blocks.
  std::map<BlockIndex, Bytes>& get_blocks() { return blocks_; }

  ShardServiceFactory create_service;
  std::unique_ptr<ShardService> service;
  FencingReport report;
  bool lacks_copies = false;  // Since the start of the shard epoch.
  uint64_t capacity = 1 << 20;
  uint64_t peer_capacity = UINT64_MAX;  // Limits the quota, but not the unassigned block count.
  bool is_quota_frozen = false;
  bool refuses_writes = false;
  uint64_t read_count = 0;
  bool are_reads_stalled = false;           // Such a read never completes.
  BlockMask corrupt_blocks;                 // Of every extent.
  std::set<BlockIndex> unreadable_blocks;   // Each until its next write commits.
  std::set<BlockIndex> unavailable_blocks;  // The same, but a copy may exist.
  Callback<BlockIndex> on_block_read;       // Runs after the read's result is decided.

 private:
  void commit_tail() {
    if (!are_commits_held_) {
      commit_records(tail_.size());
    }
  }

  void apply_record(const RecordHeader& header, ByteView data) {
    committed_state_.apply_record(header);
    if (const auto* write = std::get_if<WriteBlocks>(&header.body)) {
      for (size_t index = 0; index < write->blocks.size(); ++index) {
        const ByteView block = data.subspan(index * block_size, block_size);
        blocks_[write->blocks[index]].assign(block.begin(), block.end());
        unreadable_blocks.erase(write->blocks[index]);
        unavailable_blocks.erase(write->blocks[index]);
      }
    } else if (const auto* reserve = std::get_if<ReserveBlocks>(&header.body)) {
      reserve->blocks.mask.for_each_block([&](uint32_t offset) {
        const BlockIndex block = reserve->blocks.get_block(offset);
        blocks_[block] = {};  // It reads as zeros.
        unreadable_blocks.erase(block);
        unavailable_blocks.erase(block);
      });
    } else if (const auto* zero = std::get_if<ZeroBlocks>(&header.body)) {
      zero->blocks.mask.for_each_block([&](uint32_t offset) {
        blocks_.erase(zero->blocks.get_block(offset));
        unavailable_blocks.erase(zero->blocks.get_block(offset));
      });
    }
  }

  ShardEpoch epoch_{};
  ShardState state_;
  ShardState committed_state_;
  std::deque<std::pair<RecordHeader, Bytes>> tail_;
  std::map<BlockIndex, Bytes> blocks_;
  uint64_t quota_ = 0;
  bool is_quota_refused_ = false;
  bool are_commits_held_ = false;
  std::unique_ptr<Timer> commit_timer_;
  std::unique_ptr<Timer> quota_timer_;
};

class ShardFixture : public testing::Test {
 public:
  static constexpr size_t host_count = 3;
  static constexpr ShardId data_shard{1};
  static constexpr ExtentAddress extent{data_shard, 0};

  struct Host {
    std::unique_ptr<Volume> volume;
    std::unique_ptr<WriteGroup> group;
    EventLoop* loop = nullptr;
  };

  ~ShardFixture() override {
    for (Host& host : hosts) {
      host.volume->close();
    }
  }

  void start_cluster(const HostSettings& settings = {}) {
    ClusterConfig& config = simulator.get_cluster_config();
    config = make_cluster_config(1, 1, host_count);
    view.cluster_id = config.cluster_id;
    view.targets = {{"target-0", config.targets[0].address}};
    view.shards.resize(2, {.primary_incarnation = Incarnation{1}});
    for (NodeConfig& host : config.hosts) {
      host.settings.host = settings;
      host.settings.fence_timeout = fence_timeout;
      view.hosts.push_back({host.name, host.address, HostState::active, HostEpoch{1}});
    }
    config.targets[0].settings.fence_timeout = fence_timeout;
    target = &simulator.start_process("target-0");
    for (uint32_t shard = 0; shard < view.shards.size(); ++shard) {
      logs.push_back(std::make_unique<MemoryLog>(target->get_context().loop));
      restart_primary(ShardId{shard}, true);
    }
    for (uint32_t index = 0; index < host_count; ++index) {
      const NodeContext context = simulator.start_process(config.hosts[index].name).get_context();
      auto volume = create_volume(context, {HostId{index}, HostEpoch{1}}, lease,
                                  std::make_shared<View>(view));
      auto group = volume->create_write_group(nullptr);
      hosts.push_back({std::move(volume), std::move(group), &context.loop});
    }
  }

  void restart_primary(ShardId shard, bool keeps_tail) {
    MemoryLog& log = *logs[to_integer(shard)];
    log.start_epoch(keeps_tail);
    view.shards[to_integer(shard)].epoch = log.get_state().position.epoch;
    log.start_service(target->get_context(), shard, *lease, view);
    for (Host& host : hosts) {
      host.volume->set_view(std::make_shared<View>(view));
    }
  }

  // Tells only the primaries, so the host carries on as if it had ignored its lease.
  void set_host_state(size_t index, HostState state) {
    HostEntry& entry = view.hosts[index];
    entry.state = state;
    entry.epoch = state == HostState::fenced ? get_next(entry.epoch) : entry.epoch;
    for (const auto& log : logs) {
      log->service->on_view(std::make_shared<View>(view));
    }
  }

  // Starts an operation and returns the variable that receives its result.
  template <class Value = std::monostate, class Starter>
  std::shared_ptr<std::optional<Value>> start_operation(Starter starter) {
    auto result = std::make_shared<std::optional<Value>>();
    starter([result](auto... values) { result->emplace(std::move(values)...); });
    return result;
  }

  template <class Value>
  Value wait_for_result(const std::shared_ptr<std::optional<Value>>& result) {
    EXPECT_TRUE(simulator.run_until([&] { return result->has_value(); }));
    return std::move(result->value());
  }

  auto start_write(size_t host, uint32_t offset, Bytes data, ExtentAddress address = extent) {
    const ByteView bytes = buffers.emplace_back(std::move(data));
    return start_operation<Status>([&](auto done) {
      hosts[host].volume->write(*hosts[host].group, address, offset, bytes, done);
    });
  }

  auto start_flush(size_t host) {
    return start_operation([&](auto done) { hosts[host].volume->flush(*hosts[host].group, done); });
  }

  auto start_atomic(size_t host, uint32_t offset, AtomicOperation operation) {
    return start_operation<Result<uint64_t>>(
        [&](auto done) { hosts[host].volume->execute_atomic(extent, offset, operation, done); });
  }

  Status write_bytes(size_t host, uint32_t offset, Bytes data, ExtentAddress address = extent) {
    return wait_for_result(start_write(host, offset, std::move(data), address));
  }

  Bytes read_bytes(size_t host, uint32_t offset, size_t length, ExtentAddress address = extent) {
    Bytes data(length, 0xEE);
    EXPECT_TRUE(wait_for_result(start_operation<Status>(
        [&](auto done) { hosts[host].volume->read(address, offset, data, done); })));
    return data;
  }

  MemoryLog& get_data_log() { return *logs[to_integer(data_shard)]; }

  Simulator simulator;
  Duration fence_timeout = Settings{}.fence_timeout;  // Set it before start_cluster().
  View view;
  std::shared_ptr<Lease> lease = std::make_shared<HeldLease>();
  SimulatedProcess* target = nullptr;
  std::vector<std::unique_ptr<MemoryLog>> logs;
  std::deque<Bytes> buffers;
  std::vector<Host> hosts;
};

}  // namespace fencevol
