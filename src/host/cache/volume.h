// One host's coherent, cached access to the volume during one host epoch.
//
// Callbacks may run inside the call that they were passed to, and may call the volume. They never
// run inside the destructor of a BlockPin or a WriteGroup. Buffers stay valid until the callback.
// Operations wait through every outage; they fail only with ErrorCode::no_space, or as
// PrimaryLog::read() does.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "base/callback.h"
#include "base/error.h"
#include "cluster/member.h"
#include "protocol/shard_messages.h"
#include "runtime/node_context.h"

namespace fencevol {

// Dirty blocks that are flushed together: those of one disk, of the journal, or of all metadata.
// A block belongs to the group that last wrote it. Destruction leaves the group's blocks to the
// background write-back, and drops its flush callbacks.
class WriteGroup {
 public:
  virtual ~WriteGroup() = default;
};

// The volume's side of a BlockPin.
class PinOwner {
 public:
  virtual void unpin_block(BlockIndex block, LockMode mode) = 0;
  virtual void mark_dirty(BlockIndex block, WriteGroup& group) = 0;

 protected:
  ~PinOwner() = default;
};

// Keeps a metadata block cached and locked. A pin is also a FIFO reader-writer lock within the
// host, so a task that holds a pin on a block must not wait for another pin on it. A callback for
// the block waits until it is unpinned.
class BlockPin {
 public:
  BlockPin() = default;
  BlockPin(PinOwner& owner, BlockIndex block, LockMode mode, uint8_t* data)
      : owner_(&owner), block_(block), mode_(mode), data_(data) {}
  BlockPin(BlockPin&& other) noexcept { *this = std::move(other); }
  BlockPin& operator=(BlockPin&& other) noexcept {
    unpin();
    owner_ = std::exchange(other.owner_, nullptr);
    block_ = other.block_;
    mode_ = other.mode_;
    data_ = other.data_;
    return *this;
  }
  ~BlockPin() { unpin(); }

  explicit operator bool() const { return owner_ != nullptr; }
  BlockIndex get_block() const { return block_; }
  LockMode get_mode() const { return mode_; }
  ByteView get_bytes() const { return {data_, block_size}; }

  // Requires an exclusive pin. Marks the block dirty and returns its bytes, which the caller
  // modifies before it next calls flush() or returns to the event loop.
  MutableByteView modify_bytes(WriteGroup& group) {
    owner_->mark_dirty(block_, group);
    return {data_, block_size};
  }

  void unpin() {
    if (owner_ != nullptr) {
      std::exchange(owner_, nullptr)->unpin_block(block_, mode_);
    }
  }

 private:
  PinOwner* owner_ = nullptr;
  BlockIndex block_ = 0;
  LockMode mode_{};
  uint8_t* data_ = nullptr;
};

enum class AdvisoryLockId : uint64_t {};

// One pair's shares of the HostSettings with these names.
struct VolumeLimits {
  uint64_t cache_size = 0;
  uint64_t dirty_limit = 0;
  uint64_t max_locks = 0;
};

class Volume {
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

  // I1: every completion that a client can observe passes this check first. Volume operations do
  // not check the lease themselves.
  virtual bool is_lease_held() const = 0;
  virtual void wait_for_lease(Callback<> done) = 0;
  // As Lease::promise_expiry().
  virtual TimePoint promise_lease_expiry() = 0;

  // If `journal` is given, the dirty blocks of `journal` commit before any block of the new group
  // that is written back later (I19). Both groups then hold metadata blocks only.
  virtual std::unique_ptr<WriteGroup> create_write_group(WriteGroup* journal) = 0;
  // Completes when everything written to `group` before the call is committed.
  virtual void flush(WriteGroup& group, Callback<> done) = 0;
  // No data lock is evicted until `journal` has been flushed after its last use (I9).
  virtual void set_mapping_journal(WriteGroup* journal) = 0;

  // Notes that the disk of `group` is in use, so that another disk's flood yields to it.
  virtual void record_read(WriteGroup& group) = 0;

  // Data shards. Each operation is atomic, and covers 1 or more bytes of one extent.
  virtual void read(ExtentAddress extent, uint32_t offset, MutableByteView output,
                    Callback<Status> done) = 0;
  // Fails as a read without the cache would. Skips the blocks that have an uncommitted write, and
  // leaves the cache unchanged.
  virtual void verify_stored_blocks(ExtentAddress extent, const BlockMask& blocks,
                                    Callback<Status> done) = 0;
  // Completes when the data is in the cache, or committed.
  virtual void write(WriteGroup& group, ExtentAddress extent, uint32_t offset, ByteView data,
                     Callback<Status> done) = 0;
  // Takes the exclusive lock, supersedes dirty blocks, releases the blocks' space in the store and
  // completes at commit. Needs no space credit. The lock stays cached with the zeros.
  virtual void zero(ExtentAddress extent, const BlockMask& blocks, Callback<> done) = 0;
  // Takes effect exactly once, and completes at commit.
  virtual void execute_atomic(ExtentAddress extent, uint32_t offset, AtomicOperation operation,
                              Callback<Result<uint64_t>> done) = 0;
  // Runs `operation` on the primary, which leaves no lock and no cached block on this host. `done`
  // receives the data of the reply.
  virtual void execute_direct(ExtentAddress extent, ByteRange range, DirectOperation operation,
                              Callback<Result<Bytes>> done) = 0;

  // The metadata shard. A block that was never written is all zeros, and the primary replaces
  // one that has no intact copy by an image that says so. See LockRequest for `is_passive`.
  virtual void pin_block(BlockIndex block, LockMode mode, Callback<Result<BlockPin>> done,
                         bool is_passive = false) = 0;
  // Returns an empty pin unless pin_block() would complete at once.
  virtual BlockPin try_pin_block(BlockIndex block, LockMode mode) = 0;
  // Sends the dirty `blocks` at once, as one atomic write. They belong to a group with a journal,
  // and a flush of that journal also waits for this write.
  virtual void write_through(std::span<const BlockIndex> blocks) = 0;
  // I18: asks whether the stores have space for a block that was never written. The caller keeps
  // the exclusive `pin` until `done`.
  virtual void request_block_space(const BlockPin& pin, Callback<bool> done) = 0;

  // Any shard. Starts to release the lock on `blocks` as after a callback. Returns false, and does
  // nothing, while a request for one of them awaits its grant.
  virtual bool try_release_lock(ExtentAddress extent, const BlockMask& blocks) = 0;
  // Returns zero unless the host has the exclusive lock on `blocks`. If two calls for an extent
  // return the same other value, no other host has modified the first call's blocks in between.
  virtual uint64_t get_lock_generation(ExtentAddress extent, const BlockMask& blocks) = 0;

  // Advisory locks, granted in FIFO order. `done` receives false only if `wait` is false and the
  // lock is taken; it never runs inside the call. Otherwise the caller must release the identifier,
  // which also cancels a request that still waits.
  virtual AdvisoryLockId acquire_advisory_lock(const AdvisoryLock& lock, bool wait,
                                               Callback<bool> done) = 0;
  virtual void release_advisory_lock(AdvisoryLockId id) = 0;
  // Completes when every other host that holds a lock on `resource` has answered, which takes a
  // lease, or has been fenced.
  virtual void probe_holders(const AdvisoryResource& resource, Callback<> done) = 0;
  // This host answers a probe once `handler` has called its second argument.
  virtual void set_probe_handler(Callback<const AdvisoryResource&, Callback<>> handler) = 0;
};

std::unique_ptr<Volume> create_volume(const NodeContext& context, HostIdentity identity,
                                      std::shared_ptr<const Lease> lease, ViewPointer view);

}  // namespace fencevol
