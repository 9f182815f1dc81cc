#include "host/cache/volume.h"

#include <boost/container/small_vector.hpp>

#include <algorithm>

#include "base/check.h"
#include "host/cache/optional_lock.h"
#include "host/cache/sharded_write_group.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr Duration maintenance_interval = 100ms;
// It exceeds the interval at which a merge repeats a refused optional request.
constexpr Duration optional_retry_limit = 200ms;

class CachedVolume final : public Volume, ShardClient::Delegate {
 public:
  CachedVolume(const NodeContext& context, HostIdentity identity,
               std::shared_ptr<const Lease> lease, ViewPointer view)
      : Volume(context.loop, std::move(lease)),
        context_(context),
        identity_(identity),
        cache_(context.node.settings.host.cache_size, context.node.settings.host.dirty_limit),
        crash_log_(context, identity, view->shards.size()),
        flood_detector_(context.loop),
        budget_(
            std::in_place, context.loop, context.node.settings.host.dirty_limit / block_size,
            [this] { run_maintenance(); },
            [this] { return cache_.is_full() && flood_detector_.is_contended(); }),
        maintenance_timer_(context.loop.create_timer([this] {
          run_maintenance();
          crash_log_.release_idle_chunks();
          maintenance_timer_->start(maintenance_interval);
        })),
        eviction_timer_(context.loop.create_timer([this] { start_lock_eviction(); })) {
    for (uint32_t shard = 0; shard < view->shards.size(); ++shard) {
      ShardClient::Delegate& delegate = *this;
      shards_.push_back(std::make_unique<ShardClient>(context, identity, ShardId{shard}, cache_,
                                                      crash_log_, *budget_, delegate));
    }
    set_advisory_shard(&get_shard(metadata_shard));
    set_metadata_shard(&get_shard(metadata_shard));
    CachedVolume::set_view(std::move(view));
    maintenance_timer_->start(maintenance_interval);
  }

  ~CachedVolume() override { CachedVolume::close(); }

  // Destroying a callback may destroy pins and groups, whose calls do nothing from here on.
  void close() override {
    is_closed_ = true;
    crash_log_.discard();
    set_advisory_shard(nullptr);
    set_metadata_shard(nullptr);
    close_lease_gate();
    maintenance_timer_->cancel();
    eviction_timer_->cancel();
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
    destroy_lease_waiters();
    set_probe_handler(nullptr);
  }

  HostIdentity get_identity() const override { return identity_; }
  const View& get_view() const override { return *view_; }
  uint64_t get_data_capacity() const override {
    // The growth of a store renews only the sessions of the shards whose primary is its target.
    uint64_t capacity = shards_[to_integer(metadata_shard)]->get_session().get_data_capacity();
    for (const auto& shard : shards_) {
      if (const uint64_t reported = shard->get_session().get_data_capacity();
          reported != UINT64_MAX) {
        capacity = std::max(capacity, reported);
      }
    }
    return capacity;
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

  std::unique_ptr<WriteGroup> create_write_group(WriteGroup* journal) override {
    auto group = std::make_unique<ShardedWriteGroup>(flood_detector_, shards_.size(), journal);
    groups_.push_back(*group);
    return group;
  }

  void flush(WriteGroup& group, Callback<> done) override {
    const auto& group_shards = static_cast<ShardedWriteGroup&>(group).shards;
    boost::container::small_vector<size_t, 8> shards;
    for (size_t shard = 0; shard < group_shards.size(); ++shard) {
      if (group_shards[shard] &&
          !shards_[shard]->get_pipeline().is_committed(*group_shards[shard])) {
        shards.push_back(shard);
      }
    }
    const auto flush_shard = [&](size_t shard, Callback<> on_commit) {
      shards_[shard]->get_pipeline().flush(*group_shards[shard], std::move(on_commit));
    };
    if (shards.size() == 1) {
      flush_shard(shards.front(), std::move(done));
    } else if (!shards.empty()) {
      const Countdown countdown(shards.size(), std::move(done));
      for (const size_t shard : shards) {
        flush_shard(shard, countdown);
      }
    } else if (!is_closed_) {
      done();
    }
  }

  void set_mapping_journal(WriteGroup* journal) override { mapping_journal_ = journal; }

  void activate_crash_log() override { crash_log_.activate(); }

  void record_read(WriteGroup& group) override {
    static_cast<ShardedWriteGroup&>(group).disk.record_request(0);
  }

  void read(ExtentAddress extent, uint32_t offset, MutableByteView output,
            Callback<Status> done) override {
    get_shard(extent.shard).read(extent.extent, offset, output, std::move(done));
  }

  std::span<const ByteView> try_read(ExtentAddress extent, ByteRange range) override {
    return get_shard(extent.shard).try_read(extent.extent, range);
  }

  bool try_write(WriteGroup& group, ExtentAddress extent, uint32_t offset, ByteView data) override {
    auto& sharded = static_cast<ShardedWriteGroup&>(group);
    ShardClient& shard = get_shard(extent.shard);
    if (!shard.try_write(sharded.get_writes(shard), extent.extent, offset, data)) {
      return false;
    }
    sharded.disk.record_request(divide_round_up(data.size(), block_size));
    return true;
  }

  bool prefetch(ExtentAddress extent, const BlockMask& blocks, PrefetchOptions options) override {
    return get_shard(extent.shard).prefetch({extent.extent, blocks}, options);
  }

  void verify_stored_blocks(ExtentAddress extent, const BlockMask& blocks,
                            Callback<Status> done) override {
    get_shard(extent.shard).verify_stored_blocks({extent.extent, blocks}, std::move(done));
  }

  void get_mapped_blocks(ExtentAddress extent, const BlockMask& blocks, bool is_passive,
                         Callback<BlockMask> done) override {
    get_shard(extent.shard)
        .get_masks()
        .get_mapped_blocks({extent.extent, blocks}, is_passive, std::move(done));
  }

  std::optional<BlockMask> try_get_mapped_blocks(ExtentAddress extent,
                                                 const BlockMask& blocks) override {
    return get_shard(extent.shard).get_masks().try_get_mapped_blocks({extent.extent, blocks});
  }

  void write(WriteGroup& group, ExtentAddress extent, uint32_t offset, ByteView data,
             Callback<Status> done, const Cancellation* cancellation) override {
    auto& sharded = static_cast<ShardedWriteGroup&>(group);
    sharded.disk.record_request(divide_round_up(data.size(), block_size));
    ShardClient& shard = get_shard(extent.shard);
    shard.write(sharded.get_writes(shard), extent.extent, offset, data, std::move(done),
                cancellation);
  }

  void zero(ExtentAddress extent, const BlockMask& blocks, Callback<> done,
            const Cancellation* cancellation) override {
    get_shard(extent.shard).zero({extent.extent, blocks}, std::move(done), cancellation);
  }

  void end_cancelled_waits() override {
    for (const auto& shard : shards_) {
      shard->get_locks().end_cancelled_waits();
    }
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

  bool try_release_lock(ExtentAddress extent, const BlockMask& blocks) override {
    return get_shard(extent.shard).get_locks().try_release_lock({extent.extent, blocks});
  }

  uint64_t get_lock_generation(ExtentAddress extent, const BlockMask& blocks) override {
    return get_shard(extent.shard).get_locks().get_lock_generation({extent.extent, blocks});
  }

  uint64_t get_change_mark(ShardId shard) const override {
    return get_shard(shard).get_locks().get_use_mark();
  }

  bool is_unchanged_since(ExtentAddress extent, const BlockMask& blocks,
                          uint64_t mark) const override {
    return get_shard(extent.shard).get_locks().is_unchanged_since({extent.extent, blocks}, mark);
  }

  void acquire_optional_lock(ExtentAddress extent, Callback<Status> done) {
    LockClient& locks = get_shard(extent.shard).get_locks();
    const BlockSet blocks{extent.extent, BlockMask::make_full()};
    optional_wait_end_ = context_.loop.get_time() + optional_retry_limit;
    locks.pin({.blocks = blocks, .mode = LockMode::exclusive, .options = {.is_optional = true}},
              [&locks, blocks, done = std::move(done)](const PinResult& result) mutable {
                if (result.status) {
                  locks.unpin(blocks, LockMode::exclusive);
                }
                done(result.status);
              });
  }

 private:
  ShardClient& get_shard(ShardId shard) const {
    FENCEVOL_CHECK(to_integer(shard) < shards_.size(), "shard={} is_closed={}", shard, is_closed_);
    return *shards_[to_integer(shard)];
  }

  // A delayed answer to a recall is exempt only while the host waits for a primary that it can
  // reach.
  Ping make_ping() override {
    bool has_recalls = false;
    // A merge keeps its map pins between the repetitions of its optional requests.
    bool is_waiting = context_.loop.get_time() < optional_wait_end_;
    bool is_stuck = false;
    for (const auto& shard : shards_) {
      has_recalls |= shard->get_locks().has_pending_recalls();
      is_waiting |= shard->has_pending_requests();
      is_stuck |= shard->has_pending_requests() && !shard->get_session().has_recent_message();
      is_stuck |= shard->is_stalled();
    }
    const Duration held_duration = get_lease_held_duration();
    const bool has_pending_reply = has_recalls || has_unanswered_probes();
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

  void on_probe(const Probe& probe) override { answer_probe(probe); }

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

  NodeContext context_;
  HostIdentity identity_;
  ViewPointer view_;
  bool is_closed_ = false;
  uint64_t max_lock_count_ = context_.node.settings.host.max_locks;
  bool is_evicting_locks_ = false;
  TimePoint optional_wait_end_{};
  BlockCache cache_;
  CrashLog crash_log_;
  FloodDetector flood_detector_;
  std::optional<DirtyBudget> budget_;
  std::vector<std::unique_ptr<ShardClient>> shards_;
  boost::intrusive::list<ShardedWriteGroup, boost::intrusive::constant_time_size<false>> groups_;
  WriteGroup* mapping_journal_ = nullptr;
  std::unique_ptr<Timer> maintenance_timer_;
  std::unique_ptr<Timer> eviction_timer_;
};

}  // namespace

std::unique_ptr<Volume> create_volume(const NodeContext& context, HostIdentity identity,
                                      std::shared_ptr<const Lease> lease, ViewPointer view) {
  return std::make_unique<CachedVolume>(context, identity, std::move(lease), std::move(view));
}

Task<Status> acquire_optional_lock(Volume& volume, ExtentAddress extent) {
  co_return co_await await_callback<Status>([&](auto done) {
    dynamic_cast<CachedVolume&>(volume).acquire_optional_lock(extent, std::move(done));
  });
}

}  // namespace fencevol
