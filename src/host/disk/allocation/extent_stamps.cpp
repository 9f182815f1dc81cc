#include "host/disk/allocation/extent_stamps.h"

#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// The bits of `batch` are ascending.
std::vector<StampBlock> list_stamp_blocks(const ReservationBatch& batch) {
  std::vector<StampBlock> blocks;
  for (const uint16_t bit : batch.get_bits()) {
    if (blocks.empty() || blocks.back().index != bit / stamps_per_block) {
      blocks.push_back({batch.group, bit / stamps_per_block});
    }
  }
  return blocks;
}

}  // namespace

Task<Result<BlockPin>> ExtentStamps::pin_block(StampBlock block, LockMode mode) {
  Result<BlockPin> pin = co_await store_.pin_block(get_stamp_block(block), mode);
  if (pin && mode == LockMode::exclusive && is_block_damaged(pin->get_bytes())) {
    const Result<Bytes> result = (co_await read_data_copy(block)).stamps;
    if (is_unavailable(result)) {
      store_.schedule_lock_release(get_stamp_block(block));
      co_return forward_error(result);
    }
    static_assert(unknown_stamp == UINT64_MAX);
    const Bytes copy = result.value_or(Bytes(block_size, UINT8_MAX));
    store_.get_journal().replace_block(*pin, ByteView(copy).first(metadata_payload_size));
  }
  store_.schedule_lock_release(get_stamp_block(block));
  co_return pin;
}

// I11: only the holder of the bitmap pins several of these blocks, so their order is free.
Task<Result<ExtentStamps::BlockPins>> ExtentStamps::pin_batch_blocks(ReservationBatch batch) {
  const std::vector<StampBlock> blocks = list_stamp_blocks(batch);
  BlockPins pins;
  const Status status = co_await for_each_index(blocks.size(), blocks.size(), [&](uint64_t index) {
    return add_block_pin(blocks[index], pins);
  });
  if (!status) {
    co_return forward_error(status);
  }
  co_return pins;
}

Task<Status> ExtentStamps::add_block_pin(StampBlock block, BlockPins& pins) {
  Result<BlockPin> pin = co_await pin_block(block, LockMode::exclusive);
  if (!pin) {
    co_return forward_error(pin);
  }
  const BlockPin& added = pins[block.index] = std::move(*pin);
  co_return co_await store_.ensure_block_space(added);
}

JournalPosition ExtentStamps::finish_reservation(Transaction& transaction,
                                                 const ReservationBatch& batch, BlockPins pins) {
  // A counter would repeat after an override has discarded its last increments.
  const ExtentStamp stamp = store_.get_context().loop.get_random();
  for (auto& [index, pin] : pins) {
    const ByteView payload = get_block_payload(pin.get_bytes());
    Bytes stamps(payload.begin(), payload.end());
    for (const uint16_t bit : batch.get_bits()) {
      if (bit / stamps_per_block == index) {
        encode_into(&stamps[bit % stamps_per_block * sizeof(stamp)], stamp);
      }
    }
    transaction.write_bytes(pin, 0, stamps);
  }
  last_reservation_position_ = transaction.finish();
  return last_reservation_position_;
}

Task<Status> ExtentStamps::write_batch_copies(ReservationBatch batch) {
  const std::vector<StampBlock> blocks = list_stamp_blocks(batch);
  co_return co_await for_each_index(blocks.size(), blocks.size(),
                                    [&](uint64_t index) { return write_data_copy(blocks[index]); });
}

// The pin orders the copies of different versions of the block.
Task<Status> ExtentStamps::write_data_copy(StampBlock block) {
  Result<BlockPin> pin = co_await pin_block(block, LockMode::shared);
  // The data copy may then be the only one, so it restores the block first.
  if (pin && is_block_damaged(pin->get_bytes())) {
    pin->unpin();
    pin = co_await pin_block(block, LockMode::exclusive);
  }
  if (!pin) {
    co_return forward_error(pin);
  }
  // A crash would undo an uncommitted stamp, together with the free of its extent.
  co_await store_.get_journal().commit(last_reservation_position_);
  DirectWrite write{Bytes(block_size)};
  std::ranges::copy(get_block_payload(pin->get_bytes()), write.data.begin());
  DirectWrite mirror_write{invert_bits(write.data)};
  Task<Result<Bytes>> access =
      access_data_copy(block, stamp_mirror_offset, std::move(mirror_write));
  Result<Bytes> result = co_await access;
  // I18: a full store refuses only a mirror that is not stored.
  if (result || result.error().code == ErrorCode::no_space) {
    access = access_data_copy(block, 0, std::move(write));
    result = co_await access;
  }
  co_return result.map([](const Bytes&) {});
}

Task<DataStamps> ExtentStamps::read_data_copy(StampBlock block) {
  Task<Result<Bytes>> access = access_data_copy(block, 0, DirectRead{});
  Result<Bytes> stamps = co_await access;
  access = access_data_copy(block, stamp_mirror_offset, DirectRead{});
  const Result<Bytes> mirror = co_await access;
  DataStamps result{.has_unreadable_block = !stamps || !mirror,
                    .is_mirrored = stamps && mirror && *stamps == invert_bits(*mirror)};
  // A mirror that was never written is all zeros.
  if (!stamps && (mirror ? *mirror != Bytes(block_size) : is_unavailable(mirror))) {
    stamps = mirror.map(invert_bits);
  }
  if (is_unavailable(stamps) && degraded_repair_count_ != 0) {
    stamps.error().code = ErrorCode::corruption;
  }
  result.stamps = std::move(stamps);
  co_return result;
}

Task<Status> ExtentStamps::run_degraded_repair(Task<Status> repair) {
  ++degraded_repair_count_;
  const Status status = co_await repair;
  --degraded_repair_count_;
  co_return status;
}

Task<Result<Bytes>> ExtentStamps::access_data_copy(StampBlock block, uint32_t offset,
                                                   DirectOperation operation) {
  const ExtentAddress extent = store_.get_geometry().get_stamp_extent(block.group);
  const ByteRange range{(offset + block.index) * block_size, block_size};
  co_return co_await await_callback<Result<Bytes>>([&](auto done) {
    store_.get_volume().execute_direct(extent, range, std::move(operation), std::move(done));
  });
}

}  // namespace fencevol
