// The part of SnapshotMaintenance that creates snapshots. No request waits for a commit of it.
//
// The disks first get new, empty heads in the catalog, while their writes still go to the old ones.
// All of them then switch to the new heads at once. The snapshots stay pending until the writes
// that have started before that are committed.
#include "base/counters.h"
#include "host/disk/catalog/snapshot_maintenance.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {

Task<Result<SnapshotCreation>> SnapshotMaintenance::create_snapshots(CreateSnapshotsRequest request,
                                                                     Cancellation cancellation) {
  // I23: a recovery would change the snapshot afterwards.
  if (const Status status = co_await foreign_data_.recover_volume(); !status) {
    co_return forward_error(status);
  }
  // The collection after a failure can shorten a full chain, or release space.
  for (bool is_last_attempt = false;; is_last_attempt = true) {
    Operands operands;
    Status status =
        co_await lock_operands(operands, request.snapshots, Requirement::disks, cancellation);
    if (status = status.and_then([&] { return check_disks_differ(operands); }); !status) {
      co_return forward_error(status);
    }
    for (Operand& operand : operands) {
      operand.content_id = request.content_id;
    }
    const Result<SnapshotCreation> creation =
        co_await try_create_snapshots(operands, request.may_exist, cancellation);
    const bool has_started = !operands.empty() && operands.front().reference != nullptr;
    release_disks(operands);
    if (creation || !has_started) {
      co_return creation;
    }
    std::ignore = co_await collect_layers(operands);
    if (is_last_attempt || creation.error().code != ErrorCode::no_space) {
      co_return creation;
    }
  }
}

Task<Result<SnapshotCreation>> SnapshotMaintenance::try_create_snapshots(
    Operands& operands, bool may_exist, Cancellation cancellation) {
  const auto exists = [](const Operand& operand) { return operand.snapshot.has_value(); };
  if (may_exist && std::ranges::all_of(operands, exists)) {
    co_return SnapshotCreation{};
  }
  if (const auto existing = std::ranges::find_if(operands, exists); existing != operands.end()) {
    co_return make_error(ErrorCode::already_exists, "snapshot '{}' already exists",
                         existing->get_text());
  }
  std::vector<std::string> texts;
  std::ranges::transform(operands, std::back_inserter(texts), &Operand::get_text);
  NameLocks name_locks;
  Status status = co_await claim_snapshot_names(name_locks, texts, cancellation);
  if (!status) {
    co_return forward_error(status);
  }
  // I24: this sends no probe, so a backup gets no paused host fenced.
  for (Operand& operand : operands) {
    // Each client that opens the disk from now on shares the chain that is switched.
    operand.reference = std::make_unique<OpenDiskTable::Reference>(
        context_.open_disks, DiskInfo{operand.disk.id, operand.disk.name, operand.disk.size});
    co_await operand.reference->wait_for_open_lock();
    if (!co_await operand.reference->exclude_other_hosts(operand.open_locks)) {
      release_disks(operands);
      SnapshotCreation creation{co_await find_open_hosts(operands)};
      if (creation.open_hosts.empty()) {
        creation.open_hosts.push_back(context_.store.get_context().node.name);
      }
      co_return creation;
    }
  }
  status = co_await confirm_change(cancellation);
  if (status) {
    status = co_await run_step(operands, &SnapshotMaintenance::open_disk);
  }
  if (status) {
    status = co_await run_step(operands, &SnapshotMaintenance::add_pending_snapshot);
  }
  // After a failure too: another host that opens the disk would write to the new head.
  for (Operand& operand : operands) {
    if (operand.new_chain) {
      operand.reference->get_chain().switch_chain(*operand.new_chain);
    }
  }
  std::ignore = co_await run_step(operands, &SnapshotMaintenance::drain_disk);
  if (status) {
    status = co_await run_step(operands, &SnapshotMaintenance::publish_snapshot);
  }
  co_return status.map([] { return SnapshotCreation{}; });
}

void SnapshotMaintenance::release_disks(Operands& operands) {
  for (Operand& operand : operands) {
    std::ranges::for_each(operand.open_locks, &AdvisoryLockGuard::release);
    if (operand.reference) {
      std::exchange(operand.reference, nullptr)->release();
    }
  }
}

Task<std::vector<std::string>> SnapshotMaintenance::find_open_hosts(Operands& operands) {
  std::set<std::string> hosts;
  for (Operand& operand : operands) {
    std::ignore = co_await for_each_index(
        volume_.get_view().hosts.size(), scan_concurrency, [&](uint64_t index) {
          return append_if_open(HostId{static_cast<uint32_t>(index)}, operand.disk.id, hosts);
        });
  }
  co_return std::vector(hosts.begin(), hosts.end());
}

Task<Status> SnapshotMaintenance::append_if_open(HostId host, uint64_t disk_id,
                                                 std::set<std::string>& hosts) {
  const AdvisoryLock host_byte{get_open_resource(disk_id), to_integer(host), to_integer(host) + 1,
                               LockMode::exclusive};
  AdvisoryLockGuard lock;
  if (!co_await lock.acquire(volume_, host_byte, false)) {
    hosts.insert(volume_.get_view().hosts.at(to_integer(host)).name);
  }
  co_return {};
}

// A disk with such a name would hide the snapshot's export.
Task<Status> SnapshotMaintenance::claim_snapshot_names(NameLocks& locks,
                                                       std::vector<std::string> texts,
                                                       Cancellation cancellation) {
  return maintenance_.get_name_claims().claim_names(locks, {.snapshot_names = std::move(texts)},
                                                    std::move(cancellation));
}

Task<Status> SnapshotMaintenance::open_disk(Operand& operand) {
  const CatalogEntry& disk = operand.disk;
  const Result<LayerChain> chain = co_await catalog_.read_chain(disk);
  if (!chain) {
    co_return forward_error(chain);
  }
  operand.reference->get_chain().set_initial_chain(*chain);
  if (Status status = check_layer_count(disk, *chain); !status) {
    co_return status;
  }
  co_return co_await maintenance_.discard_tail(disk);
}

Status SnapshotMaintenance::check_layer_count(const CatalogEntry& disk, const LayerChain& chain) {
  if (chain.layer_ids.size() >= max_layer_count) {
    return make_error(ErrorCode::no_space,
                      "disk '{}' has the maximum of {} layers; delete one of its snapshots and "
                      "that snapshot's clones, or "
                      "copy it with `fencevol disk clone --full` or `fencevol disk export`",
                      disk.name, max_layer_count);
  }
  return {};
}

Task<Result<CatalogEntry>> SnapshotMaintenance::make_snapshot_entry(const Operand& operand,
                                                                    CatalogEntry source,
                                                                    uint64_t content_id) {
  const auto older_snapshots = co_await catalog_.list_snapshots(operand.disk.id);
  if (!older_snapshots) {
    co_return forward_error(older_snapshots);
  }
  // The times order the snapshots, although the hosts' clocks differ.
  const uint64_t creation_time = std::max<uint64_t>(
      context_.store.get_context().loop.get_wall_time() / 1ns,
      older_snapshots->empty() ? 0 : older_snapshots->back().layer->creation_time + 1);
  co_return CatalogEntry{.name = make_snapshot_entry_name(operand.disk.id, operand.name.snapshot),
                         .size = source.size,
                         .layer = LayerRecord{.head_id = source.get_head_id(),
                                              .parent_id = source.get_head_id(),
                                              .size = source.size,
                                              .content_id = content_id,
                                              .volume_epoch = volume_.get_view().volume_epoch,
                                              .creation_time = creation_time}};
}

Task<Status> SnapshotMaintenance::add_layer_record(CatalogEntry& disk) {
  CatalogEntry layered = disk;
  layered.layer = LayerRecord{.head_id = disk.id, .owner_id = disk.id, .size = disk.size};
  AdvisoryLockGuard lock;
  const AdvisoryLock creation_lock = make_creation_lock({disk.name});
  if (Status status = co_await context_.store.acquire_lock(lock, creation_lock, no_cancellation);
      !status) {
    co_return status;
  }
  const Status status = co_await catalog_.grow_entry(layered);
  co_return status.map([&] { disk = layered; });
}

Task<Status> SnapshotMaintenance::add_pending_snapshot(Operand& operand) {
  CatalogEntry& disk = operand.disk;
  if (!disk.layer) {
    if (Status status = co_await add_layer_record(disk); !status) {
      co_return status;
    }
  }
  Result<LayerChain> chain = co_await catalog_.read_chain(disk);
  Result<CatalogEntry> entry = co_await make_snapshot_entry(
      operand, disk, operand.content_id.value_or(context_.store.get_context().loop.get_random()));
  if (!chain || !entry) {
    co_return chain ? forward_error(entry) : forward_error(chain);
  }
  CatalogEntry& snapshot = *entry;
  snapshot.layer->is_pending = true;
  if (Status status = co_await insert_layer(disk, snapshot); !status) {
    co_return status;
  }
  // Nothing may fail between the commit of the new head and the switch.
  const auto locks = std::make_shared<std::pair<AdvisoryLockGuard, std::shared_ptr<void>>>();
  co_await locks->first.acquire(volume_, get_layer_resource(snapshot.id), LockMode::shared, true);
  locks->second = std::exchange(chain->locks, locks);
  chain->layer_ids.insert(chain->layer_ids.begin(), snapshot.id);
  chain->has_dirty_bitmaps = true;
  disk.layer->head_id = snapshot.id;
  const Status status = co_await catalog_.update_entry(disk);
  co_return status.map([&] {
    operand.snapshot = snapshot;
    operand.new_chain = *chain;
  });
}

Task<Status> SnapshotMaintenance::drain_disk(Operand& operand) {
  if (operand.new_chain) {
    co_await operand.reference->get_chain().drain_modifications();
  }
  co_return {};
}

Task<Status> SnapshotMaintenance::publish_snapshot(Operand& operand) {
  increment_counter<"snapshot.created">();
  operand.snapshot->layer->is_pending = false;
  return catalog_.update_entry(*operand.snapshot);
}

}  // namespace fencevol
