#include "host/disk/repair/metadata_repair.h"

#include "host/disk/repair/catalog_repair.h"
#include "host/disk/repair/extent_repair.h"
#include "host/disk/repair/lost_data.h"
#include "host/disk/repair/metadata_check.h"
#include "host/disk/repair/unverified_data.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

template <class Value>
Task<Status> discard_value(Task<Result<Value>> task) {
  const Result<Value> result = co_await task;
  co_return result ? Status{} : forward_error(result);
}

template <class Value>
Task<Status> store_substitute(MetadataStore& store, BlockIndex block) {
  return discard_value(store.pin_value<Value>(block, LockMode::exclusive));
}

// Restores both the block and its mirror. Returns false, and writes nothing, if neither is intact.
Task<Result<bool>> rewrite_intact_block(MetadataStore& store, BlockIndex block) {
  Result<BlockPin> pin = co_await store.pin_block(block, LockMode::exclusive);
  if (!pin) {
    co_return forward_error(pin);
  }
  if (is_block_damaged(pin->get_bytes())) {
    co_return false;
  }
  store.get_journal().replace_block(*pin, get_block_payload(pin->get_bytes()));
  co_return true;
}

bool is_read_by_owner(const LayerGraph& graph, const CatalogEntry& layer) {
  return std::ranges::any_of(graph.list_owned_layers(layer.get_owner_id()), [&](uint64_t id) {
    return std::ranges::count(graph.list_chain(*graph.find_entry(id)), layer.id) != 0;
  });
}

}  // namespace

// An exclusive pin replaces a damaged block of these kinds.
Task<Status> MetadataRepair::reset_block(BlockIndex block) {
  switch (get_block_kind(block)) {
    case BlockKind::superblock:
      return store_substitute<VolumeSuperblock>(store_, block);
    case BlockKind::recovery_record:
      return store_substitute<RecoveryRecord>(store_, block);
    case BlockKind::clients:
      return block % 2 == get_client_summary_block({}) % 2
                 ? store_substitute<ClientSummaryBlock>(store_, block)
                 : store_substitute<ReservedDiskBlock>(store_, block);
    case BlockKind::reservation_batch:
      return store_substitute<ReservationBatch>(store_, block);
    case BlockKind::bitmap:
      return store_substitute<GroupBitmap>(store_, block);
    case BlockKind::stamps:
      return discard_value(stamps_.pin_block(get_stamp_position(block), LockMode::exclusive));
    default:
      return store_substitute<OverwriteMasks>(store_, block);
  }
}

Task<Result<RepairReport>> MetadataRepair::run_repair(RepairOptions options,
                                                      Cancellation cancellation) {
  RepairReport report;
  Status status;
  if (options.is_cache_only) {
    status = co_await for_each_index(options.damaged_blocks.size(), 1, [&](uint64_t index) {
      return rewrite_cached_block(options.damaged_blocks[index], report);
    });
  } else {
    Task<Status> rebuild = rebuild_metadata(options, cancellation, report);
    if (options.allows_degraded) {
      rebuild = stamps_.run_degraded_repair(std::move(rebuild));
    }
    status = co_await rebuild;
  }
  if (status) {
    status = co_await for_each_index(options.accepted_disks.size(), 1, [&](uint64_t index) {
      return accept_disk(options.accepted_disks[index], cancellation, report);
    });
  }
  if (status && !options.zeroed_disks.empty()) {
    status = co_await zero_lost_data(options.zeroed_disks, cancellation, report);
  }
  co_await store_.get_journal().write_in_place();
  const NodeContext& context = store_.get_context();
  for (const std::string& action : report.actions) {
    context.events.record_event("repair", context.node.name, action);
  }
  co_return status.map([&report] { return std::move(report); });
}

// A cached copy is current for as long as its lock is held, and an upgrade of the lock keeps it.
Task<Status> MetadataRepair::rewrite_cached_block(BlockIndex block, RepairReport& report) {
  Volume& volume = store_.get_volume();
  Status status;
  if (is_journal_block(block) && get_ring_owner(block) == volume.get_identity().host) {
    status = co_await store_.get_journal().rewrite_ring_block(block);
  } else if (block == get_reserved_disk_block(volume.get_identity().host)) {
    status = co_await summaries_.restore_reserved_disks();
    if (is_unavailable(status)) {
      co_return {};  // It is not cached, so it can be replaced only once it counts as lost.
    }
  } else {
    if (const BlockPin cached = volume.try_pin_block(block, LockMode::shared);
        !cached || is_block_damaged(cached.get_bytes())) {
      co_return {};
    }
    Result<BlockPin> pin = co_await store_.pin_intact_block(block, LockMode::exclusive);
    if (!pin) {
      co_return {};  // Another host has taken the lock first.
    }
    store_.get_journal().replace_block(*pin, get_block_payload(pin->get_bytes()));
  }
  report.actions.push_back(fmt::format("rewrote {} from the cache of {}",
                                       describe_metadata_block(block),
                                       store_.get_context().node.name));
  co_return status;
}

Task<Status> MetadataRepair::rebuild_metadata(const RepairOptions& options,
                                              Cancellation cancellation, RepairReport& report) {
  const std::vector<BlockIndex>& damaged_blocks = options.damaged_blocks;
  CatalogRepair catalog_repair(store_, catalog_, options, report);
  NameClaims& claims = maintenance_.get_name_claims();
  claims.start_repair();
  AdvisoryLockGuard lock;
  Status status;
  for (uint64_t retry_count = 0;; ++retry_count) {
    // The creation lock of all buckets also excludes other repairs.
    const AdvisoryLock all_buckets{.resource = creation_resource, .mode = LockMode::exclusive};
    if (status = co_await store_.acquire_lock(lock, all_buckets, cancellation); !status) {
      co_return status;
    }
    if (status = co_await confirm_change(cancellation); !status) {
      co_return status;
    }
    const Result<bool> is_repaired = co_await catalog_repair.repair_pages(claims, cancellation);
    if (status = is_repaired.map([](bool) {}); !status || *is_repaired) {
      break;
    }
    lock.release();
    co_await claims.wait_for_retry(retry_count);
  }
  std::vector<BlockIndex> map_blocks;
  // The recovery can need the whole catalog.
  if (status) {
    status = co_await foreign_data_.recover_volume();
  }
  size_t rewritten_count = 0;
  if (status) {
    status = co_await for_each_index(damaged_blocks.size(), 1, [&](uint64_t index) {
      return prepare_block(damaged_blocks[index], map_blocks, rewritten_count, report);
    });
  }
  if (rewritten_count != 0) {
    report.actions.push_back(
        fmt::format("rewrote {} blocks of maps or stamps with their mirrors", rewritten_count));
  }
  if (status) {
    status = co_await foreign_data_.restore_recovery_records();
  }
  if (status) {
    status = co_await mark_all_unwritten_maps(map_blocks);
  }
  if (status) {
    status = co_await foreign_data_.resolve_problems(cancellation, report);
  }
  if (status) {
    status =
        co_await repair_extents(store_, catalog_, reservations_, map_blocks, cancellation, report);
  }
  if (status) {
    status = co_await catalog_repair.repair_headers();
  }
  if (status) {
    status = co_await catalog_repair.repair_slot_pools();
  }
  lock.release();
  // I6: a rebuilt header supersedes every client, whose host may still have the old one.
  for (const uint64_t disk_id : catalog_repair.get_rebuilt_disk_ids()) {
    co_await writers_.announce_change(disk_id);
  }
  if (!status) {
    co_return status;
  }
  std::set<uint64_t> skipped_ids;
  co_return co_await maintenance_.finish_interrupted_cleanups(skipped_ids);
}

Task<Status> MetadataRepair::prepare_block(BlockIndex block, std::vector<BlockIndex>& map_blocks,
                                           size_t& rewritten_count, RepairReport& report) {
  if (is_mirrored_block(block)) {
    const Result<bool> is_intact =
        co_await store_.run_with_transient_lock(block, rewrite_intact_block(store_, block));
    if (!is_intact || *is_intact) {
      rewritten_count += is_intact ? 1 : 0;
      co_return is_intact ? Status{} : forward_error(is_intact);
    }
  }
  const BlockKind kind = get_block_kind(block);
  if (kind == BlockKind::map) {
    map_blocks.push_back(block);
  } else if (kind != BlockKind::journal && kind != BlockKind::catalog_page &&
             kind != BlockKind::header && kind != BlockKind::slot_pool) {
    report.actions.push_back("rebuilt " + describe_metadata_block(block));
    co_return co_await store_.run_with_transient_lock<void>(block, reset_block(block));
  }
  co_return {};
}

Task<Status> MetadataRepair::mark_all_unwritten_maps(std::vector<BlockIndex>& map_blocks) {
  const Result<std::vector<CatalogEntry>> entries = co_await catalog_.list_entries();
  if (!entries) {
    co_return forward_error(entries);
  }
  co_return co_await for_each_index(entries->size(), scan_concurrency, [&](uint64_t index) {
    const CatalogEntry& entry = (*entries)[index];
    return store_.run_with_transient_lock<void>(get_header_block(entry.id),
                                                mark_unwritten_maps(entry, map_blocks));
  });
}

// Only a lost journal of a release without write intents leaves a header incomplete or unwritten.
// That journal may have held every mapping of a map block, so that the primary had no block to
// mark. It may also have moved any extent of the disk to another one.
Task<Status> MetadataRepair::mark_unwritten_maps(CatalogEntry entry,
                                                 std::vector<BlockIndex>& map_blocks) {
  Result<BlockPin> pin = co_await store_.pin_block(get_header_block(entry.id), LockMode::shared);
  if (!pin || (get_block_state(pin->get_bytes()) != BlockState::incomplete &&
               get_block_version(pin->get_bytes()) != 0)) {
    co_return pin ? Status{} : forward_error(pin);
  }
  pin->unpin();
  for (uint64_t offset = 0; offset < entry.get_layer_size(); offset += map_block_span) {
    pin = co_await store_.pin_block(get_map_block(entry.id, offset / extent_size),
                                    LockMode::exclusive);
    if (!pin) {
      co_return forward_error(pin);
    }
    if (get_block_version(pin->get_bytes()) == 0) {
      if (Status status = co_await store_.ensure_block_space(*pin); !status) {
        co_return status;
      }
      store_.get_journal().replace_block(*pin, {}, BlockState::incomplete);
      map_blocks.push_back(pin->get_block());
    }
    pin->unpin();
  }
  co_return co_await mark_unverified_data(store_, stamps_, entry);
}

// The maintenance lock keeps the slots of the disk's layers from passing to another disk.
Task<Result<std::vector<CatalogEntry>>> MetadataRepair::lock_layers(AdvisoryLockGuard& lock,
                                                                    LayerChain& chain,
                                                                    std::string name,
                                                                    Cancellation cancellation) {
  Result<CatalogEntry> entry = co_await catalog_.find_export(name);
  if (entry) {
    const std::string disk_name = entry->is_disk() ? name : name.substr(0, name.rfind('@'));
    entry = co_await maintenance_.lock_disk(lock, disk_name, cancellation);
  }
  if (entry) {
    entry = co_await catalog_.find_export(name);
  }
  if (!entry || !entry->layer) {
    co_return entry.map([](const CatalogEntry& disk) { return std::vector{disk}; });
  }
  const Result<LayerChain> locked_chain = co_await catalog_.read_chain(*entry);
  if (!locked_chain) {
    co_return forward_error(locked_chain);
  }
  chain = *locked_chain;
  std::vector<CatalogEntry> layers;
  for (const uint64_t id : chain.layer_ids) {
    if (entry = co_await catalog_.read_layer_entry(id); !entry) {
      co_return forward_error(entry);
    }
    layers.push_back(*entry);
  }
  co_return layers;
}

Task<Status> MetadataRepair::accept_disk(std::string name, Cancellation cancellation,
                                         RepairReport& report) {
  AdvisoryLockGuard lock;
  LayerChain chain;
  const Result<std::vector<CatalogEntry>> layers =
      co_await lock_layers(lock, chain, name, cancellation);
  if (!layers) {
    co_return forward_error(layers);
  }
  if (Status status = co_await confirm_change(cancellation); !status) {
    co_return status;
  }
  const Result<std::vector<CatalogEntry>> entries = co_await catalog_.list_entries();
  if (!entries) {
    co_return forward_error(entries);
  }
  const LayerGraph graph(*entries);
  uint64_t extent_count = 0;
  for (const CatalogEntry& layer : *layers) {
    // A template validates the data that all its clones read, for as long as it has that data.
    if (layer.get_owner_id() != layers->front().get_owner_id() && is_read_by_owner(graph, layer)) {
      break;
    }
    const Result<uint64_t> count = co_await accept_unverified_data(store_, stamps_, layer);
    if (!count) {
      co_return forward_error(count);
    }
    extent_count += *count;
  }
  report.actions.push_back(
      fmt::format("accepted {} unverified extents of disk '{}'", extent_count, name));
  co_return {};
}

// The content of `name` will differ from the one that a saved VM expects. C11: a snapshot will also
// differ from its copies, so it can be no base of a backup.
Task<Status> MetadataRepair::record_content_change(std::string name, Cancellation cancellation) {
  AdvisoryLockGuard lock;
  LayerChain chain;
  const auto layers = co_await lock_layers(lock, chain, name, cancellation);
  if (!layers) {
    co_return forward_error(layers);
  }
  Result<CatalogEntry> entry = co_await catalog_.find_export(name);
  if (!entry) {
    co_return forward_error(entry);
  }
  const auto header = co_await catalog_.update_header(
      entry->id, [](DiskHeader& value) { value.clear_restore_point(); });
  if (!header || !entry->is_snapshot()) {
    co_return header.map([](const DiskHeader&) {});
  }
  entry->layer->volume_epoch = UINT64_MAX;  // No view has it.
  co_return co_await catalog_.update_entry(*entry);
}

Task<Status> MetadataRepair::zero_lost_data(const std::vector<std::string>& names,
                                            Cancellation cancellation, RepairReport& report) {
  for (const std::string& name : names) {
    if (const Result<CatalogEntry> entry = co_await catalog_.find_export(name); !entry) {
      co_return forward_error(entry);
    }
  }
  const auto findings = co_await scan_disk_metadata(store_, catalog_, reservations_, cancellation);
  if (!findings) {
    co_return forward_error(findings);
  }
  const std::set<std::string> selected_names(names.begin(), names.end());
  const auto is_selected = [&](const std::string& name) { return selected_names.contains(name); };
  for (const auto& [layer_id, readers] : findings->lost_layers) {
    const auto selected = std::ranges::find_if(readers, is_selected);
    const auto other = std::ranges::find_if_not(readers, is_selected);
    if (selected != readers.end() && other != readers.end()) {
      co_return make_error(ErrorCode::invalid_argument,
                           "'{}' shares lost data with {} other disks or snapshots, such as '{}'; "
                           "name all of them, or delete those first",
                           *selected, readers.size() - 1, *other);
    }
  }
  // The zeroing for one name changes the layers of the others too.
  for (const LostData& lost : findings->report.lost_data) {
    if (is_selected(lost.disk_name)) {
      if (Status status = co_await record_content_change(lost.disk_name, cancellation); !status) {
        co_return status;
      }
    }
  }
  for (const LostData& lost : findings->report.lost_data) {
    if (!is_selected(lost.disk_name)) {
      continue;
    }
    AdvisoryLockGuard lock;
    LayerChain chain;
    const auto layers = co_await lock_layers(lock, chain, lost.disk_name, cancellation);
    if (!layers) {
      co_return forward_error(layers);
    }
    // The name may belong to another disk than when the request was sent.
    Status status = co_await confirm_change(cancellation);
    for (auto layer = layers->begin(); status && layer != layers->end(); ++layer) {
      if (!layer->layer || findings->lost_layers.contains(layer->id)) {
        status = co_await zero_lost_blocks(store_, *layer);
      }
    }
    if (!status) {
      co_return status;
    }
    report.actions.push_back(fmt::format("zeroed the lost data of disk '{}'", lost.disk_name));
    report.zeroed_data.push_back(lost);
  }
  co_return {};
}

}  // namespace fencevol
