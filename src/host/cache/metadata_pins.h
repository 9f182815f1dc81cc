// Access to the blocks of the metadata shard, which are read and modified in the cache.
#pragma once

#include <span>
#include <utility>

#include "base/callback.h"
#include "base/error.h"
#include "host/cache/write_group.h"
#include "host/locks/pin_options.h"
#include "protocol/geometry.h"
#include "protocol/operations.h"

namespace fencevol {

class MetadataPins;
class ShardClient;

// Keeps a metadata block cached and locked. A pin is also a FIFO reader-writer lock within the
// host, so a task that holds a pin on a block must not wait for another pin on it. A callback for
// the block waits until it is unpinned.
class BlockPin {
 public:
  BlockPin() = default;
  BlockPin(MetadataPins& owner, BlockIndex block, LockMode mode, uint8_t* data)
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
  MutableByteView modify_bytes(WriteGroup& group);
  // For a journal block, after its modification: the new bytes outlive a crash of this process.
  void record_in_crash_log();
  // Requires an exclusive pin. Makes it shared, and lets no other exclusive pin in between.
  void downgrade_to_shared();
  void unpin();

 private:
  MetadataPins* owner_ = nullptr;
  BlockIndex block_ = 0;
  LockMode mode_{};
  uint8_t* data_ = nullptr;
};

class MetadataPins {
 public:
  // A block that was never written is all zeros, and the primary replaces one that has no intact
  // copy by an image that says so.
  void pin_block(BlockIndex block, LockMode mode, Callback<Result<BlockPin>> done,
                 PinOptions options = {});
  // Returns an empty pin unless pin_block() would complete at once.
  BlockPin try_pin_block(BlockIndex block, LockMode mode);
  // Returns what a shared try_pin_block() would, or nothing. The bytes stay current, and locked,
  // until the caller returns to the event loop; they are valid until its next call of the volume.
  ByteView find_block_bytes(BlockIndex block);
  // Sends the dirty `blocks` at once, as one atomic write. They belong to a group with a journal,
  // and a flush of that journal also waits for this write.
  void write_through(std::span<const BlockIndex> blocks);
  // I18: asks whether the stores have space for a block that was never written. The caller keeps
  // the exclusive `pin` until `done`.
  void request_block_space(const BlockPin& pin, Callback<bool> done);

 protected:
  MetadataPins() = default;
  ~MetadataPins() = default;

  // Sets the client of the metadata shard; null at the end of the epoch.
  void set_metadata_shard(ShardClient* shard) { shard_ = shard; }

 private:
  friend class BlockPin;

  ShardClient& get_metadata_shard() const;
  void unpin_block(BlockIndex block, LockMode mode);

  ShardClient* shard_ = nullptr;
};

inline void BlockPin::unpin() {
  if (owner_ != nullptr) {
    std::exchange(owner_, nullptr)->unpin_block(block_, mode_);
  }
}

}  // namespace fencevol
