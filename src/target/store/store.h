// A target's store: one file or block device, context.node.store_path, that all its shards share.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "runtime/loop/task.h"
#include "runtime/node_context.h"
#include "target/store/shard_store.h"

namespace fencevol {

// What the superblock says about the store's owner.
struct StoreParameters {
  uint32_t get_group_count() const;

  ClusterId cluster_id{};
  TargetId target{};
  std::vector<uint32_t> shard_groups;  // The group of each shard, indexed by ShardId.
};

// The random values that tie a store to its format and to its volume.
struct StoreIdentity {
  StoreId store_id{};
  uint64_t checksum_key = 0;  // Zero until the store has adopted the key of its volume.
};

enum class FormatMode : uint8_t {
  // Fails with ErrorCode::already_exists unless the path is absent or blank.
  preserve_data,
  // Turns a missing, blank or unrecoverable store into an empty replica. Still fails with
  // ErrorCode::already_exists if it is not recognizably a store of this target.
  reinitialize,
};

// Cumulative since the store was opened, except for the sizes.
struct StoreStatistics {
  uint64_t segment_size = 0;
  uint64_t segment_count = 0;
  uint64_t free_segment_count = 0;
  uint64_t capacity_block_count = 0;  // The limit of the sum of all quotas.
  uint64_t appended_bytes = 0;        // Block data passed to the store.
  // Bytes written to the disk. Their sum over appended_bytes is the write amplification.
  uint64_t log_bytes = 0;
  uint64_t compaction_bytes = 0;
  uint64_t checkpoint_bytes = 0;
  uint64_t prewrite_bytes = 0;
  // Bytes read from the disk.
  uint64_t compaction_read_bytes = 0;
  uint64_t prewrite_read_bytes = 0;
  uint64_t checkpoint_count = 0;
  uint64_t log_write_count = 0;
  Duration total_log_write_time{};
  Duration max_log_write_time{};
  uint64_t corrupt_block_count = 0;     // Checksum mismatches that reads and compaction found.
  uint64_t unreadable_block_count = 0;  // Reads of a block that failed with an I/O error.
};

// Destroy it only when its loops run no more callbacks, or all run on the calling thread.
class Store {
 public:
  virtual ~Store() = default;

  // Thread-safe. The result is used on the loop of the shard's group only.
  virtual ShardStore& get_shard(ShardId shard) = 0;
  // Thread-safe.
  virtual StoreStatistics get_statistics() const = 0;

  // The following functions are for the loop that opened the store.

  virtual StoreIdentity get_identity() const = 0;
  // Uses the nonzero `key` for new checksums, and converts the others in the background.
  virtual Task<Status> set_checksum_key(uint64_t key) = 0;
  // Fails like File::check_identity(), and with ErrorCode::corruption if another program has
  // overwritten the superblocks. That ends if they read intact again; a truncation is permanent.
  virtual Status check_presence() = 0;
  // False if the last periodic read of the superblocks has failed for every copy.
  virtual bool is_readable() const = 0;
  virtual std::string get_mount_point() const = 0;
  // Rewrites a damaged copy of the superblock, unless the file may have another owner by now.
  virtual Task<Status> scrub_superblocks() = 0;
};

// For each shard, indexed by ShardId, the highest position that is known to have been durable in
// the store. A shard beyond the end has none.
using DurablePositions = std::vector<LogPosition>;

struct KnownPositions {
  DurablePositions positions;
  // The shards that need no record after their position: the target has acknowledged none, or
  // another target has them all.
  std::set<ShardId> exact_shards;
  // The monitors' disks may be old copies, so `exact_shards` must not exempt damage (I22).
  bool is_view_unconfirmed = false;
  // Earlier attempts have read the log for some seconds, so its damage is no passing fault.
  bool has_retried = false;
};

using DurablePositionQuery = std::function<void(Callback<KnownPositions> done)>;

// The reads that a recovery or a format has completed, on any thread.
using ReadCounter = std::shared_ptr<std::atomic<uint64_t>>;

struct StoreRecoveryOptions {
  // A damaged or unreadable end of a log looks like a torn or an absent batch. Only then is this
  // called, on context.loop, to tell them apart (I17). Without it no position is known.
  DurablePositionQuery query_positions;
  // Ends a log before a batch that cannot be recovered, instead of failing. See LogEnd::salvaged.
  bool accepts_data_loss = false;
  ReadCounter read_counter;      // Optional.
  bool discards_writes = false;  // See read_only_store.h.
  // Optional. Called on context.loop after a sync of the file and a read of every segment's header,
  // before the first write. Its error ends the recovery.
  std::function<Status()> check_before_writes;
};

inline constexpr uint64_t min_store_size = 4 * mebibyte;
inline constexpr uint64_t max_store_size = 16 * tebibyte;  // The rest of a larger device is unused.

// The following tasks run on context.loop.

// Creates the file with context.node.settings.target.store_size bytes if the path does not exist.
// Its layout has at least `peer_data_capacity` if that is possible with its size.
Task<Status> format_store(NodeContext context, StoreParameters parameters, FormatMode mode,
                          uint64_t peer_data_capacity = 0, uint64_t checksum_key = 0,
                          ReadCounter read_counter = {});

// Does all that can refuse a format with FormatMode::preserve_data, and writes nothing: it reads
// the whole store, and reserves its space.
Task<Status> prepare_blank_store(NodeContext context, StoreParameters parameters);

// Gives a store that has just passed prepare_blank_store() its owner, so that format_store() does
// not read it again.
Task<Status> begin_format(NodeContext context, StoreParameters parameters);

// Makes a store that is not open use `size` bytes, and returns the size that it then uses. Calls
// `extend_file` first if the file is smaller. Without `size`, the store uses as much of its file or
// device as its layout allows. An interruption leaves the old or the new size.
Task<Result<uint64_t>> grow_store(NodeContext context, std::optional<uint64_t> size,
                                  Function<Status()> extend_file);

// Fails with ErrorCode::not_found if the path does not exist or its format was interrupted, and
// otherwise like identify_store().
Task<Result<StoreParameters>> read_store_parameters(NodeContext context);

// Gives a store that has no intact superblock one with `parameters`. Nothing in such a store names
// its owner, so only an operator may order this.
Task<Status> restore_superblock(NodeContext context, StoreParameters parameters);

// Recovers each group on its loop; `group_loops` has get_group_count() elements, and may include
// context.loop. Fails like read_store_parameters() and File::reserve_space(), and with
// ErrorCode::corruption if durable records or the checkpoint are damaged beyond repair; that is
// ErrorCode::io_error if a block is unreadable. Fails with ErrorCode::inconclusive if the last
// batch of a log is damaged and may have been acknowledged. After a failure the loops can be used
// for another attempt. The task is cancelled only under the condition for destroying a Store.
Task<Result<std::unique_ptr<Store>>> open_store(NodeContext context, TargetId target,
                                                std::vector<EventLoop*> group_loops,
                                                StoreRecoveryOptions options = {});

}  // namespace fencevol
