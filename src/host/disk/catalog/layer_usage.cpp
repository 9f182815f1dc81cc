#include "host/disk/catalog/layer_usage.h"

#include <deque>
#include <map>
#include <set>

#include "host/disk/catalog/disk_name.h"
#include "host/disk/catalog/layer_graph.h"
#include "runtime/loop/cancellable.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/task_limiter.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol {
namespace {

constexpr size_t snapshot_concurrency = 8;
constexpr size_t disk_concurrency = 64;
constexpr size_t mask_concurrency = 64;
constexpr size_t layer_concurrency = 4;  // Of the requests for one layer of each of those disks.
// A primary serves no other request while it counts the blocks of a group.
constexpr size_t count_concurrency = 4;

Task<Result<MapEntries>> read_map_entries(MetadataStore& store, BlockIndex block) {
  co_await wait_for_step(store.get_context().loop, {WorkFlow::Kind::scan});
  const Result<BlockPin> pin = co_await store.pin_block(block, LockMode::shared);
  co_return pin.map([](const BlockPin& pinned) {
    MapEntries entries{};
    for (uint32_t index = 0; index < entries.size(); ++index) {
      entries[index] = get_map_entry(pinned.get_bytes(), index);
    }
    return entries;
  });
}

Task<Result<MapEntries>> scan_map(MetadataStore& store, uint64_t layer_id, uint64_t offset) {
  const BlockIndex block = get_map_block(layer_id, offset / extent_size);
  return store.run_with_transient_lock(block, read_map_entries(store, block));
}

// It recalls no lock, so it omits the blocks that are only in a host's cache.
Task<Result<BlockMask>> read_block_mask(MetadataStore& store, ExtentAddress extent) {
  const Result<Bytes> bytes = co_await await_callback<Result<Bytes>>([&](auto done) {
    store.get_volume().execute_direct(extent, {0, 1}, ReadBlockMask{}, std::move(done));
  });
  co_return bytes.map([](const Bytes& mask) { return decode<BlockMask>(mask).value(); });
}

Task<Result<BlockMask>> list_stored_blocks(MetadataStore& store, MapEntry entry) {
  if (get_mapping(entry) == 0) {
    co_return BlockMask{};
  }
  co_return co_await read_block_mask(store,
                                     store.get_geometry().get_address(get_mapping(entry) - 1));
}

// The blocks of `entry` that `child_entry` hides are exclusive.
Task<Status> add_extent_usage(MetadataStore& store, MapEntry entry, MapEntry child_entry,
                              SnapshotUsage& usage) {
  Result<BlockMask> blocks = co_await list_stored_blocks(store, entry);
  if (!blocks) {
    co_return forward_error(blocks);
  }
  usage.written_bytes += uint64_t{blocks->count_blocks()} * block_size;
  if (!blocks->is_empty() && !is_entry_opaque(child_entry)) {
    const Result<BlockMask> hidden = co_await list_stored_blocks(store, child_entry);
    if (!hidden) {
      co_return forward_error(hidden);
    }
    *blocks &= *hidden;
  }
  usage.exclusive_bytes += uint64_t{blocks->count_blocks()} * block_size;
  co_return {};
}

// Measures the deletion of the only name of `layer_id`, whose children are then `child_ids`.
Task<Status> add_layer_usage(MetadataStore& store, const LayerGraph& graph, uint64_t layer_id,
                             std::vector<uint64_t> child_ids, const Cancellation& cancellation,
                             SnapshotUsage& usage) {
  const CatalogEntry& layer = *graph.find_entry(layer_id);
  // A layer with a clone or with several children stays whole after the snapshot's deletion.
  const bool is_reclaimable =
      child_ids.empty() || (child_ids.size() == 1 &&
                            graph.find_entry(child_ids[0])->get_owner_id() == layer.get_owner_id());
  for (uint64_t offset = 0; offset < layer.get_layer_size(); offset += map_block_span) {
    if (Status status = cancellation.check_caller(); !status) {
      co_return status;
    }
    const Result<MapEntries> entries = co_await scan_map(store, layer_id, offset);
    if (entries == MapEntries{}) {
      continue;
    }
    Result<MapEntries> child_entries = MapEntries{};
    if (is_reclaimable && !child_ids.empty()) {
      child_entries = co_await scan_map(store, child_ids[0], offset);
    }
    if (!entries || !child_entries) {
      co_return entries ? forward_error(child_entries) : forward_error(entries);
    }
    const Status status =
        co_await for_each_index(entries_per_map_block, mask_concurrency, [&](uint64_t index) {
          const bool is_leaf = is_reclaimable && child_ids.empty();
          return add_extent_usage(store, (*entries)[index],
                                  is_leaf ? opaque_entry_flag : (*child_entries)[index], usage);
        });
    if (!status) {
      co_return status;
    }
  }
  co_return {};
}

// The deletion of a branch's last snapshot also lets a deleted branch point merge into the other.
Task<Status> measure_usage(MetadataStore& store, const LayerGraph& graph,
                           const CatalogEntry& snapshot, const Cancellation& cancellation,
                           SnapshotUsage& usage) {
  const CatalogEntry* head = graph.find_entry(snapshot.get_head_id());
  if (head == nullptr) {
    co_return {};  // A scan is not atomic.
  }
  const std::vector<uint64_t> child_ids = graph.list_children(head->id);
  Status status = co_await add_layer_usage(store, graph, head->id, child_ids, cancellation, usage);
  const CatalogEntry* parent = graph.find_entry(head->get_parent_id());
  if (!status || !child_ids.empty() || parent == nullptr || graph.is_head(parent->id)) {
    co_return status;
  }
  std::vector<uint64_t> sibling_ids = graph.list_children(parent->id);
  std::erase(sibling_ids, head->id);
  SnapshotUsage parent_usage;
  status =
      co_await add_layer_usage(store, graph, parent->id, sibling_ids, cancellation, parent_usage);
  usage.exclusive_bytes += parent_usage.exclusive_bytes;
  co_return status;
}

SnapshotInfo describe_snapshot(const LayerGraph& graph, const CatalogEntry& snapshot,
                               uint64_t volume_epoch) {
  SnapshotInfo info{.disk = graph.find_entry(snapshot.get_owner_id())->name,
                    .name = std::string(get_snapshot_name(snapshot.name)),
                    .size = snapshot.size,
                    .creation_time = snapshot.layer->creation_time,
                    .is_verified = snapshot.layer->volume_epoch == volume_epoch,
                    .content_id = snapshot.layer->content_id};
  for (const uint64_t child_id : graph.list_children(snapshot.get_head_id())) {
    const CatalogEntry* owner = graph.find_entry(graph.find_entry(child_id)->get_owner_id());
    if (owner != nullptr && owner->is_disk() && owner->id != snapshot.get_owner_id()) {
      info.clones.push_back(owner->name);
    }
  }
  std::ranges::sort(info.clones);
  return info;
}

// `range` starts at a map block, and lies within it.
Task<Status> add_allocated_bytes(MetadataStore& store, const std::vector<uint64_t>& layer_ids,
                                 DiskRange range, const Cancellation& cancellation, uint64_t& sum) {
  if (Status status = cancellation.check_caller(); !status) {
    co_return status;
  }
  MapEntries visible{};
  for (const uint64_t layer_id : layer_ids) {
    const Result<MapEntries> entries = co_await scan_map(store, layer_id, range.offset);
    if (!entries) {
      co_return forward_error(entries);
    }
    std::ranges::transform(visible, *entries, visible.begin(), [](MapEntry upper, MapEntry lower) {
      return upper != 0 ? upper : lower;
    });
  }
  for (uint64_t offset = 0; offset < range.length; offset += extent_size) {
    if ((visible[offset / extent_size] & ~opaque_entry_flag) != 0) {
      sum += std::min<uint64_t>(extent_size, range.length - offset);
    }
  }
  co_return {};
}

// The number of stored blocks of each extent. One request fetches those of a whole group, at its
// first use, so the counts omit the blocks that are committed later.
class BlockCounts {
 public:
  explicit BlockCounts(MetadataStore& store) : store_(store) {}

  Task<Status> add_stored_bytes(const MapEntries& entries, uint64_t& sum) {
    const VolumeGeometry geometry = store_.get_geometry();
    for (const MapEntry entry : entries) {
      if (get_mapping(entry) == 0) {
        continue;
      }
      const VolumeExtent extent = get_mapping(entry) - 1;
      const GroupIndex index = geometry.get_group(extent);
      if (index >= groups_.size()) {
        groups_.resize(index + 1);
      }
      Group& group = groups_[index];
      if (!std::exchange(group.is_requested, true)) {
        std::ignore = co_await fetch_limiter_.run_task(
            fetch_counts(geometry.get_address(geometry.get_extent(index, 0)), group));
        group.has_answer.notify_all();
      } else if (!group.counts) {
        co_await group.has_answer.wait();
      }
      if (!*group.counts) {
        co_return forward_error(*group.counts);
      }
      sum += uint64_t{(*group.counts)->at(geometry.get_bit(extent))} * block_size;
    }
    co_return {};
  }

 private:
  using Counts = std::vector<uint16_t>;

  struct Group {
    bool is_requested = false;
    std::optional<Result<Counts>> counts;
    Condition has_answer;
  };

  Task<Status> fetch_counts(ExtentAddress first_extent, Group& group) {
    const Result<Bytes> bytes = co_await await_callback<Result<Bytes>>([&](auto done) {
      store_.get_volume().execute_direct(first_extent, {0, 1}, CountMappedBlocks{},
                                         std::move(done));
    });
    group.counts = bytes.map([](const Bytes& counts) { return decode<Counts>(counts).value(); });
    co_return {};
  }

  MetadataStore& store_;
  std::deque<Group> groups_;  // Its growth invalidates no reference.
  TaskLimiter fetch_limiter_{count_concurrency};
};

// Appends the disk offsets of those of 256 consecutive map blocks that a store holds. A mapping is
// committed only after its map block has been stored, at least with a write intent.
Task<Status> append_stored_map_offsets(MetadataStore& store, const CatalogEntry& layer,
                                       uint64_t first_offset, std::vector<uint64_t>& offsets) {
  static_assert(map_region_begin % blocks_per_extent == 0 &&
                map_blocks_per_slot % blocks_per_extent == 0);
  const BlockIndex first_block = get_map_block(layer.id, first_offset / extent_size);
  const Result<BlockMask> blocks =
      co_await read_block_mask(store, {metadata_shard, first_block / blocks_per_extent});
  co_return blocks.map([&](const BlockMask& mask) {
    mask.for_each_block([&](uint32_t index) {
      if (const uint64_t offset = first_offset + index * map_block_span;
          offset < layer.get_layer_size()) {
        offsets.push_back(offset);
      }
    });
  });
}

Task<Status> add_map_block_bytes(MetadataStore& store, BlockCounts& counts, uint64_t layer_id,
                                 uint64_t offset, uint64_t& sum) {
  const Result<MapEntries> entries = co_await scan_map(store, layer_id, offset);
  if (!entries) {
    co_return forward_error(entries);
  }
  co_return co_await counts.add_stored_bytes(*entries, sum);
}

// The unwritten ranges of a layer cost one request for each 255 GiB.
Task<Status> add_layer_bytes(MetadataStore& store, BlockCounts& counts, const CatalogEntry& layer,
                             const Cancellation& cancellation, uint64_t& sum) {
  constexpr uint64_t mask_span = blocks_per_extent * map_block_span;
  std::vector<uint64_t> offsets;
  const Status status = co_await for_each_index(
      divide_round_up(layer.get_layer_size(), mask_span), layer_concurrency, [&](uint64_t index) {
        return run_unless_cancelled(
            append_stored_map_offsets(store, layer, index * mask_span, offsets), cancellation);
      });
  if (!status) {
    co_return status;
  }
  co_return co_await for_each_index(offsets.size(), layer_concurrency, [&](uint64_t index) {
    return run_unless_cancelled(add_map_block_bytes(store, counts, layer.id, offsets[index], sum),
                                cancellation);
  });
}

// Fails only if the caller has left: one damaged disk must not hide the others.
Task<Status> fill_disk_usage(MetadataStore& store, Catalog& catalog, BlockCounts& counts,
                             const std::vector<const CatalogEntry*>& layers,
                             const Cancellation& cancellation, DiskUsage& usage) {
  uint64_t stored_bytes = 0;
  Status status;
  for (size_t index = 0; status && index < layers.size(); ++index) {
    status = co_await add_layer_bytes(store, counts, *layers[index], cancellation, stored_bytes);
  }
  // Read last: it fails if the map blocks may have belonged to the slot's next disk.
  const Result<DiskHeader> header = co_await store.run_with_transient_lock(
      get_header_block(usage.id), catalog.read_header(usage.id));
  if (header) {
    usage.policy = header->writer.policy;
    if (status && !layers.empty()) {
      usage.stored_bytes = stored_bytes;
    }
  }
  co_return cancellation.check_caller();
}

}  // namespace

Task<Result<std::vector<DiskUsage>>> describe_disk_usage(MetadataStore& store, Catalog& catalog,
                                                         ListDiskUsageRequest request,
                                                         Cancellation cancellation) {
  const Result<std::vector<CatalogEntry>> entries =
      co_await catalog.list_entries_with_other_pairs(cancellation);
  if (!entries) {
    co_return forward_error(entries);
  }
  // A crash could otherwise undo a creation that this host has seen in its cache.
  co_await store.get_journal().commit(store.get_journal().get_end_position());
  const std::set<std::string_view> names(request.names.begin(), request.names.end());
  std::map<uint64_t, std::vector<const CatalogEntry*>> layers_by_owner;
  std::vector<DiskUsage> disks;
  for (const CatalogEntry& entry : *entries) {
    if (request.measures_stored_bytes) {
      layers_by_owner[entry.get_owner_id()].push_back(&entry);
    }
    if (entry.is_disk() && entry.get_move_state() != MoveState::incoming &&
        (names.empty() || names.contains(entry.name))) {
      disks.push_back({.id = entry.id, .name = entry.name, .size = entry.size});
    }
  }
  BlockCounts counts(store);
  const Status status =
      co_await for_each_index(disks.size(), disk_concurrency, [&](uint64_t index) {
        return fill_disk_usage(store, catalog, counts, layers_by_owner[disks[index].id],
                               cancellation, disks[index]);
      });
  co_return status.map([&disks] { return std::move(disks); });
}

Task<Result<std::vector<SnapshotInfo>>> describe_snapshots(MetadataStore& store, Catalog& catalog,
                                                           ListSnapshotsRequest request,
                                                           Cancellation cancellation) {
  if (!request.name.empty()) {
    if (const Result<CatalogEntry> disk = co_await catalog.find_entry(request.name); !disk) {
      co_return forward_error(disk);
    }
  }
  const Result<std::vector<CatalogEntry>> entries = co_await catalog.list_entries();
  if (!entries) {
    co_return forward_error(entries);
  }
  const LayerGraph graph(*entries);
  std::vector<SnapshotInfo> infos;
  std::vector<const CatalogEntry*> snapshots;
  for (const CatalogEntry& entry : *entries) {
    const CatalogEntry* disk = graph.find_entry(entry.get_owner_id());
    if (entry.is_snapshot() && !entry.layer->is_pending && disk != nullptr &&
        (request.name.empty() || disk->name == request.name)) {
      infos.push_back(describe_snapshot(graph, entry, store.get_volume().get_view().volume_epoch));
      snapshots.push_back(&entry);
    }
  }
  const Status status = co_await for_each_index(
      request.measures_usage ? infos.size() : 0, snapshot_concurrency, [&](uint64_t index) {
        return measure_usage(store, graph, *snapshots[index], cancellation,
                             infos[index].usage.emplace());
      });
  co_return status.map([&infos] { return std::move(infos); });
}

Task<Result<bool>> is_layer_empty(MetadataStore& store, uint64_t layer_id, uint64_t size) {
  for (uint64_t offset = 0; offset < size; offset += map_block_span) {
    const Result<MapEntries> entries = co_await scan_map(store, layer_id, offset);
    if (entries != MapEntries{}) {
      co_return entries.map([](const MapEntries&) { return false; });
    }
  }
  co_return true;
}

Task<Result<uint64_t>> count_allocated_bytes(MetadataStore& store, std::vector<uint64_t> layer_ids,
                                             uint64_t size, Cancellation cancellation) {
  uint64_t sum = 0;
  const Status status = co_await for_each_index(
      divide_round_up(size, map_block_span), scan_concurrency, [&](uint64_t index) {
        const uint64_t offset = index * map_block_span;
        return add_allocated_bytes(
            store, layer_ids, {offset, std::min(map_block_span, size - offset)}, cancellation, sum);
      });
  co_return status.map([&sum] { return sum; });
}

}  // namespace fencevol
