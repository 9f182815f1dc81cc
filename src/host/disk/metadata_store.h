// Typed access to the blocks of the metadata shard.
//
// I11: a task takes advisory locks, then journal space, then pins in this order: superblock,
// recovery record, slot pool, catalog page, header, map, overwrite masks, reservation batch,
// bitmaps ascending, stamps; then data locks.
#pragma once

#include "host/disk/allocation/transient_locks.h"
#include "host/disk/repair/block_kind.h"
#include "host/journal/journal.h"
#include "runtime/loop/cancellable.h"

namespace fencevol {

// How many metadata blocks a scan requests at a time.
inline constexpr size_t scan_concurrency = 32;

template <class Value>
struct Pinned {
  BlockPin pin;
  Value value;
};

// Whether a block could not be read although a copy may exist. That says nothing about its content.
template <class Value>
bool is_unavailable(const Result<Value>& result) {
  return !result && result.error().code == ErrorCode::unavailable;
}

// For a repair that meets a damaged block which the hosts were not asked to restore from their
// caches.
inline tl::unexpected<Error> make_new_damage_error(BlockIndex block) {
  return make_error(ErrorCode::busy, "{} was damaged during the repair; run it again",
                    describe_metadata_block(block));
}

// An advisory lock that is released, or whose request is cancelled, at destruction.
class AdvisoryLockGuard {
 public:
  AdvisoryLockGuard() = default;
  AdvisoryLockGuard(const AdvisoryLockGuard&) = delete;
  AdvisoryLockGuard& operator=(const AdvisoryLockGuard&) = delete;
  ~AdvisoryLockGuard() { release(); }

  // Returns false only if `wait` is false and the lock is taken. If a command or a background task
  // can hold the lock, wait for it with MetadataStore::acquire_lock().
  Task<bool> acquire(Volume& volume, AdvisoryResource resource, LockMode mode, bool wait) {
    return acquire(volume, {.resource = resource, .mode = mode}, wait);
  }
  Task<bool> acquire(Volume& volume, AdvisoryLock lock, bool wait);
  void release();

 private:
  Volume* volume_ = nullptr;
  AdvisoryLockId id_{};
};

class MetadataStore {
 public:
  MetadataStore(const NodeContext& context, Volume& volume)
      : context_(context),
        volume_(volume),
        journal_(std::make_shared<Journal>(context, volume)),
        transient_locks_(std::make_shared<TransientLocks>(context.loop, volume)) {}

  // I24: returns the same store for an inspection, whose waits for locks get no host fenced.
  MetadataStore make_passive_store() const {
    MetadataStore store = *this;
    store.is_passive_ = true;
    return store;
  }
  bool is_passive() const { return is_passive_; }

  // Opens the journal, verifies or initializes the superblock, and registers this host in it.
  // Waits while the superblock is unavailable, unless `is_cancelled` becomes true.
  Task<Status> open(const bool& is_cancelled);

  const NodeContext& get_context() const { return context_; }
  Volume& get_volume() const { return volume_; }
  Journal& get_journal() { return *journal_; }
  const Journal& get_journal() const { return *journal_; }
  VolumeGeometry get_geometry() const;

  // Waits for an advisory lock. Fails, and withdraws the request, if the wait is long and either
  // `cancellation` is requested or cancel_cleanups() was called.
  Task<Status> acquire_lock(AdvisoryLockGuard& guard, AdvisoryLock lock, Cancellation cancellation);
  // As that of DiskManager.
  void cancel_cleanups() {
    stop_cancellation_->is_requested = [] { return true; };
  }
  const Cancellation& get_stop_cancellation() const { return *stop_cancellation_; }

  // The block may be damaged; see is_block_damaged(). Every read can fail; see is_unavailable().
  Task<Result<BlockPin>> pin_block(BlockIndex block, LockMode mode, PinOptions options = {});
  Task<Result<BlockPin>> pin_intact_block(BlockIndex block, LockMode mode, PinOptions options = {});
  // Pins `block` exclusively and, if it is damaged, stores it in that state. No host then changes
  // it or uses another copy of it, cached or stored, until a repair replaces it.
  Task<Result<BlockPin>> freeze_damaged_block(BlockIndex block);
  // Fails with ErrorCode::corruption, and names the remedy, if the block is damaged.
  static Status check_is_intact(const BlockPin& pin);

  // Yields the substitute for a damaged block if `Value` has one, and an exclusive pin stores it.
  template <class Value>
  Task<Result<Pinned<Value>>> pin_value(BlockIndex block, LockMode mode) {
    Result<BlockPin> pin = co_await pin_block(block, mode);
    if (!pin) {
      co_return forward_error(pin);
    }
    if (is_block_damaged(pin->get_bytes())) {
      if (std::optional<Value> value =
              make_substitute<Value>(get_block_version(pin->get_bytes()))) {
        if (mode == LockMode::exclusive) {
          replace_value(*pin, *value);
        }
        co_return Pinned<Value>{std::move(*pin), std::move(*value)};
      }
    }
    co_return decode_pinned_value<Value>(std::move(*pin));
  }

  template <class Value>
  static Result<Pinned<Value>> decode_pinned_value(BlockPin pin) {
    if (const Status status = check_is_intact(pin); !status) {
      return forward_error(status);
    }
    Pinned<Value> pinned{std::move(pin)};
    bool is_valid = Decoder(get_block_payload(pinned.pin.get_bytes())).read(pinned.value);
    if constexpr (requires { pinned.value.is_valid(); }) {
      is_valid = is_valid && pinned.value.is_valid();
    }
    if (!is_valid) {
      return make_error(ErrorCode::corruption, "metadata block {} is malformed",
                        pinned.pin.get_block());
    }
    return pinned;
  }

  // As Journal::replace_block().
  template <class Value>
  void replace_value(BlockPin& pin, const Value& value) {
    journal_->replace_block(pin, encode(value));
  }

  // Returns a copy, which may be out of date as soon as the caller suspends.
  template <class Value>
  Task<Result<Value>> read_value(BlockIndex block) {
    Result<Pinned<Value>> pinned = co_await pin_value<Value>(block, LockMode::shared);
    if (!pinned) {
      co_return forward_error(pinned);
    }
    co_return std::move(pinned->value);
  }

  // Runs `task`, which pins `block`, and then releases the lock unless the block was cached
  // before. After a scan, the loss of this host would otherwise delay every host that writes such a
  // block.
  template <class Value>
  Task<Result<Value>> run_with_transient_lock(BlockIndex block, Task<Result<Value>> task) {
    const bool was_cached = static_cast<bool>(volume_.try_pin_block(block, LockMode::shared));
    const bool was_recorded = transient_locks_->has_map_block(block);
    Result<Value> result = co_await task;
    if (!was_cached) {
      if (!was_recorded) {
        transient_locks_->forget_map_block(block);
      }
      transient_locks_->release_lock(block);
    }
    co_return result;
  }

  // As read_value(), for a scan.
  template <class Value>
  Task<Result<Value>> scan_value(BlockIndex block) {
    return run_with_transient_lock<Value>(block, read_value<Value>(block));
  }

  // The lock is released soon after the last use. A shared lock on a full bitmap stays cached,
  // because each search of a nearly full volume would otherwise fetch all of them.
  Task<Result<Pinned<GroupBitmap>>> pin_bitmap(GroupIndex group, LockMode mode);
  TransientLocks& get_transient_locks() { return *transient_locks_; }
  void schedule_lock_release(BlockIndex block) { transient_locks_->schedule_release(block); }

  // I18: fails with ErrorCode::no_space if the exclusively pinned block was never written and the
  // stores have no space for it.
  Task<Status> ensure_block_space(const BlockPin& pin);

  // Completes when the extents read as zeros and take no store space, durably. Once
  // `cancellation` is requested, they may be unchanged; zero_blocks() then fails.
  Task<> zero_extents(std::vector<VolumeExtent> extents,
                      const Cancellation& cancellation = no_cancellation);
  Task<Status> zero_blocks(ExtentAddress extent, BlockMask blocks,
                           const Cancellation& cancellation = no_cancellation);
  // For extents that are being freed: the host that reserves them next must not wait for this one.
  void release_extent_locks(std::span<const VolumeExtent> extents);

 private:
  template <class Value>
  std::optional<Value> make_substitute(uint64_t version) const {
    if constexpr (std::is_same_v<Value, VolumeSuperblock>) {
      return make_superblock();
    } else if constexpr (requires { Value::make_substitute(version); }) {
      return Value::make_substitute(version);
    }
    return std::nullopt;
  }

  Task<Status> wait_for_cancellation(Cancellation cancellation) const;
  VolumeSuperblock make_superblock() const;
  // Returns the error of the read, or else the result of validate_superblock().
  Task<Result<Status>> open_superblock();
  Status validate_superblock(const VolumeSuperblock& superblock) const;

  NodeContext context_;
  Volume& volume_;
  std::shared_ptr<Journal> journal_;
  std::shared_ptr<TransientLocks> transient_locks_;
  std::shared_ptr<Cancellation> stop_cancellation_ = std::make_shared<Cancellation>();
  bool is_passive_ = false;
};

}  // namespace fencevol
