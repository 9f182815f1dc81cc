#include "host/disk/repair/entry_restoration.h"

#include "host/disk/catalog/disk_name.h"
#include "host/disk/repair/lost_data.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {

Task<Result<bool>> EntryRestoration::restore_entries(DerivedCatalog derived) {
  Result<bool> may_start = co_await lock_owners(derived);
  if (may_start && *may_start) {
    may_start = co_await claim_names(derived);
  }
  if (!may_start || !*may_start) {
    co_return may_start;
  }
  Status status = co_await for_each_index(derived.entries.size(), 1, [&](uint64_t index) {
    return record_unknown_data(derived.entries[index]);
  });
  if (status) {
    status = co_await for_each_index(derived.orphans.size(), 1, [&](uint64_t index) {
      return clone_orphan(derived.orphans[index]);
    });
  }
  if (status) {
    status = co_await for_each_index(derived.entries.size(), 1, [&](uint64_t index) {
      return restore_entry(derived.entries[index]);
    });
  }
  co_return status.map([] { return true; });
}

// A collection that has started before the damage may be freeing an orphan. I11 forbids a wait.
Task<Result<bool>> EntryRestoration::lock_owners(const DerivedCatalog& derived) {
  for (const CatalogEntry& orphan : derived.orphans) {
    const auto [lock, is_new] = owner_locks_.try_emplace(orphan.get_owner_id());
    if (is_new &&
        !co_await lock->second.acquire(store_.get_volume(), get_maintenance_resource(lock->first),
                                       LockMode::exclusive, false)) {
      co_return false;
    }
    // Nothing changes an entry whose page is damaged.
    const Result<CatalogEntry> current = co_await catalog_.reload_entry(orphan);
    const bool is_derived = std::ranges::any_of(
        derived.entries, [&](const DerivedEntry& other) { return other.entry.id == orphan.id; });
    if (!is_derived &&
        (current ? *current != orphan : current.error().code == ErrorCode::not_found)) {
      co_return false;
    }
  }
  co_return true;
}

Task<Result<bool>> EntryRestoration::claim_names(DerivedCatalog& derived) {
  std::vector<CatalogEntry*> entries;
  for (DerivedEntry& element : derived.entries) {
    if (element.entry.name.empty()) {
      entries.push_back(&element.entry);
    }
  }
  for (CatalogEntry& orphan : derived.orphans) {
    entries.push_back(&orphan);
  }
  for (CatalogEntry* entry : entries) {
    const Result<bool> is_claimed = co_await claim_name(entry->id, entry->name);
    if (!is_claimed || !*is_claimed) {
      co_return is_claimed;
    }
  }
  co_return true;
}

// Ids repeat across pairs. With the pair in the name, no repair of another pair chooses it, so a
// damaged page there, whose own repair may wait for this one, is no obstacle.
Task<Result<bool>> EntryRestoration::claim_name(uint64_t id, std::string& name) {
  const PairIndex pair = store_.get_context().cluster.pair;
  const std::string prefix = pair == PairIndex{} ? "recovered" : fmt::format("recovered-{}", pair);
  for (uint64_t number = id;; ++number) {
    name = fmt::format("{}-{}", prefix, number);
    if (!names_.insert(name).second) {
      continue;
    }
    NameClaim claim{.is_recovery = true};
    claim.disk_names.push_back(name);
    const Result<bool> is_claimed = co_await claims_.claim_in_other_pairs(claim, cancellation_);
    if (is_claimed || is_claimed.error().code != ErrorCode::already_exists) {
      co_return !is_claimed && is_claimed.error().code == ErrorCode::corruption ? true : is_claimed;
    }
  }
}

Task<Status> EntryRestoration::record_unknown_data(DerivedEntry& derived) {
  CatalogEntry& entry = derived.entry;
  if (derived.is_parent_unknown) {
    if (Status status = co_await mark_holes_lost(entry); !status) {
      co_return status;
    }
  }
  if (!derived.is_head_unknown) {
    co_return {};
  }
  CatalogEntry head{.name = make_snapshot_entry_name(entry.id, ""),
                    .is_deleted = true,
                    .layer = LayerRecord{.owner_id = entry.id, .size = entry.size}};
  const auto position =
      co_await catalog_.insert_entry(head, DiskPolicy::shared, Catalog::DamagedPage::skip);
  if (!position) {
    co_return forward_error(position);
  }
  entry.layer->head_id = head.id;
  co_return co_await mark_holes_lost(head);
}

// The lost entry may have had a parent, whose data its holes and absent blocks showed. So only the
// blocks that its own layer holds stay readable.
Task<Status> EntryRestoration::mark_holes_lost(CatalogEntry entry) {
  for (uint64_t offset = 0; offset < entry.get_layer_size(); offset += map_block_span) {
    const BlockIndex block = get_map_block(entry.id, offset / extent_size);
    Result<BlockPin> pin = co_await store_.pin_block(block, LockMode::exclusive);
    if (!pin) {
      co_return forward_error(pin);
    }
    MapEntries entries{};
    for (uint32_t index = 0; index < entries.size(); ++index) {
      const uint64_t disk_extent = offset / extent_size + index;
      entries[index] = get_stored_map_entry(pin->get_bytes(), index);
      const MapEntry mapping = get_mapping(entries[index]);
      if (entries[index] != mapping || disk_extent * extent_size >= entry.get_layer_size()) {
        continue;
      }
      BlockMask held_blocks;
      if (mapping != 0) {
        held_blocks = co_await await_callback<BlockMask>([&](auto done) {
          store_.get_volume().get_mapped_blocks(store_.get_geometry().get_address(mapping - 1),
                                                BlockMask::make_full(), false, std::move(done));
        });
      }
      if (held_blocks != BlockMask::make_full()) {
        entries[index] |= lost_entry_flag;
        const Status status = co_await reset_overwrite_mask(store_, entry.id, disk_extent,
                                                            entry.get_layer_size(), held_blocks);
        if (!status) {
          co_return status;
        }
      }
    }
    if (Status status = co_await record_loss(store_, get_map_position(block)); !status) {
      co_return status;
    }
    store_.get_journal().replace_block(*pin, encode(entries), get_block_state(pin->get_bytes()));
  }
  co_return {};
}

Task<Status> EntryRestoration::clone_orphan(CatalogEntry orphan) {
  CatalogEntry clone{.name = orphan.name,
                     .size = orphan.layer->size,
                     .layer = LayerRecord{.parent_id = orphan.id, .size = orphan.layer->size}};
  const auto position =
      co_await catalog_.insert_entry(clone, DiskPolicy::single_writer, Catalog::DamagedPage::skip);
  co_return position.map([&](JournalPosition) {
    report_.actions.push_back(fmt::format(
        "kept layer {} of disk {} as '{}'; a lost snapshot, clone or disk may have had its content",
        orphan.id, orphan.get_owner_id(), clone.name));
  });
}

Task<Status> EntryRestoration::restore_entry(DerivedEntry derived) {
  const CatalogEntry& entry = derived.entry;
  // The slot of a lost header may be on the free list. CatalogRepair then rebuilds the pool.
  {
    auto pool = co_await store_.pin_value<SlotPool>(
        slot_pool_region_begin + get_slot_pool(get_disk_slot(entry.id)), LockMode::exclusive);
    if (!pool) {
      co_return forward_error(pool);
    }
    store_.replace_value(pool->pin, SlotPool::make_substitute(0));
  }
  const char* caveat = "";
  if (derived.is_head_unknown) {
    caveat = ", and its data is in other recovered disks";
  } else if (derived.may_be_older_layer) {
    caveat = ", and it may be only an older layer of another recovered disk";
  }
  report_.actions.push_back(entry.is_deleted
                                ? fmt::format("returned layer {} of disk {} to the catalog; if it "
                                              "was a snapshot, that name is lost",
                                              entry.id, entry.get_owner_id())
                                : fmt::format("returned disk {} to the catalog as '{}' with {} "
                                              "bytes; its name and exact size are lost{}",
                                              entry.id, entry.name, entry.size, caveat));
  co_return co_await catalog_.restore_entry(entry);
}

}  // namespace fencevol
