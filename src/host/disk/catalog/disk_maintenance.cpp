#include "host/disk/catalog/disk_maintenance.h"

#include <algorithm>
#include <set>

#include "base/counters.h"
#include "base/log.h"
#include "base/units.h"
#include "host/disk/catalog/disk_name.h"
#include "host/disk/layers/layer_lookup.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// A deletion is about ten round trips and two commits, which concurrent deletions share.
constexpr size_t delete_concurrency = 64;
constexpr Duration departure_poll_interval = 2ms;
constexpr Duration reservation_poll_interval = 50ms;
// A request for several disks waits this long for one lock while it holds others.
constexpr Duration nested_lock_timeout = 1s;

uint64_t round_up(uint64_t value, uint64_t alignment) {
  return divide_round_up(value, alignment) * alignment;
}

Status validate_names(const std::vector<std::string>& names) {
  std::set<std::string_view> seen_names;
  for (const std::string& name : names) {
    if (Status status = validate_disk_name(name); !status) {
      return status;
    }
    if (!seen_names.insert(name).second) {
      return make_error(ErrorCode::invalid_argument, "disk name '{}' is repeated", name);
    }
  }
  return {};
}

}  // namespace

bool has_left_pair(const CatalogEntry& listed, const Result<CatalogEntry>& reloaded) {
  const bool is_gone =
      reloaded ? reloaded->is_deleted : reloaded.error().code == ErrorCode::not_found;
  return is_gone ? listed.move && !listed.is_deleted : reloaded && reloaded->is_unsettled();
}

Task<Status> confirm_change(Cancellation cancellation) {
  Status status = cancellation.check_caller();
  if (status && cancellation.probe_caller) {
    status = co_await await_callback<Status>(
        [&](auto done) { cancellation.probe_caller(std::move(done)); });
  }
  co_return status;
}

Status DiskMaintenance::validate_size(uint64_t size) const {
  const uint64_t volume_size = uint64_t{store_.get_geometry().extent_count} * extent_size;
  if (size == 0 || size > volume_size) {
    return make_error(ErrorCode::invalid_argument,
                      "disk size is {} bytes, expected 1 to {} (the volume size)", size,
                      volume_size);
  }
  return {};
}

Task<Status> DiskMaintenance::create_disks(std::vector<std::string> names, uint64_t size,
                                           DiskPolicy policy, Cancellation cancellation) {
  if (Status status = validate_size(size); !status) {
    co_return status;
  }
  const CatalogEntry prototype{.size = size};
  const NameClaim claim{.disk_names = std::move(names)};
  co_return co_await insert_disks(claim, prototype, policy, std::move(cancellation));
}

Task<Status> DiskMaintenance::insert_disks(NameClaim claim, CatalogEntry prototype,
                                           DiskPolicy policy, Cancellation cancellation) {
  std::vector<std::string>& names = claim.disk_names;
  Status status = validate_names(names);
  if (!status || names.empty()) {
    co_return status;
  }
  NameLocks locks;
  status = co_await names_.claim_names(locks, claim, cancellation);
  if (status) {
    status = co_await confirm_change(cancellation);
  }
  if (!status) {
    co_return status;
  }
  JournalPosition position = 0;
  size_t created_count = 0;
  for (std::string& name : names) {
    CatalogEntry entry = prototype;
    entry.name = std::move(name);
    const Result<JournalPosition> inserted = co_await catalog_.insert_entry(entry, policy);
    if (!inserted) {
      status = forward_error(inserted);
      break;
    }
    position = *inserted;
    ++created_count;
  }
  co_await store_.get_journal().commit(position);
  co_return created_count == 0
      ? status
      : add_error_context(
            fmt::format("only the first {} of {} disks were created", created_count, names.size()),
            status);
}

Task<Status> DiskMaintenance::delete_disks(std::vector<std::string> names,
                                           Cancellation cancellation) {
  std::vector<Status> results(names.size());
  std::set<uint64_t> owner_ids;
  static_cast<void>(co_await for_each_index(names.size(), delete_concurrency, [&](uint64_t index) {
    return store_result(delete_disk(names[index], cancellation, owner_ids), results[index]);
  }));
  std::erase_if(results, [](const Status& status) { return status.has_value(); });
  Status collection_status = co_await collector_.collect_layers(std::move(owner_ids));
  if (results.empty()) {
    co_return add_error_context("the disks are deleted, but their space is not free yet",
                                collection_status);
  }
  // A crash could otherwise undo a deletion that this host reports as ErrorCode::not_found.
  co_await store_.get_journal().commit(store_.get_journal().get_end_position());
  co_return names.size() == 1 ? results.front()
                              : add_error_context(fmt::format("{} of {} disks were not deleted",
                                                              results.size(), names.size()),
                                                  results.front());
}

Task<Status> DiskMaintenance::delete_disk(std::string name, Cancellation cancellation,
                                          std::set<uint64_t>& owner_ids) {
  AdvisoryLockGuard lock;
  const Result<CatalogEntry> entry = co_await lock_disk(lock, std::move(name), cancellation);
  if (!entry) {
    co_return forward_error(entry);
  }
  const Status status = co_await truncate_disk(*entry, 0, true, cancellation);
  if (status && entry->layer) {
    owner_ids.insert(entry->id);
  }
  co_return status;
}

Task<Status> DiskMaintenance::resize_disk(std::string name, uint64_t size, bool may_shrink,
                                          Cancellation cancellation) {
  if (Status status = validate_size(size); !status) {
    co_return status;
  }
  AdvisoryLockGuard lock;
  Result<CatalogEntry> entry = co_await lock_disk(lock, std::move(name), cancellation);
  if (!entry) {
    co_return forward_error(entry);
  }
  // Checked under the maintenance lock, because another command may have grown the disk.
  if (size < entry->size && !may_shrink) {
    co_return make_error(ErrorCode::invalid_argument,
                         "shrinking {} from {} to {} discards the data beyond the new size; add "
                         "--shrink to confirm",
                         entry->name, format_size(entry->size), format_size(size));
  }
  if (size < entry->size) {
    co_return co_await truncate_disk(*entry, size, false, cancellation);
  }
  if (Status status = co_await confirm_change(cancellation); !status) {
    co_return status;
  }
  co_return co_await grow_disk(*entry, size);
}

Task<Result<CatalogEntry>> DiskMaintenance::read_head(CatalogEntry entry) {
  if (entry.get_head_id() == entry.id) {
    co_return entry;
  }
  co_return co_await catalog_.read_layer_entry(entry.get_head_id());
}

// I23: an override can keep a shrink and undo its zeroing of the last extent, or undo a growth and
// keep its writes. The ancestors have passed through here at their snapshots.
Task<Status> DiskMaintenance::discard_tail(CatalogEntry entry) {
  const Result<CatalogEntry> head = co_await read_head(entry);
  if (!head) {
    co_return forward_error(head);
  }
  uint64_t begin = entry.size;
  const uint64_t end = round_up(entry.size, extent_size);
  if (head->get_parent_id() != 0 && begin != end) {
    const std::array head_id{head->id};
    LayerLookup lookup(store_);
    co_await lookup.find_blocks(head_id, begin / extent_size,
                                BlockMask::make_covering(begin % extent_size, end - begin),
                                LayerLookup::Precision::exact);
    const BlockMask blocks = lookup.get_occupied_blocks() - lookup.get_unknown_blocks();
    if (blocks.is_empty()) {
      co_return is_unavailable(lookup.get_status()) ? lookup.get_status() : Status{};
    }
    // Zeros in a partial last block that the head lacks would hide the inherited one.
    if (!blocks.test(begin % extent_size / block_size)) {
      begin = round_up(begin, block_size);
    }
  }
  co_return co_await discard_layer_range(io_, head->id, begin, end);
}

Task<Status> DiskMaintenance::grow_disk(CatalogEntry entry, uint64_t size) {
  Status status = co_await discard_tail(entry);
  if (status && entry.layer) {
    // The head's bound commits first, so every scan covers what a client can write.
    Result<CatalogEntry> head = co_await read_head(entry);
    if (!head) {
      co_return forward_error(head);
    }
    head->layer->size = std::max(head->layer->size, size);
    status = co_await catalog_.update_entry(*head);
    entry = head->id == entry.id ? *head : entry;
  }
  if (!status) {
    co_return status;
  }
  entry.size = size;
  co_return co_await catalog_.update_entry(entry);
}

// Clients reconnect by name, so a disk is not renamed while it or a snapshot of it is open.
Task<Status> DiskMaintenance::rename_disk(std::string name, std::string new_name, bool is_recovery,
                                          Cancellation cancellation) {
  Status status = validate_disk_name(new_name);
  if (!status) {
    co_return status;
  }
  AdvisoryLockGuard disk_lock;
  const Result<CatalogEntry> entry = co_await lock_disk(disk_lock, std::move(name), cancellation);
  if (!entry) {
    co_return forward_error(entry);
  }
  AdvisoryLockGuard open_lock;
  if (status = co_await exclude_clients(open_lock, entry->id, entry->name); !status) {
    co_return status;
  }
  std::list<AdvisoryLockGuard> snapshot_locks;
  if (status = co_await exclude_snapshot_clients(snapshot_locks, *entry); !status) {
    co_return status;
  }
  co_return co_await assign_name(*entry, std::move(new_name), is_recovery, std::move(cancellation));
}

Task<Status> DiskMaintenance::assign_name(CatalogEntry entry, std::string new_name,
                                          bool is_recovery, Cancellation cancellation) {
  NameClaim claim{.is_recovery = is_recovery};
  claim.disk_names.push_back(new_name);
  if (entry.layer) {
    const Result<std::vector<CatalogEntry>> snapshots = co_await catalog_.list_snapshots(entry.id);
    if (!snapshots) {
      co_return forward_error(snapshots);
    }
    for (const CatalogEntry& snapshot : *snapshots) {
      claim.snapshot_names.push_back(
          fmt::format("{}@{}", new_name, get_snapshot_name(snapshot.name)));
    }
  }
  NameLocks locks;
  if (Status status = co_await names_.claim_names(locks, claim, cancellation); !status) {
    co_return status;
  }
  if (Status status = co_await confirm_change(cancellation); !status) {
    co_return status;
  }
  co_return co_await catalog_.rename_entry(std::move(entry), std::move(new_name));
}

// A client sees one policy for its whole life, so no read is tracked under the shared one.
Task<Status> DiskMaintenance::set_policy(std::string name, DiskSettings settings,
                                         Cancellation cancellation) {
  AdvisoryLockGuard disk_lock;
  const Result<CatalogEntry> entry = co_await lock_disk(disk_lock, std::move(name), cancellation);
  if (!entry) {
    co_return forward_error(entry);
  }
  const Result<DiskHeader> header = co_await catalog_.read_header(entry->id);
  if (!header ||
      (settings.policy.value_or(header->writer.policy) == header->writer.policy &&
       settings.is_write_through.value_or(header->is_write_through) == header->is_write_through)) {
    co_return header.map([](const DiskHeader&) {});
  }
  AdvisoryLockGuard open_lock;
  if (Status status = co_await exclude_clients(open_lock, entry->id, entry->name); !status) {
    co_return status;
  }
  if (Status status = co_await confirm_change(cancellation); !status) {
    co_return status;
  }
  co_return co_await catalog_.set_policy(entry->id, settings, cancellation);
}

Task<Result<uint64_t>> DiskMaintenance::set_limits(std::string name, DiskLimitsChange change,
                                                   Cancellation cancellation) {
  AdvisoryLockGuard disk_lock;
  const Result<CatalogEntry> entry = co_await lock_disk(disk_lock, std::move(name), cancellation);
  if (!entry) {
    co_return forward_error(entry);
  }
  Status status = co_await confirm_change(cancellation);
  if (!status) {
    co_return forward_error(status);
  }
  const auto updated = co_await catalog_.update_header(entry->id, [&](DiskHeader& header) {
    status = cancellation.check_caller();
    if (status) {
      header.limits = change.apply_to(header.limits);
      ++header.limits_revision;
    }
  });
  co_return updated.and_then([&](const DiskHeader&) { return status; }).map([&] {
    return entry->id;
  });
}

Task<Status> DiskMaintenance::finish_interrupted_cleanups(std::set<uint64_t>& skipped_ids) {
  const Result<std::vector<CatalogEntry>> entries = co_await catalog_.list_entries();
  if (!entries) {
    co_return forward_error(entries);
  }
  Status result;
  for (const CatalogEntry& listed : *entries) {
    if (listed.is_unsettled()) {
      unsettled_names_.insert(listed.name);
    }
    if (!listed.needs_cleanup()) {
      continue;
    }
    AdvisoryLockGuard lock;
    if (!co_await lock.acquire(store_.get_volume(), make_maintenance_lock(listed.id), false)) {
      skipped_ids.insert(listed.id);
      continue;
    }
    Result<CatalogEntry> entry = co_await catalog_.reload_entry(listed);
    Status status = entry ? Status{} : forward_error(entry);
    if (entry && entry->needs_cleanup()) {
      increment_counter<"disk.interrupted_cleanup_finished">();
      status = co_await finish_cleanup(*entry);
    }
    if (!status && status.error().code != ErrorCode::not_found) {
      result = status;
    }
  }
  Status collection_status = co_await collector_.collect_all_layers(*entries, skipped_ids);
  co_return result.and_then([&] { return collection_status; });
}

// I11: the locks are taken by ascending id. The timeout ends any deadlock with the lock that a
// repetition takes first.
Task<Status> DiskMaintenance::acquire_locks(std::map<uint64_t, AdvisoryLockGuard*> locks,
                                            Cancellation cancellation) {
  EventLoop& loop = store_.get_context().loop;
  for (auto first = locks.begin(); first != locks.end();) {
    if (Status status = co_await store_.acquire_lock(
            *first->second, make_maintenance_lock(first->first), cancellation);
        !status) {
      co_return status;
    }
    auto next = locks.begin();
    for (; next != locks.end(); ++next) {
      const Cancellation timeout{[&loop, deadline = loop.get_time() + nested_lock_timeout] {
        return loop.get_time() >= deadline;
      }};
      if (next == first) {
        continue;
      }
      if (!co_await store_.acquire_lock(*next->second, make_maintenance_lock(next->first),
                                        timeout)) {
        std::ranges::for_each(locks, [](const auto& lock) { lock.second->release(); });
        break;
      }
    }
    first = next;
  }
  co_return {};
}

Task<Result<CatalogEntry>> DiskMaintenance::lock_disk(AdvisoryLockGuard& lock, std::string name,
                                                      Cancellation cancellation) {
  Result<CatalogEntry> entry = co_await catalog_.find_entry(name);
  if (!entry) {
    co_return entry;
  }
  if (const Status status =
          co_await store_.acquire_lock(lock, make_maintenance_lock(entry->id), cancellation);
      !status) {
    co_return forward_error(status);
  }
  co_return co_await reload_locked_entry(*entry);
}

Task<Result<CatalogEntry>> DiskMaintenance::reload_locked_entry(CatalogEntry listed) {
  Result<CatalogEntry> entry = co_await catalog_.reload_entry(listed);
  if (has_left_pair(listed, entry)) {
    co_return make_moved_disk_error(listed.name);
  }
  if (entry && entry->needs_cleanup()) {
    increment_counter<"disk.interrupted_cleanup_finished">();
    if (const Status status = co_await finish_cleanup(*entry); !status) {
      co_return forward_error(status);
    }
  }
  if (entry && entry->is_deleted) {
    co_return make_error(ErrorCode::not_found, "disk '{}' does not exist", listed.name);
  }
  co_return entry;
}

// A host reserves a disk before it releases the open lock, and holds that lock again before it ends
// the reservation. The reservations are therefore read under the exclusive lock.
Task<Status> DiskMaintenance::exclude_clients(AdvisoryLockGuard& open_lock, uint64_t id,
                                              std::string name) {
  const NodeContext& context = store_.get_context();
  const TimePoint deadline = context.loop.get_time() + context.node.settings.stall_timeout;
  while (true) {
    // The probe closes the handles of clients that have just exited, and fences silent hosts.
    co_await open_disks_.probe_disk(id);
    if (!co_await open_lock.acquire(store_.get_volume(), get_open_resource(id), LockMode::exclusive,
                                    false)) {
      co_return make_error(
          ErrorCode::busy,
          "disk '{}' is open; `fencevol disk info` lists its hosts and attachments. If it has no "
          "attachment and no client is connected, run `fencevol disk release`",
          name);
    }
    const auto hosts = co_await summaries_.list_reserving_hosts(id);
    if (!hosts || hosts->empty()) {
      co_return hosts ? Status{} : forward_error(hosts);
    }
    open_lock.release();
    // A host that is restarting may still find that the client has exited or is stale.
    const ReservingHost& host = *std::ranges::min_element(*hosts, {}, &ReservingHost::is_active);
    if (!host.is_active || context.loop.get_time() >= deadline) {
      increment_counter<"disk.reserved_disk_refused">();
      co_return make_error(
          ErrorCode::busy,
          "disk '{0}' is open: {1} has stopped, and a client may wait to reconnect "
          "to it. Start {1}; or, if it is gone permanently, run `fencevol host "
          "fence {1}`, which makes all its clients stale",
          name, host.name);
    }
    co_await sleep_for(context.loop, reservation_poll_interval);
  }
}

Task<Status> DiskMaintenance::exclude_snapshot_clients(std::list<AdvisoryLockGuard>& open_locks,
                                                       CatalogEntry entry) {
  if (!entry.layer) {
    co_return {};
  }
  const Result<std::vector<CatalogEntry>> snapshots = co_await catalog_.list_snapshots(entry.id);
  if (!snapshots) {
    co_return forward_error(snapshots);
  }
  co_return co_await for_each_index(snapshots->size(), scan_concurrency, [&](uint64_t index) {
    const CatalogEntry& snapshot = (*snapshots)[index];
    return exclude_clients(open_locks.emplace_back(), snapshot.id,
                           fmt::format("{}@{}", entry.name, get_snapshot_name(snapshot.name)));
  });
}

// A growth after a shrink would show the data of the parent again.
Task<Status> DiskMaintenance::check_may_truncate(CatalogEntry entry, bool is_deleted) {
  if (!entry.layer) {
    co_return {};
  }
  const Result<std::vector<CatalogEntry>> snapshots = co_await catalog_.list_snapshots(entry.id);
  if (!snapshots) {
    co_return forward_error(snapshots);
  }
  for (const CatalogEntry& snapshot : *snapshots) {
    if (!snapshot.layer->is_pending) {
      co_return make_error(ErrorCode::busy,
                           "disk '{0}' has snapshots, such as '{0}@{1}'; delete them first",
                           entry.name, get_snapshot_name(snapshot.name));
    }
  }
  if (is_deleted) {
    co_return {};
  }
  const Result<CatalogEntry> head = co_await read_head(entry);
  if (head && head->get_parent_id() != 0) {
    co_return make_error(ErrorCode::busy,
                         "disk '{}' shares data with a clone or a template, so it cannot shrink; "
                         "shrink a copy from `fencevol disk clone --full` instead",
                         entry.name);
  }
  co_return head ? Status{} : forward_error(head);
}

Task<Status> DiskMaintenance::truncate_disk(CatalogEntry entry, uint64_t size, bool is_deleted,
                                            Cancellation cancellation) {
  if (Status status = co_await check_may_truncate(entry, is_deleted); !status) {
    co_return status;
  }
  AdvisoryLockGuard open_lock;
  if (Status status = co_await exclude_clients(open_lock, entry.id, entry.name); !status) {
    co_return status;
  }
  if (Status status = co_await confirm_change(cancellation); !status) {
    co_return status;
  }
  // P7: a client that `disk release` has suspended would otherwise resume without its data.
  if (!is_deleted) {
    if (const auto header = co_await catalog_.record_data_removal(entry.id); !header) {
      co_return forward_error(header);
    }
  }
  if (is_deleted && entry.layer) {
    entry.delete_layered_name();
    co_return co_await catalog_.update_entry(entry);
  }
  entry.cleanup_limit = std::exchange(entry.size, size);
  entry.is_deleted = is_deleted;
  if (Status status = co_await catalog_.update_entry(entry); !status) {
    co_return status;
  }
  open_lock.release();
  co_return co_await finish_cleanup(entry);
}

Task<Status> DiskMaintenance::delete_unsettled_entry(CatalogEntry entry) {
  // A queued request could deadlock two lists, each of which waits in one pair for the other.
  AdvisoryLockGuard departure_lock;
  while (entry.get_move_state() == MoveState::moved &&
         !co_await departure_lock.acquire(
             store_.get_volume(), {departure_resource, entry.id, entry.id + 1, LockMode::exclusive},
             false)) {
    if (Status status = cleanup_cancellation_.check_caller(); !status) {
      co_return status;
    }
    co_await await_callback([this](auto done) {
      store_.get_volume().probe_holders(departure_resource, std::move(done));
    });
    co_await sleep_for(store_.get_context().loop, departure_poll_interval);
  }
  entry.move.reset();
  if (entry.layer) {
    entry.delete_layered_name();
    co_return co_await catalog_.update_entry(entry);
  }
  entry.cleanup_limit = std::exchange(entry.size, 0);
  entry.is_deleted = true;
  if (Status status = co_await catalog_.update_entry(entry); !status) {
    co_return status;
  }
  departure_lock.release();
  co_return co_await finish_cleanup(entry);
}

Task<Status> DiskMaintenance::finish_cleanup(CatalogEntry& entry) {
  const Status status = co_await discard_layer_range(
      io_, entry.get_head_id(), round_up(entry.size, block_size),
      round_up(entry.cleanup_limit, extent_size), cleanup_cancellation_);
  if (!status && !cleanup_cancellation_.check_caller()) {
    co_return make_error(ErrorCode::unavailable,
                         "{} is stopping; the space that disk '{}' has given up is freed later",
                         store_.get_context().node.name, entry.name);
  }
  if (!status) {
    co_return status;
  }
  // P8: the rest of the last block. A full store refuses that only if the block holds no data.
  // An unreadable block must not block the cleanup; a growth tries again.
  const Status tail_status = co_await discard_layer_range(io_, entry.get_head_id(), entry.size,
                                                          round_up(entry.size, block_size));
  if (!tail_status && tail_status.error().code != ErrorCode::no_space) {
    log_warning("cannot zero the end of disk '{}' after its shrink: {}", entry.name,
                tail_status.error().message);
  }
  entry.cleanup_limit = 0;
  open_disks_.release_unused_locks(entry.id);
  Task<Status> task =
      entry.is_deleted ? catalog_.remove_entry(entry) : catalog_.update_entry(entry);
  co_return co_await task;
}

}  // namespace fencevol
