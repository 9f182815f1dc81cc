#include "base/check.h"
#include "base/log.h"
#include "target/store/log/segment_prewriter.h"
#include "target/store/shard_group.h"
#include "target/store/store_ownership.h"

namespace fencevol {
namespace {

constexpr Duration superblock_check_interval = 1s;
constexpr Duration superblock_reread_delay = 100ms;

// Returns a callback for any thread that runs `done` on `loop`.
template <class Value>
Callback<Value> bind_to_loop(EventLoop& loop, Callback<Value> done) {
  return [&loop, done = std::move(done)](Value value) mutable {
    loop.post(
        [done = std::move(done), value = std::move(value)]() mutable { done(std::move(value)); });
  };
}

class GroupedStore final : public Store {
 public:
  GroupedStore(const NodeContext& context, const Superblock& superblock,
               std::unique_ptr<StoreFile> file, std::unique_ptr<StoreFile> prewriter_file,
               std::vector<EventLoop*> group_loops, StoreRecoveryOptions options)
      : context_(context),
        file_(std::move(file)),
        superblock_(superblock),
        shared_(superblock),
        loops_(std::move(group_loops)),
        options_(std::move(options)),
        groups_(loops_.size()),
        prewriter_(context.loop, std::move(prewriter_file), superblock, shared_.pool,
                   [this] { return get_statistics().log_write_count; }) {}

  Task<Status> open(std::vector<LogSegments> log_segments) {
    Status status = co_await run_on_groups([&](uint32_t group, Callback<Status> done) {
      groups_[group] =
          std::make_shared<ShardGroup>(context_.with_loop(*loops_[group]), shared_, group);
      groups_[group]->recover(
          std::move(log_segments[group]),
          {make_group_query(group), options_.accepts_data_loss, options_.read_counter},
          std::move(done));
    });
    // Until here, the release that wrote the store can still open it. No segment may be used while
    // a copy of the superblock lacks it.
    if (status) {
      superblock_.identity.store_id = derive_store_id(superblock_.nonce);
      status = co_await repair_superblock(*file_, superblock_);
    }
    if (!status) {
      static_cast<void>(co_await run_on_groups([this](uint32_t group, Callback<Status> done) {
        groups_[group].reset();
        done({});
      }));
      co_return status;
    }
    const StoreLayout& layout = shared_.superblock.layout;
    shared_.pool.finish_claims(
        file_->find_unwritten_segments(layout), [this] { notify_groups(); },
        [this] { notify_prewriter(); });
    tasks_.spawn(prewriter_.prewrite_segments());
    status = co_await run_on_groups(
        [this](uint32_t group, Callback<Status> done) { groups_[group]->start(std::move(done)); });
    tasks_.spawn(watch_superblocks());
    co_return status;
  }

  ShardStore& get_shard(ShardId shard) override {
    const uint32_t group = shared_.superblock.parameters.shard_groups.at(to_integer(shard));
    return groups_[group]->get_shard(shard);
  }

  StoreStatistics get_statistics() const override {
    const StoreLayout& layout = shared_.superblock.layout;
    StoreStatistics statistics{.segment_size = uint64_t{layout.segment_block_count} * block_size,
                               .segment_count = layout.segment_count - layout.get_first_segment(),
                               .free_segment_count = shared_.pool.get_free_count(),
                               .capacity_block_count = layout.get_capacity_block_count(),
                               .prewrite_bytes = prewriter_.get_written_bytes(),
                               .prewrite_read_bytes = prewriter_.get_read_bytes(),
                               .unreadable_block_count = file_->get_unreadable_block_count()};
    for (const auto& group : groups_) {
      group->add_statistics(statistics);
    }
    return statistics;
  }

  StoreIdentity get_identity() const override { return superblock_.identity; }

  Task<Status> set_checksum_key(uint64_t key) override {
    return run_exclusively(change_checksum_key(key));
  }

  Status check_presence() override {
    Status status = integrity_.and_then([this] { return file_->get_file().check_identity(); });
    // Later writes can restore the size of a truncated file, but not its data.
    if (!status && status.error().code == ErrorCode::corruption) {
      integrity_ = status;
      shared_.is_overwritten = true;
    } else if (shared_.is_overwritten) {
      integrity_ = make_error(ErrorCode::corruption, "{} was truncated", file_->get_path());
      return integrity_;
    } else if (are_superblocks_lost_) {
      return make_error(ErrorCode::corruption, "the superblocks of {} were overwritten",
                        file_->get_path());
    }
    return status;
  }

  bool is_readable() const override { return is_readable_; }

  std::string get_mount_point() const override { return file_->get_file().get_mount_point(); }

  Task<Status> scrub_superblocks() override {
    return run_exclusively(rewrite_damaged_superblocks());
  }

 private:
  // Concurrent writers of the superblocks could tear both copies, or undo each other's change.
  Task<Status> run_exclusively(Task<Status> superblock_update) {
    while (is_updating_superblocks_) {
      co_await superblocks_updated_.wait();
    }
    is_updating_superblocks_ = true;
    const Status status = co_await std::move(superblock_update);
    is_updating_superblocks_ = false;
    superblocks_updated_.notify_all();
    co_return status;
  }

  // The superblock has the key before any batch, and each checkpoint before the next change.
  Task<Status> change_checksum_key(uint64_t key) {
    if (co_await are_superblocks_foreign()) {
      co_return make_error(ErrorCode::corruption, "{} may have another owner", file_->get_path());
    }
    Superblock changed = superblock_;
    changed.identity.checksum_key = key;
    if (Status status = co_await repair_superblock(*file_, changed); !status) {
      co_return status;
    }
    superblock_ = changed;
    co_return co_await run_on_groups([this, key](uint32_t group, Callback<Status> done) {
      groups_[group]->set_checksum_key(key, std::move(done));
    });
  }

  Task<Status> rewrite_damaged_superblocks() {
    if (co_await are_superblocks_intact(*file_, superblock_)) {
      co_return {};
    }
    const Result<Superblock> stored =
        co_await identify_store(*file_, StoreOwner::make_for_node(context_));
    if (!stored && stored.error().code != ErrorCode::corruption) {
      co_return forward_error(stored);
    }
    if (Status status = check_presence(); !status) {
      co_return status;
    }
    log_warning("rewriting a damaged superblock of {}", file_->get_path());
    const Status status = co_await repair_superblock(*file_, superblock_);
    const bool is_intact = co_await are_superblocks_intact(*file_, superblock_);
    if (status && !is_intact) {
      co_return make_error(ErrorCode::io_error, "a superblock of {} is damaged after its rewrite",
                           file_->get_path());
    }
    co_return status;
  }

  Task<bool> are_superblocks_foreign() {
    const StoreParameters& owner = shared_.superblock.parameters;
    const uint64_t unreadable_count = file_->get_unreadable_block_count();
    const AlignedBuffer blocks = co_await file_->read_blocks(0, superblock_copy_count);
    is_readable_ = file_->get_unreadable_block_count() - unreadable_count < superblock_copy_count;
    co_return file_->get_unreadable_block_count() == unreadable_count &&
        !is_owner_recognizable(blocks.get_bytes(), {owner.cluster_id, owner.target});
  }

  Task<> watch_superblocks() {
    while (integrity_) {
      co_await sleep_for(context_.loop, superblock_check_interval);
      if (co_await are_superblocks_foreign()) {
        // A lost store leaves the pair, so one misread must not cause that.
        co_await sleep_for(context_.loop, superblock_reread_delay);
        are_superblocks_lost_ |= co_await are_superblocks_foreign();
      } else if (are_superblocks_lost_ && co_await are_superblocks_intact(*file_, superblock_)) {
        // They were misread, or another program has restored them, but perhaps not the rest.
        are_superblocks_lost_ =
            !co_await run_on_groups([this](uint32_t group, Callback<Status> done) {
              groups_[group]->rewrite_structures(std::move(done));
            });
      }
    }
  }

  using GroupOperation = Function<void(uint32_t group, Callback<Status> done) const>;

  // Runs `operation` on the loops of all groups in parallel. Returns the error of the lowest group,
  // which does not depend on the timing of the threads.
  Task<Status> run_on_groups(GroupOperation operation) {
    std::vector<Task<Status>> tasks;
    std::vector<Status> statuses(groups_.size());
    tasks.reserve(groups_.size());
    for (uint32_t group = 0; group < groups_.size(); ++group) {
      tasks.push_back(run_on_group(group, operation, statuses[group]));
    }
    static_cast<void>(co_await run_concurrently(std::move(tasks)));
    const auto failure = std::ranges::find_if(statuses, std::logical_not<>());
    co_return failure == statuses.end() ? Status() : *failure;
  }

  Task<Status> run_on_group(uint32_t group, const GroupOperation& operation, Status& status) {
    status = co_await await_callback<Status>([&](Callback<Status> done) {
      loops_[group]->post([group, &operation, lifetime = std::weak_ptr(lifetime_),
                           post_result = bind_to_loop(context_.loop, std::move(done))]() mutable {
        if (!lifetime.expired()) {
          operation(group, std::move(post_result));
        }
      });
    });
    co_return status;
  }

  // Returns the form of the query that is called, and answers, on the loop of `group`.
  DurablePositionQuery make_group_query(uint32_t group) {
    return [this, group](Callback<KnownPositions> done) {
      if (!options_.query_positions) {
        done({});
        return;
      }
      context_.loop.post([this, lifetime = std::weak_ptr(lifetime_),
                          done = bind_to_loop(*loops_[group], std::move(done))]() mutable {
        if (!lifetime.expired()) {
          options_.query_positions(std::move(done));
        }
      });
    };
  }

  void notify_prewriter() {
    context_.loop.post([this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) {
        prewriter_.notify_demand();
      }
    });
  }

  void notify_groups() {
    for (size_t index = 0; index < groups_.size(); ++index) {
      loops_[index]->post([weak_group = std::weak_ptr(groups_[index])] {
        if (const auto group = weak_group.lock()) {
          group->on_pool_change();
        }
      });
    }
  }

  NodeContext context_;
  std::unique_ptr<StoreFile> file_;
  bool is_readable_ = true;
  bool are_superblocks_lost_ = false;
  Status integrity_;
  Superblock superblock_;
  bool is_updating_superblocks_ = false;
  Condition superblocks_updated_;
  SharedStoreState shared_;
  const std::vector<EventLoop*> loops_;
  const StoreRecoveryOptions options_;
  std::vector<std::shared_ptr<ShardGroup>> groups_;
  SegmentPrewriter prewriter_;
  const std::shared_ptr<std::monostate> lifetime_ = std::make_shared<std::monostate>();
  TaskScope tasks_;
};

}  // namespace

Task<Result<StoreParameters>> read_store_parameters(NodeContext context) {
  const auto file = StoreFile::open(context);
  if (!file) {
    co_return forward_error(file);
  }
  const Result<Superblock> superblock =
      co_await identify_store(**file, StoreOwner::make_for_node(context));
  if (superblock && superblock->nonce == incomplete_format_nonce) {
    co_return make_error(ErrorCode::not_found, "the format of store {} was interrupted",
                         context.node.store_path);
  }
  co_return superblock.map(&Superblock::parameters);
}

Task<Result<std::unique_ptr<Store>>> open_store(NodeContext context, TargetId target,
                                                std::vector<EventLoop*> group_loops,
                                                StoreRecoveryOptions options) {
  const std::string& path = context.node.store_path;
  auto file = StoreFile::open(context, options.read_counter);
  if (!file) {
    co_return forward_error(file);
  }
  // A killed process can leave writes that are readable but not durable.
  if (const Status status = co_await (*file)->try_sync(); !status) {
    co_return forward_error(status);
  }
  Result<Superblock> superblock =
      co_await identify_store(**file, {context.cluster.cluster_id, target});
  if (!superblock) {
    co_return forward_error(superblock);
  }
  FENCEVOL_CHECK(group_loops.size() == superblock->layout.group_count, "loops={} groups={}",
                 group_loops.size(), superblock->layout.group_count);
  if (const Status status = (*file)->get_file().check_alignment(); !status) {
    co_return forward_error(status);
  }
  if (const Status status = (*file)->get_file().reserve_space(0); !status) {
    co_return forward_error(status);
  }
  auto prewriter_file = StoreFile::open(context);
  if (!prewriter_file) {
    co_return forward_error(prewriter_file);
  }
  auto log_segments = co_await find_log_segments(**file, *superblock);
  if (options.check_before_writes) {
    if (const Status status = options.check_before_writes(); !status) {
      co_return forward_error(status);
    }
  }
  auto store = std::make_unique<GroupedStore>(context, *superblock, std::move(*file),
                                              std::move(*prewriter_file), std::move(group_loops),
                                              std::move(options));
  const Status status = co_await store->open(std::move(log_segments));
  if (!status) {
    co_return make_error(status.error().code, "cannot recover store {}: {}", path,
                         status.error().message);
  }
  co_return store;
}

}  // namespace fencevol
