// A store that is recovered in memory only, so that its file stays unchanged.
#pragma once

#include "target/store/shard_store.h"
#include "target/store/store.h"

namespace fencevol {

// Used, and destroyed, on the loop that opened it.
class ReadOnlyStore {
 public:
  virtual ~ReadOnlyStore() = default;

  // As the functions of ShardStore, for a shard of the store's parameters.
  virtual const ShardState& get_appended_state(ShardId shard) = 0;
  virtual void commit(ShardId shard, Lsn lsn) = 0;
  virtual void read(ShardId shard, const BlockSet& blocks,
                    Callback<const StoreReadResult&> done) = 0;
};

// Each log ends before the first batch that cannot be recovered, so a block can be outdated.
Task<Result<std::unique_ptr<ReadOnlyStore>>> open_read_only_store(NodeContext context);

}  // namespace fencevol
