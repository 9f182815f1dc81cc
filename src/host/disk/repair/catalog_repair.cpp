#include "host/disk/repair/catalog_repair.h"

#include "host/disk/access/open_disk_table.h"
#include "host/disk/repair/entry_restoration.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Returns the empty value if the block is malformed.
template <class Value>
Value decode_payload(const BlockPin& pin, size_t offset = 0) {
  Value value;
  return Decoder(get_block_payload(pin.get_bytes()).subspan(offset)).read(value) ? value : Value{};
}

// Each counter of a header is at most its block's version, unless a move has copied it. The new
// ones exceed all earlier ones, so every client that opened the disk before is superseded (I6).
DiskHeader make_rebuilt_header(DiskHeader header, uint64_t block_version) {
  const uint64_t version = 1 + std::max({block_version, header.open_count, header.writer.revision,
                                         header.attachments.reset_count, header.limits_revision});
  const uint64_t writer_open_number =
      header.writer.policy == DiskPolicy::single_writer ? version : 0;
  header.open_count = header.last_foreign_open = header.limits_revision = version;
  header.last_opener = {};
  header.writer = {.revision = version,
                   .revocation_revision = version,
                   .policy = header.writer.policy,
                   .host = HostId{max_host_count},
                   .open_number = writer_open_number,
                   .grant_revision = writer_open_number};
  header.early_openers = {};
  header.attachments = {.reset_count = version};
  header.plain_hosts = {.has_stale_client = true};
  return header;
}

// In place of the lost settings, it has those under which no client loses a write.
DiskHeader make_substitute_header(const CatalogEntry& entry) {
  const bool is_disk = entry.get_owner_id() == entry.id;
  return {.id = entry.id,
          .is_in_use = true,
          .writer = {.policy = is_disk ? DiskPolicy::single_writer : DiskPolicy::shared},
          .is_policy_declared = true,
          .is_write_through = is_disk};
}

}  // namespace

Task<Result<BlockPin>> CatalogRepair::pin_block(BlockIndex block, LockMode mode) {
  if (damaged_blocks_.erase(block) != 0) {
    Result<BlockPin> pin = co_await store_.freeze_damaged_block(block);
    if (pin && is_block_damaged(pin->get_bytes())) {
      frozen_versions_[block] = get_block_version(pin->get_bytes());
    }
    co_return pin;
  }
  Result<BlockPin> pin = co_await store_.pin_block(block, mode);
  if (pin && is_block_damaged(pin->get_bytes()) &&
      frozen_versions_[block] != get_block_version(pin->get_bytes())) {
    co_return make_new_damage_error(block);
  }
  co_return pin;
}

Task<Result<std::vector<CatalogRepair::UsedSlot>>> CatalogRepair::read_pool_slots(uint32_t pool) {
  std::vector<UsedSlot> slots;
  while (slots.size() < slots_per_pool) {
    const uint32_t slot = get_pool_slot(pool, slots.size());
    auto used = co_await store_.run_with_transient_lock(get_header_block(slot), read_slot(slot));
    if (!used) {
      co_return forward_error(used);
    }
    if (!*used) {
      break;
    }
    slots.push_back(std::move(**used));
  }
  co_return slots;
}

Task<Result<std::optional<CatalogRepair::UsedSlot>>> CatalogRepair::read_slot(uint32_t slot) {
  const Result<BlockPin> pin = co_await pin_block(get_header_block(slot), LockMode::shared);
  if (!pin) {
    co_return forward_error(pin);
  }
  const MetadataBlockHeader block = get_block_header(pin->get_bytes());
  if (block.version == 0) {
    co_return std::nullopt;
  }
  UsedSlot used{slot, block.state, decode_payload<DiskHeader>(*pin),
                decode_payload<CatalogEntry>(*pin, entry_copy_offset)};
  if (block.state == BlockState::lost) {
    // Each reuse of the slot took a record of the shard's log, so this generation is new.
    used.header.id = block.version / versions_per_lsn * disk_slot_count + slot;
  }
  co_return used;
}

Task<Result<bool>> CatalogRepair::repair_pages(NameClaims& claims, Cancellation cancellation) {
  if (Status status = co_await find_missing_entries(); !status) {
    co_return forward_error(status);
  }
  std::set<std::string> names;
  for (const auto& [id, entry] : graph_.get_entries()) {
    if (entry.is_disk() && !missing_entries_.contains(get_disk_slot(id))) {
      names.insert(entry.name);
    }
  }
  DerivedCatalog derived = derive_lost_entries(graph_, co_await identify_lost_slots());
  std::vector<CatalogEntry> remaining_entries;
  for (auto& [slot, entry] : missing_entries_) {
    if (entry.is_disk() && !names.insert(entry.name).second) {
      entry.name.clear();
      derived.entries.push_back({entry});
    } else if (!add_to_damaged_page(entry)) {
      remaining_entries.push_back(entry);
    }
  }
  EntryRestoration restoration(store_, catalog_, claims, std::move(names), std::move(cancellation),
                               report_);
  const Result<bool> is_restored = co_await restoration.restore_entries(std::move(derived));
  if (!is_restored || !*is_restored) {
    co_return is_restored;
  }
  Status status;
  for (auto entry = remaining_entries.begin(); status && entry != remaining_entries.end();
       ++entry) {
    report_.actions.push_back(fmt::format("returned disk {} to the catalog as '{}' with {} bytes",
                                          entry->id, entry->name, entry->size));
    status = co_await catalog_.restore_entry(*entry);
  }
  // The last of these makes scans succeed again, so no entry is missing then.
  for (auto page = damaged_pages_.begin(); status && page != damaged_pages_.end(); ++page) {
    status = co_await rebuild_page(page->first, page->second);
  }
  if (status && (!damaged_pages_.empty() || !missing_entries_.empty() || !lost_slots_.empty())) {
    status = co_await find_missing_entries();
  }
  co_return status.map([] { return true; });
}

bool CatalogRepair::add_to_damaged_page(const CatalogEntry& entry) {
  for (auto& [block, page] : damaged_pages_) {
    if (get_catalog_bucket(block) == Catalog::get_bucket(entry.name) && page.has_space_for(entry)) {
      page.entries.push_back(entry);
      return true;
    }
  }
  return false;
}

// No disk is created meanwhile, and a deletion removes the entry and frees the header at once.
Task<Status> CatalogRepair::find_missing_entries() {
  listed_slots_.clear();
  graph_ = LayerGraph();
  damaged_pages_.clear();
  missing_entries_.clear();
  lost_slots_.clear();
  Status status = co_await for_each_index(catalog_bucket_count, scan_concurrency,
                                          [this](uint64_t bucket) { return scan_bucket(bucket); });
  if (status) {
    status = co_await for_each_index(slot_pool_count, scan_concurrency,
                                     [this](uint64_t pool) { return scan_pool(pool); });
  }
  co_return status;
}

Task<Status> CatalogRepair::scan_bucket(uint32_t bucket) {
  for (BlockIndex block = get_first_catalog_block(bucket);; block += catalog_bucket_count) {
    const Result<BlockPin> pin = co_await pin_block(block, LockMode::shared);
    if (!pin) {
      co_return forward_error(pin);
    }
    const auto page = decode_payload<CatalogPage>(*pin);
    for (const CatalogEntry& entry : page.entries) {
      listed_slots_.insert(get_disk_slot(entry.id));
      graph_.set_entry(entry);
    }
    if (is_block_damaged(pin->get_bytes())) {
      damaged_pages_[block] = page;
    } else if (!page.has_next_page) {
      co_return {};
    }
  }
}

Task<Status> CatalogRepair::scan_pool(uint32_t pool) {
  const Result<std::vector<UsedSlot>> slots = co_await read_pool_slots(pool);
  if (!slots) {
    co_return forward_error(slots);
  }
  for (const UsedSlot& used : *slots) {
    if (listed_slots_.contains(used.slot) ||
        (!used.header.is_in_use && used.state == BlockState::intact)) {
      continue;
    }
    if (used.header.is_in_use && used.entry_copy.id == used.header.id) {
      missing_entries_[used.slot] = used.entry_copy;
      graph_.set_entry(used.entry_copy);
      continue;
    }
    const Result<uint64_t> size = co_await measure_map_size(used.slot);
    if (!size) {
      co_return forward_error(size);
    }
    lost_slots_[used.slot] = {.id = used.header.id,
                              .map_size = *size,
                              .is_open = used.header.is_in_use,
                              .predates_layers = used.state == BlockState::intact};
  }
  co_return {};
}

// P8: only its id keeps a slot that a client reads from being reused.
Task<std::vector<LostSlot>> CatalogRepair::identify_lost_slots() {
  for (const uint64_t id : open_disk_ids_) {
    if (const auto slot = lost_slots_.find(get_disk_slot(id)); slot != lost_slots_.end()) {
      AdvisoryLockGuard lock;
      const bool is_closed = co_await lock.acquire(store_.get_volume(), get_open_resource(id),
                                                   LockMode::exclusive, false);
      slot->second.id = id;
      slot->second.is_open |= !is_closed;
      slot->second.is_in_open_chain = true;
    }
  }
  for (const auto& [entry_id, entry] : graph_.get_entries()) {
    for (const uint64_t id : {entry.get_head_id(), entry.get_parent_id(), entry.get_owner_id()}) {
      if (const auto slot = lost_slots_.find(get_disk_slot(id)); slot != lost_slots_.end()) {
        slot->second.id = id;
      }
    }
  }
  std::vector<LostSlot> slots;
  for (const auto& [index, slot] : lost_slots_) {
    // Without a damaged page, a slot that nothing uses was free.
    if (!damaged_pages_.empty() || slot.is_in_open_chain || slot.is_open || slot.map_size != 0 ||
        graph_.is_needed(slot.id) || !graph_.list_owned_layers(slot.id).empty()) {
      slots.push_back(slot);
    }
  }
  co_return slots;
}

Task<Result<uint64_t>> CatalogRepair::measure_map_size(uint32_t slot) {
  const uint64_t volume_size = uint64_t{store_.get_geometry().extent_count} * extent_size;
  uint64_t size = 0;
  const Status status = co_await for_each_index(
      divide_round_up(volume_size, map_block_span), scan_concurrency, [&](uint64_t index) {
        const BlockIndex block = get_map_block(slot, index * entries_per_map_block);
        return store_.run_with_transient_lock<void>(block, measure_map_block(block, size));
      });
  co_return status.map([&] { return std::min(size, volume_size); });
}

Task<Status> CatalogRepair::measure_map_block(BlockIndex block, uint64_t& size) {
  const Result<BlockPin> pin = co_await pin_block(block, LockMode::shared);
  if (pin &&
      (is_block_damaged(pin->get_bytes()) || decode_payload<MapEntries>(*pin) != MapEntries{})) {
    size = std::max(size, get_map_position(block).first_extent * extent_size + map_block_span);
  }
  co_return pin ? Status{} : forward_error(pin);
}

// The entries return with the page, so that no interruption leaves their names free.
Task<Status> CatalogRepair::rebuild_page(BlockIndex block, CatalogPage page) {
  Result<BlockPin> pin = co_await pin_block(block + catalog_bucket_count, LockMode::shared);
  if (!pin) {
    co_return forward_error(pin);
  }
  page.has_next_page = get_block_version(pin->get_bytes()) != 0;
  pin->unpin();
  pin = co_await pin_block(block, LockMode::exclusive);
  if (!pin || !is_block_damaged(pin->get_bytes())) {
    co_return pin ? Status{} : forward_error(pin);
  }
  store_.replace_value(*pin, page);
  report_.actions.push_back(
      fmt::format("rebuilt {} with {} disks", describe_metadata_block(block), page.entries.size()));
  co_return {};
}

Task<Status> CatalogRepair::repair_headers() {
  return catalog_.for_each_page([this](uint32_t, const CatalogPage& page) {
    return for_each_index(page.entries.size(), 1, [this, &page](uint64_t index) {
      return repair_header(page.entries[index]);
    });
  });
}

// The entry's page is pinned. A header of an earlier release also gains its copy of the entry here.
Task<Status> CatalogRepair::repair_header(const CatalogEntry& entry) {
  const BlockIndex block = get_header_block(entry.id);
  const auto used =
      co_await store_.run_with_transient_lock(block, read_slot(get_disk_slot(entry.id)));
  if (!used || (*used && (*used)->state == BlockState::intact && (*used)->entry_copy == entry)) {
    co_return used ? Status{} : forward_error(used);
  }
  Result<BlockPin> pin = co_await pin_block(block, LockMode::exclusive);
  if (!pin) {
    co_return forward_error(pin);
  }
  auto header = decode_payload<DiskHeader>(*pin);
  header.apply_default_policy();
  const bool has_settings = header.is_in_use && header.id == entry.id;
  if (!has_settings || is_block_damaged(pin->get_bytes())) {
    header = make_rebuilt_header(has_settings ? header : make_substitute_header(entry),
                                 get_block_version(pin->get_bytes()));
    rebuilt_disk_ids_.push_back(entry.id);
    report_.actions.push_back(fmt::format(
        "rebuilt the header of disk '{}'{}", entry.name,
        has_settings || !entry.is_disk()
            ? ""
            : "; its clients must be restarted. Its settings are lost, so it is now single-writer "
              "and write-through, and has no rate limits; see `fencevol disk set`"));
  }
  Bytes payload(entry_copy_offset + get_encoded_size(entry));
  encode_into(payload.data(), header);
  encode_into(&payload[entry_copy_offset], entry);
  store_.get_journal().replace_block(*pin, payload);
  co_return {};
}

Task<Status> CatalogRepair::repair_slot_pools() {
  return for_each_index(slot_pool_count, scan_concurrency,
                        [this](uint64_t index) { return repair_slot_pool(index); });
}

// Every prefix of the writes leaves a pool whose free list has only free slots.
Task<Status> CatalogRepair::repair_slot_pool(uint32_t index) {
  auto pool =
      co_await store_.pin_value<SlotPool>(slot_pool_region_begin + index, LockMode::exclusive);
  if (!pool) {
    co_return forward_error(pool);
  }
  const Result<std::vector<UsedSlot>> slots = co_await read_pool_slots(index);
  const auto is_intact = [](const UsedSlot& used) { return used.state == BlockState::intact; };
  if (!slots ||
      (slots->size() == pool->value.used_count && std::ranges::all_of(*slots, is_intact))) {
    co_return slots ? Status{} : forward_error(slots);
  }
  store_.replace_value(pool->pin, SlotPool::make_substitute(0));
  SlotPool rebuilt{.used_count = static_cast<uint32_t>(slots->size())};
  for (const UsedSlot& used : *slots) {
    if (used.header.is_in_use ||
        (used.state != BlockState::intact && listed_slots_.contains(used.slot))) {
      continue;
    }
    Result<BlockPin> pin = co_await pin_block(get_header_block(used.slot), LockMode::exclusive);
    if (!pin) {
      co_return forward_error(pin);
    }
    store_.replace_value(
        *pin, DiskHeader{.id = used.header.id,
                         .next_free_slot = std::exchange(rebuilt.first_free_slot, used.slot)});
  }
  store_.replace_value(pool->pin, rebuilt);
  report_.actions.push_back("rebuilt " + describe_metadata_block(pool->pin.get_block()));
  co_return {};
}

}  // namespace fencevol
