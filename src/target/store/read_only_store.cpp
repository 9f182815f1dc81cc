#include "target/store/read_only_store.h"

#include "target/store/shard_group.h"
#include "target/store/store_ownership.h"

namespace fencevol {
namespace {

// Its groups are never started, so only their recovery would write.
class UnstartedStore final : public ReadOnlyStore {
 public:
  explicit UnstartedStore(const Superblock& superblock) : shared_(superblock) {}

  Task<Status> recover_groups(NodeContext context, std::vector<LogSegments> log_segments) {
    const StoreRecoveryOptions options{
        .query_positions = [](Callback<KnownPositions> done) { done({}); },
        .accepts_data_loss = true,
        .discards_writes = true};
    Status status;
    for (uint32_t index = 0; status && index < log_segments.size(); ++index) {
      ShardGroup& group = groups_.emplace_back(context, shared_, index);
      status = co_await await_callback<Status>([&](auto done) {
        group.recover(std::move(log_segments[index]), options, std::move(done));
      });
    }
    co_return status;
  }

  const ShardState& get_appended_state(ShardId shard) override {
    return get_group(shard).get_shard(shard).get_appended_state();
  }

  void commit(ShardId shard, Lsn lsn) override { get_group(shard).commit_in_memory(shard, lsn); }

  void read(ShardId shard, const BlockSet& blocks, Callback<const StoreReadResult&> done) override {
    get_group(shard).get_shard(shard).read(blocks, std::move(done));
  }

 private:
  ShardGroup& get_group(ShardId shard) {
    return groups_[shared_.superblock.parameters.shard_groups.at(to_integer(shard))];
  }

  SharedStoreState shared_;
  std::deque<ShardGroup> groups_;
};

}  // namespace

Task<Result<std::unique_ptr<ReadOnlyStore>>> open_read_only_store(NodeContext context) {
  const auto file = StoreFile::open(context);
  if (!file) {
    co_return forward_error(file);
  }
  const Result<Superblock> superblock =
      co_await identify_store(**file, StoreOwner::make_for_node(context));
  if (!superblock) {
    co_return forward_error(superblock);
  }
  auto log_segments = co_await find_log_segments(**file, *superblock);
  auto store = std::make_unique<UnstartedStore>(*superblock);
  if (const Status status = co_await store->recover_groups(context, std::move(log_segments));
      !status) {
    co_return forward_error(status);
  }
  co_return store;
}

}  // namespace fencevol
