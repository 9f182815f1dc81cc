#include "host/cache/metadata_pins.h"

#include "base/check.h"
#include "host/cache/sharded_write_group.h"

namespace fencevol {

MutableByteView BlockPin::modify_bytes(WriteGroup& group) {
  ShardClient& shard = owner_->get_metadata_shard();
  shard.mark_dirty(block_, static_cast<ShardedWriteGroup&>(group).get_writes(shard));
  return {data_, block_size};
}

void BlockPin::record_in_crash_log() {
  owner_->get_metadata_shard().record_in_crash_log(block_);
}

void BlockPin::downgrade_to_shared() {
  owner_->get_metadata_shard().downgrade_pin(block_);
  mode_ = LockMode::shared;
}

void MetadataPins::pin_block(BlockIndex block, LockMode mode, Callback<Result<BlockPin>> done,
                             PinOptions options) {
  get_metadata_shard().pin_block(
      block, mode, options,
      [this, mode, done = std::move(done)](const Result<CachedBlock*>& pinned) mutable {
        done(pinned.map([&](CachedBlock* cached) {
          return BlockPin(*this, cached->block, mode, cached->buffer.get_data());
        }));
      });
}

BlockPin MetadataPins::try_pin_block(BlockIndex block, LockMode mode) {
  CachedBlock* cached = get_metadata_shard().try_pin_block(block, mode);
  return cached == nullptr ? BlockPin{} : BlockPin(*this, block, mode, cached->buffer.get_data());
}

ByteView MetadataPins::find_block_bytes(BlockIndex block) {
  return get_metadata_shard().find_block_bytes(block);
}

void MetadataPins::write_through(std::span<const BlockIndex> blocks) {
  get_metadata_shard().get_pipeline().write_through(blocks);
}

void MetadataPins::request_block_space(const BlockPin& pin, Callback<bool> done) {
  get_metadata_shard().request_block_space(pin.get_block(), std::move(done));
}

ShardClient& MetadataPins::get_metadata_shard() const {
  FENCEVOL_CHECK(shard_ != nullptr, "the volume is closed");
  return *shard_;
}

void MetadataPins::unpin_block(BlockIndex block, LockMode mode) {
  if (shard_ != nullptr) {
    shard_->unpin_block(block, mode);
  }
}

}  // namespace fencevol
