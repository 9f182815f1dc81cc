#include "host/disk/repair/catalog_repair.h"

#include "host/disk/repair/lost_data.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Returns the empty value if the block is malformed.
template <class Value>
Value decode_payload(const BlockPin& pin, size_t offset = 0) {
  Value value;
  return Decoder(get_block_payload(pin.get_bytes()).subspan(offset)).read(value) ? value : Value{};
}

// Each counter of a header is at most its block's version, so the new ones exceed all earlier ones.
// Every client that opened the disk before is then superseded (I6).
DiskHeader make_rebuilt_header(uint64_t disk_id, DiskPolicy policy, uint64_t version) {
  const uint64_t writer_open_number = policy == DiskPolicy::single_writer ? version : 0;
  return {.id = disk_id,
          .is_in_use = true,
          .open_count = version,
          .last_foreign_open = version,
          .writer = {.revision = version,
                     .revocation_revision = version,
                     .policy = policy,
                     .host = HostId{max_host_count},
                     .open_number = writer_open_number,
                     .grant_revision = writer_open_number},
          .attachments = {.reset_count = version},
          .is_policy_declared = true,
          .plain_hosts = {.has_stale_client = true}};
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
    // P8: a client uses the slot's map blocks, and only its id keeps the slot from being reused.
    if (const auto open = std::ranges::find(open_disk_ids_, slot, get_disk_slot);
        open != open_disk_ids_.end()) {
      used.header = {.id = *open, .is_in_use = true};
    }
  }
  co_return used;
}

Task<Status> CatalogRepair::repair_pages() {
  Status status = co_await find_missing_entries();
  while (status && !damaged_pages_.empty()) {
    status = co_await for_each_index(damaged_pages_.size(), 1, [this](uint64_t index) {
      return rebuild_page(damaged_pages_[index]);
    });
    if (status) {
      status = co_await find_missing_entries();
    }
  }
  for (auto next = missing_entries_.begin(); status && next != missing_entries_.end(); ++next) {
    status = co_await insert_missing_entry(next->second);
  }
  co_return status;
}

// No disk is created meanwhile, and a deletion removes the entry and frees the header at once.
Task<Status> CatalogRepair::find_missing_entries() {
  listed_slots_.clear();
  damaged_pages_.clear();
  missing_entries_.clear();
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
      has_layers_ |= entry.layer.has_value();
    }
    if (is_block_damaged(pin->get_bytes())) {
      damaged_pages_.push_back(block);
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
      has_layers_ |= used.entry_copy.layer.has_value();
      continue;
    }
    const Result<uint64_t> size = co_await measure_map_size(used.slot);
    if (!size) {
      co_return forward_error(size);
    }
    if (used.header.is_in_use || *size != 0) {
      missing_entries_[used.slot] = {.id = used.header.id,
                                     .size = std::max<uint64_t>(*size, extent_size)};
    }
  }
  co_return {};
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
Task<Status> CatalogRepair::rebuild_page(BlockIndex block) {
  Result<BlockPin> pin = co_await pin_block(block + catalog_bucket_count, LockMode::shared);
  if (!pin) {
    co_return forward_error(pin);
  }
  const bool has_next_page = get_block_version(pin->get_bytes()) != 0;
  pin->unpin();
  pin = co_await pin_block(block, LockMode::exclusive);
  if (!pin || !is_block_damaged(pin->get_bytes())) {
    co_return pin ? Status{} : forward_error(pin);
  }
  CatalogPage page{has_next_page, decode_payload<CatalogPage>(*pin).entries};
  for (const auto& [slot, entry] : missing_entries_) {
    if (!entry.name.empty() && Catalog::get_bucket(entry.name) == get_catalog_bucket(block) &&
        page.has_space_for(entry)) {
      page.entries.push_back(entry);
    }
  }
  store_.replace_value(*pin, page);
  report_.actions.push_back(
      fmt::format("rebuilt {} with {} disks", describe_metadata_block(block), page.entries.size()));
  co_return {};
}

Task<Status> CatalogRepair::insert_missing_entry(CatalogEntry entry) {
  const bool is_name_lost = entry.name.empty();
  for (uint64_t number = entry.id;; entry.name = fmt::format("recovered-{}", number++)) {
    const Result<CatalogEntry> owner = co_await catalog_.find_entry(entry.name);
    if (!owner && owner.error().code != ErrorCode::not_found) {
      co_return forward_error(owner);
    }
    if (!owner && !entry.name.empty()) {
      break;
    }
  }
  if (is_name_lost && has_layers_) {
    if (Status status = co_await mark_holes_lost(entry); !status) {
      co_return status;
    }
  }
  // The slot of a lost header may be on the free list. repair_slot_pools() rebuilds the pool.
  if (is_name_lost) {
    auto pool = co_await store_.pin_value<SlotPool>(
        slot_pool_region_begin + get_slot_pool(get_disk_slot(entry.id)), LockMode::exclusive);
    if (!pool) {
      co_return forward_error(pool);
    }
    store_.replace_value(pool->pin, SlotPool::make_substitute(0));
  }
  report_.actions.push_back(fmt::format("returned disk {} to the catalog as '{}' with {} bytes{}",
                                        entry.id, entry.name, entry.size,
                                        is_name_lost ? "; its name and exact size are lost" : ""));
  co_return co_await catalog_.restore_entry(entry);
}

// The lost entry may have had a parent, whose data its holes and absent blocks showed. So only the
// blocks that its own layer holds stay readable.
Task<Status> CatalogRepair::mark_holes_lost(CatalogEntry entry) {
  for (uint64_t offset = 0; offset < entry.size; offset += map_block_span) {
    const BlockIndex block = get_map_block(entry.id, offset / extent_size);
    Result<BlockPin> pin = co_await store_.pin_block(block, LockMode::exclusive);
    if (!pin) {
      co_return forward_error(pin);
    }
    auto entries = decode_payload<MapEntries>(*pin);
    for (uint32_t index = 0; index < entries.size(); ++index) {
      const uint64_t disk_extent = offset / extent_size + index;
      const MapEntry mapping = get_mapping(entries[index]);
      if (entries[index] != mapping || disk_extent * extent_size >= entry.size) {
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
        const Status status =
            co_await reset_overwrite_mask(store_, entry.id, disk_extent, entry.size, held_blocks);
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
  const bool has_policy = header.is_in_use && header.id == entry.id;
  if (!has_policy || is_block_damaged(pin->get_bytes())) {
    const DiskLimits limits = has_policy ? header.limits : DiskLimits{};
    header =
        make_rebuilt_header(entry.id, has_policy ? header.writer.policy : DiskPolicy::single_writer,
                            get_block_version(pin->get_bytes()) + 1);
    header.limits = limits;
    header.limits_revision = header.writer.revision;
    rebuilt_disk_ids_.push_back(entry.id);
    report_.actions.push_back(fmt::format(
        "rebuilt the header of disk '{}'{}", entry.name,
        has_policy ? "" : "; its policy is now single-writer, and its clients must be restarted"));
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
