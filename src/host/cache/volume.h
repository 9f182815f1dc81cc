// One host's coherent, cached access to the volume during one host epoch.
//
// Callbacks may run inside the call that they were passed to, and may call the volume. They never
// run inside the destructor of a BlockPin or a WriteGroup. Buffers stay valid until the callback.
// Operations wait through every outage; they fail only with ErrorCode::no_space, or as
// PrimaryLog::read() does.
#pragma once

#include <memory>

#include "host/cache/advisory_locks.h"
#include "host/cache/lease_gate.h"
#include "host/cache/metadata_pins.h"
#include "host/cache/prefetch_options.h"
#include "runtime/node_context.h"

namespace fencevol {

// One pair's shares of the HostSettings with these names.
struct VolumeLimits {
  uint64_t cache_size = 0;
  uint64_t dirty_limit = 0;
  uint64_t max_locks = 0;
};

// The data shards and the life cycle. Each base class has one further job.
class Volume : public LeaseGate, public AdvisoryLocks, public MetadataPins {
 public:
  virtual ~Volume() = default;

  // Ends the epoch: no callback runs afterwards, nothing more is sent, and pending callbacks are
  // destroyed. Call it outside the volume's callbacks; then destroy the volume's users, with their
  // pins and groups; then the volume.
  virtual void close() = 0;

  virtual HostIdentity get_identity() const = 0;
  virtual const View& get_view() const = 0;
  // Of the smaller store, in blocks. Known once a block of the metadata shard has been pinned.
  virtual uint64_t get_data_capacity() const = 0;
  virtual void set_view(ViewPointer view) = 0;
  virtual HostReport get_report() const = 0;
  // The limits are at first those of the whole host. Dirty data above a lower limit stays cached.
  virtual void set_limits(const VolumeLimits& limits) = 0;
  // The part of VolumeLimits::cache_size that is in use.
  virtual uint64_t get_cache_usage() const = 0;

  // If `journal` is given, the dirty blocks of `journal` commit before any block of the new group
  // that is written back later (I19). Both groups then hold metadata blocks only.
  virtual std::unique_ptr<WriteGroup> create_write_group(WriteGroup* journal) = 0;
  // Completes when everything written to `group` before the call is committed.
  virtual void flush(WriteGroup& group, Callback<> done) = 0;
  // No data lock is evicted until `journal` has been flushed after its last use (I9).
  virtual void set_mapping_journal(WriteGroup* journal) = 0;

  // The writes that follow, and their mappings, outlive a crash of this process; see CrashLog.
  virtual void activate_crash_log() = 0;

  // Notes that the disk of `group` is in use, so that another disk's flood yields to it.
  virtual void record_read(WriteGroup& group) = 0;

  // Data shards. Each operation is atomic, and covers 1 or more bytes of one extent.
  virtual void read(ExtentAddress extent, uint32_t offset, MutableByteView output,
                    Callback<Status> done) = 0;
  // These two are read() and write() for the case that needs no wait, and otherwise have no effect.
  // They run no callback. The first returns the consecutive parts of the range, which are valid
  // until the next call of the volume, or else none.
  virtual std::span<const ByteView> try_read(ExtentAddress extent, ByteRange range) = 0;
  virtual bool try_write(WriteGroup& group, ExtentAddress extent, uint32_t offset,
                         ByteView data) = 0;
  // Starts to load `blocks` into the cache, and ignores a failure. Returns false, and does nothing,
  // if too much is prefetched already, or if the host lacks the lock and may not request it. A
  // request is passive (I24). The extent need not stay mapped, because the lock covers the data.
  virtual bool prefetch(ExtentAddress extent, const BlockMask& blocks, PrefetchOptions options) = 0;
  // Fails as a read without the cache would. Skips the blocks that have an uncommitted write, and
  // leaves the cache unchanged.
  virtual void verify_stored_blocks(ExtentAddress extent, const BlockMask& blocks,
                                    Callback<Status> done) = 0;
  // Returns those of `blocks` that were written, even with zeros or only in this cache, and have
  // not been passed to zero() since. A block of DirectReserve may count as either. See LockPriority
  // for `is_passive`.
  virtual void get_mapped_blocks(ExtentAddress extent, const BlockMask& blocks, bool is_passive,
                                 Callback<BlockMask> done) = 0;
  // Returns nullopt unless get_mapped_blocks() would complete at once.
  virtual std::optional<BlockMask> try_get_mapped_blocks(ExtentAddress extent,
                                                         const BlockMask& blocks) = 0;
  // Completes when the data is in the cache, or committed.
  virtual void write(WriteGroup& group, ExtentAddress extent, uint32_t offset, ByteView data,
                     Callback<Status> done, const Cancellation* cancellation = nullptr) = 0;
  // Takes the exclusive lock, supersedes dirty blocks, releases the blocks' space in the store and
  // completes once the committed blocks are unmapped. Needs no space credit. The lock stays cached
  // with the zeros.
  virtual void zero(ExtentAddress extent, const BlockMask& blocks, Callback<> done,
                    const Cancellation* cancellation = nullptr) = 0;
  // Soon ends each wait for a lock whose `cancellation` is requested, without an effect. write()
  // and pin_block() then fail, whereas the caller of zero() checks its `cancellation`.
  virtual void end_cancelled_waits() = 0;
  // Takes effect exactly once, and completes at commit.
  virtual void execute_atomic(ExtentAddress extent, uint32_t offset, AtomicOperation operation,
                              Callback<Result<uint64_t>> done) = 0;
  // Runs `operation` on the primary, which leaves no lock and no cached block on this host. `done`
  // receives the data of the reply.
  virtual void execute_direct(ExtentAddress extent, ByteRange range, DirectOperation operation,
                              Callback<Result<Bytes>> done) = 0;

  // Any shard. Starts to release the lock on `blocks` as after a callback. Returns false, and does
  // nothing, while a request for one of them awaits its grant.
  virtual bool try_release_lock(ExtentAddress extent, const BlockMask& blocks) = 0;
  // Returns zero unless the host has the exclusive lock on `blocks`. If two calls for an extent
  // return the same other value, no other host has modified the first call's blocks in between.
  virtual uint64_t get_lock_generation(ExtentAddress extent, const BlockMask& blocks) = 0;
  virtual uint64_t get_change_mark(ShardId shard) const = 0;
  // Whether the host has the lock on `blocks`, and has neither modified them nor released that lock
  // since it obtained `mark`. It may also return false after a change of other blocks.
  virtual bool is_unchanged_since(ExtentAddress extent, const BlockMask& blocks,
                                  uint64_t mark) const = 0;

 protected:
  Volume(EventLoop& loop, std::shared_ptr<const Lease> lease)
      : LeaseGate(loop, std::move(lease)), AdvisoryLocks(static_cast<LeaseGate&>(*this)) {}
};

std::unique_ptr<Volume> create_volume(const NodeContext& context, HostIdentity identity,
                                      std::shared_ptr<const Lease> lease, ViewPointer view);

}  // namespace fencevol
