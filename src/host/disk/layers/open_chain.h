// The chain of layers of a disk that this host has open. Every request of a client enters here, and
// uses the chain of the moment at which its task starts. I25: each path of a modification records
// the mappings that it depends on, and a query is repeated if its chain has been replaced.
#pragma once

#include "host/disk/access/modification_tracker.h"
#include "host/disk/catalog/layer_chain.h"
#include "host/disk/layers/layer_reader.h"
#include "host/disk/layers/layer_writer.h"

namespace fencevol {

class ChangeTracker;

class OpenChain {
 public:
  // A flush of `disk` commits the finished writes to every layer.
  OpenChain(DiskIo& io, DiskWriteState& disk) : io_(io), map_(io.get_map()), disk_(disk) {}
  OpenChain(const OpenChain&) = delete;
  OpenChain& operator=(const OpenChain&) = delete;

  bool has_chain() const { return current_ != nullptr; }
  // Does nothing if has_chain(). Everything below requires has_chain().
  void set_initial_chain(LayerChain chain);
  const LayerChain& get_chain() const { return current_->chain; }
  // Modifications that have started go on in their old head, which `chain` must contain.
  void switch_chain(LayerChain chain);
  // Completes when the modifications that have started have ended, and are committed.
  Task<> drain_modifications();
  // The modifications that start from now on go through `tracker`, which may be null.
  void set_change_tracker(std::shared_ptr<ChangeTracker> tracker);

  // These two take a range within one extent, and return an empty pin unless one call of the
  // volume, without a wait for the map, carries out the request. A write always has an address.
  PinnedExtent try_pin_for_read(uint64_t offset, size_t length) const {
    if (is_plain_) [[likely]] {
      return map_.try_pin_extent(disk_.disk_id, offset / extent_size);
    }
    return current_->reader.try_pin_provider(
        offset / extent_size, BlockMask::make_covering(offset % extent_size, length));
  }
  PinnedExtent try_pin_for_write(uint64_t offset, size_t length) {
    PinnedExtent extent = is_direct_ ? map_.try_pin_mapped_extent(disk_, offset / extent_size)
                                     : try_pin_head(offset, length);
    record_dependency(*current_, {offset, length});
    return extent;
  }
  // As ExtentMap::find_address(). Returns nothing for a disk with layers or a tracker.
  std::optional<ExtentAddress> find_address(uint64_t offset) const {
    return is_direct_ ? map_.find_address(disk_.disk_id, offset / extent_size) : std::nullopt;
  }
  // As find_address(), for a write. First maps an extent in place of a hole, if that needs no wait.
  std::optional<ExtentAddress> find_or_map_address(uint64_t offset) {
    std::optional<ExtentAddress> address = find_address(offset);
    if (!address && is_direct_ && map_.try_map_hole(disk_, offset / extent_size)) {
      address = find_address(offset);
    }
    record_dependency(*current_, {offset, 1});
    return address;
  }
  // As Volume::prefetch(), for a range within one extent, in each layer whose mapping is cached.
  bool prefetch(uint64_t offset, size_t length, PrefetchOptions options);
  // A write after try_pin_for_write() is counted here.
  ModificationTracker& get_modifications() { return modifications_; }

  // As the functions of DiskHandle, without the check of the lease. `info` outlives the task.
  Task<Status> read(uint64_t offset, MutableByteView output);
  Task<Status> verify_stored_range(uint64_t offset, uint64_t length);
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t length);
  Task<Status> write(const DiskInfo& info, uint64_t offset, ByteView data,
                     const Cancellation& cancellation = no_cancellation);
  Task<Status> zero(const DiskInfo& info, uint64_t offset, uint64_t length, ZeroMode mode,
                    const Cancellation& cancellation);
  Task<Result<uint64_t>> execute_atomic(uint64_t offset, AtomicOperation operation);

 private:
  struct State {
    State(DiskIo& io, LayerChain layers, std::shared_ptr<DiskWriteState> head_state);

    const LayerChain chain;
    const std::shared_ptr<DiskWriteState> head;
    const std::unique_ptr<MetadataStore> passive_store;  // Of a snapshot.
    LayerReader reader;
    LayerWriter writer;
    bool are_ancestors_frozen = true;  // The modifications of earlier chains have ended.
    Condition ancestors_frozen;
  };
  using StatePointer = std::shared_ptr<State>;

  void install_chain(LayerChain chain);
  PinnedExtent try_pin_head(uint64_t offset, size_t length);
  // `task` belongs to `state`. `reads_ancestors` is false only for a write of whole blocks.
  template <class Value>
  Task<Result<Value>> run_modification(StatePointer state, DiskRange range, bool reads_ancestors,
                                       Task<Result<Value>> task);
  // Runs `create_query(state)` until `state` is still the current one at its end.
  template <class Factory>
  std::invoke_result_t<Factory, State&> run_query(Factory create_query);
  void record_dependency(const State& state, DiskRange range);

  DiskIo& io_;
  ExtentMap& map_;
  DiskWriteState& disk_;
  bool is_plain_ = false;   // The chain is writable, and has only the disk's own layer.
  bool is_direct_ = false;  // It is plain, and has no `change_tracker_`.
  StatePointer current_;
  std::shared_ptr<ChangeTracker> change_tracker_;
  // Unlike the tracker of OpenDiskTable, it omits the requests that await the permission to write.
  ModificationTracker modifications_;
};

}  // namespace fencevol
