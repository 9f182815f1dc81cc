#include "host/disk/layers/dirty_bitmaps.h"

#include "host/disk/catalog/disk_name.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol {
namespace {

// The masks of this many extents are fetched at a time.
constexpr uint64_t batch_extent_count = 64;
// These bound the time and the memory of one query.
constexpr uint64_t max_query_size = gibibyte;
constexpr size_t max_run_count = 4096;
constexpr Duration open_poll_interval = 10ms;

// Returns the index of the head of `older` in `chain`, which belongs to `newer`.
std::optional<size_t> find_older_head(const CatalogEntry& newer, const LayerChain& chain,
                                      const CatalogEntry& older, uint64_t volume_epoch) {
  const auto is_usable = [=](const CatalogEntry& entry) {
    return entry.is_snapshot() && !entry.layer->is_pending &&
           entry.layer->volume_epoch == volume_epoch;
  };
  const std::vector<uint64_t>& ids = chain.layer_ids;
  const auto head = std::find(ids.begin() + 1, ids.end(), older.get_head_id());
  if (!is_usable(newer) || !is_usable(older) || head == ids.end()) {
    return std::nullopt;
  }
  return head - ids.begin();
}

}  // namespace

Task<Result<std::vector<std::string>>> list_older_snapshots(Catalog& catalog, uint64_t volume_epoch,
                                                            std::string name) {
  const Result<CatalogEntry> newer = co_await catalog.find_export(std::move(name));
  std::vector<std::string> names;
  if (!newer || !newer->is_snapshot()) {
    co_return newer.map([&](const CatalogEntry&) { return names; });
  }
  const Result<LayerChain> chain = co_await catalog.read_chain(*newer);
  const auto snapshots = co_await catalog.list_snapshots(newer->get_owner_id());
  if (!chain || !snapshots) {
    co_return chain ? forward_error(snapshots) : forward_error(chain);
  }
  for (const CatalogEntry& older : *snapshots) {
    if (find_older_head(*newer, *chain, older, volume_epoch)) {
      names.emplace_back(get_snapshot_name(older.name));
    }
  }
  co_return names;
}

// An empty `older_name` stands for a disk of zeros, so its bitmap has every stored block.
Task<Result<size_t>> DirtyBitmaps::open_older_snapshot(std::string older_name) {
  if (older_name.empty()) {
    co_return reference_.get_chain().get_chain().layer_ids.size();
  }
  if (const auto found = older_snapshots_.find(older_name); found != older_snapshots_.end()) {
    co_return found->second.layer_index;
  }
  const Result<CatalogEntry> newer = co_await catalog_.read_layer_entry(info_.id);
  if (!newer) {
    co_return forward_error(newer);
  }
  const std::string disk_name = info_.name.substr(0, info_.name.rfind('@'));
  const CatalogEntry disk{.name = disk_name, .id = newer->get_owner_id()};
  Result<CatalogEntry> older = co_await catalog_.find_snapshot(disk, older_name);
  if (!older) {
    co_return forward_error(older);
  }
  const DiskInfo info{older->id, disk_name + '@' + older_name, older->size, /*is_snapshot=*/true};
  // The command that excludes the snapshot's clients may wait for this client's close, so the
  // request for the lock does not queue. While `guard` is held, the one below is granted at once.
  AdvisoryLockGuard guard;
  const uint64_t host = to_integer(store_.get_volume().get_identity().host);
  const AdvisoryLock open_lock{get_open_resource(info.id), host, host + 1, LockMode::shared};
  while (!co_await guard.acquire(store_.get_volume(), open_lock, /*wait=*/false)) {
    if (reference_.is_client_closed()) {
      co_return make_error(ErrorCode::connection_closed, "the client has closed '{}'", info_.name);
    }
    co_await sleep_for(store_.get_context().loop, open_poll_interval);
  }
  auto reference = std::make_unique<OpenDiskTable::Reference>(reference_.get_table(), info);
  reference->set_closed_predicate([this] { return reference_.is_client_closed(); });
  co_await reference->wait_for_open_lock();
  older = co_await catalog_.reload_entry(*older);
  const uint64_t volume_epoch = store_.get_volume().get_view().volume_epoch;
  const std::optional<size_t> index =
      older ? find_older_head(*newer, reference_.get_chain().get_chain(), *older, volume_epoch)
            : std::nullopt;
  if (!index) {
    reference->release();
    co_return older ? make_error(ErrorCode::not_found, "'{}' has no dirty bitmap since '{}'",
                                 info_.name, info.name)
                    : forward_error(older);
  }
  older_snapshots_.emplace(std::move(older_name), OlderSnapshot{std::move(reference), *index});
  co_return *index;
}

void DirtyBitmaps::close_older_snapshots() {
  for (auto& [name, snapshot] : std::exchange(older_snapshots_, {})) {
    snapshot.reference->release();
  }
}

// A block that cannot be looked up counts as changed, so that a backup fails when it reads it.
Task<Status> DirtyBitmaps::find_changed_blocks(size_t layer_index, uint64_t disk_extent,
                                               BlockMask& blocks) {
  const LayerIds layer_ids = reference_.get_chain().get_chain().layer_ids;
  LayerLookup newer(store_);
  co_await newer.find_blocks(layer_ids.first(layer_index), disk_extent, BlockMask::make_full(),
                             LayerLookup::Precision::exact);
  // A trim of the extent may have hidden any block of a snapshot that has been deleted since.
  const bool is_trimmed = newer.has_terminal_entry() && layer_index < layer_ids.size();
  blocks = is_trimmed ? BlockMask::make_full() : newer.get_occupied_blocks();
  co_return {};
}

Task<Result<std::vector<AllocationRun>>> DirtyBitmaps::get_changed_ranges(std::string older_name,
                                                                          uint64_t offset,
                                                                          uint64_t length) {
  const Result<size_t> layer_index = co_await open_older_snapshot(std::move(older_name));
  if (!layer_index) {
    co_return forward_error(layer_index);
  }
  const uint64_t end = offset + std::min(length, max_query_size);
  std::vector<AllocationRun> runs;
  while (offset < end && runs.size() < max_run_count) {
    co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::disk, info_.id});
    const uint64_t first_extent = offset / extent_size;
    std::vector<BlockMask> masks(
        std::min(batch_extent_count, divide_round_up(end, extent_size) - first_extent));
    std::ignore = co_await for_each_index(masks.size(), masks.size(), [&](uint64_t index) {
      return find_changed_blocks(*layer_index, first_extent + index, masks[index]);
    });
    const uint64_t batch_end = std::min(end, (first_extent + masks.size()) * extent_size);
    while (offset < batch_end && runs.size() < max_run_count) {
      const BlockMask& mask = masks[offset / extent_size - first_extent];
      const uint64_t unit = mask.is_empty() ? extent_size : block_size;
      const uint64_t run_length = std::min(end - offset, unit - offset % unit);
      append_allocation_run(runs, {run_length, mask.test(offset % extent_size / block_size)});
      offset += run_length;
    }
  }
  co_return runs;
}

}  // namespace fencevol
