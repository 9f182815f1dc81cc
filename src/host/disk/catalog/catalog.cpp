#include "host/disk/catalog/catalog.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/counters.h"
#include "host/disk/catalog/disk_name.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/work_scheduler.h"

namespace fencevol {
namespace {

constexpr size_t max_entry_size = sizeof(CatalogEntry) + max_disk_name_size;

constexpr uint32_t page_transaction_size = get_transaction_size(
    4, sizeof(SlotPool) + metadata_payload_size + max_disk_header_size + max_entry_size);

// Both pages may change completely, because releases before 0.3.0 left their ends unpadded.
constexpr uint32_t rename_transaction_size =
    get_transaction_size(4, 2 * metadata_payload_size + max_disk_header_size + max_entry_size);
static_assert(rename_transaction_size <= max_transaction_size);

// Shared by scans of the catalog and exclusive to moves of entries and references, which a scan
// could otherwise miss or see twice. No disk has this id.
constexpr AdvisoryResource scan_resource{AdvisoryNamespace::disk_maintenance, UINT64_MAX};
// A scan is eight round trips.
constexpr Duration min_passive_scan_timeout = 500ms;

std::vector<CatalogEntry>::iterator find_by_id(CatalogPage& page, uint64_t disk_id) {
  const auto entry = std::find_if(page.entries.begin(), page.entries.end(),
                                  [&](const CatalogEntry& other) { return other.id == disk_id; });
  FENCEVOL_CHECK(entry != page.entries.end(), "disk {} left its page while locked", disk_id);
  return entry;
}

Task<Status> append_page(uint32_t bucket, const CatalogPage& page,
                         std::vector<Catalog::ListedPage>& pages) {
  pages.push_back({bucket, page});
  co_return {};
}

void write_header(Transaction& transaction, BlockPin& pin, const DiskHeader& header) {
  transaction.write_padded_value(pin, header, 0, entry_copy_offset);
}

}  // namespace

tl::unexpected<Error> make_moved_disk_error(std::string_view name) {
  return make_error(ErrorCode::busy, "disk '{}' is moving to another pair; try again", name);
}

uint32_t Catalog::get_bucket(std::string_view name) {
  if (name.starts_with('/')) {
    name = name.substr(0, name.find('@'));
  }
  const ByteView bytes(reinterpret_cast<const uint8_t*>(name.data()), name.size());
  return compute_crc32c(bytes) % catalog_bucket_count;
}

Task<Result<Catalog::Location>> Catalog::locate_entry(std::string name,
                                                      std::optional<uint64_t> disk_id) {
  Status damage;
  for (BlockIndex block = get_first_catalog_block(get_bucket(name));;
       block += catalog_bucket_count) {
    Result<CatalogPage> page = co_await store_.read_value<CatalogPage>(block);
    if (!page) {
      damage = forward_error(page);
      continue;  // The entry may be on a later page.
    }
    for (CatalogEntry& entry : page->entries) {
      if (entry.name == name && (disk_id ? entry.id == *disk_id : !entry.is_deleted)) {
        // I25: a crash could otherwise undo the size or the head that the caller relies on.
        Journal& journal = store_.get_journal();
        co_await journal.commit(journal.get_change_position(block, block));
        co_return Location{block, std::move(entry)};
      }
    }
    if (!page->has_next_page) {
      co_return damage ? make_error(ErrorCode::not_found, "disk '{}' does not exist", name)
                       : forward_error(damage);
    }
  }
}

Task<Result<CatalogEntry>> Catalog::find_entry(std::string name) {
  Result<CatalogEntry> entry = co_await find_name_owner(std::move(name));
  if (entry && entry->is_unsettled()) {
    co_return make_moved_disk_error(entry->name);
  }
  co_return entry;
}

Task<Result<CatalogEntry>> Catalog::find_name_owner(std::string name) {
  if (name.starts_with('/')) {
    co_return make_error(ErrorCode::not_found, "disk '{}' does not exist", name);
  }
  const Result<Location> location = co_await locate_entry(std::move(name), std::nullopt);
  co_return location.map([](const Location& found) { return found.entry; });
}

Task<Result<NameEntry>> Catalog::read_name_entry(std::string name) {
  const Result<CatalogEntry> entry = co_await find_name_owner(name);
  if (entry || entry.error().code != ErrorCode::not_found) {
    co_return entry.map([](const CatalogEntry& disk) {
      return NameEntry{disk.id, disk.is_unsettled() ? disk.move : std::nullopt};
    });
  }
  NameEntry absence;
  if (parse_snapshot_name(name)) {
    const Result<CatalogEntry> snapshot = co_await find_export(name);
    absence.is_snapshot = snapshot && snapshot->is_snapshot();
  }
  const Status status = co_await add_page_versions(get_bucket(name), absence.bucket_version);
  co_return status.map([&] { return absence; });
}

Task<Result<std::vector<uint64_t>>> Catalog::read_bucket_versions() {
  std::vector<uint64_t> versions(catalog_bucket_count);
  const Status status = co_await for_each_index(
      catalog_bucket_count, scan_concurrency,
      [this, &versions](uint64_t bucket) { return add_page_versions(bucket, versions[bucket]); });
  co_return status.map([&] { return std::move(versions); });
}

Task<Status> Catalog::add_page_versions(uint32_t bucket, uint64_t& sum) {
  for (BlockIndex block = get_first_catalog_block(bucket);; block += catalog_bucket_count) {
    const auto page = co_await store_.pin_value<CatalogPage>(block, LockMode::shared);
    if (!page) {
      co_return forward_error(page);
    }
    sum += get_block_version(page->pin.get_bytes());
    if (!page->value.has_next_page) {
      co_return {};
    }
  }
}

Task<Result<CatalogEntry>> Catalog::reload_entry(CatalogEntry entry) {
  const Result<Location> location = co_await locate_entry(entry.name, entry.id);
  co_return location.map([](const Location& found) { return found.entry; });
}

Task<Result<std::vector<CatalogEntry>>> Catalog::list_entries() {
  const Result<std::vector<ListedPage>> pages = co_await list_pages();
  if (!pages) {
    co_return forward_error(pages);
  }
  std::vector<CatalogEntry> entries;
  for (const ListedPage& listed : *pages) {
    entries.insert(entries.end(), listed.page.entries.begin(), listed.page.entries.end());
  }
  co_return entries;
}

Task<Result<std::vector<CatalogEntry>>> Catalog::list_entries_with_other_pairs(
    Cancellation cancellation) {
  AdvisoryLockGuard lock;
  if (cancellation.probe_caller) {
    const AdvisoryLock departure_lock{.resource = departure_resource, .mode = LockMode::shared};
    Status status = co_await store_.acquire_lock(lock, departure_lock, cancellation);
    if (status) {
      status = co_await await_callback<Status>(
          [&](auto done) { cancellation.probe_caller(std::move(done)); });
    }
    if (!status) {
      co_return forward_error(status);
    }
  }
  co_return co_await list_entries();
}

Task<bool> Catalog::acquire_scan_lock(AdvisoryLockGuard& lock, LockMode mode) {
  return lock.acquire(store_.get_volume(), {.resource = scan_resource, .mode = mode}, true);
}

Task<Status> Catalog::for_each_page(PageVisitor visit) {
  AdvisoryLockGuard lock;
  co_await acquire_scan_lock(lock, LockMode::shared);
  co_return co_await visit_buckets(visit);
}

// I24: a passive wait for a silent host's page must not keep a rename waiting. So a slow scan gives
// up its lock, and is repeated when it has ended. The timeout grows until a scan fits into it.
Task<Result<std::vector<Catalog::ListedPage>>> Catalog::list_pages() {
  for (Duration timeout = min_passive_scan_timeout;; timeout *= 4) {
    AdvisoryLockGuard lock;
    co_await acquire_scan_lock(lock, LockMode::shared);
    bool is_locked = true;
    const std::unique_ptr<Timer> timer = store_.get_context().loop.create_timer([&] {
      is_locked = false;
      lock.release();
    });
    if (store_.is_passive()) {
      timer->start(timeout);
    }
    std::vector<ListedPage> pages;
    PageVisitor visit = [&pages](uint32_t bucket, const CatalogPage& page) {
      return append_page(bucket, page, pages);
    };
    if (const Status status = co_await visit_buckets(visit); !status) {
      co_return forward_error(status);
    }
    if (is_locked) {
      co_return pages;
    }
    increment_counter<"disk.catalog_scan_repeated">();
  }
}

Task<Status> Catalog::visit_buckets(PageVisitor& visit) {
  return for_each_index(catalog_bucket_count, scan_concurrency,
                        [this, &visit](uint64_t bucket) { return visit_bucket(bucket, visit); });
}

Task<Status> Catalog::visit_bucket(uint32_t bucket, PageVisitor& visit) {
  co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
  for (BlockIndex block = get_first_catalog_block(bucket);; block += catalog_bucket_count) {
    const auto page = co_await store_.pin_value<CatalogPage>(block, LockMode::shared);
    if (!page) {
      co_return forward_error(page);
    }
    const Status status = co_await visit(bucket, page->value);
    if (!status || !page->value.has_next_page) {
      co_return status;
    }
  }
}

// The space remains available because only the holder of the bucket's creation lock adds entries.
Task<Result<BlockIndex>> Catalog::find_page_with_space(const CatalogEntry& entry,
                                                       BlockIndex first_block,
                                                       DamagedPage damaged_page) {
  for (BlockIndex block = std::max(first_block, get_first_catalog_block(get_bucket(entry.name)));;
       block += catalog_bucket_count) {
    Transaction transaction =
        co_await store_.get_journal().start_transaction(page_transaction_size);
    auto page = co_await store_.pin_value<CatalogPage>(block, LockMode::exclusive);
    if (!page && page.error().code == ErrorCode::corruption && damaged_page == DamagedPage::skip) {
      continue;
    }
    if (!page) {
      co_return forward_error(page);
    }
    if (page->value.has_space_for(entry)) {
      co_return block;
    }
    if (!std::exchange(page->value.has_next_page, true)) {
      increment_counter<"disk.catalog_page_added">();
      transaction.write_padded_value(page->pin, page->value);
      transaction.finish();
    }
  }
}

Task<Result<Pinned<SlotPool>>> Catalog::pin_slot_pool(uint32_t index) {
  return store_.pin_value<SlotPool>(slot_pool_region_begin + index, LockMode::exclusive);
}

Task<Result<Pinned<SlotPool>>> Catalog::pin_pool_with_free_slot() {
  const uint32_t host = to_integer(store_.get_volume().get_identity().host);
  for (uint32_t step = 0; step < slot_pool_count; ++step) {
    auto pool = co_await pin_slot_pool((host + step) % slot_pool_count);
    if (is_unavailable(pool) && step + 1 < slot_pool_count) {
      continue;
    }
    if (pool && pool->value.first_free_slot != 0) {
      const auto header = co_await store_.pin_intact_block(
          get_header_block(pool->value.first_free_slot), LockMode::exclusive);
      if (!header) {
        continue;
      }
    }
    if (!pool || !pool->value.is_full()) {
      co_return pool;
    }
  }
  co_return make_error(ErrorCode::no_space, "the volume has the maximum of {} disks",
                       slot_pool_count * slots_per_pool);
}

Task<Result<JournalPosition>> Catalog::insert_entry(CatalogEntry& entry, DiskPolicy policy,
                                                    DamagedPage damaged_page) {
  const Result<BlockIndex> block = co_await find_page_with_space(entry, 0, damaged_page);
  if (!block) {
    co_return forward_error(block);
  }
  Transaction transaction = co_await store_.get_journal().start_transaction(page_transaction_size);
  auto pool = co_await pin_pool_with_free_slot();
  if (!pool) {
    co_return forward_error(pool);
  }
  const bool is_slot_reused = pool->value.first_free_slot != 0;
  const uint32_t slot =
      is_slot_reused
          ? pool->value.first_free_slot
          : get_pool_slot(pool->pin.get_block() - slot_pool_region_begin, pool->value.used_count++);
  auto page = co_await store_.pin_value<CatalogPage>(*block, LockMode::exclusive);
  if (!page) {
    co_return forward_error(page);
  }
  auto header = co_await store_.pin_value<DiskHeader>(get_header_block(slot), LockMode::exclusive);
  if (!header) {
    co_return forward_error(header);
  }
  if (header->value.is_in_use) {
    co_return make_error(ErrorCode::corruption, "free slot {} belongs to disk {}", slot,
                         header->value.id);
  }
  if (const Status status = co_await store_.ensure_block_space(header->pin); !status) {
    co_return forward_error(status);
  }
  entry.id = is_slot_reused ? header->value.id + disk_slot_count : slot;
  if (entry.layer && entry.layer->owner_id == 0) {
    entry.layer->owner_id = entry.layer->head_id = entry.id;
  }
  pool->value.first_free_slot = header->value.next_free_slot;
  page->value.entries.push_back(entry);
  transaction.write_value(pool->pin, pool->value);
  transaction.write_padded_value(page->pin, page->value);
  write_header(transaction, header->pin,
               DiskHeader{.id = entry.id,
                          .is_in_use = true,
                          .writer = {.revision = 1, .revocation_revision = 1, .policy = policy},
                          .is_policy_declared = true});
  transaction.write_padded_value(header->pin, entry, entry_copy_offset);
  co_return transaction.finish();
}

Task<Status> Catalog::restore_entry(CatalogEntry entry) {
  const Result<BlockIndex> block = co_await find_page_with_space(entry, 0, DamagedPage::skip);
  if (!block) {
    co_return forward_error(block);
  }
  auto page = co_await store_.pin_value<CatalogPage>(*block, LockMode::exclusive);
  if (!page) {
    co_return forward_error(page);
  }
  page->value.entries.push_back(std::move(entry));
  store_.replace_value(page->pin, page->value);
  co_return {};
}

Task<Status> Catalog::commit_change(Task<Result<JournalPosition>> change) {
  const Result<JournalPosition> position = co_await change;
  if (!position) {
    co_return forward_error(position);
  }
  co_await store_.get_journal().commit(*position);
  co_return {};
}

Task<Status> Catalog::update_entry(CatalogEntry entry) {
  const Result<Location> location = co_await locate_entry(entry.name, entry.id);
  if (!location) {
    co_return forward_error(location);
  }
  co_return co_await commit_change(move_entry(location->block, location->block, entry));
}

// A lookup reads the pages in order without the scan lock, so the entry moves to no earlier one.
Task<Status> Catalog::grow_entry(CatalogEntry entry) {
  const Result<Location> source = co_await locate_entry(entry.name, entry.id);
  if (!source) {
    co_return forward_error(source);
  }
  const Result<BlockIndex> destination = co_await find_page_with_space(entry, source->block);
  if (!destination) {
    co_return forward_error(destination);
  }
  AdvisoryLockGuard lock;
  if (*destination != source->block) {
    increment_counter<"disk.catalog_entry_relocated">();
    co_await acquire_scan_lock(lock, LockMode::exclusive);
  }
  co_return co_await commit_change(move_entry(source->block, *destination, entry));
}

Task<Status> Catalog::rename_entry(CatalogEntry entry, std::string new_name) {
  AdvisoryLockGuard lock;
  co_await acquire_scan_lock(lock, LockMode::exclusive);
  const Result<Location> source = co_await locate_entry(entry.name, entry.id);
  if (!source) {
    co_return forward_error(source);
  }
  entry.name = std::move(new_name);
  const Result<BlockIndex> destination = co_await find_page_with_space(entry);
  if (!destination) {
    co_return forward_error(destination);
  }
  co_return co_await commit_change(move_entry(source->block, *destination, entry));
}

// I11: only the holder of the exclusive scan lock pins two pages, so their order is free.
Task<Result<JournalPosition>> Catalog::move_entry(BlockIndex source, BlockIndex destination,
                                                  CatalogEntry entry) {
  Transaction transaction =
      co_await store_.get_journal().start_transaction(rename_transaction_size);
  auto old_page = co_await store_.pin_value<CatalogPage>(source, LockMode::exclusive);
  if (!old_page) {
    co_return forward_error(old_page);
  }
  Result<Pinned<CatalogPage>> new_page;
  if (source != destination) {
    new_page = co_await store_.pin_value<CatalogPage>(destination, LockMode::exclusive);
  }
  if (!new_page) {
    co_return forward_error(new_page);
  }
  auto header = co_await pin_header(entry.id, LockMode::exclusive);
  if (!header) {
    co_return forward_error(header);
  }
  const auto old_entry = find_by_id(old_page->value, entry.id);
  // A saved VM refers to its disks by name.
  if (old_entry->name != entry.name && header->value.clear_restore_point()) {
    write_header(transaction, header->pin, header->value);
  }
  if (source == destination) {
    *old_entry = entry;
  } else {
    old_page->value.entries.erase(old_entry);
    new_page->value.entries.push_back(entry);
    transaction.write_padded_value(new_page->pin, new_page->value);
  }
  transaction.write_padded_value(old_page->pin, old_page->value);
  transaction.write_padded_value(header->pin, entry, entry_copy_offset);
  co_return transaction.finish();
}

Task<Status> Catalog::remove_entry(CatalogEntry entry) {
  const Result<Location> location = co_await locate_entry(entry.name, entry.id);
  if (!location) {
    co_return forward_error(location);
  }
  co_return co_await commit_change(erase_entry(location->block, entry.id));
}

Task<Result<JournalPosition>> Catalog::erase_entry(BlockIndex block, uint64_t disk_id) {
  Transaction transaction = co_await store_.get_journal().start_transaction(page_transaction_size);
  auto pool = co_await pin_slot_pool(get_slot_pool(get_disk_slot(disk_id)));
  if (!pool) {
    co_return forward_error(pool);
  }
  auto page = co_await store_.pin_value<CatalogPage>(block, LockMode::exclusive);
  if (!page) {
    co_return forward_error(page);
  }
  auto header = co_await pin_header(disk_id, LockMode::exclusive);
  if (!header) {
    co_return forward_error(header);
  }
  const DiskHeader free_header{.id = disk_id, .next_free_slot = pool->value.first_free_slot};
  pool->value.first_free_slot = get_disk_slot(disk_id);
  page->value.entries.erase(find_by_id(page->value, disk_id));
  transaction.write_value(pool->pin, pool->value);
  transaction.write_padded_value(page->pin, page->value);
  write_header(transaction, header->pin, free_header);
  // I24: the host that reuses the slot must not wait for this one.
  store_.schedule_lock_release(get_header_block(disk_id));
  co_return transaction.finish();
}

Task<Result<Pinned<DiskHeader>>> Catalog::pin_header(uint64_t disk_id, LockMode mode) {
  auto header = co_await store_.pin_value<DiskHeader>(get_header_block(disk_id), mode);
  if (header && (header->value.id != disk_id || !header->value.is_in_use)) {
    co_return make_error(ErrorCode::not_found, "disk with id {} does not exist", disk_id);
  }
  if (header) {
    header->value.apply_default_policy();
  }
  // I24: the clients on other hosts need the header, and must not wait for this host.
  if (header && header->value.writer.policy == DiskPolicy::shared) {
    store_.schedule_lock_release(get_header_block(disk_id));
  }
  co_return header;
}

Task<Result<DiskHeader>> Catalog::read_header(uint64_t disk_id) {
  const auto pinned = co_await pin_header(disk_id, LockMode::shared);
  co_return pinned.map([](const Pinned<DiskHeader>& header) { return header.value; });
}

Task<Result<DiskHeader>> Catalog::update_header(uint64_t disk_id, Callback<DiskHeader&> update) {
  Transaction transaction = co_await store_.get_journal().start_transaction(
      get_transaction_size(1, max_disk_header_size));
  auto pinned = co_await pin_header(disk_id, LockMode::exclusive);
  if (!pinned) {
    co_return forward_error(pinned);
  }
  pinned->value.early_openers = pinned->value.get_early_openers();
  update(pinned->value);
  write_header(transaction, pinned->pin, pinned->value);
  const JournalPosition position = transaction.finish();
  pinned->pin.unpin();
  co_await store_.get_journal().commit(position);
  co_return pinned->value;
}

Task<Result<DiskHeader>> Catalog::record_open(uint64_t disk_id) {
  const HostId host = store_.get_volume().get_identity().host;
  return update_header(disk_id, [host](DiskHeader& header) { header.count_open(host); });
}

Task<Result<DiskHeader>> Catalog::record_writer(uint64_t disk_id, const WriterState& client,
                                                uint64_t barrier_revision,
                                                AttachmentRecord attachments) {
  const uint64_t open_number = client.open_number;
  const HostId host = store_.get_volume().get_identity().host;
  co_return co_await update_header(disk_id, [=](DiskHeader& header) {
    WriterRecord& writer = header.writer;
    if (writer.policy == DiskPolicy::shared || writer.supersedes(open_number) ||
        writer.has_displaced_source(client) || header.attachments != attachments ||
        writer.has_passed_barrier(open_number, barrier_revision)) {
      return;
    }
    writer.record_grant(open_number, host);
    header.attachments.record_plain_writer();
  });
}

Task<Result<DiskHeader>> Catalog::record_shared_writer(uint64_t disk_id) {
  co_return co_await update_header(disk_id, [](DiskHeader& header) {
    WriterRecord& writer = header.writer;
    if (writer.policy == DiskPolicy::shared && writer.needs_shared_grant()) {
      writer.older_grant_revision = writer.grant_revision = ++writer.revision;
    }
  });
}

Task<Result<WriterRecord>> Catalog::record_read_barrier(uint64_t disk_id) {
  const auto updated = co_await update_header(disk_id, [](DiskHeader& header) {
    // Revision 1 is that of a new disk. A disk of version 0.1.0 can have 0.
    header.writer.revision = std::max<uint64_t>(header.writer.revision, 1) + 1;
    header.writer.revocation_revision = header.writer.revision;
  });
  co_return updated.map([](const DiskHeader& header) { return header.writer; });
}

Task<Status> Catalog::set_policy(uint64_t disk_id, DiskSettings settings,
                                 Cancellation cancellation) {
  Status status;
  const auto updated = co_await update_header(disk_id, [&](DiskHeader& header) {
    status = cancellation.check_caller();
    if (status && settings.is_write_through) {
      header.is_write_through = *settings.is_write_through;
    }
    const DiskPolicy policy = settings.policy.value_or(header.writer.policy);
    if (status && header.writer.policy != policy) {
      const uint64_t revision = header.writer.revision + 1;
      // P7: a client that `disk release` has suspended must not resume under another policy.
      header.last_foreign_open = ++header.open_count;
      header.attachments.reset_attachments();
      header.writer = {.revision = revision,
                       .revocation_revision = revision,
                       .policy = policy,
                       .grant_revision = header.writer.grant_revision,
                       .older_grant_revision = header.writer.grant_revision};
    }
  });
  co_return updated.and_then([&](const DiskHeader&) { return status; });
}

Task<Result<DiskHeader>> Catalog::record_data_removal(uint64_t disk_id) {
  return update_header(disk_id, [](DiskHeader& header) {
    header.last_foreign_open = ++header.open_count;
    header.attachments.reset_attachments();
  });
}

Task<Result<OpenHistory>> Catalog::get_open_history(uint64_t disk_id) {
  const auto pinned = co_await pin_header(disk_id, LockMode::shared);
  if (!pinned) {
    co_return forward_error(pinned);
  }
  const DiskHeader& header = pinned->value;
  const bool is_last_opener = header.last_opener == store_.get_volume().get_identity().host;
  co_return OpenHistory{header.open_count,
                        is_last_opener ? header.last_foreign_open : header.open_count};
}

}  // namespace fencevol
