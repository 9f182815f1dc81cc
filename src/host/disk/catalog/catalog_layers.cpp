// The part of Catalog that finds snapshots and resolves chains of layers.
#include <list>

#include "host/disk/catalog/catalog.h"
#include "host/disk/catalog/disk_name.h"

namespace fencevol {
namespace {

Task<Status> append_snapshots(const CatalogPage& page, uint64_t disk_id,
                              std::vector<CatalogEntry>& snapshots) {
  std::ranges::copy_if(page.entries, std::back_inserter(snapshots), [=](const CatalogEntry& entry) {
    return entry.is_snapshot() && entry.get_owner_id() == disk_id;
  });
  co_return {};
}

}  // namespace

Task<Result<CatalogEntry>> Catalog::find_export(std::string name) {
  Result<CatalogEntry> entry = co_await find_entry(name);
  if (entry || entry.error().code != ErrorCode::not_found) {
    co_return entry;
  }
  const Result<SnapshotName> parts = parse_snapshot_name(name);
  if (!parts) {
    co_return entry;
  }
  entry = co_await find_name_owner(parts->disk);  // An unsettled disk has no snapshot.
  if (entry) {
    entry = co_await find_snapshot(*entry, parts->snapshot);
  }
  if (entry ? entry->layer->is_pending : entry.error().code == ErrorCode::not_found) {
    co_return make_error(ErrorCode::not_found, "disk or snapshot '{}' does not exist", name);
  }
  co_return entry;
}

Task<Result<CatalogEntry>> Catalog::find_snapshot(CatalogEntry disk, std::string snapshot_name) {
  const Result<Location> location =
      co_await locate_entry(make_snapshot_entry_name(disk.id, snapshot_name), std::nullopt);
  if (!location && location.error().code == ErrorCode::not_found) {
    co_return make_error(ErrorCode::not_found, "snapshot '{}@{}' does not exist", disk.name,
                         snapshot_name);
  }
  co_return location.map([](const Location& found) { return found.entry; });
}

Task<Result<std::vector<CatalogEntry>>> Catalog::list_snapshots(uint64_t disk_id) {
  std::vector<CatalogEntry> snapshots;
  PageVisitor visit = [&](uint32_t, const CatalogPage& page) {
    return append_snapshots(page, disk_id, snapshots);
  };
  const Status status =
      co_await visit_bucket(get_bucket(make_snapshot_entry_name(disk_id, "")), visit);
  std::ranges::sort(snapshots, {},
                    [](const CatalogEntry& entry) { return entry.layer->creation_time; });
  co_return status.map([&] { return std::move(snapshots); });
}

Task<Result<CatalogEntry>> Catalog::read_entry_copy(uint64_t disk_id) {
  const auto header = co_await pin_header(disk_id, LockMode::shared);
  if (!header) {
    co_return forward_error(header);
  }
  CatalogEntry entry;
  if (!Decoder(get_block_payload(header->pin.get_bytes()).subspan(entry_copy_offset)).read(entry) ||
      entry.id != disk_id) {
    co_return make_error(ErrorCode::corruption,
                         "the header of layer {} lacks its entry; run `fencevol check --repair`",
                         disk_id);
  }
  co_return entry;
}

// I24: a lock that stayed cached would make a change of a template wait for its clones' hosts.
Task<Result<CatalogEntry>> Catalog::read_layer_entry(uint64_t layer_id) {
  return store_.run_with_transient_lock(get_header_block(layer_id), read_entry_copy(layer_id));
}

Task<Result<LayerChain>> Catalog::list_layers(CatalogEntry top_entry) {
  const uint64_t head_id = top_entry.get_head_id();
  LayerChain chain{.is_read_only = top_entry.is_snapshot()};
  std::vector<uint64_t>& layer_ids = chain.layer_ids;
  for (uint64_t layer_id = head_id; layer_id != 0;) {
    const Result<CatalogEntry> entry = co_await read_layer_entry(layer_id);
    if (!entry) {
      co_return forward_error(entry);
    }
    if (!entry->layer || layer_ids.size() == max_layer_count) {
      co_return make_error(ErrorCode::corruption,
                           "the chain of layer {} is broken at layer {}; run `fencevol check`",
                           head_id, layer_id);
    }
    if (layer_ids.size() == 1) {
      chain.has_dirty_bitmaps = entry->get_owner_id() == top_entry.get_owner_id();
    }
    layer_ids.push_back(std::exchange(layer_id, entry->get_parent_id()));
  }
  co_return chain;
}

// A merge can remove a layer until it is locked. The chain is therefore read until two readings
// agree, with the locks taken in between.
Task<Result<LayerChain>> Catalog::read_chain(CatalogEntry entry) {
  if (!entry.layer) {
    co_return LayerChain{.layer_ids = std::vector(1, entry.id)};
  }
  const auto locks = std::make_shared<std::list<AdvisoryLockGuard>>();
  Result<std::vector<uint64_t>> previous_ids;
  while (true) {
    Result<LayerChain> chain = co_await list_layers(entry);
    const Result<std::vector<uint64_t>> layer_ids =
        chain.map([](const LayerChain& value) { return value.layer_ids; });
    if (!layer_ids && layer_ids.error().code != ErrorCode::not_found) {
      co_return forward_error(layer_ids);
    }
    if (!layer_ids && !previous_ids && layer_ids.error().message == previous_ids.error().message) {
      co_return make_error(ErrorCode::corruption, "a layer is missing: {}; run `fencevol check`",
                           layer_ids.error().message);
    }
    if (layer_ids && previous_ids && *layer_ids == *previous_ids) {
      chain->locks = locks;
      co_return chain;
    }
    previous_ids = layer_ids;
    locks->clear();
    for (size_t index = 0; layer_ids && index < layer_ids->size(); ++index) {
      co_await locks->emplace_back().acquire(
          store_.get_volume(), get_layer_resource((*layer_ids)[index]), LockMode::shared, true);
    }
  }
}

}  // namespace fencevol
