// What the store benchmark drives: one thread's share of a target's storage.
#pragma once

#include "runtime/loop/event_loop.h"
#include "target/store/shard_store.h"

namespace fencevol {

class Engine {
 public:
  // Receives the number of records that are durable so far.
  using DurableHandler = Callback<uint64_t>;

  virtual ~Engine() = default;

  // `slots` are distinct indexes into the working set.
  virtual void write_record(std::span<const uint32_t> slots, ByteView data) = 0;
};

// Returns the block that holds `slot`. A sparse working set has one block in each extent.
constexpr BlockIndex get_slot_block(uint32_t slot, bool is_dense) {
  return is_dense ? slot : BlockIndex{slot} * blocks_per_extent + slot % blocks_per_extent;
}

std::unique_ptr<Engine> create_store_engine(ShardStore& store, bool is_dense,
                                            Engine::DurableHandler on_durable);

// The alternative design (journal/store-design.md): a write-ahead log, and updates in place in the
// background. It uses `size` bytes of `file` from `offset` on, and has no recovery.
std::unique_ptr<Engine> create_in_place_engine(EventLoop& loop, std::unique_ptr<File> file,
                                               uint64_t offset, uint64_t size,
                                               Engine::DurableHandler on_durable);

}  // namespace fencevol
