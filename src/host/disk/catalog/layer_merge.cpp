// An extent that both layers map is merged downward: the child's blocks are copied into the
// parent's extent, which then replaces the child's. So the cost is that of the child's writes.
//
// A layer that was cloned is merged upward, by copying it. `fencevol force` can restore a deleted
// clone, which must not find its template's later data in the extents that it maps (P8).
#include "host/disk/catalog/layer_merge.h"

#include "base/counters.h"
#include "host/cache/optional_lock.h"
#include "host/disk/layers/layer_lookup.h"
#include "host/disk/redundancy.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// The exclusive map pins of a batch stop the disk's requests to 1,020 MiB. A writable child needs
// them during the copy too.
constexpr size_t max_batch_extent_count = 32;
constexpr size_t max_pinned_copy_count = 4;
constexpr size_t copy_concurrency = 8;
constexpr size_t run_concurrency = 16;
constexpr int max_pass_count = 3;
// A refusal that takes longer has started its recall. One that finds an overdue recall is
// immediate.
constexpr Duration immediate_refusal_limit = 500ms;
constexpr Duration data_recall_timeout = 5s;
constexpr Duration data_lock_retry_interval = 100ms;
// An extent changes two map entries, and twice a bit, a mark and a free count.
constexpr uint32_t batch_transaction_size = get_transaction_size(
    8 * max_batch_extent_count,
    2 * (sizeof(MapEntry) + 2 + sizeof(GroupBitmap::free_count)) * max_batch_extent_count);
static_assert(batch_transaction_size <= max_transaction_size);

struct ExtentMerge {
  bool needs_copy() const { return get_mapping(parent) != 0 && is_parent_visible(); }
  bool is_parent_visible() const { return !is_entry_opaque(child); }

  uint64_t disk_extent = 0;
  MapEntry child = 0;
  MapEntry parent = 0;
  Status status;  // If it is an error, the entries stay as they are.
};

struct MapPins {
  BlockPin child;
  BlockPin parent;
};

class LayerMerge {
 public:
  LayerMerge(const LayerContext& context, CopyLimiters& limiters, CatalogEntry parent,
             MergeChild child, MergeOptions options)
      : context_(context),
        limiters_(limiters),
        store_(context.store),
        volume_(store_.get_volume()),
        geometry_(store_.get_geometry()),
        parent_(std::move(parent)),
        is_upward_(parent_.layer->was_cloned || parent_.get_owner_id() != child.owner_id),
        is_child_writable_(child.is_writable),
        child_owner_id_(child.owner_id),
        options_(options),
        child_(context.io.create_write_state(child.id)) {}

  Task<Status> merge_layer() {
    for (uint64_t offset = 0; offset < parent_.layer->size; offset += map_block_span) {
      if (Status status = co_await merge_map_block(offset / extent_size); !status) {
        co_return status;
      }
    }
    co_return first_failure_;
  }

  bool has_deferred_copies() const { return has_deferred_copies_; }
  bool has_freed_space() const { return has_freed_space_; }

 private:
  using Batch = std::vector<ExtentMerge>;

  Task<Status> merge_map_block(uint64_t first_extent) {
    for (uint64_t next = first_extent; next < first_extent + entries_per_map_block;) {
      if (Status status = context_.cancellation.check_caller(); !status) {
        co_return status;
      }
      Result<Batch> batch = co_await select_batch(next, first_extent + entries_per_map_block);
      if (!batch || batch->empty()) {
        co_return batch ? Status{} : forward_error(batch);
      }
      if (Status status = co_await merge_within_space(*batch); !status) {
        co_return status;
      }
      next = batch->back().disk_extent + 1;
      for (const ExtentMerge& merge : *batch) {
        first_failure_ = first_failure_.and_then([&] { return merge.status; });
      }
      if (has_merged_extent_ && store_.get_context().loop.get_time() >= options_.deadline) {
        has_deferred_copies_ = true;
        co_return make_error(ErrorCode::busy, "it continues in the background");
      }
    }
    co_return {};
  }

  // I27: shortens `batch` to the copies for which the store has background space.
  Task<Status> merge_within_space(Batch& batch) {
    if (std::ranges::none_of(batch, &ExtentMerge::needs_copy)) {
      co_return co_await merge_batch(batch);
    }
    const auto is_copied = std::bind_front(&LayerMerge::has_blocks_to_copy, this);
    const Result<MergeSpace::Grant> grant = co_await limiters_.space.acquire_extents(
        std::max<size_t>(1, std::ranges::count_if(batch, is_copied)), start_time_);
    if (!grant) {
      co_return forward_error(grant);
    }
    for (size_t index = 0, copy_count = 0; index < batch.size(); ++index) {
      if (is_copied(batch[index]) && ++copy_count > grant->extent_count) {
        batch.resize(index);
      }
    }
    max_added_bytes_ = grant->max_added_bytes;
    Status status = co_await merge_batch(batch);
    limiters_.space.release_extents(*grant);
    co_return status;
  }

  Task<Result<BlockPin>> pin_map(uint64_t layer_id, uint64_t disk_extent, LockMode mode) {
    Result<BlockPin> pin = co_await store_.pin_intact_block(
        get_map_block(layer_id, disk_extent), mode, {.is_optional = options_.is_optional});
    if (pin) {
      store_.schedule_lock_release(pin->get_block());
    } else {
      has_deferred_copies_ |= pin.error().code == ErrorCode::busy;
    }
    co_return pin;
  }

  // I11: requests pin the layers in the same order.
  Task<Result<MapPins>> pin_maps(uint64_t disk_extent, LockMode mode) {
    Result<BlockPin> child = co_await pin_map(child_.disk_id, disk_extent, mode);
    if (!child) {
      co_return forward_error(child);
    }
    Result<BlockPin> parent = co_await pin_map(parent_.id, disk_extent, mode);
    if (!parent) {
      co_return forward_error(parent);
    }
    co_return MapPins{std::move(*child), std::move(*parent)};
  }

  static ExtentMerge read_entries(const MapPins& pins, uint64_t disk_extent) {
    ExtentMerge merge{disk_extent, get_map_entry(pins.child.get_bytes(), disk_extent),
                      get_map_entry(pins.parent.get_bytes(), disk_extent)};
    if (is_entry_lost(merge.child) || (is_entry_lost(merge.parent) && merge.is_parent_visible())) {
      merge.status = make_error(ErrorCode::corruption, "the data at offset {} is lost",
                                disk_extent * extent_size);
    }
    return merge;
  }

  bool has_blocks_to_copy(const ExtentMerge& merge) const {
    return merge.needs_copy() && (is_upward_ || get_mapping(merge.child) != 0);
  }

  // I26: a trim can free the child's blocks once no ancestor maps their extent, although a store
  // may lack the child's opaque flag. Without that flag, the parent's blocks hide the
  // grandparent's.
  bool needs_redundancy(const ExtentMerge& merge) const {
    const bool exposes_grandparent = !merge.is_parent_visible() && parent_.get_parent_id() != 0;
    return has_blocks_to_copy(merge) || (get_mapping(merge.parent) != 0 &&
                                         (get_mapping(merge.child) != 0 || exposes_grandparent));
  }

  // Keeps both copies of each extent that needs redundancy.
  void defer_copies(Batch& batch, const Status& reason) {
    for (ExtentMerge& merge : batch) {
      if (needs_redundancy(merge)) {
        merge.status = reason;
        has_deferred_copies_ = true;
      }
    }
  }

  Task<Result<Batch>> select_batch(uint64_t begin, uint64_t end) {
    const Result<MapPins> pins = co_await pin_maps(begin, LockMode::shared);
    if (!pins) {
      co_return forward_error(pins);
    }
    Batch batch;
    size_t copy_count = 0;
    for (; begin < end && batch.size() < max_batch_extent_count &&
           (!is_child_writable_ || copy_count < max_pinned_copy_count);
         ++begin) {
      if (const ExtentMerge merge = read_entries(*pins, begin); merge.parent != 0) {
        batch.push_back(merge);
        copy_count += has_blocks_to_copy(merge) ? 1 : 0;
      }
    }
    co_return batch;
  }

  Task<Status> merge_batch(Batch& batch) {
    const NodeContext& node = store_.get_context();
    if (const Status status = check_targets_in_sync(volume_.get_view(), node.cluster.pair);
        !status) {
      defer_copies(batch, status);
      if (std::ranges::none_of(batch,
                               [](const ExtentMerge& merge) { return merge.status.has_value(); })) {
        co_return {};
      }
    }
    if (is_upward_) {
      co_await for_each_merge(batch, &LayerMerge::map_child_extent);
    }
    const uint64_t first_extent = batch.front().disk_extent;
    if (!is_child_writable_) {
      const Result<MapPins> pins = co_await pin_maps(first_extent, LockMode::shared);
      if (!pins) {
        co_return forward_error(pins);
      }
      if (Status status = co_await copy_batch(*pins, batch); !status) {
        co_return status;
      }
    }
    Transaction transaction =
        co_await store_.get_journal().start_transaction(batch_transaction_size);
    Result<MapPins> pins = co_await pin_maps(first_extent, LockMode::exclusive);
    if (!pins) {
      co_return forward_error(pins);
    }
    if (is_child_writable_) {
      if (Status status = co_await copy_batch(*pins, batch); !status) {
        co_return status;
      }
    }
    co_await for_each_merge(batch, &LayerMerge::reclaim_hidden_blocks, /*includes_failed=*/true);
    Status status = co_await replace_entries(transaction, *pins, batch);
    release_data_locks(batch);
    co_return status;
  }

  // Stores the result of each `step` in its ExtentMerge.
  Task<> for_each_merge(Batch& batch, Task<Status> (LayerMerge::*step)(ExtentMerge),
                        bool includes_failed = false) {
    Batch::iterator next = batch.begin();
    const auto is_selected = [=](const ExtentMerge& merge) {
      return merge.needs_copy() && (includes_failed || merge.status);
    };
    std::ignore = co_await for_each_index(
        std::ranges::count_if(batch, is_selected), copy_concurrency, [&](uint64_t) {
          ExtentMerge& merge = *(next = std::find_if(next, batch.end(), is_selected));
          ++next;
          return store_result((this->*step)(merge), merge.status);
        });
  }

  Task<Status> map_child_extent(ExtentMerge merge) {
    if (options_.is_optional) {
      // The lock stays cached for the mapping, whose own request would not be optional.
      const Result<BlockPin> pin =
          co_await pin_map(child_.disk_id, merge.disk_extent, LockMode::exclusive);
      if (!pin) {
        co_return forward_error(pin);
      }
    }
    const auto extent = co_await context_.map.pin_mapped_extent(child_, merge.disk_extent);
    co_return extent ? Status{} : forward_error(extent);
  }

  // A silent host can have given up its map locks, and still hold those of the data. A live host on
  // a slow drive causes a refusal too, and takes the locks back once the map pins are released. So
  // the attempt that has started the recalls repeats its optional requests for a limited time.
  Task<Status> acquire_data_locks(const Batch& batch) {
    EventLoop& loop = store_.get_context().loop;
    const TimePoint request_time = loop.get_time();
    Status status = co_await request_data_locks(batch);
    const bool has_started_recall = loop.get_time() > request_time + immediate_refusal_limit;
    while (!status && has_started_recall && context_.cancellation.check_caller() &&
           loop.get_time() < request_time + data_recall_timeout) {
      co_await sleep_for(loop, data_lock_retry_interval);
      status = co_await request_data_locks(batch);
    }
    has_deferred_copies_ |= !status;
    co_return status;
  }

  Task<Status> request_data_locks(const Batch& batch) {
    std::vector<Task<Status>> tasks;
    for (const ExtentMerge& merge : batch) {
      if (merge.status && has_blocks_to_copy(merge) && get_mapping(merge.child) != 0) {
        tasks.push_back(acquire_optional_lock(volume_, get_address(merge.child)));
      }
      if (merge.status && get_mapping(merge.parent) != 0 &&
          (has_blocks_to_copy(merge) || !merge.is_parent_visible())) {
        tasks.push_back(acquire_optional_lock(volume_, get_address(merge.parent)));
      }
    }
    co_return co_await run_concurrently(std::move(tasks));
  }

  // I24: the disk's host must not wait for this one. I9: copy_batch() has committed the mappings.
  void release_data_locks(const Batch& batch) {
    for (const ExtentMerge& merge : batch) {
      for (const MapEntry entry : {merge.child, merge.parent}) {
        if (has_blocks_to_copy(merge) && get_mapping(entry) != 0) {
          volume_.try_release_lock(get_address(entry), BlockMask::make_full());
        }
      }
    }
  }

  // Afterwards the child's data and mappings are committed, and the copies are on every store.
  Task<Status> copy_batch(const MapPins& pins, Batch& batch) {
    for (ExtentMerge& merge : batch) {
      const Status status = std::exchange(merge, read_entries(pins, merge.disk_extent)).status;
      merge.status = status.and_then([&] { return merge.status; });
    }
    if (options_.is_optional) {
      if (Status status = co_await acquire_data_locks(batch); !status) {
        co_return status;
      }
    }
    co_await for_each_merge(batch, &LayerMerge::copy_extent);
    // Another host has committed its writes when it gave up their locks.
    co_await await_callback(
        [this](auto done) { context_.open_disks.commit_writes(child_owner_id_, std::move(done)); });
    // I25: a modification that has not ended may have set an entry on which the batch relies.
    context_.map.record_dependency(child_, child_.disk_id,
                                   {batch.front().disk_extent * extent_size, 1});
    co_await await_callback([this](auto done) { context_.io.flush(child_, std::move(done)); });
    if (std::ranges::none_of(batch, std::bind_front(&LayerMerge::needs_redundancy, this))) {
      co_return {};
    }
    Status status = co_await confirm_redundancy_under_pin(store_.get_context(), volume_);  // I26
    if (is_unavailable(status)) {
      defer_copies(batch, std::exchange(status, {}));
    }
    co_return status;
  }

  ExtentAddress get_address(MapEntry entry) const {
    return geometry_.get_address(get_mapping(entry) - 1);
  }

  Task<BlockMask> get_mapped_blocks(MapEntry entry) {
    return find_mapped_blocks(volume_, get_address(entry), BlockMask::make_full());
  }

  Task<Status> copy_extent(ExtentMerge merge) {
    if (get_mapping(merge.child) == 0) {
      co_return is_upward_ ? make_error(ErrorCode::busy, "a trim has freed the copy's extent")
                           : Status{};
    }
    BlockMask blocks = co_await get_mapped_blocks(merge.child);
    if (is_upward_) {
      blocks = co_await get_mapped_blocks(merge.parent) - blocks;
    } else if (is_child_writable_) {
      // I18: a reserved block keeps its space, as a block of zeros.
      blocks |= co_await read_stored_blocks(volume_, get_address(merge.child));
    }
    std::vector<ByteRange> runs;
    blocks.for_each_block([&](uint32_t block) {
      if (block == 0 || !blocks.test(block - 1)) {
        runs.push_back({block * block_size, 0});
      }
      runs.back().length += block_size;
    });
    const ExtentAddress source = get_address(is_upward_ ? merge.parent : merge.child);
    const ExtentAddress destination = get_address(is_upward_ ? merge.child : merge.parent);
    if (uint64_t{blocks.count_blocks()} * block_size > max_added_bytes_) {
      const BlockMask added = blocks - co_await read_stored_blocks(volume_, destination);
      if (uint64_t{added.count_blocks()} * block_size > max_added_bytes_) {
        increment_counter<"snapshot.merge_lacks_space">();
        co_return make_error(ErrorCode::no_space, "the store has no space for a copy of {} blocks",
                             added.count_blocks());
      }
    }
    co_return co_await for_each_index(runs.size(), run_concurrency, [&](uint64_t index) {
      const ByteRange run = runs[index];
      return (run.length > CopyLimiters::max_small_run_size ? limiters_.large_runs
                                                            : limiters_.small_runs)
          .run_task(copy_run(source, destination, run));
    });
  }

  Task<Status> copy_run(ExtentAddress source, ExtentAddress destination, ByteRange run) {
    Bytes data(run.length);
    const Status status = co_await await_callback<Status>(
        [&](auto done) { volume_.read(source, run.offset, data, std::move(done)); });
    if (!status) {
      co_return status;
    }
    co_return co_await await_callback<Status>([&](auto done) {
      volume_.write(*child_.group, destination, run.offset, data, std::move(done));
    });
  }

  // I18: this needs no space, and releases all that the copy would have released.
  Task<Status> reclaim_hidden_blocks(ExtentMerge merge) {
    if (!merge.status && merge.status.error().code == ErrorCode::no_space &&
        get_mapping(merge.child) != 0 && !is_entry_lost(merge.child | merge.parent)) {
      const BlockMask hidden = co_await get_mapped_blocks(merge.child);
      if (!hidden.is_empty()) {
        increment_counter<"snapshot.hidden_blocks_reclaimed">();
        std::ignore = co_await store_.zero_blocks(get_address(merge.parent), hidden);
        has_freed_space_ = true;
      }
    }
    co_return merge.status;
  }

  // Returns the child's entry after the merge.
  MapEntry get_merged_entry(const ExtentMerge& merge) const {
    const MapEntry mapping =
        get_mapping(merge.needs_copy() && !is_upward_ ? merge.parent : merge.child);
    const bool is_opaque = is_entry_opaque(merge.child | merge.parent);
    return mapping | (is_opaque && parent_.get_parent_id() != 0 ? opaque_entry_flag : 0);
  }

  // I21: the extent that is freed is zeroed first. Until the transaction, its blocks are hidden or
  // have a copy in the other layer.
  Task<Status> replace_entries(Transaction& transaction, MapPins& pins, Batch& batch) {
    if (Status status = co_await store_.ensure_block_space(pins.child); !status) {
      first_failure_ = status;
      co_return {};
    }
    std::vector<VolumeExtent> freed_extents;
    std::vector<VolumeExtent> moved_extents;
    std::map<GroupIndex, Pinned<GroupBitmap>> bitmaps;
    for (ExtentMerge& merge : batch) {
      const ExtentMerge current = read_entries(pins, merge.disk_extent);
      if (merge.status && (current.child != merge.child || current.parent != merge.parent)) {
        merge.status = make_error(ErrorCode::busy, "a repair has changed the map");
      }
      for (const MapEntry mapping : {get_mapping(merge.child), get_mapping(merge.parent)}) {
        const bool is_kept = mapping == get_mapping(get_merged_entry(merge));
        if (merge.status && mapping != 0 && !(is_kept && mapping == get_mapping(merge.child))) {
          (is_kept ? moved_extents : freed_extents).push_back(mapping - 1);
          bitmaps.try_emplace(geometry_.get_group(mapping - 1));
        }
      }
    }
    co_await store_.zero_extents(freed_extents);
    has_freed_space_ |= !freed_extents.empty();
    store_.release_extent_locks(freed_extents);
    // I24: the disk's host must not wait for this one.
    store_.release_extent_locks(moved_extents);
    for (auto& [group, bitmap] : bitmaps) {
      auto pinned = co_await store_.pin_bitmap(group, LockMode::exclusive);
      if (!pinned) {
        co_return forward_error(pinned);
      }
      bitmap = std::move(*pinned);
    }
    for (const VolumeExtent extent : freed_extents) {
      bitmaps[geometry_.get_group(extent)].value.free(geometry_.get_bit(extent));
    }
    // A check or a repair can miss an entry that moves during its scan, as it can one that is
    // freed.
    for (const VolumeExtent extent : moved_extents) {
      GroupBitmap& bitmap = bitmaps[geometry_.get_group(extent)].value;
      bitmap.free(geometry_.get_bit(extent));
      bitmap.set(geometry_.get_bit(extent));
    }
    for (auto& [group, bitmap] : bitmaps) {
      transaction.write_value(bitmap.pin, bitmap.value);
    }
    for (const ExtentMerge& merge : batch) {
      if (merge.status) {
        const size_t offset = get_map_entry_offset(merge.disk_extent);
        transaction.write_value(pins.child, get_merged_entry(merge), offset);
        transaction.write_value(pins.parent, MapEntry{0}, offset);
        has_merged_extent_ = true;
      }
    }
    transaction.finish();
    co_return {};
  }

  const LayerContext& context_;
  CopyLimiters& limiters_;
  MetadataStore& store_;
  Volume& volume_;
  const VolumeGeometry geometry_;  // For addresses only; growth does not change them.
  const CatalogEntry parent_;
  const bool is_upward_;
  const bool is_child_writable_;
  const uint64_t child_owner_id_;
  const TimePoint start_time_ = store_.get_context().loop.get_time();
  const MergeOptions options_;
  DiskWriteState child_;
  uint64_t max_added_bytes_ = 0;  // By the copy of one extent of the current batch.
  Status first_failure_;
  bool has_deferred_copies_ = false;
  bool has_merged_extent_ = false;
  bool has_freed_space_ = false;
};

}  // namespace

Task<MergeResult> merge_into_child(const LayerContext& context, CopyLimiters& limiters,
                                   CatalogEntry parent, MergeChild child, MergeOptions options) {
  const NodeContext& node = context.store.get_context();
  for (int pass = 1;; ++pass) {
    LayerMerge merge(context, limiters, parent, child, options);
    const Status status = co_await merge.merge_layer();
    if (!status && status.error().code == ErrorCode::no_space && merge.has_freed_space() &&
        pass < max_pass_count) {
      continue;
    }
    const bool has_timed_out = !status && status.error().code == ErrorCode::timeout;
    // Without the pins, the disk's requests do not wait for the monitors too.
    if (!has_timed_out || pass == max_pass_count ||
        !co_await confirm_redundancy(node, context.store.get_volume(),
                                     node.node.settings.lease_timeout)) {
      co_return MergeResult{status, has_timed_out || merge.has_deferred_copies()};
    }
  }
}

}  // namespace fencevol
