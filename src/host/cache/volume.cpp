#include "host/cache/volume.h"

#include <algorithm>

#include "base/check.h"
#include "base/counters.h"
#include "host/cache/shard_client.h"

namespace fencevol {
namespace {

constexpr Duration maintenance_interval = 100ms;
constexpr Duration lease_poll_interval = 5ms;

class ShardedWriteGroup final : public WriteGroup,
                                public boost::intrusive::list_base_hook<
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit ShardedWriteGroup(FloodDetector& flood_detector) : disk(flood_detector) {}

  FloodDetector::Disk disk;
  std::vector<std::unique_ptr<GroupWrites>> shards;  // Created on first use.
  WriteGroup* journal = nullptr;
};

class CachedVolume final : public Volume, PinOwner, ShardClient::Delegate {
 public:
  CachedVolume(const NodeContext& context, HostIdentity identity,
               std::shared_ptr<const Lease> lease, ViewPointer view)
      : context_(context),
        identity_(identity),
        lease_(std::move(lease)),
        cache_(context.node.settings.host.cache_size),
        flood_detector_(context.loop),
        budget_(
            std::in_place, context.loop, context.node.settings.host.dirty_limit / block_size,
            [this] { run_maintenance(); },
            [this] { return cache_.is_full() && flood_detector_.is_contended(); }),
        maintenance_timer_(context.loop.create_timer([this] {
          run_maintenance();
          maintenance_timer_->start(maintenance_interval);
        })),
        eviction_timer_(context.loop.create_timer([this] { start_lock_eviction(); })),
        lease_timer_(context.loop.create_timer([this] { serve_lease_waiters(); })) {
    for (uint32_t shard = 0; shard < view->shards.size(); ++shard) {
      ShardClient::Delegate& delegate = *this;
      shards_.push_back(std::make_unique<ShardClient>(context, identity, ShardId{shard}, cache_,
                                                      *budget_, delegate));
    }
    CachedVolume::set_view(std::move(view));
    maintenance_timer_->start(maintenance_interval);
  }

  ~CachedVolume() override { CachedVolume::close(); }

  // Destroying a callback may destroy pins and groups, whose calls do nothing from here on.
  void close() override {
    is_closed_ = true;
    maintenance_timer_->cancel();
    eviction_timer_->cancel();
    lease_timer_->cancel();
    for (const auto& shard : shards_) {
      shard->get_session().stop();
      shard->get_pipeline().discard_dirty_blocks();
    }
    while (!groups_.empty()) {
      const auto group_shards = std::move(groups_.front().shards);
      groups_.pop_front();
    }
    std::exchange(shards_, {}).clear();
    budget_.reset();
    std::exchange(lease_waiters_, {}).clear();
    probe_handler_ = nullptr;
  }

  HostIdentity get_identity() const override { return identity_; }
  const View& get_view() const override { return *view_; }
  uint64_t get_data_capacity() const override {
    return shards_[to_integer(metadata_shard)]->get_session().get_data_capacity();
  }

  void set_view(ViewPointer view) override {
    view_ = std::move(view);
    for (const auto& shard : shards_) {
      shard->get_session().set_view(*view_);
    }
  }

  HostReport get_report() const override {
    HostReport report{.lock_count = count_locks(),
                      .dirty_bytes = is_closed_ ? 0 : budget_->get_used_blocks() * block_size,
                      .cached_bytes = cache_.get_cached_bytes()};
    for (const auto& shard : shards_) {
      report.shards.push_back(shard->get_session().get_report());
    }
    return report;
  }

  void set_limits(const VolumeLimits& limits) override {
    cache_.set_size(limits.cache_size);
    budget_->set_limit(limits.dirty_limit / block_size);
    max_lock_count_ = limits.max_locks;
    schedule_lock_eviction();
  }

  uint64_t get_cache_usage() const override { return cache_.get_memory_usage(); }

  bool is_lease_held() const override {
    return !is_closed_ && lease_->is_held(context_.loop.get_time());
  }

  void wait_for_lease(Callback<> done) override {
    if (is_lease_held()) {
      done();
    } else if (!is_closed_) {
      increment_counter<"volume.wait_for_lease">();
      lease_waiters_.push_back(std::move(done));
      lease_timer_->start_unless_pending(lease_poll_interval);
    }
  }

  TimePoint promise_lease_expiry() override { return lease_->promise_expiry(); }

  std::unique_ptr<WriteGroup> create_write_group(WriteGroup* journal) override {
    auto group = std::make_unique<ShardedWriteGroup>(flood_detector_);
    group->shards.resize(shards_.size());
    group->journal = journal;
    groups_.push_back(*group);
    return group;
  }

  void flush(WriteGroup& group, Callback<> done) override {
    struct Join {
      size_t remaining = 0;
      Callback<> done;
    };
    std::shared_ptr<Join> join;
    const auto& group_shards = static_cast<ShardedWriteGroup&>(group).shards;
    for (size_t shard = 0; shard < group_shards.size(); ++shard) {
      WritePipeline& pipeline = shards_[shard]->get_pipeline();
      if (!group_shards[shard] || pipeline.is_committed(*group_shards[shard])) {
        continue;
      }
      if (!join) {
        join = std::make_shared<Join>();
      }
      ++join->remaining;
      pipeline.flush(*group_shards[shard], [join] {
        if (--join->remaining == 0) {
          join->done();
        }
      });
    }
    if (join) {
      join->done = std::move(done);
    } else if (!is_closed_) {
      done();
    }
  }

  void set_mapping_journal(WriteGroup* journal) override { mapping_journal_ = journal; }

  void record_read(WriteGroup& group) override {
    static_cast<ShardedWriteGroup&>(group).disk.record_request(0);
  }

  void read(ExtentAddress extent, uint32_t offset, MutableByteView output,
            Callback<Status> done) override {
    get_shard(extent.shard).read(extent.extent, offset, output, std::move(done));
  }

  void verify_stored_blocks(ExtentAddress extent, const BlockMask& blocks,
                            Callback<Status> done) override {
    get_shard(extent.shard).verify_stored_blocks({extent.extent, blocks}, std::move(done));
  }

  void write(WriteGroup& group, ExtentAddress extent, uint32_t offset, ByteView data,
             Callback<Status> done) override {
    static_cast<ShardedWriteGroup&>(group).disk.record_request(
        divide_round_up(data.size(), block_size));
    get_shard(extent.shard)
        .write(get_group_writes(group, extent.shard), extent.extent, offset, data, std::move(done));
  }

  void zero(ExtentAddress extent, const BlockMask& blocks, Callback<> done) override {
    get_shard(extent.shard).zero({extent.extent, blocks}, std::move(done));
  }

  void execute_atomic(ExtentAddress extent, uint32_t offset, AtomicOperation operation,
                      Callback<Result<uint64_t>> done) override {
    get_shard(extent.shard)
        .execute_atomic(extent.extent, offset, std::move(operation), std::move(done));
  }

  void execute_direct(ExtentAddress extent, ByteRange range, DirectOperation operation,
                      Callback<Result<Bytes>> done) override {
    get_shard(extent.shard)
        .execute_direct(extent.extent, range, std::move(operation), std::move(done));
  }

  void pin_block(BlockIndex block, LockMode mode, Callback<Result<BlockPin>> done,
                 bool is_passive) override {
    get_shard(metadata_shard)
        .pin_block(
            block, mode, is_passive,
            [this, mode, done = std::move(done)](const Result<CachedBlock*>& pinned) mutable {
              done(pinned.map([&](CachedBlock* cached) { return make_pin(*cached, mode); }));
            });
  }

  BlockPin try_pin_block(BlockIndex block, LockMode mode) override {
    CachedBlock* cached = get_shard(metadata_shard).try_pin_block(block, mode);
    return cached == nullptr ? BlockPin{} : make_pin(*cached, mode);
  }

  void write_through(std::span<const BlockIndex> blocks) override {
    get_shard(metadata_shard).get_pipeline().write_through(blocks);
  }

  void request_block_space(const BlockPin& pin, Callback<bool> done) override {
    get_shard(metadata_shard).request_block_space(pin.get_block(), std::move(done));
  }

  bool try_release_lock(ExtentAddress extent, const BlockMask& blocks) override {
    return get_shard(extent.shard).get_locks().try_release_lock({extent.extent, blocks});
  }

  uint64_t get_lock_generation(ExtentAddress extent, const BlockMask& blocks) override {
    return get_shard(extent.shard).get_locks().get_lock_generation({extent.extent, blocks});
  }

  AdvisoryLockId acquire_advisory_lock(const AdvisoryLock& lock, bool wait,
                                       Callback<bool> done) override {
    return AdvisoryLockId{get_advisory_locks().acquire_lock(lock, wait, std::move(done))};
  }

  void release_advisory_lock(AdvisoryLockId id) override {
    if (!is_closed_) {
      get_advisory_locks().release_lock(to_integer(id));
    }
  }

  void probe_holders(const AdvisoryResource& resource, Callback<> done) override {
    get_advisory_locks().probe_holders(resource, std::move(done));
  }

  void set_probe_handler(Callback<const AdvisoryResource&, Callback<>> handler) override {
    probe_handler_ = std::move(handler);
  }

 private:
  ShardClient& get_shard(ShardId shard) const {
    FENCEVOL_CHECK(to_integer(shard) < shards_.size(), "shard={} is_closed={}", shard, is_closed_);
    return *shards_[to_integer(shard)];
  }

  AdvisoryClient& get_advisory_locks() { return get_shard(metadata_shard).get_advisory_locks(); }

  GroupWrites& get_group_writes(WriteGroup& group, ShardId shard) {
    auto& sharded = static_cast<ShardedWriteGroup&>(group);
    std::unique_ptr<GroupWrites>& writes = sharded.shards.at(to_integer(shard));
    if (!writes) {
      writes = std::make_unique<GroupWrites>(
          get_shard(shard).get_pipeline(),
          sharded.journal == nullptr ? nullptr : &get_group_writes(*sharded.journal, shard),
          shard == metadata_shard ? nullptr : &sharded.disk);
    }
    return *writes;
  }

  BlockPin make_pin(CachedBlock& cached, LockMode mode) {
    return {*this, cached.block, mode, cached.data.data()};
  }

  void unpin_block(BlockIndex block, LockMode mode) override {
    if (!is_closed_) {
      get_shard(metadata_shard).unpin_block(block, mode);
    }
  }

  void mark_dirty(BlockIndex block, WriteGroup& group) override {
    get_shard(metadata_shard).mark_dirty(block, get_group_writes(group, metadata_shard));
  }

  // A delayed answer to a recall is exempt only while the host waits for a primary that it can
  // reach.
  Ping make_ping() override {
    bool has_recalls = false;
    bool is_waiting = false;
    bool is_stuck = false;
    for (const auto& shard : shards_) {
      has_recalls |= shard->get_locks().has_pending_recalls();
      is_waiting |= shard->has_pending_requests();
      is_stuck |= shard->has_pending_requests() && !shard->get_session().has_recent_message();
      is_stuck |= shard->is_stalled();
    }
    const Duration held_duration = lease_->get_held_duration(context_.loop.get_time());
    const bool has_pending_reply = has_recalls || unanswered_probe_count_ > 0;
    // The answer to a probe waits only for primaries, and for clients with a timeout.
    const bool is_moving = !has_recalls || is_waiting || has_recent_release();
    return {.is_established = held_duration >= context_.node.settings.fence_timeout,
            .is_progressing = !has_pending_reply || (!is_stuck && is_moving)};
  }

  bool has_recent_release() const {
    const TimePoint now = context_.loop.get_time();
    return std::ranges::any_of(shards_, [&](const auto& shard) {
      return now - shard->get_locks().get_last_release_time() <=
             get_ping_interval(context_.node.settings.fence_timeout);
    });
  }

  void on_grant() override {
    update_lock_memory();
    schedule_lock_eviction();
  }

  void schedule_lock_eviction() {
    if (!is_evicting_locks_ && count_locks() > max_lock_count_) {
      is_evicting_locks_ = true;
      eviction_timer_->start(0ns);
    }
  }

  void on_probe(const Probe& probe) override {
    ++unanswered_probe_count_;
    PrimarySession& session = get_shard(metadata_shard).get_session();
    Callback<> answer = [this, &session, id = probe.id, number = session.get_session_number()] {
      wait_for_lease([this, &session, id, number] {
        --unanswered_probe_count_;
        // I7: a new primary uses `id` for another probe. The same primary repeats this one.
        if (session.get_session_number() == number) {
          session.send_message(ProbeAnswer{id});
        } else {
          increment_counter<"volume.probe_outlived_session">();
        }
      });
    };
    if (probe_handler_) {
      probe_handler_(probe.resource, std::move(answer));
    } else {
      answer();
    }
  }

  void update_lock_memory() {
    uint64_t byte_count = 0;
    for (const auto& shard : shards_) {
      byte_count += shard->get_locks().get_lock_memory();
    }
    cache_.set_lock_memory(byte_count);
  }

  uint64_t count_locks() const {
    uint64_t lock_count = 0;
    for (const auto& shard : shards_) {
      lock_count += shard->get_locks().get_lock_count();
    }
    return lock_count;
  }

  // I9: the mapping that leads to a lock's blocks is committed before the lock is released.
  void start_lock_eviction() {
    const auto count_shard_locks = [](const auto& shard) {
      return shard->get_locks().get_lock_count();
    };
    LockClient& locks = (*std::ranges::max_element(shards_, {}, count_shard_locks))->get_locks();
    auto evict = [this, &locks, mark = locks.get_use_mark()] {
      const uint64_t limit = max_lock_count_;
      const uint64_t goal = limit - limit / 256;
      locks.evict_locks(count_locks() - std::min(count_locks(), goal), mark);
      is_evicting_locks_ = false;
    };
    if (mapping_journal_ == nullptr) {
      evict();
    } else {
      flush(*mapping_journal_, evict);
    }
  }

  void run_maintenance() {
    update_lock_memory();
    for (const auto& shard : shards_) {
      shard->run_maintenance();
    }
  }

  void serve_lease_waiters() {
    while (!lease_waiters_.empty() && is_lease_held()) {
      Callback<> done = std::move(lease_waiters_.front());
      lease_waiters_.pop_front();
      done();
    }
    if (!lease_waiters_.empty()) {
      lease_timer_->start(lease_poll_interval);
    }
  }

  NodeContext context_;
  HostIdentity identity_;
  std::shared_ptr<const Lease> lease_;
  ViewPointer view_;
  bool is_closed_ = false;
  uint64_t max_lock_count_ = context_.node.settings.host.max_locks;
  bool is_evicting_locks_ = false;
  size_t unanswered_probe_count_ = 0;
  BlockCache cache_;
  FloodDetector flood_detector_;
  std::optional<DirtyBudget> budget_;
  std::vector<std::unique_ptr<ShardClient>> shards_;
  boost::intrusive::list<ShardedWriteGroup, boost::intrusive::constant_time_size<false>> groups_;
  WriteGroup* mapping_journal_ = nullptr;
  Callback<const AdvisoryResource&, Callback<>> probe_handler_;
  std::deque<Callback<>> lease_waiters_;
  std::unique_ptr<Timer> maintenance_timer_;
  std::unique_ptr<Timer> eviction_timer_;
  std::unique_ptr<Timer> lease_timer_;
};

}  // namespace

std::unique_ptr<Volume> create_volume(const NodeContext& context, HostIdentity identity,
                                      std::shared_ptr<const Lease> lease, ViewPointer view) {
  return std::make_unique<CachedVolume>(context, identity, std::move(lease), std::move(view));
}

}  // namespace fencevol
