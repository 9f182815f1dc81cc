#include "host/disk/layers/open_chain.h"

#include "base/counters.h"
#include "host/disk/move/change_tracker.h"

namespace fencevol {
namespace {

bool has_only_whole_blocks(uint64_t offset, uint64_t length) {
  return (offset | length) % block_size == 0;
}

}  // namespace

OpenChain::State::State(DiskIo& io, LayerChain layers, std::shared_ptr<DiskWriteState> head_state)
    : chain(std::move(layers)),
      head(std::move(head_state)),
      passive_store(chain.is_read_only
                        ? std::make_unique<MetadataStore>(io.get_store().make_passive_store())
                        : nullptr),
      reader(passive_store ? *passive_store : io.get_store(), chain.layer_ids),
      writer(io, *head, chain) {}

void OpenChain::set_initial_chain(LayerChain chain) {
  if (!has_chain()) {
    install_chain(std::move(chain));
  }
}

void OpenChain::install_chain(LayerChain chain) {
  const uint64_t head_id = chain.layer_ids.front();
  is_plain_ = !chain.is_read_only && chain.layer_ids.size() == 1 && head_id == disk_.disk_id;
  is_direct_ = is_plain_ && !change_tracker_;
  std::shared_ptr<DiskWriteState> head;
  if (is_plain_) {
    head = {std::shared_ptr<void>(), &disk_};
  } else if (current_ && current_->head->disk_id == head_id) {
    head = current_->head;
  } else {
    head = std::make_shared<DiskWriteState>(
        DiskWriteState{.disk_id = head_id, .group = disk_.group, .has_parent = true});
  }
  current_ = std::make_shared<State>(io_, std::move(chain), std::move(head));
}

void OpenChain::switch_chain(LayerChain chain) {
  install_chain(std::move(chain));
  current_->are_ancestors_frozen = false;
  modifications_.wait_for_modifications([state = current_] {
    state->are_ancestors_frozen = true;
    state->ancestors_frozen.notify_all();
  });
}

Task<> OpenChain::drain_modifications() {
  co_await await_callback(
      [this](auto done) { modifications_.wait_for_modifications(std::move(done)); });
  co_await await_callback([this](auto done) { io_.flush(disk_, std::move(done)); });
}

void OpenChain::set_change_tracker(std::shared_ptr<ChangeTracker> tracker) {
  change_tracker_ = std::move(tracker);
  is_direct_ = is_plain_ && !change_tracker_;
}

PinnedExtent OpenChain::try_pin_head(uint64_t offset, size_t length) {
  if (change_tracker_ || !has_only_whole_blocks(offset, length) || get_chain().is_read_only) {
    return {};
  }
  return map_.try_pin_mapped_extent(*current_->head, offset / extent_size);
}

void OpenChain::record_dependency(const State& state, DiskRange range) {
  map_.record_dependency(disk_, state.head->disk_id, range);
}

bool OpenChain::prefetch(uint64_t offset, size_t length, PrefetchOptions options) {
  const BlockMask blocks = BlockMask::make_covering(offset % extent_size, length);
  return std::ranges::all_of(get_chain().layer_ids, [&](uint64_t layer_id) {
    const std::optional<ExtentAddress> extent = map_.find_address(layer_id, offset / extent_size);
    return !extent || io_.get_store().get_volume().prefetch(*extent, blocks, options);
  });
}

// I25: a merge may have moved the blocks of a replaced chain into a head that this chain lacks.
template <class Factory>
std::invoke_result_t<Factory, OpenChain::State&> OpenChain::run_query(Factory create_query) {
  while (true) {
    const StatePointer state = current_;
    auto result = co_await create_query(*state);
    if (state == current_) {
      co_return result;
    }
    increment_counter<"layers.query_repeated">();
  }
}

Task<Status> OpenChain::read(uint64_t offset, MutableByteView output) {
  return run_query([=, this](State& state) {
    return is_plain_ ? io_.read(disk_.disk_id, offset, output) : state.reader.read(offset, output);
  });
}

Task<Status> OpenChain::verify_stored_range(uint64_t offset, uint64_t length) {
  return run_query([=, this](State& state) {
    return is_plain_ ? io_.verify_stored_range(disk_.disk_id, offset, length)
                     : state.reader.verify_stored_range(offset, length);
  });
}

Task<Result<std::vector<AllocationRun>>> OpenChain::get_allocation(uint64_t offset,
                                                                   uint64_t length) {
  return run_query([=](State& state) { return state.reader.get_allocation(offset, length); });
}

Task<Status> OpenChain::write(const DiskInfo& info, uint64_t offset, ByteView data,
                              const Cancellation& cancellation) {
  Task<Status> task = is_plain_ ? io_.write(disk_, info, offset, data, cancellation)
                                : current_->writer.write(info, offset, data, cancellation);
  co_return co_await run_modification(current_, {offset, data.size()},
                                      !has_only_whole_blocks(offset, data.size()), std::move(task));
}

Task<Status> OpenChain::zero(const DiskInfo& info, uint64_t offset, uint64_t length, ZeroMode mode,
                             const Cancellation& cancellation) {
  const bool deallocate = mode != ZeroMode::allocate;
  Task<Status> task = is_plain_ ? io_.zero(disk_, info, offset, length, deallocate, cancellation)
                                : current_->writer.zero(info, offset, length, mode, cancellation);
  co_return co_await run_modification(current_, {offset, length}, true, std::move(task));
}

Task<Result<uint64_t>> OpenChain::execute_atomic(uint64_t offset, AtomicOperation operation) {
  Task<Result<uint64_t>> task = is_plain_
                                    ? io_.execute_atomic(disk_, offset, std::move(operation))
                                    : current_->writer.execute_atomic(offset, std::move(operation));
  co_return co_await run_modification(current_, {offset, 1}, true, std::move(task));
}

// P6: a copy of an inherited block would hide a write that reaches the old head later.
template <class Value>
Task<Result<Value>> OpenChain::run_modification(StatePointer state, DiskRange range,
                                                bool reads_ancestors, Task<Result<Value>> task) {
  if (state->chain.is_read_only) {
    co_return make_error(ErrorCode::unauthenticated, "a snapshot is read-only");
  }
  // A cancellation destroys this variable before the parameter `state`, which the task uses.
  Task<Result<Value>> modification = std::move(task);
  const uint64_t generation = modifications_.start_modification();
  const std::shared_ptr<ChangeTracker> tracker = change_tracker_;
  if (tracker) {
    co_await tracker->wait_for_admission(range.length);
  }
  if (reads_ancestors && !state->are_ancestors_frozen) {
    increment_counter<"layers.waited_for_old_head">();
    co_await state->ancestors_frozen.wait();
  }
  Result<Value> result = co_await modification;
  if (tracker) {
    tracker->record_change(range);
  }
  record_dependency(*state, range);
  modifications_.finish_modification(generation);
  co_return result;
}

}  // namespace fencevol
