// The part of SnapshotMaintenance that works on existing snapshots.
#include "host/disk/catalog/snapshot_maintenance.h"

#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Concurrent operands share their commits.
constexpr size_t operand_concurrency = 64;

}  // namespace

Task<Status> SnapshotMaintenance::lock_operands(Operands& operands, std::vector<std::string> texts,
                                                Requirement requirement,
                                                Cancellation cancellation) {
  const auto is_fatal = [requirement](const Result<CatalogEntry>& disk) {
    return !disk && (requirement != Requirement::none || disk.error().code != ErrorCode::not_found);
  };
  std::set<std::string_view> seen_texts;
  for (const std::string& text : texts) {
    const Result<SnapshotName> name = parse_snapshot_name(text);
    if (!name) {
      co_return forward_error(name);
    }
    if (!seen_texts.insert(text).second) {
      co_return make_error(ErrorCode::invalid_argument, "snapshot '{}' is named twice", text);
    }
    const Result<CatalogEntry> disk = co_await catalog_.find_entry(name->disk);
    if (is_fatal(disk)) {
      co_return forward_error(disk);
    }
    if (disk) {
      operands.emplace_back().name = *name;
      operands.back().disk = *disk;
    }
  }
  operands.sort(
      [](const Operand& left, const Operand& right) { return left.disk.id < right.disk.id; });
  std::map<uint64_t, AdvisoryLockGuard*> locks;
  for (Operand& operand : operands) {
    locks.emplace(operand.disk.id, &operand.maintenance_lock);
  }
  if (Status status = co_await maintenance_.acquire_locks(locks, cancellation); !status) {
    co_return status;
  }
  for (auto operand = operands.begin(); operand != operands.end();) {
    Result<CatalogEntry> disk;
    if (operand != operands.begin() && std::prev(operand)->disk.id == operand->disk.id) {
      disk = std::prev(operand)->disk;
    } else {
      disk = co_await maintenance_.reload_locked_entry(operand->disk);
    }
    if (is_fatal(disk)) {
      co_return forward_error(disk);
    }
    if (disk) {
      (operand++)->disk = *disk;
    } else {
      operand = operands.erase(operand);
    }
  }
  const Status status = co_await run_step(operands, &SnapshotMaintenance::read_snapshot);
  const auto missing = std::ranges::find_if(operands, std::logical_not(), &Operand::snapshot);
  if (status && requirement == Requirement::snapshots && missing != operands.end()) {
    co_return make_error(ErrorCode::not_found, "snapshot '{}' does not exist", missing->get_text());
  }
  co_return status;
}

// The creator of a snapshot that is pending under the maintenance lock has failed.
Task<Status> SnapshotMaintenance::read_snapshot(Operand& operand) {
  Result<CatalogEntry> snapshot =
      co_await catalog_.find_snapshot(operand.disk, operand.name.snapshot);
  if (!snapshot) {
    co_return snapshot.error().code == ErrorCode::not_found ? Status{} : forward_error(snapshot);
  }
  if (snapshot->layer->is_pending) {
    snapshot->delete_layered_name();
    co_return co_await catalog_.update_entry(*snapshot);
  }
  operand.snapshot = *snapshot;
  co_return {};
}

Task<Status> SnapshotMaintenance::run_step(Operands& operands, Step step) {
  auto next = operands.begin();
  co_return co_await for_each_index(operands.size(), operand_concurrency,
                                    [&](uint64_t) { return (this->*step)(*next++); });
}

Status SnapshotMaintenance::check_disks_differ(const Operands& operands) {
  const auto repeated = std::ranges::adjacent_find(
      operands, {}, [](const Operand& operand) { return operand.disk.id; });
  if (repeated != operands.end()) {
    return make_error(ErrorCode::invalid_argument, "disk '{}' is named twice", repeated->disk.name);
  }
  return {};
}

Task<Status> SnapshotMaintenance::collect_layers(Operands& operands) {
  std::set<uint64_t> owner_ids;
  for (const Operand& operand : operands) {
    if (operand.disk.layer) {
      owner_ids.insert(operand.disk.id);
    }
  }
  operands.clear();
  return collector_.collect_layers(std::move(owner_ids));
}

Task<Status> SnapshotMaintenance::insert_layer(const CatalogEntry& disk, CatalogEntry& layer) {
  layer.layer->owner_id = disk.id;
  AdvisoryLockGuard lock;
  const AdvisoryLock creation_lock = make_creation_lock({layer.name});
  if (Status status = co_await context_.store.acquire_lock(lock, creation_lock, no_cancellation);
      !status) {
    co_return status;
  }
  // A snapshot has no writer, so its readers need none of the single-writer policy's tracking.
  const Result<JournalPosition> position =
      co_await catalog_.insert_entry(layer, DiskPolicy::shared);
  co_return position.map([](JournalPosition) {});
}

Task<Status> SnapshotMaintenance::delete_snapshots(DeleteSnapshotsRequest request,
                                                   Cancellation cancellation) {
  Operands operands;
  const auto requirement = request.may_be_missing ? Requirement::none : Requirement::snapshots;
  Status status =
      co_await lock_operands(operands, std::move(request.snapshots), requirement, cancellation);
  if (status) {
    status = co_await run_step(operands, &SnapshotMaintenance::exclude_snapshot_clients);
  }
  if (status) {
    status = co_await confirm_change(cancellation);
  }
  if (status) {
    status = co_await run_step(operands, &SnapshotMaintenance::delete_snapshot);
  }
  if (!status) {
    co_return status;
  }
  co_return add_error_context("the snapshots are deleted, but their space is not free yet",
                              co_await collect_layers(operands));
}

Task<Status> SnapshotMaintenance::exclude_snapshot_clients(Operand& operand) {
  if (!operand.snapshot) {
    co_return {};
  }
  co_return co_await maintenance_.exclude_clients(operand.open_locks[0], operand.snapshot->id,
                                                  operand.get_text());
}

Task<Status> SnapshotMaintenance::delete_snapshot(Operand& operand) {
  if (!operand.snapshot) {
    co_return {};
  }
  operand.snapshot->delete_layered_name();
  co_return co_await catalog_.update_entry(*operand.snapshot);
}

Task<Status> SnapshotMaintenance::roll_back_disks(RollBackRequest request,
                                                  Cancellation cancellation) {
  Operands operands;
  Status status = co_await lock_operands(operands, std::move(request.snapshots),
                                         Requirement::snapshots, cancellation);
  status = status.and_then([&] { return check_disks_differ(operands); });
  if (status) {
    status = co_await run_step(operands, &SnapshotMaintenance::exclude_disk_clients);
  }
  if (status) {
    status = co_await confirm_change(cancellation);
  }
  if (!status) {
    co_return status;
  }
  status = co_await run_step(operands, &SnapshotMaintenance::roll_back_disk);
  if (operands.size() > 1) {
    status = add_error_context("some of the disks may be rolled back; repeat the command", status);
  }
  const Status collection_status = co_await collect_layers(operands);
  co_return status.and_then([&] {
    return add_error_context("the disks are rolled back, but their space is not free yet",
                             collection_status);
  });
}

Task<Status> SnapshotMaintenance::exclude_disk_clients(Operand& operand) {
  return maintenance_.exclude_clients(operand.open_locks[0], operand.disk.id, operand.disk.name);
}

// Later snapshots remain, as a branch of the old head's ancestors.
Task<Status> SnapshotMaintenance::roll_back_disk(Operand& operand) {
  CatalogEntry& disk = operand.disk;
  const CatalogEntry& snapshot = *operand.snapshot;
  CatalogEntry head{
      .name = make_snapshot_entry_name(disk.id, ""),
      .is_deleted = true,
      .layer = LayerRecord{.parent_id = snapshot.get_head_id(), .size = snapshot.size}};
  if (Status status = co_await insert_layer(disk, head); !status) {
    co_return status;
  }
  co_return co_await replace_head(disk, head.id, snapshot.size);
}

Task<Status> SnapshotMaintenance::replace_head(CatalogEntry& disk, uint64_t head_id,
                                               uint64_t size) {
  // P7: no saved, suspended or released client may continue on the other content.
  if (const auto header = co_await catalog_.record_data_removal(disk.id); !header) {
    co_return forward_error(header);
  }
  disk.size = size;
  disk.layer->head_id = head_id;
  co_return co_await catalog_.update_entry(disk);
}

Task<Status> SnapshotMaintenance::clone_snapshot(CloneRequest request, Cancellation cancellation) {
  Operands operands;
  const std::vector<std::string> texts{request.snapshot};
  Status status = co_await lock_operands(operands, texts, Requirement::snapshots, cancellation);
  if (!status) {
    co_return status;
  }
  const CatalogEntry& snapshot = *operands.front().snapshot;
  if (request.may_exist) {
    status = co_await erase_existing_clones(request.names, snapshot.get_head_id());
  }
  if (status) {
    status = co_await mark_layers_cloned(snapshot);
  }
  if (!status) {
    co_return status;
  }
  const CatalogEntry clone{
      .size = snapshot.size,
      .layer = LayerRecord{.parent_id = snapshot.get_head_id(), .size = snapshot.size}};
  const NameClaim claim{.disk_names = std::move(request.names)};
  co_return co_await maintenance_.insert_disks(claim, clone, request.policy, cancellation);
}

Task<Status> SnapshotMaintenance::erase_existing_clones(std::vector<std::string>& names,
                                                        uint64_t layer_id) {
  std::vector<Result<CatalogEntry>> disks(names.size());
  const Status status =
      co_await for_each_index(names.size(), scan_concurrency, [&](uint64_t index) {
        return store_result(catalog_.find_entry(names[index]), disks[index]);
      });
  std::set<std::string_view> clone_names;
  for (const Result<CatalogEntry>& disk : disks) {
    if (disk && disk->get_parent_id() == layer_id && disk->get_head_id() == disk->id) {
      clone_names.insert(disk->name);
    }
  }
  std::erase_if(names, [&](const std::string& name) { return clone_names.contains(name); });
  co_return status;
}

// The layers of other owners are marked already, because this disk is their clone.
Task<Status> SnapshotMaintenance::mark_layers_cloned(CatalogEntry snapshot) {
  const Result<LayerChain> chain = co_await catalog_.read_chain(snapshot);
  if (!chain) {
    co_return forward_error(chain);
  }
  for (const uint64_t id : chain->layer_ids) {
    Result<CatalogEntry> entry = co_await catalog_.read_layer_entry(id);
    if (!entry || entry->get_owner_id() != snapshot.get_owner_id()) {
      co_return entry ? Status{} : forward_error(entry);
    }
    if (!std::exchange(entry->layer->was_cloned, true)) {
      if (Status status = co_await catalog_.update_entry(*entry); !status) {
        co_return status;
      }
    }
  }
  co_return {};
}

}  // namespace fencevol
