// The part of SnapshotMaintenance that imports the difference of two snapshots. The caller writes
// it to a temporary clone of the base, whose layer then becomes the head of the new snapshot.
#include "base/counters.h"
#include "host/disk/catalog/layer_usage.h"
#include "host/disk/catalog/snapshot_maintenance.h"

namespace fencevol {

Task<Status> SnapshotMaintenance::import_difference(ImportDifferenceRequest request,
                                                    Cancellation cancellation) {
  // I23: a recovery would change the snapshot afterwards.
  Status status = co_await foreign_data_.recover_volume();
  Operands operands;
  std::vector<std::string> texts{request.snapshot};
  if (request.is_commit) {
    texts.push_back(request.temporary_name + "@unused");
  }
  if (status) {
    status = co_await lock_operands(operands, texts, Requirement::disks, cancellation);
  }
  if (status = status.and_then([&] { return check_disks_differ(operands); }); !status) {
    co_return status;
  }
  const bool is_first = operands.front().get_text() == request.snapshot;
  Operand& destination = is_first ? operands.front() : operands.back();
  const Result<CatalogEntry> base = co_await find_import_base(destination, request);
  if (!base) {
    co_return forward_error(base);
  }
  NameLocks name_locks;
  texts.resize(1);
  if (status = co_await claim_snapshot_names(name_locks, texts, cancellation); !status) {
    co_return status;
  }
  if (!request.is_commit) {
    name_locks.release_locks();
    // The layers do not get `was_cloned`, which would make each later merge copy the whole disk.
    // A temporary clone that `force` restores can show only data of the disk that it is for.
    const CatalogEntry clone{
        .size = request.size,
        .layer = LayerRecord{.parent_id = base->get_head_id(), .size = request.size}};
    NameClaim claim;
    claim.disk_names.push_back(request.temporary_name);
    co_return co_await maintenance_.insert_disks(claim, clone, DiskPolicy::single_writer,
                                                 cancellation);
  }
  Operand& temporary = is_first ? operands.back() : operands.front();
  if (temporary.disk.get_head_id() != temporary.disk.id || temporary.disk.size != request.size ||
      temporary.disk.get_parent_id() != base->get_head_id()) {
    co_return make_error(ErrorCode::busy, "another command has changed disk '{}' or its base",
                         request.temporary_name);
  }
  status = co_await exclude_disk_clients(temporary);
  if (status) {
    status = co_await confirm_change(cancellation);
  }
  if (status) {
    status = co_await adopt_layer(destination, temporary.disk, request.content_id);
  }
  name_locks.release_locks();
  const Status collection_status = co_await collect_layers(operands);
  co_return status.and_then([&] {
    return add_error_context("the snapshot is imported, but an empty layer remains",
                             collection_status);
  });
}

Task<Result<CatalogEntry>> SnapshotMaintenance::find_import_base(
    Operand& operand, const ImportDifferenceRequest& request) {
  if (operand.snapshot) {
    co_return make_error(ErrorCode::already_exists, "snapshot '{}' already exists",
                         request.snapshot);
  }
  const std::string base_text = operand.disk.name + "@" + request.base_name;
  Result<CatalogEntry> base = co_await catalog_.find_snapshot(operand.disk, request.base_name);
  if (!base) {
    co_return add_error_context("the stream needs its base, so import the earlier ones first",
                                base);
  }
  if (base->layer->is_pending || base->layer->content_id != request.base_content_id ||
      base->size > request.size) {
    co_return make_error(ErrorCode::invalid_argument,
                         "'{}' has the name of the stream's base, but is another snapshot",
                         base_text);
  }
  if (base->layer->volume_epoch != volume_.get_view().volume_epoch) {
    co_return make_error(ErrorCode::invalid_argument,
                         "'{}' is unverified since a `fencevol force`; import a full stream",
                         base_text);
  }
  Status status = maintenance_.validate_size(request.size);
  if (status) {
    status = co_await exclude_disk_clients(operand);
  }
  if (status) {
    status = co_await check_disk_equals_base(operand.disk, *base, base_text);
  }
  co_return status.and_then([&] { return base; });
}

// The import replaces the disk's head, which must therefore hold nothing.
Task<Status> SnapshotMaintenance::check_disk_equals_base(CatalogEntry disk, CatalogEntry base,
                                                         std::string base_text) {
  const Result<LayerChain> chain = co_await catalog_.read_chain(disk);
  if (!chain) {
    co_return forward_error(chain);
  }
  const std::vector<uint64_t>& ids = chain->layer_ids;
  Result<bool> is_unchanged = ids.size() > 1 && ids[1] == base.get_head_id();
  if (*is_unchanged) {
    is_unchanged = co_await is_layer_empty(context_.store, ids[0], disk.size);
  }
  if (!is_unchanged) {
    co_return forward_error(is_unchanged);
  }
  if (!*is_unchanged || disk.size != base.size) {
    co_return make_error(ErrorCode::busy,
                         "disk '{0}' has changed since '{1}', the stream's base; `fencevol "
                         "snapshot rollback {1}` discards the changes",
                         disk.name, base_text);
  }
  co_return check_layer_count(disk, *chain);
}

// After the first commit the layer is unneeded, and collected unless the second one follows. After
// the second, the snapshot exists, and a rollback to it has the effect of the third.
Task<Status> SnapshotMaintenance::adopt_layer(Operand& operand, CatalogEntry layer,
                                              uint64_t content_id) {
  CatalogEntry& disk = operand.disk;
  Result<CatalogEntry> snapshot = co_await make_snapshot_entry(operand, layer, content_id);
  if (!snapshot) {
    co_return forward_error(snapshot);
  }
  layer.delete_layered_name();
  layer.layer->owner_id = disk.id;
  const std::string layer_name = make_snapshot_entry_name(disk.id, "");
  AdvisoryLockGuard creation_lock;
  const AdvisoryLock lock = make_creation_lock({layer_name});
  Status status = co_await context_.store.acquire_lock(creation_lock, lock, no_cancellation);
  if (status) {
    status = co_await catalog_.rename_entry(layer, layer_name);
  }
  creation_lock.release();
  if (status) {
    status = co_await insert_layer(disk, *snapshot);
  }
  if (!status) {
    co_return status;
  }
  increment_counter<"snapshot.difference_imported">();
  co_return co_await replace_head(disk, snapshot->id, snapshot->size);
}

}  // namespace fencevol
